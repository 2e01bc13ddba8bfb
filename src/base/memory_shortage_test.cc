#include "base/memory_shortage.h"

#include <dlfcn.h>
#include <gtest/gtest.h>

#include <functional>

#include "base/buffer.h"
#include "base/test_memory_shortage.h"

namespace floe {
namespace {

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
