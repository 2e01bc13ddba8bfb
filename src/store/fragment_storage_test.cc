#include "store/fragment_storage.h"

#include <gmock/gmock.h>

#include "base/probe.h"
#include "store/simulated_cluster.h"

namespace floe::store {
namespace {

constexpr uint64_t kQuota = 16 << 20;
constexpr uint16_t kFragmentPageCount = 16;
constexpr uint64_t kFragmentSize = kFragmentPageCount * kPageSize;

class FragmentStorageTest : public testing::Test {
 protected:
  FragmentStorageTest() { EXPECT_TRUE(reopen_storage()); }

  static wire::FragmentId make_id(uint32_t sequence) {
    return make_fragment_id({make_stripe_id(5, NodeId{0}, sequence), 1, kFragmentPageCount, 0}, 1, 0);
  }
  Result<> reopen_storage(uint64_t quota = kQuota) {
    storage.reset();
    disk.cut_power();
    storage.emplace(scheduler, disk, quota);
    return scheduler.run_until_ready(storage->open());
  }
  Future<> start_append(uint32_t sequence) {
    return storage->append_fragment(make_id(sequence),
                                    add_checksums(make_id(sequence), make_random_bytes(kFragmentSize, sequence)), 1);
  }
  /// Appends one fragment at a time from `first`, and returns the error that ends it before `end`.
  Result<> append_fragments(uint32_t first, uint32_t end) {
    for (uint32_t sequence = first; sequence < end; ++sequence) {
      FLOE_RETURN_IF_ERROR(scheduler.run_until_ready(start_append(sequence)));
    }
    return Ok{};
  }
  uint32_t count_intact_fragments(uint32_t end) {
    uint32_t count = 0;
    for (uint32_t sequence = 0; sequence < end; ++sequence) {
      count += scheduler.run_until_ready(storage->verify_fragment(make_id(sequence))) ? 1 : 0;
    }
    return count;
  }
  Future<> delete_odd_fragments() {
    return storage->delete_fragments([](const FragmentKey& key) { return key.stripe_id % 2 == 1; });
  }

  sim::Scheduler scheduler;
  sim::SimulatedDisk disk{scheduler, 1, {.bytes_per_second = 3'000'000}};
  std::optional<FragmentStorage> storage;
};

TEST_F(FragmentStorageTest, FragmentThatTakesLongerThanTheHangTimeoutIsStored) {
  disk.get_options().bytes_per_second = 50'000;
  ASSERT_TRUE(reopen_storage());
  const wire::FragmentId id = make_fragment_id({make_stripe_id(5, NodeId{0}, 0), 1, 256, 0}, 1, 0);
  const Blocks blocks = add_checksums(id, make_random_bytes(256 * kPageSize, 1));
  ASSERT_TRUE(scheduler.run_until_ready(storage->append_fragment(id, blocks, 1)));
  disk.get_options().bytes_per_second = 0;
  ASSERT_TRUE(reopen_storage());
  EXPECT_TRUE(scheduler.run_until_ready(storage->verify_fragment(id)));
}

TEST_F(FragmentStorageTest, IndexLoadsWithoutReadingTheData) {
  ASSERT_TRUE(append_fragments(0, 100));
  const uint64_t initial_bytes = disk.get_counters().read_bytes;
  ASSERT_TRUE(reopen_storage());
  EXPECT_LT(disk.get_counters().read_bytes - initial_bytes, 2 * kFragmentSize);
  EXPECT_EQ(count_intact_fragments(100), 100);
  EXPECT_EQ(storage->get_highest_epoch(), 5);
}

TEST_F(FragmentStorageTest, SweepKeepsSegmentsThatCouldNotBeReadAtStartUp) {
  ASSERT_TRUE(append_fragments(0, 20));
  disk.get_options().read_failure_probability = 1;
  ASSERT_TRUE(reopen_storage());
  disk.get_options().read_failure_probability = 0;
  ASSERT_TRUE(scheduler.run_until_ready(delete_odd_fragments()));
  ASSERT_TRUE(reopen_storage());
  EXPECT_EQ(count_intact_fragments(20), 20);
}

TEST_F(FragmentStorageTest, PowerCutsKeepSyncedFragmentsAndIndexNoTornOne) {
  std::vector<uint32_t> synced;
  for (uint32_t round = 0; round < 40; ++round) {
    std::vector<Future<>> appends;
    appends.reserve(4);
    for (uint32_t index = 0; index < 4; ++index) {
      appends.push_back(start_append(round * 4 + index));
    }
    scheduler.run_for(round * 3ms);
    for (uint32_t index = 0; index < 4 && appends[index].is_ready(); ++index) {
      synced.push_back(round * 4 + index);
    }
    ASSERT_TRUE(reopen_storage());
  }
  ASSERT_FALSE(synced.empty());
  for (const uint32_t sequence : synced) {
    EXPECT_TRUE(storage->get_index().contains(get_key(make_id(sequence))));
  }
  EXPECT_EQ(count_intact_fragments(160), storage->get_index().size());
}

TEST_F(FragmentStorageTest, DamageLosesOnlyTheAffectedFragments) {
  ASSERT_TRUE(append_fragments(0, 40));  // Eight fragments fill a segment.
  disk.corrupt(get_index_name(1), 40);
  disk.corrupt(get_segment_name(2), 30);
  ASSERT_TRUE(reopen_storage());
  EXPECT_EQ(count_intact_fragments(40), 40);

  disk.corrupt(get_index_name(2), 12);
  disk.corrupt(get_segment_name(1), 2 * kPageSize);
  disk.truncate(get_segment_name(3), 7 * (kFragmentSize + kPageSize) + 5000);
  ASSERT_TRUE(scheduler.run_until_ready(disk.remove_file(get_segment_name(4))));
  ASSERT_TRUE(reopen_storage());
  EXPECT_EQ(count_intact_fragments(40), 40 - 3 - 8);
  EXPECT_GT(get_probe_counts().at("store.damaged_batch_header"), 0);
}

TEST_F(FragmentStorageTest, TruncationInThePaddingOfAHeaderLosesOnlyItsBatch) {
  ASSERT_TRUE(append_fragments(0, 2));
  disk.truncate(get_segment_name(1), kPageSize + kFragmentSize + 3000);
  ASSERT_TRUE(reopen_storage());
  EXPECT_EQ(count_intact_fragments(2), 1);
}

TEST_F(FragmentStorageTest, IndexHidesNoFragmentThatWasDeletedWhileItsSegmentWasOpen) {
  ASSERT_TRUE(append_fragments(0, 7));
  const auto is_first = [](const FragmentKey& key) { return key == get_key(make_id(0)); };
  ASSERT_TRUE(scheduler.run_until_ready(storage->delete_fragments(is_first)));
  ASSERT_TRUE(append_fragments(7, 10));
  ASSERT_EQ(count_intact_fragments(10), 9);
  ASSERT_TRUE(reopen_storage());
  EXPECT_EQ(count_intact_fragments(10), 10);
}

TEST_F(FragmentStorageTest, CompactionNeverReplacesARepairedFragment) {
  for (Duration delay = 0ms; delay < 300ms; delay += 5ms) {
    ASSERT_TRUE(append_fragments(0, 8));
    const FragmentStorage::Entry& entry = storage->get_index().at(get_key(make_id(0)));
    disk.corrupt(get_segment_name(entry.segment), entry.stored.offset);
    Future<> deletion = delete_odd_fragments();
    scheduler.run_for(delay);
    ASSERT_TRUE(append_fragments(0, 1));
    ASSERT_TRUE(scheduler.run_until_ready(std::move(deletion)));
    EXPECT_EQ(count_intact_fragments(1), 1);
    ASSERT_TRUE(reopen_storage());
    EXPECT_EQ(count_intact_fragments(1), 1);
    ASSERT_TRUE(scheduler.run_until_ready(storage->erase_all()));
  }
}

TEST_F(FragmentStorageTest, IndexOfAShorterSegmentHidesNoFragment) {
  ASSERT_TRUE(append_fragments(0, 3));
  const Buffer index = encode_index(1, {storage->get_index().at(get_key(make_id(0))).stored});
  ASSERT_TRUE(scheduler.run_until_ready(disk.replace_file(get_index_name(1), index)));
  ASSERT_TRUE(reopen_storage());
  EXPECT_EQ(count_intact_fragments(3), 3);
}

TEST_F(FragmentStorageTest, UnknownFormatVersionIsRefusedByName) {
  ASSERT_TRUE(scheduler.run_until_ready(disk.replace_file(get_index_name(1), encode_index(1, {}, 99))));
  const Result<> result = reopen_storage();
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr(get_index_name(1) + " has store format version 99"));
}

TEST_F(FragmentStorageTest, FailedSyncFailsOnlyItsBatch) {
  ASSERT_TRUE(append_fragments(0, 3));
  disk.get_options().sync_failure_probability = 1;
  EXPECT_TRUE(append_fragments(3, 4).has_error(ErrorCode::kSystem));
  disk.get_options().sync_failure_probability = 0;
  ASSERT_TRUE(append_fragments(3, 6));
  ASSERT_TRUE(reopen_storage());
  EXPECT_EQ(count_intact_fragments(6), 6);
}

TEST_F(FragmentStorageTest, FullDiskRefusesAppendsAndIsCompacted) {
  for (const bool has_quota : {true, false}) {
    disk.get_options().capacity = has_quota ? 4 * kQuota : kQuota;
    ASSERT_TRUE(reopen_storage(has_quota ? kQuota : 0));
    EXPECT_TRUE(append_fragments(0, 1000).has_error(ErrorCode::kNoSpace));
    EXPECT_LE(disk.get_used_bytes(), kQuota);
    const size_t count = storage->get_index().size();
    EXPECT_GT(count * kFragmentSize, kQuota * 85 / 100);

    ASSERT_TRUE(scheduler.run_until_ready(delete_odd_fragments()));
    EXPECT_LT(disk.get_used_bytes(), kQuota / 2);
    EXPECT_EQ(count_intact_fragments(1000), (count + 1) / 2);
    ASSERT_TRUE(scheduler.run_until_ready(storage->erase_all()));
    EXPECT_TRUE(disk.get_files().empty());
    EXPECT_EQ(storage->get_used_bytes(), 0);
  }
}

TEST_F(FragmentStorageTest, RunningBatchCountsOnlyOnceAgainstTheFreeSpace) {
  disk.get_options().capacity = kQuota;
  ASSERT_TRUE(reopen_storage(0));
  uint64_t lowest_free_bytes = UINT64_MAX;
  for (const Future<> append = start_append(0); !append.is_ready(); scheduler.run_for(1ms)) {
    lowest_free_bytes = std::min(lowest_free_bytes, storage->get_free_bytes());
  }
  EXPECT_GE(lowest_free_bytes + kPageSize, storage->get_free_bytes());
}

TEST_F(FragmentStorageTest, MigrationLeavesWholePagesForASmallManifest) {
  using Source = FragmentStorage::Source;
  const auto append_page = [this](uint32_t sequence, Source source) {
    const wire::FragmentId id = make_fragment_id({make_stripe_id(5, NodeId{0}, sequence), 1, 1, 0}, 1, 0);
    return scheduler.run_until_ready(
        storage->append_fragment(id, add_checksums(id, make_random_bytes(kPageSize, sequence)), 1, source));
  };
  storage->reserve_from_migrations(3000, 0);
  uint32_t sequence = 0;
  while (append_page(sequence, Source::kMigration)) {
    ++sequence;
  }
  storage->set_reservation_open(true);
  EXPECT_TRUE(append_page(sequence, Source::kNewStripe));      // The manifest.
  EXPECT_TRUE(append_page(sequence + 1, Source::kNewStripe));  // The root.
}

TEST_F(FragmentStorageTest, SegmentsGrowOnceAFullFileSystemHasSpace) {
  const uint64_t capacity = std::exchange(disk.get_options().capacity, kFragmentSize);
  ASSERT_TRUE(reopen_storage());
  disk.get_options().capacity = capacity;
  ASSERT_TRUE(append_fragments(0, 40));
  EXPECT_LT(disk.get_files().size(), 20);  // Each segment has two files.
}

TEST_F(FragmentStorageTest, PowerCutsDuringCompactionLoseNothingAndSpareOtherFiles) {
  ASSERT_TRUE(scheduler.run_until_ready(disk.replace_file("seal", Buffer::copy_from("cut"))));
  ASSERT_TRUE(append_fragments(0, 60));
  for (int round = 0; round < 20; ++round) {
    delete_odd_fragments().detach();
    scheduler.run_for(round * 17ms);
    ASSERT_TRUE(reopen_storage());
    for (uint32_t sequence = 0; sequence < 60; sequence += 2) {
      ASSERT_TRUE(scheduler.run_until_ready(storage->verify_fragment(make_id(sequence))));
    }
  }
  ASSERT_TRUE(scheduler.run_until_ready(storage->erase_all()));
  ASSERT_EQ(disk.get_files().size(), 1);
  EXPECT_EQ(disk.get_files().front().name, "seal");
}

TEST_F(FragmentStorageTest, WriteRateFollowsTheDiskAndNotTheTraffic) {
  const auto is_near = [](double rate) { return testing::AllOf(testing::Gt(0.85 * rate), testing::Le(rate)); };
  EXPECT_THAT(storage->get_write_rate(), is_near(3e6));
  for (uint32_t sequence = 0; sequence < 20; ++sequence) {
    ASSERT_TRUE(append_fragments(sequence, sequence + 1));
    scheduler.run_for(10s);
  }
  EXPECT_THAT(storage->get_write_rate(), is_near(3e6));
  disk.get_options().bytes_per_second = 1'000'000;
  ASSERT_TRUE(append_fragments(20, 24));
  EXPECT_THAT(storage->get_write_rate(), is_near(1e6));
  disk.get_options().bytes_per_second = 3'000'000;
  ASSERT_TRUE(append_fragments(24, 60));
  EXPECT_THAT(storage->get_write_rate(), is_near(3e6));
}

TEST_F(FragmentStorageTest, CompactionDoesNotLowerTheWriteRate) {
  ASSERT_TRUE(reopen_storage(8 * kQuota));
  ASSERT_TRUE(append_fragments(0, 200));
  const Future<> deletion = delete_odd_fragments();
  double lowest_rate = storage->get_write_rate();
  while (!deletion.is_ready()) {
    scheduler.run_for(10ms);
    lowest_rate = std::min(lowest_rate, storage->get_write_rate());
  }
  EXPECT_GT(lowest_rate, 0.85 * 3e6);
  EXPECT_EQ(count_intact_fragments(200), 100);
}

TEST_F(FragmentStorageTest, CompactionYieldsToForegroundReadsForAMinuteUnlessSpaceIsShort) {
  for (const bool is_short_of_space : {false, true}) {
    ASSERT_TRUE(reopen_storage(8 * kQuota));
    ASSERT_TRUE(append_fragments(0, 40));
    storage->set_short_of_space(is_short_of_space);
    storage->record_foreground_read();
    const TimePoint start = scheduler.now();
    for (const Future<> deletion = delete_odd_fragments(); !deletion.is_ready(); scheduler.run_for(100ms)) {
      ASSERT_LT(scheduler.now() - start, 70s);
      storage->record_foreground_read();
    }
    EXPECT_EQ(scheduler.now() - start < 1min, is_short_of_space);
    ASSERT_TRUE(scheduler.run_until_ready(storage->erase_all()));
  }
}

TEST_F(FragmentStorageTest, CompactionWaitsForTheEndOfAnUrgentFlush) {
  ASSERT_TRUE(append_fragments(0, 40));
  storage->set_flush_urgent(true);
  const uint64_t initial_bytes = disk.get_counters().read_bytes;
  Future<> deletion = delete_odd_fragments();
  ASSERT_TRUE(append_fragments(40, 80));
  EXPECT_EQ(disk.get_counters().read_bytes, initial_bytes);
  ASSERT_TRUE(scheduler.run_until_ready(std::move(deletion)));
  EXPECT_GT(disk.get_counters().read_bytes, initial_bytes);
}

}  // namespace
}  // namespace floe::store
