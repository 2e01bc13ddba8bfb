#include "base/discardable_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/block_cache.h"
#include "base/pages.h"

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

TEST(DiscardableMemoryTest, PrefaultStopsAtTheTargetAndAMarginBelowTheLimit) {
  constexpr size_t kSize = DiscardableMemory::kReusedSize;
  const auto prefault_repeatedly = [] {
    for (int index = 0; index < 5; ++index) {
      DiscardableMemory::prefault_kept_memory();
    }
    EXPECT_FALSE(DiscardableMemory::needs_prefault());
    return DiscardableMemory::get_kept_size();
  };
  DiscardableMemory::set_reuse_limit(4 * kSize);
  EXPECT_EQ(prefault_repeatedly(), 0);
  DiscardableMemory::set_prefault_target(2 * kSize);
  EXPECT_EQ(prefault_repeatedly(), 2 * kSize);
  {
    const DiscardableMemory first_object(kSize);
    const DiscardableMemory second_object(kSize);
    EXPECT_EQ(prefault_repeatedly(), kSize);
    DiscardableMemory::set_reuse_limit(3 * kSize);
    DiscardableMemory::set_reuse_limit(4 * kSize);
    EXPECT_FALSE(DiscardableMemory::needs_prefault());
  }
  DiscardableMemory::set_prefault_target(0);
  DiscardableMemory::set_reuse_limit(0);
}

TEST(DiscardableMemoryTest, PrefaultedMemoryIsResidentAndServesABusyBlockCache) {
  constexpr size_t kSize = DiscardableMemory::kReusedSize;
  DiscardableMemory::set_reuse_limit(2 * kSize);
  DiscardableMemory::set_prefault_target(kSize);
  DiscardableMemory::prefault_kept_memory();
  BlockCache cache(0);
  std::vector<std::span<std::byte>> blocks{cache.allocate_block(kSize / 2)};
  EXPECT_EQ(DiscardableMemory::get_kept_size(), kSize);
  while (blocks.size() < 8 && DiscardableMemory::get_kept_size() > 0) {
    blocks.push_back(cache.allocate_block(kSize / 2));
  }
  std::vector<unsigned char> residency(kSize / 2 / kPageSize);
  ASSERT_EQ(::mincore(blocks.back().data(), kSize / 2, residency.data()), 0);
  EXPECT_EQ(std::ranges::count(residency, 1), residency.size());
  for (const std::span<std::byte> block : blocks) {
    cache.free_block(block);
  }
  cache.release_idle_blocks();
  DiscardableMemory::set_prefault_target(0);
  DiscardableMemory::set_reuse_limit(0);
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
