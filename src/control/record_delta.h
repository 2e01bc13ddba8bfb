// Updates of the cluster record that omit what their receiver already has.
//
// The members and the placement map are nearly all of a large cluster's record, and most versions change few of them.
// A delta carries the checksum of the complete record, so a wrong guess of what the receiver has costs only a fetch.
#pragma once

#include <optional>
#include <vector>

#include "control/cluster_record.h"
#include "wire/control.fbs.h"

namespace floe {

/// Remembers the version in which one copy of the record last saw each part change.
class RecordHistory {
 public:
  void record_change(const ClusterRecord& previous, const ClusterRecord& next);

  /// Returns the last `next`, which is `record`, without what has not changed after `base_version`. Sets `delta`,
  /// unless `base_version` is 0 and the result is therefore complete.
  ClusterRecord omit_unchanged_parts(const ClusterRecord& record, uint64_t base_version,
                                     std::unique_ptr<wire::RecordDeltaT>& delta);

 private:
  /// By node id. A change of `change_epoch` alone does not count, since one version may change that of every member.
  std::vector<uint64_t> member_versions_;
  uint64_t change_epochs_version_ = 0;
  uint64_t placement_version_ = 0;
  std::optional<uint64_t> checksum_;
};

/// Fills in what `partial` omits from `base`. Fails with kNotFound if the result does not match the checksum.
Result<ClusterRecord> apply_record_delta(const ClusterRecord& base, ClusterRecord partial,
                                         const wire::RecordDeltaT& delta);

}  // namespace floe
