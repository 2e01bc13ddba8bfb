#pragma once

#include <array>
#include <string_view>

namespace floe::mpi {

/// The programs that pass each line on through the C library's stdout before they read the next. In a rank's pipeline
/// the preloaded library makes that stream line-buffered.
inline constexpr auto kLineFilterNames = std::to_array<std::string_view>({"cut", "gawk", "grep", "sed", "tr"});

}  // namespace floe::mpi
