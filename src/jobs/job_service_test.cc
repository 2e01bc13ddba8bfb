#include <gmock/gmock.h>

#include "base/probe.h"
#include "jobs/record/job_record.h"
#include "jobs/record/output_log.h"
#include "jobs/test_cluster.h"

namespace floe {
namespace {

using sim::SimulatedProcess;
using sim::SimulatedTask;
using testing::AllOf;
using testing::HasSubstr;
using wire::CollectiveKind;
using wire::JobAction;
using wire::JobState;
using wire::StepResult;

Future<StepResult> return_after(SimulatedProcess& /*process*/, Future<> delay, StepResult result) {
  co_await std::move(delay);
  co_return result;
}

Future<int> exit_after(SimulatedProcess& /*process*/, Future<int> steps, Clock& clock, Duration delay) {
  co_await std::move(steps);
  co_await sleep_for(clock, delay);
  co_return 0;
}

Future<StepResult> reduce_zeros(SimulatedProcess& /*process*/, SimulatedTask& task, size_t count, CollectiveKind kind) {
  co_await task.reduce_values(std::vector<double>(count), kind);
  co_return StepResult::kDone;
}

/// Task 0 yields whenever it is asked, and task 1 waits for it in a collective.
Future<StepResult> yield_or_wait(SimulatedProcess& /*process*/, SimulatedTask& task, Clock& clock, int& work_count) {
  for (; task.get_index() == 0 && work_count < 100; ++work_count) {
    if (task.should_yield()) {
      co_return StepResult::kYield;
    }
    co_await sleep_for(clock, 10ms);
  }
  co_await task.wait_at_barrier();
  co_return StepResult::kNext;
}

Future<StepResult> sleep_then_check_flag(SimulatedProcess& /*process*/, SimulatedTask& task, Clock& clock,
                                         bool can_yield) {
  co_await sleep_for(clock, 100ms);
  co_return (can_yield && task.should_yield()) ? StepResult::kYield : StepResult::kNext;
}

class JobServiceTest : public testing::Test {
 protected:
  /// Each step takes `duration`, and the job has `step_count` of them.
  void set_sleeping_steps(Duration duration, uint64_t step_count) {
    cluster_.set_step_function([this, duration, step_count](SimulatedProcess& process, SimulatedTask& task) {
      started_steps_.push_back(task.get_step_index());
      return return_after(process, sleep_for(clock_, duration),
                          task.get_step_index() + 1 == step_count ? StepResult::kDone : StepResult::kNext);
    });
  }

  std::string run_failing_job(uint32_t task_count) {
    EXPECT_TRUE(cluster_.run_job(task_count));
    const wire::JobSummaryT summary = cluster_.wait_for_job();
    EXPECT_EQ(summary.state, JobState::kFailed);
    EXPECT_EQ(cluster_.get_process_count(), 0);
    return summary.reason;
  }

  Result<wire::JobSummaryT> control_job(JobAction action) { return cluster_.wait_for(cluster_.control_job(action)); }

  TestCluster cluster_{4};
  sim::Scheduler& clock_ = cluster_.world.scheduler;
  std::vector<uint64_t> started_steps_;
};

TEST_F(JobServiceTest, ProgramWithoutStepsIsDoneAndKeepsItsLinesApart) {
  cluster_.set_program([](SimulatedProcess& process) {
    process.print(fmt::format("{}/{}", process.get_number(kTaskIndexVariable), process.get_number(kTaskCountVariable)));
    return 0;
  });
  wire::RunJobRequestT request = TestCluster::make_run_request(2);
  request.environment = {"FLOE_TASK_INDEX=9"};
  request.nodes = {to_node_id(2)};
  ASSERT_TRUE(cluster_.run_job(request));
  EXPECT_EQ(cluster_.wait_for_job().state, JobState::kDone);
  EXPECT_EQ(cluster_.read_output(), "0/2\n1/2");
}

TEST_F(JobServiceTest, MissingProgramIsNamed) { EXPECT_THAT(run_failing_job(8), HasSubstr("/bin/model")); }

TEST_F(JobServiceTest, ChangedProgramWaitsAfterARestoreUntilItIsAccepted) {
  set_sleeping_steps(1s, 10);
  ASSERT_TRUE(cluster_.run_job(4));
  cluster_.get_summary(2.5);
  ASSERT_TRUE(cluster_.hold_jobs(5s));
  const Buffer snapshot = cluster_.get_home_service().capture_jobs().snapshot;
  cluster_.nodes[2].launcher.set_file_digest(std::string("1"));
  ASSERT_TRUE(cluster_.restore_jobs(snapshot));
  EXPECT_THAT(cluster_.wait_for_job().reason,
              AllOf(HasSubstr("/bin/model"), HasSubstr("changed"), HasSubstr("node 2")));
  ASSERT_TRUE(cluster_.wait_for(sleep_for(clock_, 1min)));
  EXPECT_TRUE(control_job(JobAction::kResume).has_error(ErrorCode::kConflict));
  EXPECT_EQ(cluster_.get_summary().state, JobState::kPaused);
  EXPECT_EQ(cluster_.get_process_count(), 0);

  ASSERT_TRUE(control_job(JobAction::kResumeAcceptingProgram));
  ASSERT_TRUE(control_job(JobAction::kPause));
  ASSERT_TRUE(control_job(JobAction::kResume));
  EXPECT_EQ(cluster_.wait_for_job().state, JobState::kDone);
  EXPECT_EQ(started_steps_.size(), 4 * 10);
}

TEST_F(JobServiceTest, UnreachableProgramWaitsAcrossARestoreAndAHandOverThenRunsByItself) {
  set_sleeping_steps(1s, 3);
  cluster_.nodes[1].launcher.set_file_digest(Error{ErrorCode::kNotFound, "not mounted"});
  ASSERT_TRUE(cluster_.run_job(4));
  EXPECT_THAT(cluster_.wait_for_job().reason, AllOf(HasSubstr("node 1"), HasSubstr("not mounted")));
  EXPECT_GT(get_probe_counts().at("jobs.awaited_program"), 0);
  ASSERT_TRUE(cluster_.restore_jobs(cluster_.get_home_service().capture_jobs().snapshot));
  ASSERT_TRUE(cluster_.move_home(to_node_id(3)));
  EXPECT_EQ(cluster_.get_summary().state, JobState::kPaused);
  EXPECT_TRUE(started_steps_.empty());

  cluster_.nodes[1].launcher.set_file_digest(std::string("0"));
  ASSERT_TRUE(cluster_.wait_for(sleep_for(clock_, 1min)));
  EXPECT_EQ(cluster_.get_summary().state, JobState::kDone);
}

TEST_F(JobServiceTest, PauseEndsTheWaitForAProgram) {
  set_sleeping_steps(1s, 3);
  cluster_.nodes[1].launcher.set_file_digest(Error{ErrorCode::kNotFound, "not mounted"});
  ASSERT_TRUE(cluster_.run_job(4));
  cluster_.wait_for_job();
  ASSERT_TRUE(control_job(JobAction::kPause));
  cluster_.nodes[1].launcher.set_file_digest(std::string("0"));
  ASSERT_TRUE(cluster_.wait_for(sleep_for(clock_, 1min)));
  EXPECT_EQ(cluster_.get_summary().state, JobState::kPaused);
}

TEST_F(JobServiceTest, NonzeroExitFailsTheJobAndKillsTheOtherTasks) {
  cluster_.set_program([](SimulatedProcess& process) -> Future<int> {
    if (process.get_number(kTaskIndexVariable) == 5) {
      return 7;
    }
    return sim::run_task(process, [](SimulatedProcess&, SimulatedTask&) { return StepResult::kNext; });
  });
  EXPECT_EQ(run_failing_job(8), "task 5 on node 2 exited with status 7 in step 0");
  EXPECT_THAT(control_job(JobAction::kResume).error().message, HasSubstr("floe restore --cut"));
}

TEST_F(JobServiceTest, FailedStepIsNamedAndItsMessageKept) {
  cluster_.set_step_function([](SimulatedProcess&, SimulatedTask& task) {
    return task.get_index() == 3 && task.get_step_index() == 9 ? StepResult::kFailed : StepResult::kNext;
  });
  EXPECT_EQ(run_failing_job(4), "task 3 on node 3 returned FLOE_STEP_FAILED in step 9");
  EXPECT_THAT(cluster_.read_output(), HasSubstr("the step function of task 3 failed"));
}

TEST_F(JobServiceTest, MismatchedCollectivesFailTheJob) {
  cluster_.set_step_function([](SimulatedProcess& process, SimulatedTask& task) {
    return reduce_zeros(process, task, task.get_index() == 2 ? 3 : 1, CollectiveKind::kSum);
  });
  EXPECT_THAT(run_failing_job(4), HasSubstr("task 2 called floe_allreduce(count=3, FLOE_SUM)"));
  cluster_.set_step_function([](SimulatedProcess& process, SimulatedTask& task) {
    return reduce_zeros(process, task, 1, task.get_index() == 1 ? CollectiveKind::kMin : CollectiveKind::kMax);
  });
  EXPECT_THAT(run_failing_job(8), AllOf(HasSubstr("FLOE_MIN"), HasSubstr("FLOE_MAX")));
}

TEST_F(JobServiceTest, EndingAStepWhileOthersWaitInACollectiveFailsTheJob) {
  for (const StepResult result : {StepResult::kNext, StepResult::kDone}) {
    cluster_.set_step_function([result](SimulatedProcess& process, SimulatedTask& task) -> Future<StepResult> {
      return task.get_index() == 1 ? result : reduce_zeros(process, task, 0, CollectiveKind::kBarrier);
    });
    EXPECT_EQ(run_failing_job(2), "in step 0, task 1 ended its step while task 0 waits in floe_barrier");
  }
}

TEST_F(JobServiceTest, InvalidRequestsAreRefused) {
  using Request = wire::RunJobRequestT;
  const std::vector<std::pair<std::function<void(Request&)>, std::string>> cases{
      {[](Request& request) { request.name = ""; }, "job name"},
      {[](Request& request) { request.name = "a b"; }, "'a b'"},
      {[](Request& request) { request.task_count = 0; }, "task count 0"},
      {[](Request& request) { request.task_count = kMaxTaskCount + 1; }, "65536"},
      {[](Request& request) { request.task_count = 4 * kMaxTasksPerNode + 1; }, "256 tasks a node"},
      {[](Request& request) { request.nodes.assign(2, to_node_id(1)); }, "node 1 is named twice"},
      {[](Request& request) { request.nodes = {to_node_id(4)}; }, "node 4 cannot host"},
      {[](Request& request) { request.program = "model"; }, "absolute"},
      {[](Request& request) { request.arguments.emplace_back(1, '\0'); }, "NUL"},
      {[](Request& request) { request.environment.emplace_back(kMaxCommandSize, 'x'); }, "limit"}};
  for (const auto& [modify, message] : cases) {
    Request request = TestCluster::make_run_request(1);
    modify(request);
    EXPECT_THAT(cluster_.run_job(request).error().message, HasSubstr(message));
  }
  EXPECT_TRUE(control_job(JobAction::kCancel).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(cluster_.wait_for(cluster_.watch_job(0, true, 1)).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(cluster_.wait_for(cluster_.send_request<wire::JoinGroupReplyT>(wire::JoinGroupRequestT{.token = 1}))
                  .has_error(ErrorCode::kNotFound));
}

TEST_F(JobServiceTest, NameIsFreeOnceTheJobIsCancelled) {
  set_sleeping_steps(1h, 1);
  const uint64_t first_id = cluster_.run_job(4)->id;
  clock_.run_for(1s);
  EXPECT_TRUE(cluster_.run_job(4).has_error(ErrorCode::kConflict));
  const wire::JobSummaryT cancelled = *control_job(JobAction::kCancel);
  EXPECT_EQ(cancelled.state, JobState::kFailed);
  EXPECT_EQ(cancelled.reason, "cancelled");
  EXPECT_EQ(cluster_.get_process_count(), 0);
  EXPECT_NE(cluster_.run_job(4)->id, first_id);
}

TEST_F(JobServiceTest, PauseWaitsForALongStepAndKillsAProcessThatDoesNotExit) {
  cluster_.set_program([this](SimulatedProcess& process) {
    const auto step = [this](SimulatedProcess& step_process, SimulatedTask&) {
      return return_after(step_process, sleep_for(clock_, 1min), StepResult::kNext);
    };
    return exit_after(process, sim::run_task(process, step), clock_, 1h);
  });
  ASSERT_TRUE(cluster_.run_job(4));
  clock_.run_for(1s);
  const wire::JobSummaryT paused = *control_job(JobAction::kPause);
  EXPECT_EQ(paused.state, JobState::kPaused);
  EXPECT_EQ(paused.step_index, 1);
  EXPECT_EQ(cluster_.get_process_count(), 0);
  EXPECT_GT(get_probe_counts().at("jobs.retired_process_killed"), 0);
}

TEST_F(JobServiceTest, NewJobWaitsForItsCheckpointAndForAnActiveHold) {
  set_sleeping_steps(1ms, 2);
  Promise<> checkpoint;
  cluster_.on_new_job = [&] { return checkpoint.get_future(); };
  ASSERT_TRUE(cluster_.hold_jobs(1s));
  ASSERT_TRUE(cluster_.run_job(1));
  EXPECT_TRUE(cluster_.hold_jobs(0s));
  cluster_.release_jobs();
  clock_.run_for(1s);
  ASSERT_TRUE(cluster_.hold_jobs(0s));
  checkpoint.set(make_error(ErrorCode::kTimeout, "the checkpoint timed out"));
  clock_.run_for(1s);
  EXPECT_EQ(cluster_.get_process_count(), 0);
  cluster_.release_jobs();
  EXPECT_EQ(cluster_.wait_for_job().state, JobState::kDone);
}

TEST_F(JobServiceTest, LockDelaysControlButNotWatchesOrSteps) {
  set_sleeping_steps(1s, 1000);
  ASSERT_TRUE(cluster_.run_job(4));
  clock_.run_for(500ms);
  cluster_.lock_jobs();
  Future<wire::JobSummaryT> cancel = cluster_.control_job(JobAction::kCancel);
  clock_.run_for(100s);
  EXPECT_FALSE(cancel.is_ready());
  EXPECT_EQ(cluster_.get_summary().step_index, 100);
  EXPECT_GE(cluster_.get_home_service().get_boundary_delay(), 1s);
  EXPECT_LT(cluster_.get_home_service().get_boundary_delay(), 2s);
  cluster_.unlock_jobs();
  EXPECT_EQ(cluster_.wait_for(std::move(cancel))->state, JobState::kFailed);
}

TEST_F(JobServiceTest, YieldedTaskRunsOnWhenAnotherWaitsForIt) {
  int work_count = 0;
  cluster_.set_step_function(
      [&](SimulatedProcess& process, SimulatedTask& task) { return yield_or_wait(process, task, clock_, work_count); });
  ASSERT_TRUE(cluster_.run_job(2));
  clock_.run_for(100ms);
  EXPECT_TRUE(cluster_.hold_jobs(5s));
  EXPECT_EQ(cluster_.get_summary().step_index, 1);
}

TEST_F(JobServiceTest, MidStepCaptureRepeatsTheStepOnlyIfRestartable) {
  for (const bool is_restartable : {true, false}) {
    set_sleeping_steps(10s, 3);
    wire::RunJobRequestT request = TestCluster::make_run_request(2);
    request.is_restartable = is_restartable;
    const uint64_t job_id = cluster_.run_job(request)->id;
    clock_.run_for(15s);
    ASSERT_FALSE(cluster_.hold_jobs(1s));
    const JobCapture capture = cluster_.get_home_service().capture_jobs();
    EXPECT_EQ(capture.jobs.at(0).state, is_restartable ? JobState::kRunning : JobState::kInterrupted);
    started_steps_.clear();
    ASSERT_TRUE(cluster_.restore_jobs(capture.snapshot));
    const wire::JobSummaryT summary = cluster_.wait_for_job();
    EXPECT_EQ(summary.id, job_id);
    EXPECT_EQ(summary.state, is_restartable ? JobState::kDone : JobState::kInterrupted);
    EXPECT_EQ(started_steps_, (is_restartable ? std::vector<uint64_t>{1, 1, 2, 2} : std::vector<uint64_t>{}));
  }
  EXPECT_THAT(control_job(JobAction::kResume).error().message, HasSubstr("not restartable"));
}

TEST_F(JobServiceTest, MidStepCaptureIsRestartableWhileTheOnlyHostIsUnreachable) {
  set_sleeping_steps(1ms, UINT64_MAX);
  wire::RunJobRequestT request = TestCluster::make_run_request(2);
  request.is_restartable = true;
  request.nodes = {to_node_id(2)};
  ASSERT_TRUE(cluster_.run_job(request));
  clock_.run_for(1s);
  cluster_.world.fabric.block(to_node_id(2), cluster_.home);
  ASSERT_FALSE(cluster_.hold_jobs(1s));
  const wire::JobSummaryT summary = cluster_.get_home_service().capture_jobs().jobs.at(0);
  EXPECT_EQ(summary.state, JobState::kRunning);
  EXPECT_EQ(summary.step_index, started_steps_.back());
}

TEST_F(JobServiceTest, JobIsNeitherHeldNorDoneUntilItsProcessesExit) {
  cluster_.set_program([this](SimulatedProcess& process) {
    const auto step = [](SimulatedProcess&, SimulatedTask&) { return StepResult::kDone; };
    return exit_after(process, sim::run_task(process, step), clock_, 10s);
  });
  ASSERT_TRUE(cluster_.run_job(2));
  clock_.run_for(1s);
  EXPECT_FALSE(cluster_.hold_jobs(1s));
  EXPECT_EQ(cluster_.get_summary().state, JobState::kRunning);
  EXPECT_EQ(cluster_.get_home_service().capture_jobs().jobs.at(0).state, JobState::kInterrupted);
  EXPECT_TRUE(cluster_.hold_jobs(1min));
  EXPECT_EQ(cluster_.get_home_service().capture_jobs().jobs.at(0).state, JobState::kDone);
}

TEST_F(JobServiceTest, HoldWaitsAtABoundaryForAProcessThatIsExiting) {
  cluster_.set_program([this](SimulatedProcess& process) {
    const auto step = [this](SimulatedProcess& step_process, SimulatedTask& task) {
      const bool is_done = task.get_step_index() == task.get_index();
      return return_after(step_process, sleep_for(clock_, 3s), is_done ? StepResult::kDone : StepResult::kNext);
    };
    return exit_after(process, sim::run_task(process, step), clock_, 100ms);
  });
  ASSERT_TRUE(cluster_.run_job(8));
  clock_.run_for(1s);
  ASSERT_TRUE(cluster_.hold_jobs(3s));
  EXPECT_EQ(cluster_.get_summary().step_index, 1);
  cluster_.release_jobs();
  EXPECT_EQ(cluster_.wait_for_job().state, JobState::kDone);
}

TEST_F(JobServiceTest, FloodOfOutputKeepsItsEndAndSaysWhatWasDropped) {
  cluster_.set_program([](SimulatedProcess& process) {
    for (int line = 0; line < 20'000; ++line) {
      process.print(std::string(999, 'x') + '\n');
    }
    process.print("last\n");
    return 0;
  });
  ASSERT_TRUE(cluster_.run_job(1));
  EXPECT_EQ(cluster_.wait_for_job().state, JobState::kDone);
  const std::string output = cluster_.read_output();
  EXPECT_TRUE(output.starts_with("[floe: "));
  EXPECT_TRUE(output.ends_with("x\nlast\n"));
  EXPECT_NEAR(output.size(), OutputLog::kMaxRetainedSize, 100'000);
}

TEST_F(JobServiceTest, UnreadableSnapshotIsRefused) {
  EXPECT_TRUE(cluster_.restore_jobs(Buffer::copy_from("not a snapshot")).has_error(ErrorCode::kDataLoss));
  wire::JobSnapshotT snapshot;
  snapshot.format_version = kJobSnapshotVersion + 1;
  EXPECT_THAT(cluster_.restore_jobs(wire::serialize(snapshot)).error().message,
              HasSubstr(fmt::format("format version {}", snapshot.format_version)));
}

TEST_F(JobServiceTest, ReportThatBothHomesReceiveIsAppendedOnce) {
  // The home withholds its acknowledgement while the attached reader lags.
  const std::string line = std::string(1023, 'x') + '\n';
  constexpr size_t kLineCount = 1500;
  cluster_.set_step_function([&](SimulatedProcess& process, SimulatedTask&) {
    for (size_t index = 0; index < kLineCount; ++index) {
      process.print(line);
    }
    return return_after(process, sleep_for(clock_, 1h), StepResult::kNext);
  });
  wire::RunJobRequestT request = TestCluster::make_run_request(1);
  request.nodes = {to_node_id(1)};
  request.is_attached = true;
  ASSERT_TRUE(cluster_.run_job(request));
  clock_.run_for(1s);
  const uint64_t redirection_count = get_probe_counts().at("jobs.report_redirected");
  ASSERT_TRUE(cluster_.move_home(to_node_id(2)));
  clock_.run_for(1s);
  EXPECT_GT(get_probe_counts().at("jobs.report_redirected"), redirection_count);
  ASSERT_TRUE(control_job(JobAction::kCancel));
  EXPECT_EQ(cluster_.read_output().size(), kLineCount * line.size());
}

TEST_F(JobServiceTest, HandOverThatLosesItsLinkAtAnyInstantLeavesOneHome) {
  cluster_.set_step_function([this](SimulatedProcess& process, SimulatedTask&) {
    return return_after(process, sleep_for(clock_, 10ms), StepResult::kNext);
  });
  ASSERT_TRUE(cluster_.run_job(2));
  const uint64_t withdrawal_count = get_probe_counts().at("jobs.hand_over_withdrawn");
  for (Duration delay = 0us; delay < 2ms; delay += 40us) {
    const NodeId old_home = cluster_.home;
    const NodeId new_home = to_node_id(old_home == to_node_id(2) ? 3 : 2);
    cluster_.start_home_move(new_home);
    clock_.run_for(delay);
    cluster_.world.fabric.block(old_home, new_home);
    clock_.run_for(3s);
    cluster_.world.fabric.heal();
    clock_.run_for(3s);
    ASSERT_EQ(cluster_.nodes[to_index(old_home)].service->list_jobs().size(), 0);
    const uint64_t step_index = cluster_.get_home_service().list_jobs().at(0).step_index;
    clock_.run_for(100ms);
    ASSERT_GT(cluster_.get_summary().step_index, step_index);
  }
  EXPECT_GT(get_probe_counts().at("jobs.hand_over_withdrawn"), withdrawal_count);
}

TEST(JobScaleTest, YieldRequestThatARelayedReleaseOvertookIsIgnored) {
  constexpr uint32_t kLeaf = 8;
  TestCluster cluster(40);
  sim::Scheduler& clock = cluster.world.scheduler;
  cluster.set_step_function([&](SimulatedProcess& process, SimulatedTask& task) {
    return sleep_then_check_flag(process, task, clock, task.get_index() == kLeaf);
  });
  ASSERT_TRUE(cluster.run_job(40));
  clock.run_for(50ms);
  cluster.world.fabric.block(cluster.home, to_node_id(kLeaf));
  ASSERT_TRUE(cluster.hold_jobs(1s));
  cluster.release_jobs();
  clock.run_for(50ms);
  cluster.world.fabric.heal();
  clock.run_for(1s);
  EXPECT_GT(cluster.get_summary().step_index, 5);
}

TEST(JobScaleTest, EachHostSendsAboutTwoMessagesAStep) {
  constexpr size_t kNodeCount = 1000;
  constexpr uint64_t kStepCount = 20;
  TestCluster cluster(kNodeCount);
  cluster.set_step_function([](SimulatedProcess&, SimulatedTask&) { return StepResult::kNext; });
  ASSERT_TRUE(cluster.run_job(2 * kNodeCount));
  const auto run_to_step = [&](uint64_t step_index) {
    EXPECT_TRUE(cluster.world.scheduler.run_until(
        [&] { return cluster.get_home_service().list_jobs().at(0).step_index == step_index; }, 1min));
    return std::pair(cluster.world.fabric.get_total_sent().message_count,
                     cluster.world.get_machine(0).network.get_sent().message_count);
  };
  const auto [total_before, home_before] = run_to_step(1);
  const auto [total_after, home_after] = run_to_step(1 + kStepCount);
  EXPECT_EQ((total_after - total_before) / kStepCount, 2 * (kNodeCount - 1));
  EXPECT_EQ((home_after - home_before) / kStepCount, 62);
}

Future<int> start_slowly(SimulatedProcess& process, Clock& clock) {
  co_await sleep_for(clock, 65s);
  const sim::StepFunction step = [](SimulatedProcess&, SimulatedTask&) { return StepResult::kDone; };
  co_return co_await sim::run_task(process, step);
}

TEST_F(JobServiceTest, SlowStartOnTheOnlyRemainingNodeSucceeds) {
  set_sleeping_steps(100ms, 50);
  cluster_.nodes.back().launcher.register_program(
      TestCluster::kProgramPath, [this](SimulatedProcess& process) { return start_slowly(process, clock_); });
  cluster_.task_hosts.pop_back();
  ASSERT_TRUE(cluster_.run_job(2));
  ASSERT_GT(cluster_.get_summary(1).step_index, 0);
  cluster_.task_hosts = {cluster_.world.get_node_ids().back()};
  cluster_.get_home_service().request_rebalance();
  clock_.run_for(3min);
  EXPECT_EQ(cluster_.get_summary().state, JobState::kDone);
}

TEST_F(JobServiceTest, RestoredJobDoesNotWaitForTheDetachedNodeOfADoneTask) {
  cluster_.set_step_function([this](SimulatedProcess& process, SimulatedTask& task) {
    const bool is_done = task.get_index() != 0 || task.get_step_index() == 9;
    return return_after(process, sleep_for(clock_, 1s), is_done ? StepResult::kDone : StepResult::kNext);
  });
  ASSERT_TRUE(cluster_.run_job(4));
  ASSERT_GT(cluster_.get_summary(2.5).step_index, 0);
  ASSERT_TRUE(cluster_.hold_jobs(5s));
  const Buffer snapshot = cluster_.get_home_service().capture_jobs().snapshot;
  std::erase(cluster_.task_hosts, to_node_id(2));
  cluster_.world.fabric.block(cluster_.home, to_node_id(2));
  ASSERT_TRUE(cluster_.restore_jobs(snapshot));
  EXPECT_EQ(cluster_.wait_for_job().state, JobState::kDone);
}

TEST_F(JobServiceTest, TaskThatHangsAfterAMoveIsPlacedElsewhere) {
  set_sleeping_steps(100ms, 50);
  cluster_.nodes.back().launcher.register_program(
      TestCluster::kProgramPath, [this](SimulatedProcess& process) { return exit_after(process, 0, clock_, 24h); });
  cluster_.task_hosts.pop_back();
  ASSERT_TRUE(cluster_.run_job(8));
  ASSERT_GT(cluster_.get_summary(1).step_index, 0);
  cluster_.task_hosts = cluster_.world.get_node_ids();
  cluster_.get_home_service().request_rebalance();
  EXPECT_EQ(cluster_.get_summary(30).state, JobState::kRunning);
  EXPECT_EQ(cluster_.wait_for_job().state, JobState::kDone);
}

}  // namespace
}  // namespace floe
