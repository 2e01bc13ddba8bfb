#include "coherence/pages/page_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <ranges>

#include "base/executor.h"

namespace floe {
namespace {

class QueueExecutor : public Executor {
 public:
  void post(Callback callback) override { callbacks_.push_back(std::move(callback)); }
  void run_callbacks() {
    for (Callback& callback : std::exchange(callbacks_, {})) {
      callback();
    }
  }

 private:
  std::vector<Callback> callbacks_;
};

constexpr uint64_t kPageCount = 4 * PageTable::kMaxUnpackedBlockCount * PageTable::kBlockPageCount;

/// Gives the pages of `run` one random state, with consecutive locations or slots.
void set_random_entries(std::mt19937_64& random, PageRun run, PageTable& table, std::map<PageIndex, PageEntry>& model) {
  PageEntry entry;
  entry.role = random() % 4 == 0 ? Role::kReader : Role::kOwner;
  entry.storage = entry.is_owned() ? static_cast<Storage>(random() % 4) : Storage::kZero;
  entry.peer = static_cast<NodeId>(random() % 2);
  entry.continues_write = random() % 2 == 0;
  const uint64_t stripe = 1 + random() % 2000;
  const uint64_t first_slot = (uint64_t{1} << 40) - random() % 100;
  for (const auto offset : std::views::iota(uint16_t{0}, static_cast<uint16_t>(run.count))) {
    if (entry.storage == Storage::kClean) {
      entry.location = {stripe, 7, 512, offset};
    } else if (entry.storage == Storage::kFlushing) {
      entry.location = {first_slot + offset, 0, 0, 0};
    }
    table[run.first + offset] = model[run.first + offset] = entry;
  }
}

TEST(PageTableTest, KeepsRandomEntriesThroughPacking) {
  QueueExecutor executor;
  PageTable table;
  std::map<PageIndex, PageEntry> model;
  std::mt19937_64 random(1);
  for (int round = 0; round < 20; ++round) {
    for (int index = 0; index < 300; ++index) {
      set_random_entries(random, {random() % kPageCount, 1 + random() % (round % 2 == 0 ? 2 : 150)}, table, model);
    }
    const PageRun erased{random() % 400 * PageTable::kBlockPageCount, random() % 20 * PageTable::kBlockPageCount};
    table.erase(erased);
    model.erase(model.lower_bound(erased.first), model.lower_bound(erased.end()));
    executor.run_callbacks();

    auto expected = model.begin();
    table.for_each(kWholeSpace, [&](PageIndex page, PageEntry& entry) {
      if (entry == PageState()) {
        return;
      }
      ASSERT_NE(expected, model.end());
      ASSERT_EQ(page, expected->first);
      ASSERT_TRUE(entry == expected->second && entry.location == expected->second.location) << "page " << page;
      expected->second.continues_read = entry.continues_read = round % 2 == 0;
      ++expected;
    });
    ASSERT_EQ(expected, model.end());
    EXPECT_LE(table.get_unpacked_block_count(), PageTable::kMaxUnpackedBlockCount);
  }
  const auto is_owned = [](PageIndex /*page*/, const PageEntry& entry) { return entry.is_owned(); };
  const std::vector<PageRun> expected_runs = table.find_runs(kWholeSpace, is_owned);
  EXPECT_EQ(table.list_owned_runs(), expected_runs);
}

TEST(PageTableTest, RunsOfSlicesCoverEachEntryOnceAndKeepChanges) {
  QueueExecutor executor;
  PageTable table;
  std::map<PageIndex, PageEntry> model;
  std::mt19937_64 random(2);
  for (int round = 0; round < 20; ++round) {
    executor.run_callbacks();
    for (int index = 0; index < (round % 2 == 0 ? 300 : 10); ++index) {
      set_random_entries(random, {random() % kPageCount, 1 + random() % 150}, table, model);
    }
    const PageRun range{random() % kPageCount, random() % kPageCount};
    auto expected = model.lower_bound(range.first);
    const auto check_run = [&](PageRun run, PageEntry& entry) {
      for (uint64_t offset = 0; entry != PageState() && offset < run.count; ++offset, ++expected) {
        ASSERT_EQ(run.first + offset, expected->first);
        ASSERT_TRUE(entry == expected->second && (offset > 0 || entry.location == expected->second.location));
        expected->second.continues_write = !entry.continues_write;
      }
      entry.continues_write = entry != PageState() && !entry.continues_write;
    };
    for (PageRun rest = range; rest.count > 0;) {
      const PageRun slice = table.find_slice(rest, 1000);
      ASSERT_TRUE(slice == rest || (slice.count > 0 && slice.end() % kChunkPageCount == 0));
      table.for_each_run(slice, check_run);
      rest = {slice.end(), rest.count - slice.count};
    }
    ASSERT_EQ(expected, model.lower_bound(range.end()));
  }
  for (const auto& [page, entry] : model) {
    ASSERT_TRUE(table.get_state(page) == entry) << "page " << page;
    ASSERT_TRUE(table[page] == entry && table[page].location == entry.location) << "page " << page;
  }
}

TEST(PageTableTest, KeepsAReferenceValidUntilTheCallbackReturns) {
  QueueExecutor executor;
  PageTable table;
  PageEntry& entry = table[5];
  table.set_awaiting({0, kPageCount}, Awaiting::kLoad);
  table.for_each(kWholeSpace, [](PageIndex /*page*/, const PageEntry& /*entry*/) {});
  entry.awaiting = Awaiting::kReadGrant;
  executor.run_callbacks();
  EXPECT_EQ(table.get_unpacked_block_count(), 0);
  EXPECT_EQ(table[5].awaiting, Awaiting::kReadGrant);
}

TEST(PageTableTest, KeepsExtraBlocksUnpacked) {
  QueueExecutor executor;
  PageTable table;
  table.set_extra_block_count(3 * PageTable::kMaxUnpackedBlockCount);
  table.set_awaiting({0, kPageCount}, Awaiting::kLoad);
  executor.run_callbacks();
  EXPECT_EQ(table.get_unpacked_block_count(), kPageCount / PageTable::kBlockPageCount);
}

TEST(PackedEntriesTest, StoresOneRunForConsecutivePagesAndForgetsReplacedStripes) {
  PackedEntries packed;
  EntryBlock entries;
  for (uint64_t stripe = 1; stripe <= 10'000; ++stripe) {
    for (const auto offset : std::views::iota(uint16_t{0}, static_cast<uint16_t>(entries.size()))) {
      entries[offset] = PageEntry{{.role = Role::kOwner, .storage = Storage::kClean}, {stripe, 1, 64, offset}};
    }
    packed.store_block(3, entries);
    packed.collect_garbage();
  }
  EXPECT_EQ(packed.get_run_count(), 1);
  EXPECT_LT(packed.get_stripe_count(), 300);
}

TEST(PageTableTest, ErasureCountsItsPagesWithoutVisitingTheirRuns) {
  QueueExecutor executor;
  PageTable table;
  for (PageIndex page = 0; page < kPageCount; page += 2) {
    table.take_ownership(page, page % 4 == 0 ? Storage::kDirty : Storage::kZero, {});
    table[page].is_resident = page % 4 == 0 && page < kPageCount / 2;
    table.add_reader(page, NodeId{1});
    table.add_reader(page, NodeId{2});
  }
  executor.run_callbacks();
  table[kChunkPageCount + 2].is_resident = true;  // Its block stays unpacked.
  const uint64_t visit_count = table.get_visit_count();
  const PageRun range{kChunkPageCount, kPageCount - 2 * kChunkPageCount};
  const ErasedEntries erased = table.erase(range);
  EXPECT_EQ(table.get_visit_count(), visit_count);
  EXPECT_EQ(erased.owned_count, range.count / 2);
  EXPECT_EQ(erased.dirty_count, range.count / 4);
  EXPECT_EQ(erased.resident_count, range.count / 8 + 1);
  EXPECT_EQ(erased.resident_ranges, (std::vector{PageRun{range.first, range.count / 2}}));
  EXPECT_EQ(table.get_owned_count(), kChunkPageCount);
  EXPECT_TRUE(table.has_reader(range.end(), NodeId{2}));
  EXPECT_TRUE(table.take_readers(range.first).empty());
}

TEST(PackedEntriesTest, KeepsTheLocationsThatChangeDuringACollection) {
  constexpr uint64_t kBlockCount = 4000;  // One collection takes four calls.
  PackedEntries packed;
  std::vector<uint64_t> stripe_by_block(kBlockCount);
  std::mt19937_64 random(3);
  for (uint64_t stripe = 1; stripe <= 5 * kBlockCount; ++stripe) {
    const uint64_t block = stripe <= kBlockCount ? stripe - 1 : random() % kBlockCount;
    EntryBlock entries;
    entries.fill(PageEntry{{.role = Role::kOwner, .storage = Storage::kClean}, {stripe, 1, 64, 0}});
    packed.store_block(block, entries);
    stripe_by_block[block] = stripe;
    packed.collect_garbage();
  }
  EXPECT_LT(packed.get_stripe_count(), 3 * kBlockCount);
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    EntryBlock entries;
    packed.load_block(block, entries);
    ASSERT_EQ(entries.back().location.stripe(), stripe_by_block[block]) << "block " << block;
  }
}

TEST(PackedEntriesTest, BoundsTheHintsAndKeepsEveryOtherEntry) {
  constexpr uint64_t kBlockCount = 1000;
  PackedEntries packed;
  EntryBlock entries;
  for (size_t index = 0; index < entries.size(); ++index) {
    entries[index].peer = static_cast<NodeId>(index);
  }
  entries[1].must_ask_peer = true;
  entries[2].awaiting = Awaiting::kReadGrant;
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    packed.store_block(block, entries);
    packed.collect_garbage();
  }
  EXPECT_LT(packed.get_run_count(), 7 * kBlockCount);
  EntryBlock loaded;
  packed.load_block(0, loaded);
  EXPECT_TRUE(loaded[0] == PageState() && loaded[1] == entries[1] && loaded[2] == entries[2]);
}

}  // namespace
}  // namespace floe
