// Jobs on hosts whose dirty limit is below the working set of their tasks.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

/// Each task rewrites its band of pages in every step. The parameter is whether the job has neighbours.
class ThrottledHostTest : public ScriptedCluster, public testing::WithParamInterface<bool> {
 protected:
  static constexpr uint64_t kLinkRate = 4'000'000;
  /// Its dirty limit is under a band.
  static constexpr uint64_t kSlowLinkRate = 300'000;
  static constexpr uint64_t kBandPageCount = 1000;
  /// The time of a band on that link.
  static constexpr Duration kThrottledStepTime = kBandPageCount * kPageSize / kSlowLinkRate * 1s;
  static constexpr Duration kComputeTime = 1s;

  ThrottledHostTest() {
    options.node_count = 14;
    options.world.network.bytes_per_second = kLinkRate;
    has_ring_neighbors = GetParam();
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      return run_band_step(process, *this, task, machine);
    };
  }

  void start_job(uint32_t task_count) {
    start_cluster((options.node_count + 1) * kBandPageCount);
    run_job_anywhere(task_count);
  }
  void run_job_anywhere(uint32_t task_count) {
    call<wire::JobSummaryT>(wire::RunJobRequestT{
        .name = "job", .task_count = task_count, .program = "/step", .arguments = {"/step"}, .working_directory = "/"});
    run_for(500ms);
  }
  void run_steps(uint64_t count) {
    const uint64_t end_count = step_count_ + count;
    EXPECT_TRUE(wait_until([&] { return step_count_ >= end_count; }));
  }
  void expect_full_speed() {
    run_steps(3);
    const TimePoint start_time = get_time();
    run_steps(5);
    EXPECT_LT(get_time() - start_time, 6 * kComputeTime);
  }
  /// Tasks with neighbours run a step ahead of a throttled one, which must catch up before the job can stop.
  uint64_t get_drift_step_count() const { return has_ring_neighbors ? 1 : 0; }
  uint64_t get_step_count() const { return step_count_; }
  TimePoint get_time() { return cluster->get_scheduler().now(); }
  uint32_t get_task_count(NodeId node) { return cluster->find_participant(node)->get_jobs().get_task_count(); }
  /// Returns a node with a task that is not the job's home or the leader.
  NodeId find_host() {
    for (const NodeId node : {kNode1, kNode2, kNode3}) {
      if (get_task_count(node) > 0 && node != get_job_home()) {
        return node;
      }
    }
    return NodeId::kNone;
  }
  void set_link_rate(NodeId node, uint64_t rate) { cluster->get_machine(node).network.set_rate(rate); }
  /// Waits until `node` lacks credit, and returns how long its task then stays.
  Duration wait_for_relief(NodeId node) {
    EXPECT_TRUE(wait_until([&] { return get_space(node).get_dirty_budget().has_waiters(); }));
    const TimePoint start_time = get_time();
    EXPECT_TRUE(wait_until([&] { return get_task_count(node) == 0; }));
    fmt::print("node {} was relieved after {:.1f} s\n", node, to_seconds(get_time() - start_time));
    return get_time() - start_time;
  }

  /// Slows the link of `node`, which notices that in a checkpoint.
  Future<wire::CutReplyT> throttle_host(NodeId node) {
    set_link_rate(node, kSlowLinkRate);
    return cluster_operator->save_cut({.kind = wire::CutKind::kCheckpoint, .deadline_seconds = 200});
  }
  void flush_dirty_pages(NodeId node) {
    Writeback& writeback = get_space(node).get_writeback();
    const uint64_t end_count = writeback.get_written_count() + writeback.get_unbatched_count();
    writeback.reduce_to(0);
    ASSERT_TRUE(wait_until([&] { return writeback.get_written_count() >= end_count; }));
  }
  /// Slows the link of `node`, which notices that in a flush of pages that belong to no task.
  void lower_dirty_limit(NodeId node, uint64_t link_rate) {
    set_link_rate(node, link_rate);
    store_pages(node, {first_page + options.node_count * kBandPageCount, kBandPageCount / 2}, 1);
    flush_dirty_pages(node);
    ASSERT_TRUE(wait_until([&] { return get_space(node).get_writeback().get_credit_count() < kBandPageCount; }));
  }
  /// Holds the packets from `sender` to the job's home, and releases them once in each `period`.
  Future<> delay_replies(NodeId sender, Duration period) {
    const NodeId home = get_job_home();
    while (true) {
      get_fabric().block(sender, home);
      co_await sleep_for(cluster->get_machine(sender).clock, period);
      get_fabric().unblock(sender, home);
      co_await sleep_for(cluster->get_machine(sender).clock, 20ms);
    }
  }

  /// The pages of its band that a task writes after its first step.
  uint64_t hot_page_count = kBandPageCount;
  Duration first_step_delay{};

 private:
  static Future<wire::StepResult> run_band_step(SimulatedProcess& process, ThrottledHostTest& test, SimulatedTask& task,
                                                SimulatedMachine& machine) {
    const ClientThread thread{process.get_client(), 0};
    const uint64_t step_index = task.get_step_index();
    co_await sleep_for(machine.clock, step_index == 0 ? test.first_step_delay : 0s);
    const PageRun band{test.first_page + task.get_index() * kBandPageCount,
                       step_index == 0 ? kBandPageCount : test.hot_page_count};
    for (const PageIndex page : band.get_pages()) {
      const uint64_t value = co_await machine.mapping.load(thread, page * kPageSize);
      FLOE_CHECK(value == step_index, "page {} has {} in step {}", page, value, step_index);
      co_await machine.mapping.store(thread, page * kPageSize, step_index + 1);
    }
    co_await sleep_for(machine.clock, kComputeTime);
    test.step_count_ += ++test.ended_task_counts_[step_index] == task.get_count() ? 1 : 0;
    co_return wire::StepResult::kNext;
  }

  std::map<uint64_t, uint32_t> ended_task_counts_;
  uint64_t step_count_ = 0;
};

TEST_P(ThrottledHostTest, TaskLeavesDuringACheckpointAndDoesNotReturn) {
  start_job(4);
  run_steps(8);
  const NodeId host = find_host();
  Future<wire::CutReplyT> checkpoint = throttle_host(host);
  EXPECT_LT(wait_for_relief(host), 30s + get_drift_step_count() * kThrottledStepTime);
  expect_completed(std::move(checkpoint));
  expect_full_speed();

  set_link_rate(host, kLinkRate);
  run_for(1min);
  EXPECT_EQ(get_task_count(host), 0);
  EXPECT_EQ(get_probe_count("jobs.moved_for_throttle"), 1);
}

TEST_P(ThrottledHostTest, TaskLeavesAtTheEndOfItsFirstStep) {
  first_step_delay = 1min;
  start_job(4);
  const NodeId host = find_host();
  lower_dirty_limit(host, kSlowLinkRate / 2);
  ASSERT_TRUE(wait_until([&] { return get_task_count(host) == 0; }));
  EXPECT_EQ(get_step_count(), 1 + get_drift_step_count());
  expect_full_speed();
}

TEST_P(ThrottledHostTest, SurveysThatComeLateOrNeverDoNotPreventTheMove) {
  options.node.node_timeout = 10min;
  start_job(4);
  run_steps(8);
  const NodeId host = find_host();
  ASSERT_EQ(get_task_count(kNode4), 0);
  throttle_host(host).detach();
  ASSERT_TRUE(wait_until([&] { return get_space(host).get_dirty_budget().has_waiters(); }));
  cluster->pause(kNode4);
  delay_replies(host, 900ms).detach();
  EXPECT_LT(wait_for_relief(host), 60s);
  EXPECT_GT(get_probe_count("jobs.moved_for_throttle"), 0);
  expect_full_speed();
}

TEST_P(ThrottledHostTest, TaskStaysIfItsRewrittenPagesFit) {
  hot_page_count = 100;
  start_job(4);
  const NodeId host = find_host();
  run_steps(8);
  flush_dirty_pages(host);
  lower_dirty_limit(host, kSlowLinkRate);
  run_for(1min);
  EXPECT_EQ(get_probe_count("jobs.moved_for_throttle"), 0);
}

TEST_P(ThrottledHostTest, TaskStaysIfNoOtherHostHasRoom) {
  options.node.memory_limit = 3 * kBandPageCount / 2 * kPageSize;
  start_job(14);
  run_steps(8);
  const NodeId host = find_host();
  expect_completed(throttle_host(host));
  run_steps(3);
  EXPECT_EQ(get_task_count(host), 1);
  EXPECT_EQ(get_probe_count("jobs.moved_for_throttle"), 0);
}

TEST_P(ThrottledHostTest, FreezeCancelsAMoveThatAwaitsItsBoundary) {
  start_job(4);
  run_steps(8);
  const NodeId host = find_host();
  throttle_host(host).detach();
  ASSERT_TRUE(wait_for_probe("jobs.moved_for_throttle"));
  run_for(200ms);
  expect_completed(cluster_operator->save_cut({.kind = wire::CutKind::kFreeze, .deadline_seconds = 200}));
  EXPECT_EQ(get_task_count(host), 1);
  wait_for(cluster_operator->thaw());
  wait_for_relief(host);
  expect_full_speed();
}

TEST_P(ThrottledHostTest, NewJobLeavesTheHostWithTheSlowestLinkFree) {
  start_cluster((options.node_count + 1) * kBandPageCount);
  lower_dirty_limit(kNode1, kSlowLinkRate);
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 1s);
  };
  run_job_anywhere(13);
  EXPECT_EQ(get_task_count(kNode1), 0);
}

INSTANTIATE_TEST_SUITE_P(BarrierAndNeighbors, ThrottledHostTest, testing::Bool());

}  // namespace
}  // namespace floe::sim
