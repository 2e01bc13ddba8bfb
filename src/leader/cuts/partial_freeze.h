#pragma once

#include <optional>
#include <string>
#include <vector>

#include "leader/leader_context.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Decides which groups a freeze saves if it cannot save all, from its first request until the cluster runs again.
///
/// It leaves out the groups that a silent or restarted node has changed, if the others do not need that node. A freeze
/// that is no alarm also leaves out the groups that have been rolled back meanwhile, so that it ends with a thaw.
class PartialFreeze {
 public:
  explicit PartialFreeze(const LeaderContext& context) : context_(context) {}

  /// Forgets the previous freeze.
  void begin_freeze();
  void add_request(TimePoint deadline, bool is_alarm);
  /// Returns the scope of the next attempt.
  GroupScope select_groups(bool is_alarm) const;
  /// An attempt to save `groups` has failed. Returns whether the next one saves fewer groups.
  bool handle_failure(const GroupScope& groups, bool is_alarm);
  /// Completes the report of the cut that has saved `groups`.
  void handle_success(const GroupScope& groups, wire::CutReplyT& reply);
  /// Forgets that report, since an attempt may admit writes again.
  void begin_attempt() { saved_groups_.clear(); }
  /// Returns that report if it has saved all of `groups`.
  std::optional<wire::CutReplyT> find_earlier_reply(const GroupScope& groups) const;

 private:
  const LeaderContext& context_;
  uint64_t start_version_ = context_.get_record().version;
  /// Until then the freeze waits for silent nodes.
  TimePoint omission_time_ = TimePoint::max();
  GroupScope saved_groups_;
  wire::CutReplyT reply_;
};

}  // namespace floe
