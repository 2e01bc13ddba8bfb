#pragma once

#include <functional>

namespace floe {

/// Returns a function that lets the process's MPI library send what it has queued. A rank that waits outside MPI would
/// otherwise block one that lags behind it. The function does nothing if this thread may not call MPI.
std::function<void()> find_mpi_progress_function();

}  // namespace floe
