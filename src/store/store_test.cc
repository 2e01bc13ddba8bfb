#include "store/store.h"

#include "base/probe.h"
#include "store/cluster_expectations.h"
#include "store/layout.h"
#include "store/stripe_id.h"
#include "store/stripe_scatter.h"

namespace floe::store {
namespace {

using testing::HasSubstr;

std::vector<NodeId> get_holders(const SimulatedCluster& cluster, const wire::Location& stripe) {
  return Placement::decode(cluster.map)->locate_stripe(stripe).front().holders;
}

WrittenStripe write_full_stripe(SimulatedCluster& cluster, size_t writer) {
  const Buffer pages = make_random_bytes(64 * kPageSize, 1);
  return {*cluster.run(cluster.get_store(writer).write_stripe(pages)), pages};
}

TEST(StoreTest, StripesAndBlobsSurviveAPowerCutOnEveryClusterSize) {
  for (const size_t node_count : {1, 2, 3, 5, 10, 16, 40}) {
    SimulatedCluster cluster(node_count, make_slow_options());
    std::vector<WrittenStripe> stripes;
    write_stripes(cluster, 0, 20, stripes);
    std::vector<std::pair<Buffer, wire::BlobT>> blobs;
    for (const size_t size : {0, 2048, 2049, 1'000'001}) {
      const Buffer bytes = make_random_bytes(size, size);
      blobs.emplace_back(bytes, *cluster.run(cluster.get_store(0).write_blob(bytes)));
      EXPECT_EQ(blobs.back().second.stripes.empty(), size <= 2048);
    }
    cluster.restart_cluster(cluster.world.get_node_ids());
    expect_intact(cluster, node_count - 1, stripes, std::min(2, static_cast<int>(node_count) - 1));
    for (const auto& [bytes, blob] : blobs) {
      EXPECT_TRUE(cluster.run(cluster.get_store(0).read_blob(blob))->as_text() == bytes.as_text());
    }
  }
}

TEST(StoreTest, OnePageIsStoredThriceAndReadFromOneBlock) {
  SimulatedCluster cluster(16);
  const uint64_t initial_bytes = cluster.get_written_bytes();
  ASSERT_TRUE(cluster.run(cluster.get_store(0).write_stripe(make_random_bytes(kPageSize, 1))));
  EXPECT_EQ(cluster.get_written_bytes() - initial_bytes, 3 * 2 * kPageSize);  // Each copy has a batch header.

  const WrittenStripe stripe = write_full_stripe(cluster, 0);
  ASSERT_TRUE(cluster.run(cluster.get_store(1).read_pages(advance_location(stripe.location, 13), 1)));
  uint64_t read_bytes = 0;
  for (size_t index = 0; index < 16; ++index) {
    read_bytes += cluster.get_disk(index).get_counters().read_bytes;
  }
  EXPECT_EQ(read_bytes, kPageSize);
}

TEST(StoreTest, ConcurrentReadsOfAWholeStripeLoadAllItsHoldersEqually) {
  SimulatedCluster cluster(16);
  const Buffer pages = make_random_bytes(61 * kPageSize, 1);  // The last data fragment is short.
  const wire::Location stripe = *cluster.run(cluster.get_store(0).write_stripe(pages));
  std::vector<Future<Buffer>> reads;
  std::generate_n(std::back_inserter(reads), 20, [&] { return cluster.get_store(1).read_pages(stripe, 61); });
  for (Future<Buffer>& read : reads) {
    EXPECT_TRUE(cluster.run(std::move(read))->as_text() == pages.as_text());
  }
  for (const NodeId holder : get_holders(cluster, stripe)) {
    EXPECT_LE(cluster.get_disk(to_index(holder)).get_counters().read_bytes, 17 * 8 * kPageSize);
  }
}

TEST(StoreTest, HotWriterSendsEachByteOnceAndMeetsItsDrainRate) {
  SimulatedCluster cluster(17, make_slow_options(), 0, 16);
  ASSERT_TRUE(cluster.run(cluster.get_store(16).probe_drain_rate()));
  cluster.get_store(16).set_buffer_limit(4 << 20);
  const Buffer pages = make_random_bytes(48 << 20, 1);
  const double predicted_seconds = static_cast<double>(pages.size()) / (0.9 * cluster.get_store(16).get_drain_rate());
  const sim::TrafficCounters& sent = cluster.world.get_machine(16).network.get_sent();
  const uint64_t initial_bytes = sent.byte_count;
  const auto stripes = cluster.run(cluster.flush_pages(16, pages), from_seconds(predicted_seconds));
  ASSERT_TRUE(stripes);
  EXPECT_LT(predicted_seconds, 1.2 * static_cast<double>(pages.size()) / 25e6);
  EXPECT_LT(sent.byte_count - initial_bytes, pages.size() * 102 / 100);
  expect_intact(cluster, 0, *stripes);

  cluster.world.get_machine(16).network.set_rate(10'000'000);
  ASSERT_TRUE(cluster.run(cluster.flush_pages(16, pages.slice(0, 20 << 20))));
  EXPECT_THAT(cluster.get_store(16).get_drain_rate(), testing::AllOf(testing::Gt(9e6), testing::Lt(11e6)));
}

TEST(StoreTest, ManyWritersKeepShortQueuesAtDisksWithFastSyncs) {
  constexpr size_t kNodeCount = 10;
  sim::WorldOptions options;
  options.disk.bytes_per_second = 300'000'000;
  options.disk.sync_latency = 300us;
  options.network.bytes_per_second = 3'000'000'000;
  SimulatedCluster cluster(kNodeCount, options);
  ASSERT_TRUE(cluster.probe_drain_rates());
  const Buffer pages = make_random_bytes(96 << 20, 1);
  for (size_t index = 0; index < kNodeCount; ++index) {
    cluster.flush_pages(index, pages).detach();
  }
  const uint64_t initial_written_bytes = cluster.get_written_bytes();
  const sim::TrafficCounters& sent = cluster.world.get_machine(0).network.get_sent();
  const uint64_t initial_sent_bytes = sent.byte_count;
  cluster.world.scheduler.run_for(250ms);
  // A node sends nine tenths of its fragments, and has a tenth of all that the disks have taken.
  const uint64_t completed_bytes = (cluster.get_written_bytes() - initial_written_bytes) / kNodeCount;
  EXPECT_LT((sent.byte_count - initial_sent_bytes) * kNodeCount / (kNodeCount - 1), completed_bytes + (24 << 20));
}

TEST(StoreTest, SecondProbeRaisesOnlyTheRateOfALoneWriter) {
  SimulatedCluster cluster(16, make_slow_options());
  Store& store = cluster.get_store(0);
  sim::SimulatedNetwork& network = cluster.world.get_machine(0).network;
  network.set_rate(2'000'000);
  ASSERT_TRUE(cluster.probe_drain_rates());
  const double shared_rate = store.get_shared_drain_rate();
  const uint64_t written_bytes = cluster.get_written_bytes();
  const auto is_near_link_rate = testing::AllOf(testing::Gt(0.89 * 25e6), testing::Le(1.05 * 25e6));

  for (const uint64_t link_rate : {25'000'000, 10'000'000}) {
    network.set_rate(link_rate);
    ASSERT_TRUE(cluster.run(store.refine_drain_rate()));
    EXPECT_THAT(store.get_drain_rate(), is_near_link_rate);
  }
  EXPECT_EQ(store.get_shared_drain_rate(), shared_rate);
  EXPECT_EQ(cluster.get_written_bytes(), written_bytes);

  ASSERT_TRUE(cluster.run(cluster.flush_pages(0, make_random_bytes(20 << 20, 1))));
  network.set_rate(50'000'000);
  ASSERT_TRUE(cluster.run(store.refine_drain_rate()));
  EXPECT_LT(store.get_drain_rate(), 11e6) << "a probe overrode the rate that stripes had measured";
}

TEST(StoreTest, RatesStayFiniteWithoutLimiters) {
  for (const size_t node_count : {1, 16}) {
    SimulatedCluster cluster(node_count,
                             {.network = {.bytes_per_second = 0}, .disk = {.bytes_per_second = 0, .sync_latency = 0s}});
    ASSERT_TRUE(cluster.probe_drain_rates());
    expect_readable(cluster, 0, *cluster.run(cluster.flush_pages(0, make_random_bytes(16 << 20, 1))));
    EXPECT_THAT(cluster.get_store(0).get_drain_rate(), testing::AllOf(testing::Gt(1e8), testing::Lt(1e12)));
  }
}

TEST(StoreTest, BusyClusterRewritesNothing) {
  SimulatedCluster cluster(16, make_slow_options());
  ASSERT_TRUE(cluster.probe_drain_rates());
  const uint64_t initial_count = get_probe_counts()["store.rewritten_stripe"];
  std::vector<Future<std::vector<WrittenStripe>>> flushes;
  flushes.reserve(16);
  for (size_t index = 0; index < 16; ++index) {
    flushes.push_back(cluster.flush_pages(index, make_random_bytes(8 << 20, index)));
  }
  ASSERT_TRUE(cluster.run(wait_for_all(std::move(flushes))));
  EXPECT_EQ(get_probe_counts()["store.rewritten_stripe"], initial_count);
  EXPECT_GT(cluster.get_store(0).get_drain_rate(), 15e6);
}

/// Flushes from every `stride`th node of two sets at once, and returns the fraction of the stripes in other sets.
double measure_overflow_fraction(size_t stride) {
  SimulatedCluster cluster(32, make_slow_options());
  EXPECT_TRUE(cluster.probe_drain_rates());
  std::vector<Future<std::vector<WrittenStripe>>> flushes;
  for (size_t index = 0; index < 32; index += stride) {
    flushes.push_back(cluster.flush_pages(index, make_random_bytes(6 << 20, index)));
  }
  const auto stripes_by_writer = *cluster.run(wait_for_all(std::move(flushes)));
  const Placement placement = *Placement::decode(cluster.map);
  double stripe_count = 0;
  double overflow_count = 0;
  for (const std::vector<WrittenStripe>& stripes : stripes_by_writer) {
    for (const WrittenStripe& stripe : stripes) {
      const Layout& layout = placement.sets[get_set_index(stripe.location)].back();
      ++stripe_count;
      overflow_count += layout.find_slot(get_writer(stripe.location.stripe())) ? 0 : 1;
    }
  }
  return overflow_count / stripe_count;
}

TEST(StoreTest, WritersOfABusySetOverflowOnlyIntoAnIdleSet) {
  EXPECT_LT(measure_overflow_fraction(1), 0.05);
  EXPECT_GT(measure_overflow_fraction(2), 0.3);
  EXPECT_GT(get_probe_counts().at("store.busy_set_skipped"), 0);
}

class HotWriterTest : public testing::TestWithParam<std::vector<size_t>> {};

// Each link can feed 2.5 of the 16 sets, so together the writers need every set.
TEST_P(HotWriterTest, LongFlushUsesEverySetWhateverTheWritersIds) {
  constexpr size_t kNodeCount = 256;
  sim::WorldOptions options;
  options.disk.bytes_per_second = 200'000;
  options.network.bytes_per_second = 6'400'000;
  SimulatedCluster cluster(kNodeCount, options);
  ASSERT_TRUE(cluster.probe_drain_rates());
  cluster.world.scheduler.run_for(10s);
  const Buffer pages = make_random_bytes(64 << 20, 1);
  const TimePoint start = cluster.world.scheduler.now();
  std::vector<Future<std::vector<WrittenStripe>>> flushes;
  flushes.reserve(GetParam().size());
  for (const size_t writer : GetParam()) {
    flushes.push_back(cluster.flush_pages(writer, pages));
  }
  ASSERT_TRUE(cluster.run(wait_for_all(std::move(flushes))));
  const double roofline_seconds = 1.25 * static_cast<double>(GetParam().size() * pages.size()) /
                                  static_cast<double>(kNodeCount * options.disk.bytes_per_second);
  // Batch headers and syncs take a quarter of the time of such slow disks.
  EXPECT_LT(to_seconds(cluster.world.scheduler.now() - start), 2.2 * roofline_seconds);
}

INSTANTIATE_TEST_SUITE_P(
    Writers, HotWriterTest,
    testing::ValuesIn(std::vector<std::vector<size_t>>{
        {0, 1, 80, 81, 160, 240}, {0, 1, 2, 3, 4, 5}, {0, 3, 5, 8, 11, 13}, {0, 1, 2, 3, 80, 81, 82, 83, 160, 161}}));

/// Flushes `first_size` bytes from node 0 and 2 MiB from each other node at once. Returns the virtual time in seconds.
double time_flush_of_all_nodes(SimulatedCluster& cluster, size_t first_size) {
  const TimePoint start = cluster.world.scheduler.now();
  std::vector<Future<std::vector<WrittenStripe>>> flushes;
  for (const NodeId node : cluster.world.get_node_ids()) {
    const size_t index = to_index(node);
    flushes.push_back(cluster.flush_pages(index, make_random_bytes(index == 0 ? first_size : 2 << 20, index)));
  }
  EXPECT_TRUE(cluster.run(wait_for_all(std::move(flushes))));
  return to_seconds(cluster.world.scheduler.now() - start);
}

TEST(StoreTest, HottestWriterFillsItsLinkWhileTheOthersWrite) {
  constexpr size_t kHotSize = 96 << 20;
  SimulatedCluster cluster(16, make_slow_options());
  ASSERT_TRUE(cluster.probe_drain_rates());
  cluster.world.scheduler.run_for(10s);
  EXPECT_LT(time_flush_of_all_nodes(cluster, kHotSize), 1.15 * kHotSize / 25e6);
}

TEST(StoreTest, SuddenlySlowDiskGetsOnlyTheFirstStripesOfEachWriter) {
  SimulatedCluster cluster(16, make_slow_options());
  ASSERT_TRUE(cluster.probe_drain_rates());
  cluster.world.scheduler.run_for(10s);
  cluster.get_disk(15).get_options().bytes_per_second /= 10;
  const uint64_t initial_count = get_probe_counts()["store.rewritten_stripe"];
  time_flush_of_all_nodes(cluster, 2 << 20);
  EXPECT_LT(get_probe_counts()["store.rewritten_stripe"] - initial_count, 26);
}

TEST(StoreTest, DiskThatWasOnceSlowDoesNotLeaveNarrowStripesToFillTheOthers) {
  SimulatedCluster cluster(4, make_slow_options(), 16 << 20);
  cluster.get_disk(3).get_options().bytes_per_second /= 30;
  cluster.restart_cluster(cluster.world.get_node_ids());
  cluster.get_disk(3).get_options().bytes_per_second *= 30;
  ASSERT_TRUE(cluster.probe_drain_rates());
  const auto stripes = cluster.run(cluster.flush_pages(0, make_random_bytes(22 << 20, 1)), 60s);
  ASSERT_TRUE(stripes);
  expect_intact(cluster, 1, *stripes);
}

TEST(StoreTest, WritesAndReadsAvoidSilentAndStuckHolders) {
  for (const size_t node_count : {5, 10, 16}) {
    SimulatedCluster cluster(node_count, make_slow_options());
    std::vector<WrittenStripe> old_stripes;
    write_stripes(cluster, 0, 20, old_stripes);
    cluster.cut_power(1);
    cluster.get_disk(2).get_options().sync_latency = 1h;
    const auto stripes = cluster.run(cluster.flush_pages(0, make_random_bytes(4 << 20, 1)), 15s);
    ASSERT_TRUE(stripes) << node_count;
    expect_intact(cluster, 0, *stripes);

    cluster.cut_power(2);
    const TimePoint start = cluster.world.scheduler.now();
    expect_readable(cluster, 3, old_stripes);
    EXPECT_LT(cluster.world.scheduler.now() - start, 12s);
  }
}

TEST(StoreTest, ReadFailsIfEveryDiskHangs) {
  SimulatedCluster cluster(3);
  const wire::Location page = *cluster.run(cluster.get_store(0).write_stripe(make_random_bytes(kPageSize, 1)));
  for (size_t index = 0; index < 3; ++index) {
    cluster.get_disk(index).get_options().read_latency = 1h;
  }
  const Result<Buffer> result = cluster.run(cluster.get_store(0).read_pages(page, 1), 30s);
  ASSERT_TRUE(result.has_error(ErrorCode::kUnavailable));
  EXPECT_THAT(result.error().message, HasSubstr("hangs"));
}

TEST(StoreTest, WriteWaitsUntilAThirdHolderReturns) {
  SimulatedCluster cluster(3);
  cluster.cut_power(2);
  Future<wire::Location> write = cluster.get_store(0).write_stripe(make_random_bytes(kPageSize, 1));
  cluster.world.scheduler.run_for(30s);
  EXPECT_FALSE(write.is_ready());
  cluster.start_nodes({NodeId{2}});
  EXPECT_TRUE(cluster.run(std::move(write), 5s));
}

TEST(StoreTest, UnreadableStripeNamesItsHolders) {
  SimulatedCluster cluster(17, {}, 0, 16);
  const WrittenStripe stripe = write_full_stripe(cluster, 16);
  std::vector<NodeId> holders = get_holders(cluster, stripe.location);
  holders.resize(3);
  for (const NodeId holder : holders) {
    cluster.destroy_node(to_index(holder));
  }
  for (const ErrorCode code : {ErrorCode::kUnavailable, ErrorCode::kDataLoss}) {
    const Result<Buffer> result = cluster.run(cluster.get_store(16).read_pages(stripe.location, 64), 20s);
    ASSERT_TRUE(result.has_error(code));
    for (const NodeId holder : holders) {
      EXPECT_THAT(result.error().message, HasSubstr(fmt::format("node {}:", holder)));
    }
    EXPECT_EQ(cluster.run(cluster.get_store(16).verify_stripe(stripe.location))->redundancy, -1);
    cluster.restart_cluster(cluster.world.get_node_ids());
  }
}

TEST(StoreTest, VerificationAsksHoldersThatWereSuspectedLongAgo) {
  SimulatedCluster cluster(16);
  const WrittenStripe stripe = write_full_stripe(cluster, 0);
  const auto verify_after_silence = [&](bool must_retry) {
    const NodeId holder = std::ranges::max(get_holders(cluster, stripe.location));
    Store& store = cluster.get_store(0);
    cluster.world.fabric.isolate(holder);
    store.suspect_holders({holder});
    cluster.world.scheduler.run_for(20s);
    cluster.world.fabric.heal();
    if (must_retry) {
      store.retry_silent_holders();
    }
    return cluster.run(store.verify_stripe(stripe.location))->redundancy;
  };
  EXPECT_EQ(verify_after_silence(true), 2);
  EXPECT_EQ(verify_after_silence(false), 1);  // Within one verification, a silent holder is not awaited again.
}

TEST(StoreTest, ReadRepairsACorruptFragment) {
  SimulatedCluster cluster(16);
  const WrittenStripe stripe = write_full_stripe(cluster, 0);
  cluster.get_disk(to_index(get_holders(cluster, stripe.location)[4])).corrupt(get_segment_name(1), 3 * kPageSize);
  const StripeHealth health = *cluster.run(cluster.get_store(0).verify_stripe(stripe.location));
  EXPECT_EQ(health.redundancy, 1);
  EXPECT_THAT(health.problem, HasSubstr("is corrupt: block 2"));
  expect_readable(cluster, 0, {stripe});
  cluster.world.scheduler.run_for(1s);
  expect_intact(cluster, 0, {stripe});
}

TEST(StoreTest, ScrubRepairsACorruptFragmentThatNoOneReads) {
  SimulatedCluster cluster(16);
  const WrittenStripe stripe = write_full_stripe(cluster, 0);
  cluster.get_disk(to_index(get_holders(cluster, stripe.location)[9])).corrupt(get_segment_name(1), 3 * kPageSize);
  cluster.world.scheduler.run_for(2min);
  expect_intact(cluster, 0, {stripe});
}

TEST(StoreTest, MarksRestoreTheFragmentsThatAnOldDiskLacks) {
  SimulatedCluster cluster(4);
  std::vector<WrittenStripe> stripes{write_full_stripe(cluster, 0)};
  const sim::SimulatedDisk::Snapshot old_disk = cluster.get_disk(2).take_snapshot();
  stripes.push_back(write_full_stripe(cluster, 0));
  cluster.cut_power(2);
  cluster.get_disk(2).restore_snapshot(old_disk);
  cluster.restart_cluster(cluster.world.get_node_ids());
  ASSERT_TRUE(cluster.collect_garbage(stripes));
  EXPECT_TRUE(cluster.get_store(2).has_damaged_fragments());
  cluster.world.scheduler.run_for(1s);
  EXPECT_FALSE(cluster.get_store(2).has_damaged_fragments());
  expect_intact(cluster, 0, stripes);
}

TEST(StoreTest, DamageBeyondRepairIsReportedUntilItsStripeIsSwept) {
  SimulatedCluster cluster(4);
  const WrittenStripe stripe = write_full_stripe(cluster, 0);
  for (size_t index = 0; index < 3; ++index) {
    cluster.get_disk(index).corrupt(get_segment_name(1), 3 * kPageSize);
  }
  cluster.world.scheduler.run_for(5min);
  ASSERT_TRUE(cluster.collect_garbage({stripe}));
  EXPECT_TRUE(cluster.get_store(0).has_damaged_fragments());
  EXPECT_FALSE(cluster.get_store(3).has_damaged_fragments());
  ASSERT_TRUE(cluster.collect_garbage({}));
  EXPECT_FALSE(cluster.get_store(0).has_damaged_fragments());
}

TEST(StoreTest, DiskUseStaysFlatOverManySweeps) {
  SimulatedCluster cluster(4, {}, 16 << 20);
  std::vector<WrittenStripe> stripes;
  for (int round = 0; round < 200; ++round) {
    write_stripes(cluster, round % 4, 5, stripes);
    std::ranges::shuffle(stripes, cluster.world.random);
    stripes.resize(std::min<size_t>(stripes.size(), 30));
    ASSERT_TRUE(cluster.collect_garbage(stripes));
    ASSERT_LT(cluster.get_disk(0).get_used_bytes(), 6 << 20);
  }
  expect_intact(cluster, 0, stripes);
  ASSERT_TRUE(cluster.collect_garbage({}));
  EXPECT_TRUE(cluster.get_disk(0).get_files().empty());
}

TEST(StoreTest, FullDisksStallWritesUntilASweep) {
  SimulatedCluster cluster(4, {}, 4 << 20);
  ASSERT_TRUE(cluster.run(cluster.flush_pages(0, make_random_bytes(5 << 20, 1))));
  auto flush = cluster.flush_pages(0, make_random_bytes(3 << 20, 2));
  cluster.world.scheduler.run_for(10s);
  ASSERT_FALSE(flush.is_ready());
  ASSERT_TRUE(cluster.collect_garbage({}));
  EXPECT_TRUE(cluster.run(std::move(flush), 5s));
}

TEST(StoreTest, SweepKeepsAStripeInFlightAndDeletesAnAbandonedOne) {
  SimulatedCluster cluster(4);
  cluster.get_disk(3).get_options().sync_latency = 200ms;
  const Buffer pages = make_random_bytes(8 * kPageSize, 1);
  Future<wire::Location> write = cluster.get_store(0).write_stripe(pages);
  cluster.world.scheduler.run_for(50ms);
  ASSERT_FALSE(write.is_ready());
  ASSERT_TRUE(cluster.collect_garbage({}));
  const std::vector<WrittenStripe> stripes{{*cluster.run(std::move(write)), pages}};
  expect_intact(cluster, 1, stripes);
  EXPECT_TRUE(cluster.get_store(0).get_open_stripes().empty());

  cluster.get_disk(3).get_options().sync_latency = 5s;
  ASSERT_TRUE(cluster.run(cluster.get_store(0).write_stripe(pages), 4s));
  ASSERT_TRUE(cluster.collect_garbage(stripes));
  cluster.world.scheduler.run_for(10s);
  ASSERT_TRUE(cluster.collect_garbage(stripes));
  for (size_t index = 0; index < 4; ++index) {
    EXPECT_EQ(cluster.get_storage(index).get_index().size(), 1);
  }
}

TEST(StoreTest, HolderThatRestartsAfterTheMarkDoesNotSweep) {
  SimulatedCluster cluster(3);
  const WrittenStripe stripe = write_full_stripe(cluster, 0);
  cluster.advance_epoch();
  ASSERT_TRUE(cluster.run(cluster.get_store(0).mark_stripes(cluster.epoch, {stripe.location})));
  cluster.cut_power(1);
  cluster.start_nodes({NodeId{1}});
  ASSERT_TRUE(cluster.run(cluster.get_store(1).sweep_stripes(cluster.epoch)));
  expect_intact(cluster, 0, {stripe});
}

TEST(StoreTest, MalformedRequestsAreRefused) {
  SimulatedCluster cluster(3);
  const WrittenStripe stripe = write_full_stripe(cluster, 0);
  Store& store = cluster.get_store(0);
  wire::Messenger messenger(cluster.world.get_machine(0).get_router(), kAnyGeneration);
  const auto is_refused = [&](auto future) {
    return cluster.run(std::move(future)).has_error(ErrorCode::kInvalidArgument);
  };
  EXPECT_TRUE(is_refused(store.read_pages(stripe.location, 65)));
  EXPECT_TRUE(is_refused(store.read_pages({1, make_group(9, 7), 1, 0}, 1)));
  EXPECT_TRUE(is_refused(store.read_blob({.size = 5})));
  EXPECT_TRUE(is_refused(store.verify_stripe({})));
  EXPECT_TRUE(is_refused(messenger.call(NodeId{1}, wire::WriteFragmentRequestT{}, 1s)));
  EXPECT_TRUE(is_refused(messenger.call(NodeId{1}, wire::VerifyFragmentRequestT{}, 1s)));
  EXPECT_TRUE(is_refused(messenger.call(NodeId{1}, wire::ScatterStripeRequestT{.stripe = stripe.location}, 1s)));
  EXPECT_TRUE(is_refused(
      messenger.call(NodeId{1}, wire::ScatterStripeRequestT{.stripe = stripe.location, .data_count = 8}, 1s)));
}

}  // namespace
}  // namespace floe::store
