#include "store/stripe_cache.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <fstream>

#include "sim/env/simulated_world.h"

namespace floe {
namespace {

using Admission = StripeCache::Admission;

class StripeCacheTest : public testing::Test {
 protected:
  static constexpr uint16_t kBlockCount = 32;
  static constexpr uint64_t kStripeSize = kBlockCount * kPageSize;
  /// The cache has room for this many, in eight arenas.
  static constexpr uint64_t kStripeCount = 32;

  StripeCacheTest() { cache_.set_capacity(kStripeCount * kStripeSize); }

  static wire::Location make_location(uint64_t id, uint16_t block = 0) { return {id, 0, kBlockCount, block}; }
  static Buffer make_blocks(uint64_t id) {
    const Buffer blocks = Buffer::allocate(kStripeSize);
    for (size_t index = 0; index < blocks.size(); ++index) {
      blocks.data()[index] = static_cast<std::byte>(1 + (id + index / kPageSize + index) % 251);
    }
    return blocks;
  }
  std::vector<wire::Location> add_stripes(uint64_t first_id, uint64_t count, Admission admission) {
    std::vector<wire::Location> stripes;
    for (uint64_t id = first_id; id < first_id + count; ++id) {
      cache_.add_stripe(stripes.emplace_back(make_location(id)), make_blocks(id), admission);
      world_.scheduler.run_for(1s);
    }
    return stripes;
  }
  Result<Buffer> read_blocks(const wire::Location& first, uint32_t block_count) {
    return world_.scheduler.run_until_ready(cache_.read_blocks(first, block_count), 1min);
  }
  /// Counts the readable stripes, each of which must be right.
  uint64_t count_cached(const std::vector<wire::Location>& stripes) {
    return std::ranges::count_if(stripes, [this](const wire::Location& stripe) {
      const Result<Buffer> blocks = read_blocks(stripe, kBlockCount);
      EXPECT_TRUE(!blocks || blocks->as_text() == make_blocks(stripe.stripe()).as_text());
      return static_cast<bool>(blocks);
    });
  }

  sim::SimulatedWorld world_{1};
  StripeCache cache_{world_.get_machine(0).compute};
};

TEST_F(StripeCacheTest, ReadsOnlyBlocksOfACachedStripe) {
  add_stripes(1, 1, Admission::kUnpinned);
  EXPECT_EQ(read_blocks(make_location(1, 5), 3)->as_text(),
            make_blocks(1).slice(5 * kPageSize, 3 * kPageSize).as_text());
  EXPECT_FALSE(read_blocks(make_location(1, 5), kBlockCount));
  EXPECT_FALSE(read_blocks(make_location(1), 0));
  EXPECT_FALSE(read_blocks(make_location(2), 1));
  EXPECT_FALSE(read_blocks({1, 0, 2 * kBlockCount, kBlockCount}, 1));
}

TEST_F(StripeCacheTest, WritebackDoesNotDisplaceTheLastCut) {
  const std::vector<wire::Location> cut = add_stripes(1, 24, Admission::kUnpinned);
  cache_.pin_stripes("", cut);
  add_stripes(100, 100, Admission::kUnpinned);
  EXPECT_EQ(count_cached(cut), cut.size());
  EXPECT_LE(cache_.get_size(), kStripeCount * kStripeSize);
}

TEST_F(StripeCacheTest, CutDisplacesThePreviousOneIfBothDoNotFit) {
  cache_.pin_stripes("", add_stripes(1, 24, Admission::kPinned));
  EXPECT_EQ(count_cached(add_stripes(100, 24, Admission::kPinned)), 24);
}

TEST_F(StripeCacheTest, KeepsTwoCutsAtMost) {
  for (uint64_t cut = 1; cut < 10; ++cut) {
    const std::vector<wire::Location> stripes = add_stripes(100 * cut, 8, Admission::kPinned);
    cache_.pin_stripes("", stripes);
    EXPECT_EQ(count_cached(stripes), 8);
    EXPECT_LE(cache_.get_size(), 16 * kStripeSize);
  }
}

TEST_F(StripeCacheTest, LowerCapacityEvictsUnpinnedStripesFirst) {
  const std::vector<wire::Location> cut = add_stripes(1, 8, Admission::kPinned);
  const std::vector<wire::Location> later_stripes = add_stripes(100, 16, Admission::kUnpinned);
  cache_.set_capacity(8 * kStripeSize);
  EXPECT_EQ(count_cached(cut), 8);
  EXPECT_EQ(count_cached(later_stripes), 0);
}

TEST_F(StripeCacheTest, BufferOfALoadedStripeOutlastsMemoryPressureAndTheEvictionOfItsArena) {
  const Buffer blocks = *world_.scheduler.run_until_ready(
      cache_.add_loaded_stripe(make_location(1), store::StripeParts(make_blocks(1))), 1min);
  EXPECT_EQ(count_cached({make_location(1)}), 1);
  add_stripes(2, 8, Admission::kPinned);
  ::madvise(blocks.data(), blocks.size(), MADV_PAGEOUT);
  EXPECT_TRUE(blocks.as_text() == make_blocks(1).as_text());
  add_stripes(100, 2 * kStripeCount, Admission::kPinned);
  EXPECT_FALSE(cache_.has_stripe(make_location(1)));
  EXPECT_TRUE(blocks.as_text() == make_blocks(1).as_text());
}

TEST_F(StripeCacheTest, LoadedStripeIsReturnedEvenWithoutRoom) {
  cache_.set_capacity(0);
  const Result<Buffer> blocks = world_.scheduler.run_until_ready(
      cache_.add_loaded_stripe(make_location(1), store::StripeParts(make_blocks(1))), 1min);
  EXPECT_TRUE(blocks->as_text() == make_blocks(1).as_text());
}

TEST_F(StripeCacheTest, LargeLoadTakesLittleNewMemoryButReusesStaleArenas) {
  constexpr uint64_t kLoadedCount = 1024;  // 128 MiB
  cache_.set_capacity(8 * kLoadedCount * kStripeSize);
  const Buffer blocks = make_blocks(1);
  const auto load_stripes = [&](uint64_t first_id) {
    for (uint64_t id = first_id; id < first_id + kLoadedCount; ++id) {
      Future<Buffer> load = cache_.add_loaded_stripe(make_location(id), store::StripeParts(blocks));
      ASSERT_TRUE(world_.scheduler.run_until_ready(std::move(load), 1min)->as_text() == blocks.as_text());
    }
  };
  load_stripes(1);
  EXPECT_EQ(cache_.get_size(), 64 << 20);
  EXPECT_FALSE(cache_.has_stripe(make_location(kLoadedCount)));

  cache_.pin_stripes("", {});
  load_stripes(10'000);
  EXPECT_EQ(cache_.get_size(), 64 << 20);
  EXPECT_TRUE(cache_.has_stripe(make_location(10'000)));
}

TEST_F(StripeCacheTest, PagesThatTheKernelHasReclaimedAreMisses) {
  const std::vector<wire::Location> cut = add_stripes(1, kStripeCount, Admission::kPinned);
  // Reclaims the arenas as memory pressure would. Only they are mapped with MADV_DONTFORK and MADV_DONTDUMP.
  std::ifstream mappings("/proc/self/smaps");
  uintptr_t start = 0;
  uintptr_t end = 0;
  for (std::string line; std::getline(mappings, line);) {
    if (const size_t dash = line.find('-'); dash < line.find(' ')) {
      start = std::stoul(line, nullptr, 16);
      end = std::stoul(line.substr(dash + 1), nullptr, 16);
    } else if (line.starts_with("VmFlags:") && line.find(" dc") != line.npos && line.find(" dd") != line.npos) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel lists addresses as text.
      ASSERT_EQ(::madvise(reinterpret_cast<void*>(start), end - start, MADV_DONTNEED), 0);
    }
  }
  EXPECT_EQ(count_cached(cut), 0);
}

}  // namespace
}  // namespace floe
