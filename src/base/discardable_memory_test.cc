#include "base/discardable_memory.h"

#include <gtest/gtest.h>

#include <array>
#include <optional>

namespace floe {
namespace {

TEST(DiscardableMemoryTest, KeepsMemoryForReuseWithinTheLimit) {
  constexpr size_t kSize = DiscardableMemory::kReusedSize;
  DiscardableMemory::set_reuse_limit(2 * kSize);
  std::array<std::optional<DiscardableMemory>, 3> objects;
  for (std::optional<DiscardableMemory>& object : objects) {
    object.emplace(kSize);
  }
  objects[0].reset();
  EXPECT_EQ(DiscardableMemory::get_kept_size(), 0);
  const std::byte* const address = objects[1]->get_bytes().data();
  objects[1].reset();
  EXPECT_EQ(DiscardableMemory::get_kept_size(), kSize);
  EXPECT_EQ(objects[1].emplace(kSize).get_bytes().data(), address);
  EXPECT_EQ(DiscardableMemory::get_kept_size(), 0);

  objects[1].reset();
  objects[2].reset();
  EXPECT_EQ(DiscardableMemory::get_kept_size(), 2 * kSize);
  DiscardableMemory::set_reuse_limit(0);
  EXPECT_EQ(DiscardableMemory::get_kept_size(), 0);
}

TEST(ArenaAllocatorTest, ArenaIsKeptOnceItsLastBufferIsFreed) {
  constexpr size_t kSize = DiscardableMemory::kReusedSize;
  DiscardableMemory::set_reuse_limit(2 * kSize);
  {
    ArenaAllocator allocator;
    Buffer first_buffer = allocator.allocate_buffer(kSize / 4);
    Buffer second_buffer = allocator.allocate_buffer(kSize / 2);
    EXPECT_EQ(second_buffer.data(), first_buffer.data() + kSize / 4);
    EXPECT_EQ(allocator.allocate_buffer(kSize / 2).size(), kSize / 2);
    first_buffer = {};
    EXPECT_EQ(DiscardableMemory::get_kept_size(), 0);
    second_buffer = {};
    EXPECT_EQ(DiscardableMemory::get_kept_size(), kSize);
  }
  DiscardableMemory::set_reuse_limit(0);
}

}  // namespace
}  // namespace floe
