#pragma once

#include "sim/simulated_cluster.h"

namespace floe::sim {

/// Registers a program whose tasks form a ring. In each step a task checks what its neighbour stored in the previous
/// one, and aborts the simulation if it is wrong: a restore must return the job and its memory to the same step.
/// Call it before the nodes start.
void register_ring_program(SimulatedCluster& cluster);

/// Returns the request that runs the program as a restartable job.
wire::RunJobRequestT make_ring_job_request(uint32_t task_count);

}  // namespace floe::sim
