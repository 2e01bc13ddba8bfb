// Queries on the cluster record.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "base/duration.h"
#include "base/ids.h"
#include "base/result.h"
#include "control/group_record.h"
#include "store/placement.h"
#include "wire/cluster_record.fbs.h"

namespace floe {

/// Leaves room for epochs that only absent nodes have seen.
inline constexpr Epoch kEpochGap = 16;

/// Each `find` function returns null if there is no such element.
wire::MemberT* find_member(const ClusterRecord& record, NodeId node);
/// Returns the first part of `cut`.
wire::StoredCutT* find_cut(const ClusterRecord& record, CutId cut);
const wire::RegionT* find_region(const std::vector<std::unique_ptr<wire::RegionT>>& regions, std::string_view name);
wire::MemberT& find_or_add_member(ClusterRecord& record, NodeId node);

/// A member's relation to the generation, which the record stores as its `state` and its two process ids.
enum class MemberStatus : uint8_t {
  kActive,
  kLeaving,
  /// Attached, but no process of it takes part: a restore in progress leaves it out, or none has run yet.
  kAbsent,
  /// It has handed over its pages. Only a new process of it can join.
  kDetached,
  /// Taken out with its memory. Its process joins again if it still runs.
  kDropped,
  /// Dropped, and also named by a detach. Only a new process of it can join.
  kDroppedAndDetached,
};
MemberStatus get_member_status(const wire::MemberT& member);
/// kActive or kLeaving.
bool is_participant(const wire::MemberT& member);
/// kAbsent, kDropped or kDroppedAndDetached: it has no part in the generation, and has not handed over its pages.
bool is_dropped(const wire::MemberT& member);
/// kDetached or kDroppedAndDetached.
bool has_left(const wire::MemberT& member);
/// Whether a node that replaces `detached_process_id`, with no restart of the program, must stay detached.
inline bool is_rejoin_forbidden(const wire::MemberT& member, uint64_t detached_process_id) {
  return member.is_detach_final && has_left(member) && member.process_id == detached_process_id;
}

/// Whether the drop in progress discards the memory of the member `node`, but keeps its new process as a holder.
bool is_being_readmitted(const ClusterRecord& record, NodeId node);

/// Whether the placement map or the ensemble needs `node`.
bool is_holder_or_controller(const ClusterRecord& record, NodeId node);

/// Whether `member` has been dropped, and the fragments on its disk have not all been rebuilt on other disks.
bool is_awaiting_rebuild(const ClusterRecord& record, const wire::MemberT& member);

/// The completed cut with the highest id, which a restore of an older cut may have abandoned.
CutId get_newest_cut(const ClusterRecord& record);

/// No leader of the generation grants a longer lease, whatever its own node timeout.
Duration get_max_lease_time(const ClusterRecord& record);

/// Returns the ids, in ascending order, of the members that satisfy `predicate`.
template <typename Predicate>
std::vector<NodeId> list_members(const ClusterRecord& record, Predicate predicate) {
  std::vector<NodeId> nodes;
  for (const auto& member : record.members) {
    if (predicate(*member)) {
      nodes.push_back(member->id);
    }
  }
  return nodes;
}

/// The members that are not detached.
std::vector<NodeId> list_attached_nodes(const ClusterRecord& record);
/// The attached members that take part in the generation: all of them, except during a restore.
std::vector<NodeId> list_participants(const ClusterRecord& record);
/// The participants that are not leaving.
std::vector<NodeId> list_active_nodes(const ClusterRecord& record);
std::vector<NodeId> list_leaving_nodes(const ClusterRecord& record);
/// The active nodes that may be controllers: battery nodes only if there are too few others.
std::vector<NodeId> list_controller_candidates(const ClusterRecord& record);
/// Those of them that are to be homes and holders: the ones whose disks have not failed, or else all.
std::vector<NodeId> list_infrastructure_nodes(const ClusterRecord& record);
/// Those of them that are to hold fragments: the ones whose disks are not excluded, or else all.
std::vector<NodeId> list_holders(const ClusterRecord& record);

/// Returns the rack of each member that has one.
std::map<NodeId, std::string> get_racks(const ClusterRecord& record);
PlacementGoal make_placement_goal(const ClusterRecord& record, std::vector<NodeId> holders,
                                  std::vector<NodeId> lost_nodes = {});

/// Returns 5, 3 or 1 of the members `candidates`, in ascending order. It prefers mains nodes, then nodes whose rack has
/// the fewest controllers, then those that come first. Only a largest rack gets a majority, if that can be avoided.
/// The first candidate is always chosen.
std::vector<NodeId> choose_controllers(const ClusterRecord& record, std::vector<NodeId> candidates);

inline bool contains_node(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

std::vector<NodeId> subtract_nodes(std::vector<NodeId> nodes, const std::vector<NodeId>& removed_nodes);

/// Returns "node 3" or "nodes 3, 7", abbreviating a long list.
std::string describe_nodes(const std::vector<NodeId>& nodes);

}  // namespace floe
