#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace floe::bench {

/// One task's part of one step of a Pattern.
struct PatternStep {
  uint64_t* values;  ///< Shared by all tasks, and initially zero.
  size_t size;
  size_t task_index;
  size_t task_count;
  uint64_t step_index;
};

/// An access pattern other than a two-dimensional halo exchange. The values after a step do not depend on the order in
/// which the tasks run, so one process can compute the expected result.
struct Pattern {
  std::string_view name;
  size_t (*count_values)(size_t size, size_t task_count);
  void (*run_step)(const PatternStep& step);
};

/// Throws std::invalid_argument if no pattern has `name`.
const Pattern& find_pattern(std::string_view name);

}  // namespace floe::bench
