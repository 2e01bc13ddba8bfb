#include "store/stripe_compressor.h"

#include "store/cluster_expectations.h"
#include "store/compressed_stripe.h"
#include "store/sample_pages.h"

namespace floe::store {
namespace {

TEST(StripeCompressorTest, EffortFallsAsThePathOutrunsTheProcessor) {
  sim::SimulatedWorld world(1);
  StripeCompressor compressor(world.get_machine(0).clock, world.get_machine(0).compute);
  const Buffer pages = make_pages(1024, PageKind::kMaskedDoubles);
  const StripeCompressor::Path fast_path{.bytes_per_second = 10e9};
  EXPECT_EQ(compressor.choose_effort(pages.size(), {.bytes_per_second = 125e6}), CompressionEffort::kThorough);
  EXPECT_EQ(compressor.choose_effort(pages.size(), {.bytes_per_second = 500e6}), CompressionEffort::kThorough);
  EXPECT_EQ(compressor.choose_effort(pages.size(), {.bytes_per_second = 500e6, .may_tasks_run = true}),
            CompressionEffort::kFast);
  for (size_t index = 0; index < world.options.compute.thread_limit; ++index) {
    EXPECT_EQ(compressor.choose_effort(pages.size(), fast_path), CompressionEffort::kFast);
    compressor.compress_pages(pages, fast_path).detach();
  }
  EXPECT_EQ(compressor.choose_effort(pages.size(), fast_path), CompressionEffort::kZeroPagesOnly);
  EXPECT_EQ(compressor.choose_effort(pages.size(), {10e9, 200 << 20}), CompressionEffort::kFast);
}

TEST(StripeCompressorTest, StripesThatAreCompressedAheadMakeNoStripeOfACheckpointRaw) {
  sim::SimulatedWorld world(1);
  StripeCompressor compressor(world.get_machine(0).clock, world.get_machine(0).compute);
  const Buffer pages = make_pages(1024, PageKind::kMaskedDoubles);
  for (size_t index = 0; index < world.options.compute.thread_limit; ++index) {
    compressor.compress_pages_ahead(pages, nullptr).detach();
  }
  EXPECT_EQ(compressor.choose_effort(pages.size(), {.bytes_per_second = 10e9, .may_tasks_run = true}),
            CompressionEffort::kFast);
  EXPECT_EQ(compressor.choose_effort(pages.size(), {.bytes_per_second = 10e9}), CompressionEffort::kZeroPagesOnly);
}

TEST(StripeCompressorTest, SourceGivesTheBlocksOfItsPagesOrElseACopy) {
  for (const Buffer& pages : {make_mixed_pages(1003, 1), make_mixed_pages(5, 2), make_pages(100, PageKind::kZero),
                              make_pages(300, PageKind::kRandom)}) {
    sim::SimulatedWorld world(1);
    StripeCompressor compressor(world.get_machine(0).clock, world.get_machine(0).compute);
    PageSource source = [&pages](ByteConsumer consumer) -> Future<> {
      consumer([&pages](size_t offset, std::span<std::byte> destination) {
        std::ranges::copy(pages.slice(offset, destination.size()).span(), destination.begin());
      });
      return Ok{};
    };
    const StripeContents contents =
        *world.scheduler.run_until_ready(compressor.compress_source(pages.size() / kPageSize, std::move(source), {}));
    const std::optional<Buffer> expected_blocks = compress_stripe(pages, CompressionEffort::kFast);
    EXPECT_EQ(contents.is_compressed, expected_blocks.has_value());
    EXPECT_TRUE(contents.bytes.as_text() == expected_blocks.value_or(pages).as_text());
  }
}

TEST(StripeCompressorTest, CompressedStripesSurviveLostDisksARecodingAndASweep) {
  SimulatedCluster cluster(12, make_slow_options());
  const std::vector<WrittenStripe> stripes = *cluster.run(cluster.flush_pages(0, make_mixed_pages(3000, 1)));
  EXPECT_GT(2 * std::ranges::count_if(stripes, is_compressed, &WrittenStripe::location), stripes.size());
  cluster.restart_cluster(make_node_range(2, 12));
  expect_readable(cluster, 2, stripes);
  cluster.start_nodes(make_node_range(0, 2));
  cluster.world.scheduler.run_for(5s);
  ASSERT_TRUE(cluster.migrate_to_goal({.holders = make_node_range(7, 12)}));
  ASSERT_TRUE(cluster.collect_garbage(stripes));
  cluster.restart_cluster(make_node_range(7, 12));
  expect_intact(cluster, 7, stripes);
}

TEST(StripeCompressorTest, ZeroPagesWriteNothing) {
  SimulatedCluster cluster(3);
  const uint64_t initial_bytes = cluster.get_written_bytes();
  EXPECT_EQ(cluster.run(cluster.get_store(0).write_stripe(make_pages(100, PageKind::kZero)))->stripe(), 0);
  EXPECT_EQ(cluster.get_written_bytes(), initial_bytes);
}

TEST(StripeCompressorTest, OnePageIsReadFromItsUnitAndTheTableIsCached) {
  SimulatedCluster cluster(1);
  Store& store = cluster.get_store(0);
  const wire::Location stripe = *cluster.run(store.write_stripe(make_pages(1024, PageKind::kMaskedDoubles)));
  const uint64_t& read_bytes = cluster.get_disk(0).get_counters().read_bytes;
  ASSERT_TRUE(cluster.run(store.read_pages(advance_location(stripe, 700), 1)));
  const uint64_t unit_bytes = read_bytes - kPageSize;
  EXPECT_LE(unit_bytes, 5 * kPageSize);
  ASSERT_TRUE(cluster.run(store.read_pages(advance_location(stripe, 701), 1)));
  EXPECT_EQ(read_bytes, kPageSize + 2 * unit_bytes);
  EXPECT_TRUE(cluster.run(store.read_pages(advance_location(stripe, 1020), 5)).has_error(ErrorCode::kInvalidArgument));
}

TEST(StripeCompressorTest, DrainRateDoesNotDependOnCompression) {
  constexpr size_t kPageCount = 32768;
  for (const PageKind kind : {PageKind::kMaskedDoubles, PageKind::kOneWord, PageKind::kZero}) {
    SimulatedCluster cluster(17, make_slow_options(), 0, 16);
    Store& store = cluster.get_store(16);
    ASSERT_TRUE(cluster.run(store.probe_drain_rate()));
    ASSERT_TRUE(cluster.run(cluster.flush_pages(16, make_pages(kPageCount, kind)),
                            from_seconds(kPageCount * kPageSize / 25e6 / 2)));
    EXPECT_THAT(store.get_drain_rate(), testing::AllOf(testing::Gt(23e6), testing::Le(26e6)));
    const Buffer pages = make_pages(kPageCount, PageKind::kRandom);
    EXPECT_TRUE(cluster.run(cluster.flush_pages(16, pages),
                            from_seconds(1.1 * static_cast<double>(pages.size()) / store.get_drain_rate())));
  }
}

}  // namespace
}  // namespace floe::store
