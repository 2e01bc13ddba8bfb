#pragma once

#include "sim/fault_injector.h"

namespace floe::sim {

/// Raises an alarm in a recovered cluster with groups, while one node with unsaved writes is silent: the leader, a home
/// or a laptop, sometimes at a random moment of a view change. Then cuts the power. It aborts unless:
///  - by the deadline, a cut holds the earlier stores of each group that the node has not changed;
///  - if the node returns in the first two thirds of the time, no plain client's store is discarded either.
void run_silent_writer_alarm(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults);

}  // namespace floe::sim
