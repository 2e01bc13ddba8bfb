// A freeze gets the disks and links that its dirty limits and its prediction assume.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class FlushContentionTest : public ScriptedCluster {
 protected:
  static constexpr uint64_t kMegabyte = 1'000'000;

  void configure(size_t node_count, uint64_t disk_rate, uint64_t link_rate) {
    options.node_count = node_count;
    options.node.deadline = 20s;
    options.world.disk.bytes_per_second = disk_rate;
    options.world.disk.sync_latency = 2ms;
    options.world.network.bytes_per_second = link_rate;
  }

  /// Reads `run` from a new thread of `node`, and expects 1 in every page.
  void start_scan(NodeId node, PageRun run) {
    scans_.push_back(scan_pages(cluster->get_machine(node).mapping, make_thread(node), run));
  }

  /// Raises the alarm, and then lets the scans end in the frozen cluster.
  void expect_freeze_within(double prediction_factor) {
    const double predicted_seconds = call<wire::StatusReplyT>(wire::StatusRequestT{}).predicted_freeze_seconds;
    const TimePoint start_time = cluster->get_scheduler().now();
    expect_completed(start_cut(wire::CutKind::kFreeze, true));
    EXPECT_LE(to_seconds(cluster->get_scheduler().now() - start_time), prediction_factor * predicted_seconds);
    EXPECT_TRUE(wait_for_scans(5min));
  }

  bool wait_for_scans(Duration timeout) {
    return static_cast<bool>(cluster->run(wait_for_all(std::move(scans_)), timeout));
  }

  /// Leaves every page only on the disks, and measures the rates again.
  void restart_cluster() {
    expect_completed(start_cut(wire::CutKind::kFreeze));
    cluster->cut_all_power();
    cluster->start_all();
    ASSERT_TRUE(cluster->wait_until_running());
  }

 private:
  static Future<> scan_pages(SimulatedMapping& mapping, ClientThread thread, PageRun run) {
    for (const PageIndex page : run.get_pages()) {
      const uint64_t value = co_await mapping.load(thread, page * kPageSize);
      EXPECT_EQ(value, 1);
    }
    co_return Ok{};
  }

  std::vector<Future<>> scans_;
};

class DirtyPageReaderTest : public FlushContentionTest, public testing::WithParamInterface<int> {};

// The parameter is the seconds for which the scans have run, and so have grown their prefetches.
TEST_P(DirtyPageReaderTest, LeaveTheWritersLinkToTheFreeze) {
  configure(10, 20 * kMegabyte, 10 * kMegabyte);
  start_cluster();
  const PageRun run{first_page, 12800};
  store_pages(kNode1, run, 1);
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    start_scan(node, run);
  }
  run_for(GetParam() * 1s);
  expect_freeze_within(1.2);
}

INSTANTIATE_TEST_SUITE_P(ScanSeconds, DirtyPageReaderTest, testing::Values(3, 20));

class DiskReaderTest : public FlushContentionTest {
 protected:
  static constexpr uint64_t kStoredPageCount = 24000;

  void SetUp() override {
    configure(6, kMegabyte, 25 * kMegabyte);
    start_cluster(2 * kStoredPageCount);
    store_pages(kNode1, {first_page, kStoredPageCount}, 1);
    restart_cluster();
    store_pages(kNode2, {first_page + kStoredPageCount, 6000}, 2);
    run_for(3s);
  }
};

TEST_F(DiskReaderTest, ScansLeaveTheDisksToTheFreeze) {
  for (uint64_t index = 0; index < 12; ++index) {
    start_scan(to_node_id(index % 6), {first_page + index * kStoredPageCount / 12, kStoredPageCount / 12});
  }
  run_for(2s);
  expect_freeze_within(1.1);
}

TEST_F(DiskReaderTest, VerificationLeavesTheDisksToTheFreeze) {
  const CutId cut = cluster->get_record().base_cut;
  call(wire::PinCutRequestT{.cut = cut, .is_pinned = true});
  Future<wire::VerifyReplyT> verification =
      cluster_operator->call<wire::VerifyReplyT>(wire::VerifyRequestT{.cut = cut});
  run_for(2s);
  expect_freeze_within(1.1);
  EXPECT_EQ(wait_for(std::move(verification)).redundancy, 2);
}

TEST_F(FlushContentionTest, OneFastDiskDoesNotInflateTheDirtyLimits) {
  configure(13, kMegabyte / 2, 25 * kMegabyte);
  start_cluster(40000);
  cluster->get_machine(to_node_id(12)).disk.get_options().bytes_per_second = 50 * kMegabyte;
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cycle_power();
  for (uint64_t index = 0; index < 4; ++index) {
    store_pages(to_node_id(index), {first_page + index * 10000, 10000}, 1);
  }
  expect_freeze_within(1.1);
}

TEST_F(FlushContentionTest, SlowLinkOfAJoinedHolderLowersTheDirtyLimits) {
  configure(2, 10 * kMegabyte, 50 * kMegabyte);
  start_cluster();
  cluster->get_machine(cluster_operator->join(false, false)).network.set_rate(kMegabyte);
  ASSERT_TRUE(wait_for_probe("control.join"));
  run_for(10s);
  store_pages(kNode1, {first_page, 8000}, 1);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
}

TEST_F(FlushContentionTest, SlowLinksInSeveralSetsLowerTheDirtyLimits) {
  configure(24, 2 * kMegabyte, 2 * kMegabyte);
  start_cluster(32000);
  for (size_t index = 18; index < options.node_count; ++index) {
    cluster->get_machine(to_node_id(index)).network.set_rate(kMegabyte / 10);
  }
  restart_cluster();
  for (uint64_t index = 0; index < 8; ++index) {
    store_pages(to_node_id(index), {first_page + index * 4000, 3000}, 1);
  }
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
}

TEST_F(FlushContentionTest, ManyScansDoNotOverrunTheOwnersReadTimeout) {
  constexpr uint64_t kSlicePageCount = 1200;
  configure(21, 5 * kMegabyte, 2 * kMegabyte);
  start_cluster(20 * kSlicePageCount);
  store_pages(kNode0, {first_page, 20 * kSlicePageCount}, 1);
  restart_cluster();
  for (uint64_t index = 0; index < 20; ++index) {
    start_scan(to_node_id(index + 1), {first_page + index * kSlicePageCount, kSlicePageCount});
  }
  EXPECT_TRUE(wait_for_scans(100s));  // The owner's link needs 49 s.
}

TEST_F(FlushContentionTest, TwoIdleDeathsAmongFiveNodesLeaveEnoughRate) {
  configure(5, kMegabyte / 4, 10 * kMegabyte);
  options.node.deadline = 90s;
  start_cluster();
  expect_completed(start_cut());
  const uint64_t page_count = get_space(kNode0).get_writeback().get_credit_count() * 5 * 9 / 10;
  store_pages(kNode0, {first_page, page_count}, 1);
  cluster->crash(kNode3);
  cluster->crash(kNode4);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
}

TEST_F(FlushContentionTest, DetachLeavesOnlyWhatTheRuntimeOfTheUpsCanSave) {
  configure(12, kMegabyte / 2, 10 * kMegabyte);
  options.node.deadline = 4min;
  options.node.ups_urls = {"nut://simulated/ups"};
  options.world.ups.runtime = 20s;
  start_cluster();
  store_pages(kNode1, {first_page, 7000}, 1);
  wire::DetachRequestT request;
  for (size_t index = 4; index < options.node_count; ++index) {
    request.nodes.push_back(to_node_id(index));
  }
  Future<wire::DetachReplyT> detach = cluster_operator->call<wire::DetachReplyT>(request);
  ASSERT_TRUE(wait_until([&] { return !list_leaving_nodes(cluster->get_record()).empty(); }));
  cluster->get_world().ups.begin_outage();
  run_for(20s);
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
}

Future<> rewrite_pages(SimulatedMachine& machine, ClientThread thread, PageRun run) {
  for (uint64_t index = 0;; ++index) {
    co_await machine.mapping.store(thread, (run.first + index % run.count) * kPageSize, 1 + index);
    co_await sleep_for(machine.clock, 300us);
  }
}

class LowBatteryContentionTest : public FlushContentionTest, public testing::WithParamInterface<int> {
 protected:
  /// Returns whether all eight laptops detach before their batteries are empty.
  bool discharge_laptops(Duration discharge_delay) {
    constexpr uint64_t kPageCount = 1200;
    configure(12, kMegabyte / 4, 10 * kMegabyte);
    options.node.deadline = 4min;
    for (size_t index = 4; index < options.node_count; ++index) {
      battery_nodes.push_back(to_node_id(index));
    }
    start_cluster();
    for (const NodeId node : battery_nodes) {
      cluster->get_machine(node).power.set_suspend_delay(kForever);
      rewrite_pages(cluster->get_machine(node), make_thread(node),
                    {first_page + to_index(node) * kPageCount, kPageCount})
          .detach();
    }
    run_for(discharge_delay);
    const auto have_all_left = [&] { return list_participants(cluster->get_record()).size() == 4; };
    for (Duration runtime = 125s; runtime > 0s && !have_all_left(); runtime -= 1s) {
      for (const NodeId node : battery_nodes) {
        cluster->get_machine(node).power.set_battery({.is_discharging = true, .charge = 0.15, .runtime = runtime});
      }
      run_for(1s);
    }
    return have_all_left();
  }
};

TEST_P(LowBatteryContentionTest, LaptopsThatRunLowTogetherAllLeaveInTime) {
  EXPECT_TRUE(discharge_laptops(GetParam() * 1ms));
  EXPECT_EQ(get_probe_count("control.detach_withdrawn"), 0);
}

INSTANTIATE_TEST_SUITE_P(DelayMilliseconds, LowBatteryContentionTest, testing::Range(10'000, 13'700, 370));

}  // namespace
}  // namespace floe::sim
