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

TEST(BlockCacheTest, SizeClassesShareTheTotalSizeLimit) {
  constexpr size_t kTotalSizeLimit = 16 * kBlockSize;
  BlockCache cache(SIZE_MAX);
  cache.set_total_size_limit(kTotalSizeLimit);
  const auto allocate_and_free_blocks = [&cache](size_t block_size, size_t total_size) {
    std::vector<std::span<std::byte>> blocks(total_size / block_size);
    std::ranges::generate(blocks, [&] { return cache.allocate_block(block_size); });
    for (const std::span<std::byte> block : blocks) {
      block.front() = block.back() = std::byte{1};
      cache.free_block(block);
    }
  };
  allocate_and_free_blocks(kBlockSize, kTotalSizeLimit / 2);
  for (const size_t block_size : {2 * kBlockSize, 4 * kBlockSize, kBlockSize}) {
    allocate_and_free_blocks(block_size, kTotalSizeLimit / 2);
    EXPECT_EQ(cache.get_cached_size(), kTotalSizeLimit);
  }
  allocate_and_free_blocks(8 * kBlockSize, 2 * kTotalSizeLimit);
  EXPECT_EQ(cache.get_cached_size(), 2 * kTotalSizeLimit);  // The blocks in use at one time stay reusable.
  cache.release_idle_blocks();
  cache.release_idle_blocks();
  EXPECT_EQ(cache.get_cached_size(), 0);
}

}  // namespace
}  // namespace floe
