#pragma once

#include <optional>
#include <span>

namespace floe::mpi {

/// If argument 0 makes `floe` the agent of a rank, a proxy or a shell, runs that program and returns its exit code.
std::optional<int> run_helper_program(std::span<char*> arguments);

}  // namespace floe::mpi
