// What fits on the holders' disks. Regions, credit, detaches, exclusions and the verdict all measure through this.
#pragma once

#include <functional>
#include <optional>

#include "leader/leader_context.h"

namespace floe {

class HolderSpace;

/// The placement map that `record` would have with `holders`.
wire::PlacementMapT plan_holders(const ClusterRecord& record, const std::vector<NodeId>& holders);

/// The placement map of `record` with `PlacementGoal::may_regroup` in the sets whose disks have room for that
/// migration, or nothing if there are none. It is the present map while the space of a holder is unknown.
std::optional<wire::PlacementMapT> plan_regrouping(const LeaderContext& context, const ClusterRecord& record);

/// The room in the sets of `placement`, if each holder can take the bytes that `get_size` returns for its report.
HolderSpace measure_holders(const LeaderContext& context, const wire::PlacementMapT& placement,
                            const std::function<uint64_t(const wire::NodeReportT&)>& get_size);
/// The room up to `fill_fraction` of the disk's capacity.
uint64_t get_free_bytes(const wire::NodeReportT& report, double fill_fraction = 1);

/// The page bytes that the disks of `holders` store if they are empty.
double get_page_capacity(const LeaderContext& context, const std::vector<NodeId>& holders);
/// The page capacity with which every region can be rewritten without end.
double get_needed_page_capacity(const ClusterRecord& record);
/// An upper estimate of the page bytes of the roots that a cut would write now, or 0 if the record would hold them.
double estimate_root_bytes(const LeaderContext& context);
/// The same with the manifests.
double sum_blob_bytes(const LeaderContext& context);
/// The same with the dirty pages and the images.
double sum_flush_bytes(const LeaderContext& context);
/// Whether those fit in the free space of `holders`.
bool can_store_flush(const LeaderContext& context, const std::vector<NodeId>& holders);

/// See wire::Heartbeat.
std::vector<uint16_t> count_sharing_holders(const LeaderContext& context);
/// Whether each holder that answers has divided its file system's free space by the current count.
bool are_sharing_counts_applied(const LeaderContext& context);

/// See wire::StatusReply.
std::string describe_space_risk(const LeaderContext& context);

}  // namespace floe
