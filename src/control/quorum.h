// When a power-on or a restore may proceed without battery nodes, which may have left the site during an outage.
//
// Invariant: every published record is sealed by `get_min_mains_seal_count` attached nodes that have no battery. So if
// fewer of those are missing, one that answers has the newest record, however many battery nodes are silent.
#pragma once

#include "control/cluster_record.h"

namespace floe {

/// At most kMinSealCount, and so few that kMaxSilentCount silent mains nodes do not prevent a publication. Of three,
/// which are the controllers, two must answer anyway.
size_t get_min_mains_seal_count(const ClusterRecord& record);

/// Returns the number of mains nodes, an eighth of the participants, without which a formation may continue a running
/// generation. More mains nodes than that seal every publication and every formation's record. Returns 0 if it is at
/// most kMaxSilentCount, or if most participants have a battery.
size_t get_max_silent_rack_size(const ClusterRecord& record);

/// Returns an upper bound of `get_max_silent_rack_size` over `record` and all earlier records, by any of which a
/// formation may judge. It counts the detached members too, which no record removes.
size_t get_max_past_rack_size(const ClusterRecord& record);

/// `awaited_nodes` are the participants that have not been given up as lost.
bool has_enough_mains_seals(const ClusterRecord& record, const std::vector<NodeId>& awaited_nodes,
                            const std::vector<NodeId>& unsealed_nodes);

/// Counts the members among `nodes`, except battery nodes that are no home and store no fragment.
size_t count_needed_nodes(const ClusterRecord& record, const std::vector<NodeId>& nodes);

/// Like `choose_controllers`, but without `faulty_nodes` if they would leave the ensemble no majority. The first
/// candidate is always chosen.
std::vector<NodeId> choose_working_controllers(const ClusterRecord& record, std::vector<NodeId> candidates,
                                               const std::vector<NodeId>& faulty_nodes);
bool has_majority_without(const std::vector<NodeId>& nodes, const std::vector<NodeId>& omitted_nodes);

/// Returns the participants that are not in `absent_nodes`, and `former_holders`, in ascending order.
std::vector<NodeId> list_present_holders(const ClusterRecord& record, const std::vector<NodeId>& absent_nodes,
                                         const std::vector<NodeId>& former_holders);

}  // namespace floe
