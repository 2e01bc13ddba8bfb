// Checkpoints are not starved by long steps, and hold no job for longer than they must.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class CheckpointHolds : public ScriptedCluster {
 protected:
  /// Starts the cluster, with the job "jobI" on node I, whose steps take `step_times[I]`.
  void start_jobs(const std::vector<Duration>& step_times) {
    options.node_count = std::max<uint32_t>(5, step_times.size());
    step_end_times_.resize(step_times.size());
    longest_holds.resize(step_times.size());
    step = [this, step_times](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      size_t index = 0;
      while (&cluster->get_machine(static_cast<NodeId>(index)) != &machine) {
        ++index;
      }
      const TimePoint now = machine.clock.now();
      longest_holds[index] = std::max(longest_holds[index], now - step_end_times_[index].value_or(now));
      step_end_times_[index] = now + step_times[index];
      return sleep_through_step(machine, step_times[index]);
    };
    start_cluster();
    for (size_t index = 0; index < step_times.size(); ++index) {
      call<wire::JobSummaryT>(wire::RunJobRequestT{.name = fmt::format("job{}", index),
                                                   .task_count = 1,
                                                   .nodes = {static_cast<NodeId>(index)},
                                                   .program = "/step",
                                                   .arguments = {"/step"},
                                                   .working_directory = "/"});
      run_for(4s);
    }
  }

  bool wait_for_next_cut(Duration timeout) {
    const CutId cut = get_last_cut(cluster->get_record());
    return cluster->get_scheduler().run_until([&] { return get_last_cut(cluster->get_record()) > cut; }, timeout);
  }
  std::string get_overdue_reason() {
    return call<wire::StatusReplyT>(wire::StatusRequestT{}).overdue_checkpoint_reason;
  }

  /// For each job, the longest time between two of its steps.
  std::vector<Duration> longest_holds;

 private:
  std::vector<std::optional<TimePoint>> step_end_times_;
};

TEST_F(CheckpointHolds, ManyLongStepsDelayACheckpointOnlyByTheLongest) {
  options.node.deadline = 240s;
  options.node.checkpoint_interval = 100s;
  const std::vector<Duration> step_times{30s, 34s, 39s, 43s, 47s, 52s, 56s, 60s, 100ms, 3s};
  start_jobs(step_times);
  run_for(150s);
  ASSERT_TRUE(wait_for_next_cut(165s));
  run_for(1s);
  std::ranges::fill(longest_holds, 0s);
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(wait_for_next_cut(165s));
  }
  run_for(70s);
  expect_completed(start_cut());
  for (size_t index = 0; index < step_times.size(); ++index) {
    EXPECT_LT(longest_holds[index], step_times[index] * 5 / 4 + 1500ms) << "job " << index;
  }
}

TEST_F(CheckpointHolds, StepsLongerThanTheDeadlineAreAwaitedAndNamed) {
  options.node.checkpoint_interval = 10s;
  start_jobs({100ms, 100s, 130s});
  run_for(40s);
  EXPECT_NE(get_overdue_reason().find("job job1, job2 has not ended its step"), std::string::npos)
      << get_overdue_reason();
  ASSERT_TRUE(wait_for_next_cut(100s));
  run_for(1s);
  EXPECT_EQ(get_overdue_reason(), "");
  EXPECT_LT(longest_holds[0], 2s);
}

// The checkpoint that a job's start requests may overtake a periodic one that has already held the jobs.
TEST_F(CheckpointHolds, EndlessStepIsNamedIfItsJobStartsAsACheckpointBecomesDue) {
  options.node.deadline = 240s;
  options.node.checkpoint_interval = 10s;
  step = [](auto& /*process*/, auto& /*task*/, SimulatedMachine& machine) { return sleep_through_step(machine, 1h); };
  for (Duration lead_time = 0ms; lead_time < 10ms; lead_time += 2ms) {
    start_cluster();
    ASSERT_TRUE(wait_for_next_cut(20s));
    run_for(10s - lead_time);
    run_job({kNode1});
    run_for(25s);
    EXPECT_NE(get_overdue_reason().find("job job has not ended its step"), std::string::npos) << to_seconds(lead_time);
  }
}

TEST_F(CheckpointHolds, NoJobIsHeldWhileANodeIsSilent) {
  start_jobs({100ms});
  cluster->pause(kNode4);
  Future<wire::CutReplyT> cut = start_cut();
  run_for(10s);
  EXPECT_LT(longest_holds[0], 100ms);
  cluster->resume(kNode4);
  expect_completed(std::move(cut));
  run_for(1s);
  EXPECT_LT(longest_holds[0], 1s);
}

TEST_F(CheckpointHolds, NodeThatFallsSilentDuringTheStopReleasesTheJobs) {
  start_jobs({100ms});
  Future<wire::CutReplyT> cut = start_cut();
  ASSERT_TRUE(wait_until([&] { return get_stop_level(kNode0) == StopLevel::kWritesStopped; }));
  cluster->pause(kNode4);
  run_for(12s);
  cluster->resume(kNode4);
  expect_completed(std::move(cut));
  run_for(1s);
  EXPECT_LT(longest_holds[0], 3s);
}

// The restore destroys the generation's leader, which the hold must not use afterwards.
TEST_F(CheckpointHolds, RestoreCancelsAHoldThatAwaitsANode) {
  options.node.checkpoint_interval = 1s;
  start_cluster();
  store(kNode1, first_page, 1);
  expect_completed(start_cut());
  for (Duration delay = 0ms; delay < 300ms; delay += 25ms) {
    cluster->pause(kNode4);
    run_for(5s);
    cluster->resume(kNode4);
    run_for(delay);
    wait_for(cluster_operator->restore());
    EXPECT_EQ(load(kNode1, first_page), 1);
  }
}

}  // namespace
}  // namespace floe::sim
