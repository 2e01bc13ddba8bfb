#include "env/task_launcher.h"

#include <algorithm>
#include <charconv>

namespace floe {

uint32_t get_thread_count(const std::vector<std::string>& environment) {
  constexpr std::string_view kPrefix = "OMP_NUM_THREADS=";
  uint32_t thread_count = 1;
  for (const std::string& entry : environment) {
    if (entry.starts_with(kPrefix)) {
      std::from_chars(entry.data() + kPrefix.size(), entry.data() + entry.size(), thread_count);
    }
  }
  return std::max(thread_count, 1U);
}

}  // namespace floe
