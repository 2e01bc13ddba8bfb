#include "base/memory_shortage.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>
#include <functional>
#include <latch>

#include "base/buffer.h"
#include "base/duration.h"

namespace floe {
namespace {

/// Exits with 0 if `allocate` outlasts a refusal of all new memory.
void run_during_shortage(const std::function<void()>& allocate) {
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

TEST(MemoryShortageDeathTest, AllocationsWaitForMemory) {
  if (::dlsym(RTLD_DEFAULT, "__sanitizer_get_heap_size") != nullptr) {
    GTEST_SKIP() << "the allocator of a sanitizer calls no new handler";
  }
  constexpr size_t kSize = size_t{1} << 30;
  const std::initializer_list<std::function<void()>> allocations{
      [] { Buffer::allocate(kSize); }, [] { Buffer::allocate_aligned(kSize); }, [] { create_thread([] {}).join(); },
      [] { std::free(retry_allocation([] { return std::malloc(kSize); })); }};
  for (const auto& allocate : allocations) {
    EXPECT_EXIT(run_during_shortage(allocate), testing::ExitedWithCode(0), "");
  }
}

}  // namespace
}  // namespace floe
