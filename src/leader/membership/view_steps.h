// The commits and the broadcasts of a view change. ViewChanger decides when they run, and describes the steps.
#pragma once

#include "leader/cuts/stop_controller.h"
#include "leader/membership/drop_policy.h"
#include "store/store.h"

namespace floe {

/// Opens a view change for `departing_nodes`, which were found drained at `ready_version`, in a new epoch.
Result<> open_planned_view(ClusterRecord& record, const std::vector<NodeId>& departing_nodes, uint64_t ready_version);
/// Opens a view change without the lost nodes of `plan`, or adds them to the open one, in a new epoch.
/// It rolls back the groups that they have changed, and those that an operator has requested.
Result<> open_view_without(ClusterRecord& record, const DropPlan& plan);
/// Withdraws a view change of which no step has begun.
Result<> withdraw_view(ClusterRecord& record);
/// Returns the mutation that makes the open view the current one. Its lost nodes but `removed_nodes` stay members.
RecordWriter::Mutation make_closing_mutation(const LeaderContext& context, std::vector<NodeId> removed_nodes,
                                             Epoch directory_epoch);

// `scope` must not outlive the other arguments.

/// Steps 1 to 4 on `nodes`, in the epoch of the record.
Future<> rebuild_directory(const AsyncScope& scope, const LeaderContext& context, StopController& stops, Store& store,
                           std::vector<NodeId> nodes);
/// Step 5 on `nodes`, whose directory was last reset in `directory_epoch`.
Future<> hand_over_pages(const AsyncScope& scope, const LeaderContext& context, const StopController& stops,
                         std::vector<NodeId> nodes, Epoch directory_epoch);

}  // namespace floe
