// Jobs that declare neighbours or a cut callback.
#include <gmock/gmock.h>

#include "base/probe.h"
#include "jobs/test_cluster.h"
#include "wire/job_protocol.fbs.h"

namespace floe {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using wire::JobState;
using wire::StepResult;

/// The parameter is the number of nodes.
class NeighborJobTest : public testing::TestWithParam<size_t> {
 protected:
  static constexpr uint32_t kTaskCount = 6;

  /// What a task does in one step, in this order.
  struct Step {
    Duration duration = 1ms;
    bool can_yield = false;
    int neighbor_barrier_count = 0;
    bool has_global_barrier = false;
    StepResult result = StepResult::kNext;
  };
  using Neighbors = std::optional<std::vector<uint32_t>>;

  /// Each task names only its predecessor.
  static Neighbors get_chain_neighbors(uint32_t index) { return std::vector<uint32_t>(index == 0 ? 0 : 1, index - 1); }

  void start_job() {
    cluster_.set_program([this](sim::SimulatedProcess& process) {
      sim::TaskOptions options{.neighbors = get_neighbors_(process.get_number(kTaskIndexVariable))};
      if (callback_duration_) {
        options.cut_callback = [this](sim::SimulatedProcess& /*process*/, sim::SimulatedTask& task) {
          callback_steps_.push_back(task.get_step_index());
          return sleep_for(clock_, *callback_duration_);
        };
      }
      const auto step = [this](sim::SimulatedProcess& self, sim::SimulatedTask& task) {
        return run_step(self, task, *this);
      };
      return sim::run_task(process, step, options);
    });
    wire::RunJobRequestT request = TestCluster::make_run_request(kTaskCount);
    request.is_restartable = true;
    ASSERT_TRUE(cluster_.run_job(request));
  }

  std::string run_failing_job() {
    start_job();
    const wire::JobSummaryT summary = cluster_.wait_for_job();
    EXPECT_EQ(summary.state, JobState::kFailed);
    return summary.reason;
  }

  JobCapture capture_job() { return cluster_.get_home_service().capture_jobs(); }

  TestCluster cluster_{GetParam()};
  sim::Scheduler& clock_ = cluster_.world.scheduler;
  std::function<Neighbors(uint32_t index)> get_neighbors_ = get_chain_neighbors;
  std::function<Step(uint32_t index, uint64_t step_index)> get_step_ = [](uint32_t, uint64_t) { return Step(); };
  std::optional<Duration> callback_duration_;
  /// By task: the last step that it has begun.
  std::vector<uint64_t> steps_ = std::vector<uint64_t>(kTaskCount);
  std::vector<uint64_t> callback_steps_;

 private:
  static Future<StepResult> run_step(sim::SimulatedProcess& /*process*/, sim::SimulatedTask& task,
                                     NeighborJobTest& test) {
    const Step step = test.get_step_(task.get_index(), task.get_step_index());
    test.steps_[task.get_index()] = task.get_step_index();
    for (const TimePoint end_time = test.clock_.now() + step.duration; test.clock_.now() < end_time;) {
      if (step.can_yield && task.should_yield()) {
        co_return StepResult::kYield;
      }
      co_await sleep_for(test.clock_, step.can_yield ? 1ms : step.duration);
    }
    for (int count = 0; count < step.neighbor_barrier_count; ++count) {
      co_await task.wait_for_neighbors();
    }
    if (step.has_global_barrier) {
      co_await task.wait_at_barrier();
    }
    co_return step.result;
  }
};

INSTANTIATE_TEST_SUITE_P(NodeCounts, NeighborJobTest, testing::Values(1, 2, 6));

TEST_P(NeighborJobTest, TaskRunsAheadByItsDistanceFromTheSlowest) {
  get_step_ = [](uint32_t index, uint64_t step) { return Step{.duration = index == 2 && step == 500 ? 1h : 1ms}; };
  start_job();
  clock_.run_for(5s);
  EXPECT_THAT(steps_, ElementsAre(501, 500, 500, 500, 501, 502));
  EXPECT_EQ(cluster_.get_summary().step_index, 500);
}

TEST_P(NeighborJobTest, SignalDoesNotWaitForATaskThatIsNoNeighbor) {
  get_neighbors_ = [](uint32_t index) { return std::vector<uint32_t>{(index + 3) % kTaskCount}; };
  get_step_ = [](uint32_t index, uint64_t step) {
    return Step{.duration = index == 0 && step == 500 ? 1h : 1ms,
                .neighbor_barrier_count = static_cast<int>(index % 3)};
  };
  start_job();
  clock_.run_for(5s);
  EXPECT_EQ(steps_[3], 500);
  EXPECT_GT(steps_[4], 520);
}

TEST_P(NeighborJobTest, StopFindsOneStepWithinTheEstimatedDelay) {
  get_neighbors_ = [](uint32_t) { return std::vector<uint32_t>(); };
  for (const Duration duration : {Duration(5ms), Duration(100ms), Duration(3s)}) {
    get_step_ = [duration](uint32_t index, uint64_t) { return Step{.duration = index == 0 ? duration : 1ms}; };
    start_job();
    clock_.run_for(10s);
    EXPECT_GT(steps_[5], steps_[0]);
    const Duration delay = cluster_.get_home_service().get_boundary_delay();
    EXPECT_LE(delay, 2 * duration + 1s);
    ASSERT_TRUE(cluster_.hold_jobs(std::min<Duration>(delay, duration + std::max<Duration>(duration, 1s))));
    EXPECT_THAT(steps_, Each(capture_job().jobs.at(0).step_index - 1));
    cluster_.release_jobs();
    ASSERT_TRUE(cluster_.wait_for(cluster_.control_job(wire::JobAction::kCancel)));
  }
}

TEST_P(NeighborJobTest, CutAtAYieldRecordsTheStepOfEachTask) {
  get_step_ = [](uint32_t index, uint64_t step) {
    return index == 0 && step == 500 ? Step{.duration = 1h, .can_yield = true} : Step();
  };
  start_job();
  clock_.run_for(5s);
  ASSERT_TRUE(cluster_.hold_jobs(1s));
  get_step_ = [](uint32_t, uint64_t) { return Step{.result = StepResult::kDone}; };
  cluster_.task_hosts.resize((GetParam() + 1) / 2);
  ASSERT_TRUE(cluster_.restore_jobs(capture_job().snapshot));
  const wire::JobSummaryT summary = cluster_.wait_for_job();
  EXPECT_EQ(summary.state, JobState::kDone);
  EXPECT_EQ(summary.step_index, 505);
  EXPECT_THAT(steps_, ElementsAre(500, 501, 502, 503, 504, 505));
}

TEST_P(NeighborJobTest, MidStepCutIsRestartableOnlyWithinOneStep) {
  for (const bool are_all_slow : {false, true}) {
    get_step_ = [are_all_slow](uint32_t index, uint64_t step) {
      return Step{.duration = step == 500 && (are_all_slow || index == 0) ? 1h : 1ms};
    };
    cluster_.start_generation();
    cluster_.unlock_jobs();
    start_job();
    clock_.run_for(5s);
    ASSERT_FALSE(cluster_.hold_jobs(1s));
    const wire::JobSummaryT summary = capture_job().jobs.at(0);
    EXPECT_EQ(summary.state, are_all_slow ? JobState::kRunning : JobState::kInterrupted);
    EXPECT_EQ(summary.step_index, 500);
  }
  EXPECT_GT(get_probe_counts().at("jobs.interrupted_across_steps"), 0);
}

TEST_P(NeighborJobTest, TasksThatAreDoneAreNotAwaited) {
  get_step_ = [](uint32_t index, uint64_t step) {
    return Step{.neighbor_barrier_count = 1,
                .has_global_barrier = step % 3 == 0,
                .result = step == 5 * index ? StepResult::kDone : StepResult::kNext};
  };
  start_job();
  EXPECT_EQ(cluster_.wait_for_job().state, JobState::kDone);
  EXPECT_THAT(steps_, ElementsAre(0, 5, 10, 15, 20, 25));
}

TEST_P(NeighborJobTest, JobFailsUnlessEveryTaskDeclares) {
  get_neighbors_ = [](uint32_t index) { return index == 4 ? Neighbors() : get_chain_neighbors(index); };
  EXPECT_EQ(run_failing_job(), "in step 0, task 0 called floe_set_neighbors, but task 4 did not");
}

TEST_P(NeighborJobTest, JobFailsIfANeighborEndsItsStepInsteadOfTheBarrier) {
  for (const StepResult result : {StepResult::kNext, StepResult::kDone}) {
    get_step_ = [result](uint32_t index, uint64_t step) {
      return index == 5 && step == 7 ? Step{.neighbor_barrier_count = 1, .result = result}
                                     : Step{.neighbor_barrier_count = 2};
    };
    EXPECT_THAT(run_failing_job(), AllOf(HasSubstr("task 4 "), HasSubstr("floe_neighbor_barrier"), HasSubstr("task 5"),
                                         HasSubstr("step 7")));
  }
}

TEST_P(NeighborJobTest, JobFailsIfANeighborCallsACollectiveInsteadOfTheBarrier) {
  get_step_ = [](uint32_t index, uint64_t step) {
    return Step{.neighbor_barrier_count = index == 5 && step == 7 ? 0 : 1, .has_global_barrier = true};
  };
  EXPECT_THAT(run_failing_job(), HasSubstr("task 4, called floe_neighbor_barrier instead, in step 7"));
}

TEST_P(NeighborJobTest, JobFailsIfATaskSkipsACollective) {
  for (const bool has_neighbors : {true, false}) {
    for (const StepResult result : {StepResult::kNext, StepResult::kDone}) {
      get_neighbors_ = [has_neighbors](uint32_t index) { return get_chain_neighbors(has_neighbors ? index : 0); };
      get_step_ = [result](uint32_t index, uint64_t step) {
        return index == 5 && step == 7 ? Step{.result = result} : Step{.has_global_barrier = true};
      };
      EXPECT_THAT(run_failing_job(), AllOf(HasSubstr("in step 7, task 5 ended its step"), HasSubstr("floe_barrier")));
    }
  }
}

TEST_P(NeighborJobTest, HomeLearnsComputeTimesWithoutWaits) {
  for (const bool has_neighbors : {true, false}) {
    get_neighbors_ = [has_neighbors](uint32_t index) {
      return has_neighbors ? get_chain_neighbors(index) : Neighbors();
    };
    get_step_ = [](uint32_t index, uint64_t) {
      return Step{.duration = (index + 1) * 1ms, .has_global_barrier = true};
    };
    std::map<uint32_t, wire::TaskTimes> times;
    cluster_.world.fabric.set_observer([&](NodeId, NodeId, Lane, const Packet& packet) {
      if (const auto report = wire::decode<wire::ProgressReportT>(packet); report && !report->tasks.empty()) {
        times[report->tasks.back().position().task_index()] = report->times.back();
      }
    });
    start_job();
    clock_.run_for(2s);
    cluster_.world.fabric.set_observer(nullptr);
    EXPECT_EQ(times.size(), GetParam() - 1);
    for (const auto& [index, task_times] : times) {
      EXPECT_NEAR(static_cast<double>(task_times.compute_nanoseconds()) / static_cast<double>(task_times.step_count()),
                  (index + 1) * 1e6, 1e5);
      EXPECT_NEAR(task_times.host_busy_nanoseconds(), task_times.compute_nanoseconds(), 2e7);
    }
    ASSERT_TRUE(cluster_.wait_for(cluster_.control_job(wire::JobAction::kCancel)));
  }
}

TEST_P(NeighborJobTest, CutWaitsBrieflyForCallbacksAndTheNextStepWaitsUntilTheyReturn) {
  callback_duration_ = 10s;
  start_job();
  clock_.run_for(1s);
  EXPECT_FALSE(cluster_.hold_jobs(500ms));
  ASSERT_TRUE(cluster_.hold_jobs(1s));
  const uint64_t step_index = capture_job().jobs.at(0).step_index;
  EXPECT_EQ(callback_steps_, std::vector<uint64_t>(kTaskCount, step_index));
  ASSERT_TRUE(cluster_.move_home(to_node_id(GetParam() - 1)));
  cluster_.release_jobs();
  clock_.run_for(8s);
  EXPECT_THAT(steps_, Each(step_index - 1));
  clock_.run_for(2s);
  EXPECT_THAT(steps_, Each(testing::Gt(step_index)));
}

}  // namespace
}  // namespace floe
