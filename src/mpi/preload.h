// What the library of preload_main.cc shares with the agent.
#pragma once

#include <array>
#include <string_view>

namespace floe::mpi {

/// The programs that pass each line on through the C library's stdout before they read the next. In a rank's pipeline
/// the preloaded library makes that stream line-buffered.
inline constexpr auto kLineFilterNames = std::to_array<std::string_view>({"cut", "gawk", "grep", "sed", "tr"});

/// The library creates the file at the path in this variable when a rank of Open MPI aborts.
inline constexpr const char* kAbortMarkerVariable = "FLOE_ABORT_MARKER";
/// The same when a rank enters MPI_Finalize.
inline constexpr const char* kFinalizeMarkerVariable = "FLOE_FINALIZE_MARKER";

}  // namespace floe::mpi
