#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "sim/memory_model.h"
#include "wire/admin.fbs.h"

namespace floe::sim {

/// What the operator was told about cuts, and hence what a restore may return to.
class CutHistory {
 public:
  /// Identifies a request until the next restore.
  using Ticket = uint64_t;

  Ticket record_request(Version version);
  /// A request with an error, no reply or the outcome kUnknown may have completed, and may still.
  Result<> record_reply(Ticket ticket, const wire::CutReplyT& reply, Version version);

  /// Returns the versions at which `cut` may have been taken, or an error if a restore may not choose it.
  Result<VersionRange> get_restorable_versions(CutId cut, Version current_version) const;
  void record_restore(CutId cut, Version version);

 private:
  Ticket last_ticket_ = 0;
  std::map<Ticket, Version> unreported_requests_;
  std::set<CutId> failed_cuts_;
  CutId last_completed_cut_ = kNoCut;
  VersionRange last_completed_versions_;
};

}  // namespace floe::sim
