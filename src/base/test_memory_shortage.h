#pragma once

#include <sys/resource.h>

#include <cstdlib>
#include <functional>
#include <latch>
#include <new>

#include "base/duration.h"
#include "base/memory_shortage.h"

namespace floe {

/// Exits with 0 if `allocate` outlasts a refusal of all new memory.
inline void run_during_shortage(const std::function<void()>& allocate) {
  std::set_new_handler(wait_for_memory);
  rlimit original_limit{};
  ::getrlimit(RLIMIT_DATA, &original_limit);
  std::latch shortage_start(1);
  std::thread relief([&] {
    shortage_start.wait();
    std::this_thread::sleep_for(200ms);
    ::setrlimit(RLIMIT_DATA, &original_limit);
  });
  const rlimit limit{.rlim_cur = 1, .rlim_max = original_limit.rlim_max};
  const int result = ::setrlimit(RLIMIT_DATA, &limit);
  shortage_start.count_down();
  allocate();
  relief.join();
  std::_Exit(result);
}

}  // namespace floe
