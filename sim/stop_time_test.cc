// Under PROTECTED an alarm interrupts no job: the status knows how long each job needs to stop, or says that it does
// not.
#include <gmock/gmock.h>

#include "cli/status/protection.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class StopTime : public ScriptedCluster {
 protected:
  static constexpr Duration kLongStep = 40s;
  static constexpr uint64_t kInputPageCount = 16 * kChunkPageCount;

  StopTime() {
    options.node.ups_urls = {"nut://simulated/ups"};
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      return run_step(process, *this, task, machine);
    };
  }

  static Future<wire::StepResult> run_step(SimulatedProcess& process, StopTime& test, SimulatedTask& task,
                                           SimulatedMachine& machine) {
    test.step_index_ = task.get_step_index();
    ++test.step_call_count_;
    if (test.writes_records_) {
      process.write_record(task.get_step_index());
    }
    for (uint64_t index = 0; index < test.input_page_count_; index += 8) {
      const ClientThread thread{process.get_client(), 1};
      co_await machine.mapping.load(thread, (test.first_page + index) * kPageSize);
    }
    const TimePoint end_time = machine.clock.now() + test.get_step_time_(task.get_step_index());
    while (machine.clock.now() < end_time) {
      if (test.is_polling_(task.get_step_index()) && task.should_yield()) {
        co_return wire::StepResult::kYield;
      }
      co_await sleep_for(machine.clock, 10ms);
    }
    co_return wire::StepResult::kNext;
  }

  void start_job(std::vector<NodeId> hosts = {kNode1, kNode2}) {
    start_cluster();
    store_pages(kNode1, {first_page, input_page_count_}, 1);
    run_job(std::move(hosts));
  }
  void wait_for_step(uint64_t step_index) {
    ASSERT_TRUE(cluster->get_scheduler().run_until([&] { return step_index_ >= step_index; }, 10min));
  }
  /// Returns once a task has been called again, and the leader has the reports since.
  void wait_for_next_call() {
    ASSERT_TRUE(wait_until([this, count = step_call_count_] { return step_call_count_ > count; }));
    run_for(2s);
  }
  wire::StatusReplyT get_status() { return call<wire::StatusReplyT>(wire::StatusRequestT{}); }
  std::string get_risk() { return cli::describe_risk(get_status()); }
  void expect_resumable_alarm(Duration deadline = 0s) {
    const wire::CutReplyT reply = wait_for(cluster_operator->save_cut(
        {.kind = wire::CutKind::kFreeze, .deadline_seconds = to_seconds(deadline), .is_alarm = true}));
    EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
    EXPECT_THAT(reply.interrupted_jobs, IsEmpty());
  }
  void control_job(wire::JobAction action) {
    call<wire::JobSummaryT>(wire::ControlJobRequestT{.name = "job", .action = action});
  }
  /// The job's input then takes about a minute to read from the disks.
  void cycle_power_with_slow_disks() {
    input_page_count_ = kInputPageCount;
    options.node.min_cached_size = 0;
    start_job({kNode1});
    wait_for_step(5);
    expect_completed(start_cut(wire::CutKind::kFreeze));
    cluster->cut_all_power();
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      cluster->get_machine(node).disk.get_options().bytes_per_second = kInputPageCount * kPageSize / 5 / 60;
    }
    recover();
    run_for(3s);
  }

  std::function<Duration(uint64_t step_index)> get_step_time_ = [](uint64_t /*step_index*/) { return 50ms; };
  std::function<bool(uint64_t step_index)> is_polling_ = [](uint64_t /*step_index*/) { return false; };
  uint64_t input_page_count_ = 0;
  bool writes_records_ = false;
  uint64_t step_index_ = 0;
  uint64_t step_call_count_ = 0;
};

TEST_F(StopTime, JobIsProtectedOnlyOnceAStepHasEnded) {
  get_step_time_ = [](uint64_t /*step_index*/) { return 5s; };
  start_job();
  run_for(2s);
  EXPECT_THAT(get_risk(), HasSubstr("has not yet ended a step"));
  wait_for_step(1);
  run_for(1s);
  EXPECT_EQ(get_risk(), "");
}

TEST_F(StopTime, JobIsProtectedOnceItHasYieldedAndAfterAPowerOn) {
  get_step_time_ = [](uint64_t /*step_index*/) { return 1h; };
  is_polling_ = [](uint64_t /*step_index*/) { return true; };
  start_job();
  run_for(2s);
  expect_completed(start_cut());
  run_for(1min);
  EXPECT_EQ(get_risk(), "");
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cycle_power();
  run_for(1min);
  EXPECT_EQ(get_risk(), "");
  expect_resumable_alarm();
}

enum class Restart : uint8_t { kPowerOn, kRollback, kResume, kMove };

class RestartedJob : public StopTime, public testing::WithParamInterface<Restart> {
 protected:
  /// The job's only task then has a new process, which has not been called yet.
  void restart_job() {
    if (GetParam() == Restart::kResume) {
      control_job(wire::JobAction::kPause);
      control_job(wire::JobAction::kResume);
    } else if (GetParam() == Restart::kMove) {
      cluster_operator->call<wire::DetachReplyT>(wire::DetachRequestT{.nodes = {kNode4}, .deadline_seconds = 200})
          .detach();
    } else {
      expect_resumable_alarm(4min);
      GetParam() == Restart::kPowerOn ? cycle_power() : static_cast<void>(wait_for(cluster_operator->restore({})));
    }
    ASSERT_TRUE(wait_until([this] { return process_start_count == 2; }));
  }
};

TEST_P(RestartedJob, KeepsItsStepTime) {
  get_step_time_ = [](uint64_t /*step_index*/) { return kLongStep; };
  start_job({kNode4});
  wait_for_step(1);
  restart_job();
  run_for(3s);
  const wire::StatusReplyT status = get_status();
  EXPECT_GE(status.predicted_freeze_seconds, to_seconds(kLongStep) - 5);
  EXPECT_TRUE(status.may_cut_mid_step);
}

TEST_P(RestartedJob, IsAtItsBoundaryWhileItsProcessStarts) {
  start_job({kNode4});
  wait_for_step(5);
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    start_time_by_node[node] = 50s;
  }
  restart_job();
  run_for(5s);
  expect_resumable_alarm();
  const uint64_t step_index = step_index_;
  cycle_power();
  wait_for_step(step_index + 5);
}

INSTANTIATE_TEST_SUITE_P(, RestartedJob,
                         testing::Values(Restart::kPowerOn, Restart::kRollback, Restart::kResume, Restart::kMove));

TEST_F(StopTime, JobIsHeldAtItsBoundaryWhileItsPagesArePreloaded) {
  options.node.is_cut_cache_enabled = true;
  cycle_power_with_slow_disks();
  const uint64_t step_index = step_index_;
  EXPECT_FALSE(get_status().may_cut_mid_step);
  expect_resumable_alarm();
  cycle_power();
  wait_for_step(step_index + 5);
}

TEST_F(StopTime, PredictionIncludesAReloadInsideTheFirstStep) {
  options.node.is_cut_cache_enabled = false;
  options.world.disk.bytes_per_second = kInputPageCount * kPageSize / 5 / 60;
  cycle_power_with_slow_disks();
  EXPECT_THAT(get_risk(), HasSubstr("may have to reload its pages"));
  wait_for_step(step_index_ + 300);
  EXPECT_EQ(get_risk(), "");
}

TEST_F(StopTime, YieldDoesNotHideLongStepsThatDoNotPoll) {
  get_step_time_ = [](uint64_t step_index) { return step_index == 0 ? 5s : kLongStep; };
  is_polling_ = [](uint64_t step_index) { return step_index == 0; };
  start_job();
  run_for(2s);
  expect_completed(start_cut());
  wait_for_step(2);
  run_for(3s);
  EXPECT_GE(get_status().predicted_freeze_seconds, to_seconds(kLongStep) - 3);
}

TEST_F(StopTime, RecurringLongStepIsRememberedAcrossAPowerOn) {
  get_step_time_ = [](uint64_t step_index) { return step_index % 500 == 499 ? kLongStep : 50ms; };
  start_job();
  wait_for_step(1400);
  EXPECT_GE(get_status().predicted_freeze_seconds, 0.9 * to_seconds(kLongStep));
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cycle_power();
  wait_for_step(1499);
  run_for(2s);
  EXPECT_GE(get_status().predicted_freeze_seconds, 0.9 * to_seconds(kLongStep));
}

TEST_F(StopTime, ExitThatClosesFilesCountsInFullUntilAFreezeHasMeasuredIt) {
  writes_records_ = true;
  start_job();
  wait_for_step(5);
  EXPECT_THAT(get_risk(), HasSubstr("job job may need 60 s to exit and close its files"));
  expect_resumable_alarm();
  cycle_power();
  wait_for_step(step_index_ + 50);
  EXPECT_EQ(get_risk(), "");
}

TEST_F(StopTime, UnansweredPageRequestIsNotProtected) {
  start_cluster();
  const PageIndex page = find_page(kNode3);
  store(kNode3, page, 1);
  expect_completed(start_cut());
  const auto set_blocked = [this](bool is_blocked) {
    for (const Lane lane : kLanes) {
      get_fabric().set_lane_blocked(kNode3, kNode4, lane, is_blocked);
    }
  };
  set_blocked(true);
  Future<uint64_t> value = start_load(kNode4, page);
  run_for(8s);
  ASSERT_FALSE(value.is_ready());
  EXPECT_THAT(get_risk(), HasSubstr("a page request of node 4"));
  set_blocked(false);
  EXPECT_EQ(wait_for(std::move(value)), 1);
  run_for(2s);
  EXPECT_EQ(get_risk(), "");
}

}  // namespace
}  // namespace floe::sim
