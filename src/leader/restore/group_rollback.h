// The changes of the record that roll groups back within a generation. They are part of a view change.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/cluster_record.h"
#include "wire/admin.fbs.h"

namespace floe {

/// An operator's restore of some groups, from its admission until the view change opens.
struct RequestedRollback {
  wire::RestoreRequestT request;
  /// The regions of `request.cut`, unless that is kNoCut.
  std::vector<wire::RegionT> regions;
  /// Once this is set, no commit applies the request.
  std::optional<Error> error;
};

/// Whether a rollback of `group` to its base cut discards only what its jobs recompute.
bool can_roll_back_automatically(const ClusterRecord& record, const std::string& group);

/// Fails unless `record` has the groups and the cut that `request` names.
Result<> check_group_selection(const ClusterRecord& record, const wire::RestoreRequestT& request);
/// Fails with the reason why `record` admits no such rollback.
Result<> check_requested_rollback(const ClusterRecord& record, const RequestedRollback& rollback);

/// Makes `cut` the base cut of `group`, for any kind of restore. An automatic one keeps the states of jobs that users
/// have been told.
void set_restored_cut(ClusterRecord& record, const std::string& group, CutId cut, bool is_automatic,
                      const wire::RestoreRequestT& request);

/// Begins the rollback of `changed_groups` to their base cuts and that of `requested`, which may be null, and begins
/// every open rollback again. `record.next_homes` become the homes of their jobs.
void open_rollbacks(ClusterRecord& record, const std::vector<std::string>& changed_groups,
                    const RequestedRollback* requested);
void close_rollbacks(ClusterRecord& record);

/// The stored cuts that those rollbacks would load.
std::vector<wire::StoredCutT> list_rollback_cuts(const ClusterRecord& record,
                                                 const std::vector<std::string>& changed_groups,
                                                 const RequestedRollback* requested);

}  // namespace floe
