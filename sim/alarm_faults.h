#pragma once

#include "sim/fault_injector.h"
#include "sim/plain_clients.h"

namespace floe::sim {

/// Whether no change of the members, the homes, the holders or the controllers is in progress or due.
bool is_cluster_settled(CheckedCluster& cluster);
/// Blocks the links between `node` and `peers` in both directions.
void block_links(CheckedCluster& cluster, FaultInjector& faults, NodeId node, const std::vector<NodeId>& peers,
                 Duration duration);
/// Cuts the power of `node`, pauses it or isolates it, until the faults are healed.
void silence_node(CheckedCluster& cluster, FaultInjector& faults, Random& random, NodeId node);

/// Raises an alarm in a recovered cluster, with one fault just before or after it that loses no unsaved write. Aborts
/// unless the freeze completes while the fault lasts. Then cuts the power, so that the oracles check the cut.
void run_faulty_alarm(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults,
                      PlainClients& clients);

/// Raises an alarm as soon as `floe status` would print PROTECTED, whatever the cluster is doing. Aborts unless the
/// freeze completes in the time that the status gives as available, and interrupts no job. A burst of snapshots, or a
/// freeze and its thaw, may precede the alarm. One disk may break at it, which may cost a job its step, and no other
/// fault may be in progress.
void run_protected_alarm(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults, Random& random);

}  // namespace floe::sim
