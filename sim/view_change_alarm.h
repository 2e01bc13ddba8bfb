#pragma once

#include "sim/plain_clients.h"
#include "sim/power_events.h"
#include "sim/uneven_job.h"

namespace floe::sim {

/// In a recovered cluster whose status is PROTECTED, overlaps detaches, joins and checkpoints, and the task moves,
/// drops and readmissions that follow, with deaths, reboots, partitions and changes of leader at random phases, and
/// with an alarm before, among or after them. No fault destroys an unsaved write, a task or more than two disks.
///
/// Aborts unless the cluster freezes in the same generation while the faults last, with no job interrupted. An alarm
/// whose deadline is too short for that must succeed in a retry. Then cuts the power, so that the oracles check the
/// cut.
void run_view_change_alarm(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults,
                           PowerEvents& power, PlainClients& clients, UnevenJob& job);

}  // namespace floe::sim
