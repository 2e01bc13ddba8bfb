// Constants that a node and the processes of its tasks share.
#pragma once

#include <cstddef>

#include "wire/tasks.fbs.h"

namespace floe {

// Environment variables of a task. The numbers are decimal.
inline constexpr const char* kJobNameVariable = "FLOE_JOB_NAME";
inline constexpr const char* kJobIdVariable = "FLOE_JOB_ID";
inline constexpr const char* kTaskIndexVariable = "FLOE_TASK_INDEX";
inline constexpr const char* kTaskCountVariable = "FLOE_TASK_COUNT";
inline constexpr const char* kTaskTokenVariable = "FLOE_TASK_TOKEN";
/// "PATH INODE PATH INODE" of the pipes from which the node reads the task's stdout and stderr.
inline constexpr const char* kOutputPipesVariable = "FLOE_TASK_OUTPUT";

/// The task of an MPI rank is the node's own program, with this argument 0. Its other arguments are the job's
/// `mpi_launcher`, `state_size`, `save_signal`, `save_check`, `replaces_processes`, `program` and `arguments`.
inline constexpr const char* kRankAgentProgram = "/proc/self/exe";
inline constexpr const char* kRankAgentName = "floe-mpi-agent";

/// A longer reduction takes several requests, so that it does not delay other control messages.
inline constexpr size_t kMaxCollectiveValueCount = 8192;

/// The file at the path in this variable of a task exists once its node has got SIGTERM.
inline constexpr const char* kExitMarkerVariable = "FLOE_EXIT_MARKER";

}  // namespace floe
