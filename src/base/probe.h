// Probes count the executions of rare paths, so that the simulator can require that each of them ran.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <string_view>

namespace floe {

/// Every probe in the program by name, including those that never ran. For the event loop thread only.
inline std::map<std::string_view, uint64_t>& get_probe_counts() {
  static std::map<std::string_view, uint64_t> counts;
  return counts;
}

namespace internal {

template <size_t kSize>
struct ProbeName {
  constexpr ProbeName(const char (&literal)[kSize]) {  // NOLINT(*-avoid-c-arrays): the type of a string literal.
    std::copy_n(literal, kSize, text.begin());
  }
  std::array<char, kSize> text{};
};

template <ProbeName kName>
inline uint64_t& probe_count = get_probe_counts()[kName.text.data()];

}  // namespace internal

/// Usage: `count_probe<"store.degraded_read">();`
template <internal::ProbeName kName>
void count_probe() {
  ++internal::probe_count<kName>;
}

}  // namespace floe
