// Until its deadline, a freeze keeps trying for a cut from which every job resumes.
#include <gmock/gmock.h>

#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class AlarmRuleTest : public ScriptedCluster {
 protected:
  static constexpr size_t kNodeCount = 8;
  static constexpr uint64_t kTaskPageCount = 16 * kChunkPageCount;

  AlarmRuleTest() {
    options.node_count = kNodeCount;
    options.node.deadline = 4min;
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      return run_step(process, *this, task, machine);
    };
  }

  /// Waits, saves its state if it is asked to yield, and writes.
  static Future<wire::StepResult> run_step(SimulatedProcess& process, AlarmRuleTest& test, SimulatedTask& task,
                                           SimulatedMachine& machine) {
    const TimePoint end_time = machine.clock.now() + test.wait_time_;
    while (machine.clock.now() < end_time && !(test.can_yield_ && task.should_yield())) {
      co_await sleep_for(machine.clock, 10ms);
    }
    const bool must_yield = machine.clock.now() < end_time;
    const Duration write_time = test.write_time_ + task.get_index() * test.write_time_ / 8;
    const uint64_t first_page = test.first_page + task.get_index() * kTaskPageCount;
    for (uint64_t index = 0; index < test.page_count_; ++index) {
      const ClientThread thread{process.get_client(), 1};
      co_await machine.mapping.store(thread, (first_page + index) * kPageSize, task.get_step_index() + 1);
      co_await sleep_for(machine.clock, write_time / test.page_count_);
    }
    co_return must_yield ? wire::StepResult::kYield : wire::StepResult::kNext;
  }

  /// Runs the job on two controllers. `idle_nodes_` are the nodes that are no controllers, and `name_` has another
  /// home.
  void start_job() {
    start_cluster();
    const std::vector<NodeId> controllers = cluster->get_record().controllers;
    idle_nodes_ = subtract_nodes(cluster->get_world().get_node_ids(), controllers);
    hosts_ = {controllers.end() - 2, controllers.end()};
    while (get_space(kNode0).get_homes().get_job_home(name_) != hosts_.front()) {
      name_ += "x";
    }
    cluster_operator->set_entry_node(hosts_.front());
    store_pages(hosts_.front(), {first_page, 64}, 1);
    expect_completed(start_cut());
    run_job(hosts_, name_);
    run_for(1s);
    cluster->get_cut_oracle().record_node_loss();
  }

  void cut_power(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      cluster->cut_power(node);
    }
  }
  Future<wire::CutReplyT> start_freeze(Duration timeout, bool is_alarm = true) {
    return cluster_operator->save_cut(
        {.kind = wire::CutKind::kFreeze, .deadline_seconds = to_seconds(timeout), .is_alarm = is_alarm});
  }
  /// Returns the state of the job in the freeze.
  wire::JobState wait_until_frozen() {
    const auto is_frozen = [this] { return cluster->get_record().mode == wire::Mode::kFrozen; };
    EXPECT_TRUE(cluster->get_scheduler().run_until(is_frozen, 5min));
    return cluster->get_record().cuts.back()->jobs.at(0)->state;
  }
  void expect_resumable(Future<wire::CutReplyT> freeze) {
    expect_completed(std::move(freeze));
    EXPECT_EQ(wait_until_frozen(), wire::JobState::kRunning);
  }
  void use_slow_disks() {
    options.world.disk.bytes_per_second = 1'000'000;
    options.world.disk.sync_latency = 2ms;
  }

  Duration wait_time_ = 0s;
  Duration write_time_ = 20ms;
  uint64_t page_count_ = 2;
  bool can_yield_ = false;
  std::string name_ = "job";
  std::vector<NodeId> hosts_;
  std::vector<NodeId> idle_nodes_;
};

TEST_F(AlarmRuleTest, HostsFlushEachPageOnceIfTheirStepEndsSoon) {
  use_slow_disks();
  write_time_ = 3s;
  page_count_ = 400;
  start_job();
  run_for(6s);  // The third step has just begun.
  const auto count_written_pages = [this] { return get_space(hosts_.front()).get_writeback().get_written_count(); };
  const uint64_t initial_count = count_written_pages();
  const uint64_t dirty_count = get_space(hosts_.front()).get_dirty_budget().get_used();
  ASSERT_GE(dirty_count, page_count_);
  expect_resumable(start_freeze(4min));
  EXPECT_LE(count_written_pages() - initial_count, dirty_count);
}

TEST_F(AlarmRuleTest, HostsFlushEarlyIfTheirStepOutlastsATenthOfTheDeadline) {
  wait_time_ = 50s;
  page_count_ = 400;
  start_job();
  run_for(51s);
  Future<wire::CutReplyT> freeze = start_freeze(2min);
  run_for(10s);
  EXPECT_GE(get_space(hosts_.front()).get_dirty_budget().get_used(), page_count_);
  run_for(5s);
  EXPECT_EQ(get_space(hosts_.front()).get_dirty_budget().get_used(), 0);
  expect_resumable(std::move(freeze));
}

TEST_F(AlarmRuleTest, IdleNodesRebootForLongerThanTheNodeTimeout) {
  wait_time_ = 50s;
  start_job();
  cut_power(idle_nodes_);
  Future<wire::CutReplyT> freeze = start_freeze(4min);
  run_for(kNodeTimeout + 10s);
  cluster->start_all();
  expect_resumable(std::move(freeze));
}

TEST_F(AlarmRuleTest, StepContinuesWhileTheAttemptsFail) {
  write_time_ = 150s;
  page_count_ = 20;
  start_job();
  run_for(170s);  // The hosts now own their pages, and the second step has just begun.
  cut_power(idle_nodes_);
  Future<wire::CutReplyT> freeze = start_freeze(4min);
  run_for(200s);
  cluster->start_all();
  expect_resumable(std::move(freeze));
}

TEST_F(AlarmRuleTest, HostIsSilentForLongerThanTheNodeTimeout) {
  write_time_ = 5s;
  start_job();
  cluster->pause(hosts_.back());
  Future<wire::CutReplyT> freeze = start_freeze(4min);
  run_for(kNodeTimeout + 10s);
  cluster->resume(hosts_.back());
  expect_resumable(std::move(freeze));
}

TEST_F(AlarmRuleTest, HostReturnsInTheMarginOfTheFirstAttempt) {
  write_time_ = 500ms;
  page_count_ = 50;
  start_job();
  run_for(300ms);
  cluster->pause(hosts_.back());
  Future<wire::CutReplyT> freeze = start_freeze(30s);
  run_for(25s);
  cluster->resume(hosts_.back());
  expect_resumable(std::move(freeze));
}

TEST_F(AlarmRuleTest, AlarmOutlastsTheFreezeThatItJoined) {
  wait_time_ = 20s;
  start_job();
  cluster->pause(hosts_.back());
  Future<wire::CutReplyT> freeze = start_freeze(5s, false);
  run_for(1s);
  Future<wire::CutReplyT> alarm = start_freeze(4min);
  EXPECT_EQ(wait_for(std::move(freeze)).outcome, wire::CutOutcome::kFailed);
  cluster->resume(hosts_.back());
  expect_resumable(std::move(alarm));
}

TEST_F(AlarmRuleTest, LeaderChangesAfterAFailedAttempt) {
  wait_time_ = 100s;
  start_job();
  cluster->pause(hosts_.back());
  start_freeze(4min).detach();
  run_for(kNodeTimeout + 10s);
  cluster->cut_power(kNode0);
  run_for(10s);
  cluster->resume(hosts_.back());
  EXPECT_EQ(wait_until_frozen(), wire::JobState::kRunning);
}

TEST_F(AlarmRuleTest, EndlessStepIsCutByTheFirstDeadlineAfterRetriesAndTwoLeaders) {
  wait_time_ = 1h;
  start_job();
  const TimePoint deadline = cluster->get_scheduler().now() + 2min;
  // The request ends with its node, so only the record has the deadline.
  cluster_operator->set_entry_node(idle_nodes_.front());
  start_freeze(2min).detach();
  run_for(1s);
  cut_power(idle_nodes_);
  run_for(kNodeTimeout + 10s);
  for (int change = 0; change < 2; ++change) {
    const NodeId leader = cluster->get_record().leader;
    cluster->pause(leader);
    ASSERT_TRUE(wait_until([&] { return cluster->get_record().leader != leader; }));
    run_for(1s);
    cluster->resume(leader);
    run_for(5s);
  }
  cluster->start_all();
  EXPECT_EQ(wait_until_frozen(), wire::JobState::kInterrupted);
  EXPECT_LT(cluster->get_scheduler().now(), deadline);
  EXPECT_GT(cluster->get_scheduler().now(), deadline - 30s);
}

TEST_F(AlarmRuleTest, WritesStayStoppedAfterTheDeadline) {
  wait_time_ = 1h;
  start_job();
  cut_power(idle_nodes_);
  const wire::CutReplyT reply = wait_for(start_freeze(1min));
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kFailed);
  EXPECT_GT(reply.seconds, 55);
  for (int second = 0; second < 10; ++second) {
    run_for(1s);
    EXPECT_EQ(get_stop_level(hosts_.front()), StopLevel::kWritesStopped);
  }
  cluster->start_all();
  const TimePoint start_time = cluster->get_scheduler().now();
  EXPECT_EQ(wait_until_frozen(), wire::JobState::kInterrupted);
  EXPECT_LT(cluster->get_scheduler().now() - start_time, 20s);
}

TEST_F(AlarmRuleTest, ThawEndsAnAlarmThatIsStillTrying) {
  wait_time_ = 1h;
  start_job();
  cut_power(idle_nodes_);
  Future<wire::CutReplyT> freeze = start_freeze(4min);
  run_for(kNodeTimeout + 10s);
  wait_for(cluster_operator->thaw());
  EXPECT_EQ(wait_for(std::move(freeze)).outcome, wire::CutOutcome::kFailed);
  EXPECT_FALSE(cluster->get_record().is_alarmed);
  EXPECT_FALSE(cluster->find_participant(hosts_.front())->get_directive().must_hold_jobs);
}

TEST_F(AlarmRuleTest, LongStepSavesItsStateAndYields) {
  use_slow_disks();
  wait_time_ = 1h;
  write_time_ = 6s;
  page_count_ = 3000;
  can_yield_ = true;
  start_job();
  run_for(1min);
  Future<wire::CutReplyT> freeze = start_freeze(30s, false);
  const TimePoint start_time = cluster->get_scheduler().now();
  expect_resumable(std::move(freeze));
  EXPECT_LT(cluster->get_scheduler().now() - start_time, 15s);
}

TEST_F(AlarmRuleTest, StepThatWritesMoreThanTheDeadlineAllowsIsSlowedAndSaved) {
  use_slow_disks();
  wait_time_ = 5s;
  write_time_ = 100ms;
  page_count_ = kTaskPageCount;
  start_job();
  const wire::CutReplyT reply = wait_for(start_freeze(10s));
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  EXPECT_THAT(reply.interrupted_jobs, testing::ElementsAre(name_));
}

/// The parameter is whether the dirty pages are compressed, and so are stored far sooner than predicted.
class AlarmAfterManyWrites : public AlarmRuleTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, AlarmAfterManyWrites, testing::Bool());

TEST_P(AlarmAfterManyWrites, WaitsForAStepWhileItFlushes) {
  use_slow_disks();
  options.node.is_compression_enabled = GetParam();
  wait_time_ = 1900ms;
  start_job();
  store_pages(hosts_.front(), {first_page + 100, 1700}, 7);
  const wire::CutReplyT reply = wait_for(start_freeze(2s));
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  if (GetParam()) {
    EXPECT_THAT(reply.interrupted_jobs, testing::IsEmpty());
  }
}

TEST_F(AlarmRuleTest, DetachFromAFrozenClusterNamesARebootedNode) {
  start_job();
  expect_resumable(start_freeze(4min));
  cluster->cut_power(idle_nodes_.front());
  cluster->start_all();
  run_for(10s);
  const wire::DetachResultT result = *wait_for(cluster_operator->detach({.nodes = {hosts_.back()}})).nodes.at(0);
  EXPECT_THAT(result.reason, testing::HasSubstr(fmt::format("node {} restarted", idle_nodes_.front())));
  EXPECT_LT(result.seconds, 5);
}

using LateLeaderTest = ScriptedCluster;

TEST_F(LateLeaderTest, FailedAlarmIsReportedAsFailedByALeaderThatRunsLate) {
  for (const Duration pause_time : {600ms, 940ms, 960ms}) {
    start_cluster();
    store(kNode3, first_page, 1);
    cluster->pause(kNode3);
    Future<wire::CutReplyT> alarm = cluster->call<wire::CutReplyT>(
        kNode0, wire::CutRequestT{.kind = wire::CutKind::kFreeze, .deadline_seconds = 1, .is_alarm = true});
    run_for(pause_time);
    cluster->pause(kNode0);
    run_for(1005ms - pause_time);
    cluster->resume(kNode0);
    const wire::CutReplyT reply = wait_for(std::move(alarm));
    EXPECT_EQ(reply.outcome, wire::CutOutcome::kFailed) << reply.reason;
  }
}

}  // namespace
}  // namespace floe::sim
