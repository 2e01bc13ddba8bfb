#include "base/block_cache.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/hash.h"
#include "base/pages.h"

namespace floe {
namespace {

constexpr size_t kBlockSize = BlockCache::kMinBlockSize;

TEST(BlockCacheTest, LiveBlocksAreAlignedAndDisjoint) {
  BlockCache cache(32 << 20);
  std::vector<std::span<std::byte>> blocks(16);
  for (uint64_t index = 0; index < 500; ++index) {
    std::span<std::byte>& block = blocks[mix_bits(index) % blocks.size()];
    if (!block.empty()) {
      ASSERT_EQ(block.front() & block.back(), std::byte{1});
      cache.free_block(block);
    }
    const size_t size = (kBlockSize + mix_bits(index) % kBlockSize) << index % 8;
    block = cache.allocate_block(size);
    block.front() = block.back() = std::byte{1};
    EXPECT_EQ(reinterpret_cast<uintptr_t>(block.data()) % kPageSize, 0);
    EXPECT_LE(block.size() - size, size / 8);
    const auto overlaps = [&block](std::span<std::byte> other) {
      return other.data() < block.data() + block.size() && block.data() < other.data() + other.size();
    };
    ASSERT_EQ(std::ranges::count_if(blocks, overlaps), 1);
    if (index % 50 == 0) {
      cache.release_idle_blocks();
    }
  }
}

TEST(BlockCacheTest, KeepsOnlyRecentlyUsedBlocksUpToItsLimit) {
  BlockCache cache(2 * kBlockSize);
  for (const auto block :
       {cache.allocate_block(kBlockSize), cache.allocate_block(kBlockSize), cache.allocate_block(kBlockSize)}) {
    cache.free_block(block);
  }
  cache.release_idle_blocks();
  EXPECT_EQ(cache.get_cached_size(), 2 * kBlockSize);
  cache.free_block(cache.allocate_block(kBlockSize));
  cache.release_idle_blocks();
  EXPECT_EQ(cache.get_cached_size(), kBlockSize);
  cache.release_idle_blocks();
  EXPECT_EQ(cache.get_cached_size(), 0);
}

}  // namespace
}  // namespace floe
