// Orderings of transfers, writeback, cuts and sweeps that a simpler protocol gets wrong.
#include "sim/scripted_cluster.h"
#include "wire/write_watch.fbs.h"

namespace floe::sim {
namespace {

using MemoryExecution = ScriptedCluster;

TEST_F(MemoryExecution, GrantArrivesAfterTheRequestersStop) {
  start_cluster();
  const PageIndex page = find_page(kNode4);
  store(kNode1, page, 1);
  load(kNode3, page);
  get_fabric().block(kNode4, kNode1);  // Holds the home's request to the owner.
  Future<uint64_t> write = start_store(kNode2, page, 2);
  run_for(50ms);
  Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze);
  run_for(1s);
  EXPECT_FALSE(freeze.is_ready());

  get_fabric().heal();  // The owner has long reported its stop.
  expect_completed(std::move(freeze));
  EXPECT_FALSE(write.is_ready());
  wait_for(cluster_operator->thaw());
  wait_for(std::move(write));
  EXPECT_EQ(load(kNode3, page), 2);
  cycle_power();
  EXPECT_EQ(load(kNode3, page), 1);
}

TEST_F(MemoryExecution, OwnerTriesToWriteDuringAStop) {
  start_cluster();
  store(kNode1, first_page, 1);
  store(kNode1, first_page + 100, 1);
  load(kNode2, first_page + 100);
  set_sync_latency(200ms);
  Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze);
  ASSERT_TRUE(wait_for_probe("control.capture", options.node_count));
  Future<uint64_t> early_write = start_store(kNode1, first_page, 2);
  expect_completed(std::move(freeze));
  Future<uint64_t> late_write = start_store(kNode1, first_page + 100, 2);
  run_for(1s);
  EXPECT_FALSE(early_write.is_ready() || late_write.is_ready());
  wait_for(cluster_operator->thaw());
  wait_for(std::move(early_write));
  wait_for(std::move(late_write));
}

TEST_F(MemoryExecution, InvalidationOvertakesAPrefetchedGrant) {
  options.world.network.bytes_per_second = 12'500'000;
  start_cluster();
  const PageRun pages{first_page, kChunkPageCount};
  store_pages(kNode1, pages, 1);
  const Connection reader = wait_for(cluster->attach(kNode2));
  Future<Buffer> read = cluster->read_memory(reader, pages.first * kPageSize, pages.get_byte_count());
  ASSERT_TRUE(wait_until([&] { return get_space(kNode2).get_resident_count() > kMaxRunPageCount; }));
  store(kNode1, pages.end() - 1, 2);
  wait_for(std::move(read));
  EXPECT_EQ(load(kNode2, pages.end() - 1), 2);
  EXPECT_GT(get_probe_count("coherence.prefetch_invalidated"), 0);
}

TEST_F(MemoryExecution, ReadAvoidsADeadOwnerOfTheNeighbouringPages) {
  start_cluster();
  const PageIndex page = find_page(kNode0);
  store(kNode4, page, 1);
  store(kNode1, page + 9, 2);
  load(kNode2, page);
  cluster->pause(kNode4);
  run_for(100ms);
  EXPECT_EQ(*cluster->run(start_load(kNode2, page + 9), 1s), 2);
}

TEST_F(MemoryExecution, WatchEndsWithAWriteOnAnyNodeOrWithANewRecord) {
  start_cluster(4);
  EXPECT_TRUE(cluster->run(cluster->call<wire::WriteWatchT>(kNode0, wire::WatchRegionRequestT{.name = "shared"}))
                  .has_error(ErrorCode::kConflict));
  store_pages(kNode1, {first_page, 4}, 1);
  store(kNode2, first_page, 1);
  const auto is_intact_after = [&](const std::function<void()>& action) {
    run_for(1s);
    const auto watch = call<wire::WriteWatchT>(wire::WatchRegionRequestT{.name = "shared"});
    action();
    const wire::CheckWatchRequestT check{.id = watch.id, .record_version = watch.record_version};
    return static_cast<bool>(cluster->run(cluster->call(kNode0, check)));
  };
  EXPECT_TRUE(is_intact_after([&] { load(kNode3, first_page + 1); }));
  EXPECT_FALSE(is_intact_after([&] { store(kNode1, first_page + 3, 2); }));
  EXPECT_FALSE(is_intact_after([&] { store(kNode2, first_page + 3, 3); }));
  EXPECT_FALSE(is_intact_after([&] { call(wire::DeleteRegionRequestT{.name = "shared"}); }));
}

TEST_F(MemoryExecution, WritebackIsAcknowledgedAfterThePageLeftAndCameBack) {
  start_cluster();
  store(kNode2, first_page + kChunkPageCount, 1);  // A node's first write waits for the controllers' disks.
  store(kNode1, first_page, 1);
  set_sync_latency(200ms);
  get_space(kNode1).get_writeback().reduce_to(0);
  run_for(10ms);
  store(kNode2, first_page, 2);
  store(kNode1, first_page, 3);
  run_for(1s);
  expect_completed(start_cut());
  cycle_power();
  EXPECT_EQ(load(kNode0, first_page), 3);
  EXPECT_GT(get_probe_count("coherence.stale_writeback"), 0);
}

TEST_F(MemoryExecution, PageChangesOwnerBetweenCaptureAndFlush) {
  options.world.disk.bytes_per_second = 10'000'000;
  start_cluster();
  const PageRun pages{first_page, 4000};
  store_pages(kNode1, pages, 1);
  Future<wire::CutReplyT> checkpoint = start_cut();
  ASSERT_TRUE(wait_for_probe("control.capture", options.node_count));
  store(kNode2, pages.end() - 1, 2);
  EXPECT_FALSE(checkpoint.is_ready());
  expect_completed(std::move(checkpoint));
  cycle_power();
  EXPECT_EQ(load(kNode2, pages.end() - 1), 1);
  EXPECT_GT(get_probe_count("coherence.captured_page_leaves"), 0);
}

TEST_F(MemoryExecution, StripeIsInFlightWhenTheSweepMarks) {
  start_cluster();
  const CutId cut = expect_completed(start_cut());
  const PageRun pages{first_page, 12};
  store_pages(kNode1, pages, 1);
  run_for(1s);
  // The stripe is synced after the sweep's stop point, but before the sweep, which waits for a seal.
  set_sync_latency(300ms);
  get_space(kNode1).get_writeback().reduce_to(0);

  const uint64_t sweep_count = get_probe_count("control.sweep");
  call(wire::PinCutRequestT{.cut = cut, .is_pinned = true});
  ASSERT_TRUE(wait_for_probe("control.sweep", sweep_count + 1));

  expect_completed(start_cut());
  EXPECT_EQ(call<wire::VerifyReplyT>(wire::VerifyRequestT{}).redundancy, 2);
  cycle_power();
  expect_pages(kNode2, pages, 1);
}

TEST_F(MemoryExecution, GarbageFillsTheDisksDuringALongStep) {
  options.node.disk_size = 4 << 20;
  options.node.memory_limit = 128 * kPageSize;
  step = [](auto& /*process*/, auto& /*task*/, SimulatedMachine& machine) { return sleep_through_step(machine, 24h); };
  const PageRun pages{0, 400};
  start_cluster(pages.count);
  run_job({kNode2});
  for (uint64_t pass = 1; pass <= 30; ++pass) {  // With parity, four times what the disks hold.
    store_pages(kNode1, {first_page, pages.count}, pass);
  }
  expect_pages(kNode3, {first_page, pages.count}, 30);
  EXPECT_EQ(get_last_cut(cluster->get_record()), kNoCut);
}

TEST_F(MemoryExecution, TwoNodesEachHoldOnePageOfTheOthersInstruction) {
  options.world.network = {.link_delay_spread = 0s, .jitter = 0s, .long_delay_probability = 0};
  options.world.mapping.long_wake_delay_probability = 0;
  start_cluster();
  const PageIndex low = find_page(kNode3);
  const PageIndex high = low + 2;
  for (int round = 0; round < 50; ++round) {
    // Each node owns its source, and needs the other's as its destination.
    store(kNode1, low, 1);
    store(kNode2, high, 2);
    run_for(50ms);
    const TimePoint start_time = cluster->get_scheduler().now();
    auto first = cluster->get_machine(kNode1).mapping.copy_word(make_thread(kNode1), low * kPageSize, high * kPageSize);
    auto second =
        cluster->get_machine(kNode2).mapping.copy_word(make_thread(kNode2), high * kPageSize, low * kPageSize);
    EXPECT_EQ(wait_for(std::move(first)), wait_for(std::move(second)));
    // In virtual time. A cycle of holds lasts until one of them expires, after 20 ms.
    ASSERT_LT(cluster->get_scheduler().now() - start_time, 5ms);
  }
}

}  // namespace
}  // namespace floe::sim
