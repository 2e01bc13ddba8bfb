// Jobs that rewrite their whole state in every step, and pages that are written once.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

constexpr Duration kRewriteStepTime = 200ms;

Future<wire::StepResult> rewrite_pages(SimulatedProcess& process, SimulatedMachine& machine, PageRun run,
                                       uint64_t value, Duration step_time) {
  const ClientThread thread{process.get_client(), 1};
  for (const PageIndex page : run.get_pages()) {
    co_await machine.mapping.store(thread, page * kPageSize, value);
  }
  co_await sleep_for(machine.clock, step_time);
  co_return wire::StepResult::kNext;
}

class DirtyBoundTest : public ScriptedCluster {
 protected:
  static constexpr size_t kNodeCount = 8;

  DirtyBoundTest() {
    options.node_count = kNodeCount;
    options.node.deadline = 24s;
    options.world.disk.bytes_per_second = 1'000'000;
    options.world.disk.sync_latency = 2ms;
    options.world.network.bytes_per_second = 8'000'000;
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      step_count_ = task.get_step_index() + 1;
      return rewrite_pages(process, machine, {first_page + task.get_index() * task_page_count_, task_page_count_},
                           step_count_, step_time_);
    };
    start_cluster(4 * kChunkCount * kChunkPageCount);
  }

  wire::StatusReplyT get_status() { return call<wire::StatusReplyT>(wire::StatusRequestT{}); }

  uint64_t sum_over_nodes(uint64_t (Writeback::*get_count)() const) {
    uint64_t total_count = 0;
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      total_count += (get_space(node).get_writeback().*get_count)();
    }
    return total_count;
  }

  /// Starts a task on each node. Together they rewrite `credit_percent` of the cluster's credit.
  void start_rewriting_job(uint64_t credit_percent) {
    task_page_count_ = sum_over_nodes(&Writeback::get_credit_count) * credit_percent / 100 / kNodeCount;
    run_job(cluster->get_world().get_node_ids());
    run_for(10s);
  }

  double measure_step_rate(Function<void()> action) {
    const TimePoint start_time = cluster->get_scheduler().now();
    const uint64_t initial_count = step_count_;
    action();
    return static_cast<double>(step_count_ - initial_count) / to_seconds(cluster->get_scheduler().now() - start_time);
  }

  Duration step_time_ = kRewriteStepTime;
  uint64_t task_page_count_ = 0;
  uint64_t step_count_ = 0;
};

/// The parameter is whether the nodes have a partition each, instead of one file system.
class SharedDiskTest : public DirtyBoundTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, SharedDiskTest, testing::Bool());

// Each node has probed the whole rate of a disk that all of them share in a flush.
TEST_P(SharedDiskTest, FreezeMeetsItsDeadlineOnASharedDisk) {
  if (GetParam()) {
    options.world.disk.device_ids = {1};
  } else {
    options.world.disk.file_system_id = 1;
  }
  start_cluster(4 * kChunkCount * kChunkPageCount);
  start_rewriting_job(80);
  ASSERT_EQ(sum_over_nodes(&Writeback::get_written_count), 0);  // No flush has revealed the contention.
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    cluster->get_machine(node).disk.get_options().bytes_per_second /= kNodeCount;
  }
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
}

TEST_F(DirtyBoundTest, WritebackShowsThatAFileSystemIsFastEnoughForAllNodes) {
  const uint64_t unshared_count = sum_over_nodes(&Writeback::get_credit_count);
  options.world.disk.file_system_id = 1;
  start_cluster(4 * kChunkCount * kChunkPageCount);
  EXPECT_LT(sum_over_nodes(&Writeback::get_credit_count), unshared_count / 4);
  start_rewriting_job(400);
  EXPECT_GT(sum_over_nodes(&Writeback::get_credit_count), unshared_count * 3 / 4);
  EXPECT_FALSE(get_status().throttle);
}

TEST_F(DirtyBoundTest, CheckpointHardlyStallsAJobThatFits) {
  start_rewriting_job(80);
  const double step_rate = measure_step_rate([this] { run_for(40s); });
  EXPECT_EQ(sum_over_nodes(&Writeback::get_written_count), 0);
  const double initial_stall_seconds = get_status().write_stall_seconds;
  EXPECT_GT(measure_step_rate([this] { expect_completed(start_cut()); }), 0.9 * step_rate);
  EXPECT_EQ(sum_over_nodes(&Writeback::get_written_count) / task_page_count_, kNodeCount);
  const wire::StatusReplyT status = get_status();
  EXPECT_GT(status.write_stall_seconds, initial_stall_seconds);
  EXPECT_FALSE(status.throttle);
}

TEST_F(DirtyBoundTest, AlarmFreesTheImagesOfACheckpoint) {
  start_rewriting_job(80);
  const Future<wire::CutReplyT> checkpoint = start_cut();
  ASSERT_TRUE(wait_until([this] {
    return std::ranges::all_of(cluster->get_world().get_node_ids(), [this](NodeId node) {
      return get_space(node).get_writeback().get_uncharged_image_count() > task_page_count_ * 3 / 4;
    });
  }));
  const double predicted_seconds = get_status().predicted_freeze_seconds;
  const TimePoint alarm_time = cluster->get_scheduler().now();
  Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze, true);
  ASSERT_TRUE(wait_for_probe("coherence.images_freed", kNodeCount));
  EXPECT_EQ(get_stop_level(kNode1), StopLevel::kRunning);
  expect_completed(std::move(freeze));
  EXPECT_LE(to_seconds(cluster->get_scheduler().now() - alarm_time), predicted_seconds);
  EXPECT_LE(predicted_seconds, to_seconds(options.node.deadline) / 2);
  const uint64_t last_value = step_count_;
  wait_for(cluster_operator->restore({.is_paused = true}));
  expect_pages(kNode1, {first_page, task_page_count_ * kNodeCount}, last_value);
}

TEST_F(DirtyBoundTest, JobKeepsItsSpeedAfterADetach) {
  start_rewriting_job(70);
  const double step_rate = measure_step_rate([this] { run_for(10s); });
  expect_detached(cluster_operator->detach({.nodes = {to_node_id(7)}}));
  run_for(10s);
  EXPECT_GT(measure_step_rate([this] { run_for(10s); }), 0.85 * step_rate);
}

TEST_F(DirtyBoundTest, SlowStepDoesNotThrottleAJob) {
  start_rewriting_job(80);
  const double step_rate = measure_step_rate([this] { run_for(20s); });
  step_time_ = 6s;
  run_for(1s);
  step_time_ = kRewriteStepTime;
  run_for(20s);
  EXPECT_EQ(sum_over_nodes(&Writeback::get_written_count), 0);
  EXPECT_GT(measure_step_rate([this] { run_for(10s); }), 0.85 * step_rate);
}

TEST_F(DirtyBoundTest, JobWithNeighborsKeepsItsSpeedAfterAPowerCut) {
  has_ring_neighbors = true;
  start_rewriting_job(78);
  const double step_rate = measure_step_rate([this] { run_for(10s); });
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  cycle_power();
  ASSERT_TRUE(wait_until([this, step_count = step_count_] { return step_count_ > step_count + 1; }));
  EXPECT_GT(measure_step_rate([this] { run_for(10s); }), 0.85 * step_rate);
  EXPECT_FALSE(get_status().throttle);
}

TEST_F(DirtyBoundTest, JobWithNeighborsKeepsItsSpeedAfterARollback) {
  has_ring_neighbors = true;
  start_rewriting_job(70);
  const double step_rate = measure_step_rate([this] { run_for(10s); });
  expect_completed(start_cut());
  run_for(1s);
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(to_node_id(7));
  ASSERT_TRUE(wait_for_probe("control.automatic_rollback"));
  const uint64_t stopped_count = step_count_;
  ASSERT_TRUE(wait_until([&] { return step_count_ > stopped_count + 1; }));
  EXPECT_GT(measure_step_rate([this] { run_for(10s); }), 0.85 * step_rate);
}

TEST_F(DirtyBoundTest, SmallExcessWritesBackOnlyPartOfTheState) {
  start_rewriting_job(97);
  const uint64_t initial_step_count = step_count_;
  const uint64_t initial_written_count = sum_over_nodes(&Writeback::get_written_count);
  run_for(30s);
  const uint64_t written_count = sum_over_nodes(&Writeback::get_written_count) - initial_written_count;
  EXPECT_LT(written_count, (step_count_ - initial_step_count) * task_page_count_ * kNodeCount / 2);
}

TEST_F(DirtyBoundTest, StatusDescribesAJobThatDoesNotFit) {
  start_rewriting_job(150);
  run_for(20s);
  const wire::StatusReplyT status = get_status();
  ASSERT_TRUE(status.throttle);
  EXPECT_EQ(status.throttle->cause, wire::ThrottleCause::kDisks);
  EXPECT_GT(status.throttle->stall_fraction, 0.5);
  EXPECT_NEAR(
      static_cast<double>(status.throttle->working_set_bytes) / static_cast<double>(task_page_count_ * kPageSize),
      kNodeCount, 0.5);
  EXPECT_GT(status.throttle->required_deadline_seconds, 1.5 * to_seconds(options.node.deadline));

  // A step takes 14 s, and a checkpoint waits for its end for at most half the deadline.
  ASSERT_TRUE(wait_until([this, step_count = step_count_] { return step_count_ > step_count; }));
  run_for(8s);
  expect_completed(start_cut());
}

TEST_F(DirtyBoundTest, DescendingWriterRegainsAccessAChunkAtATime) {
  const PageRun run{first_page, 8 * kChunkPageCount};
  store_pages(kNode1, run, 1);
  Future<wire::CutReplyT> checkpoint = start_cut();
  ASSERT_TRUE(wait_for_probe("control.capture", kNodeCount));
  SimulatedMapping& mapping = cluster->get_machine(kNode1).mapping;
  const ClientThread thread = make_thread(kNode1);
  const uint64_t initial_fault_count = mapping.get_fault_count();
  for (PageIndex end = run.end(); end > run.first + run.count / 2; --end) {
    wait_for(mapping.store(thread, (end - 1) * kPageSize, 2));
  }
  EXPECT_LT(mapping.get_fault_count() - initial_fault_count, run.count / 50);
  expect_completed(std::move(checkpoint));
  cycle_power();
  expect_pages(kNode2, run, 1);
}

TEST_F(DirtyBoundTest, PagesThatWereOnlyWrittenBackSurviveADrop) {
  const NodeId writer = to_node_id(7);
  expect_completed(start_cut());
  store_pages(writer, {first_page, 256}, 1);
  run_for(1min);
  ASSERT_EQ(get_status().dirty_bytes, 0);
  cluster->cut_power(writer);
  run_for(2 * kNodeTimeout);
  EXPECT_EQ(get_status().state, wire::ClusterState::kRunning);
  expect_pages(kNode1, {first_page, 256}, 1);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
}

}  // namespace
}  // namespace floe::sim
