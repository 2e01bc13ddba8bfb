// Nodes that have had a part in a job, or are about to get one, but hold nothing of it that no other node has.
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

class JobOutageTest : public OutageTest {
 protected:
  JobOutageTest() {
    step = [this](SimulatedProcess& /*process*/, SimulatedTask& task,
                  SimulatedMachine& machine) -> Future<wire::StepResult> {
      if (task.get_index() < done_task_count) {
        return wire::StepResult::kDone;
      }
      return sleep_through_step(machine, 50ms);
    };
  }

  NodeId get_job_home() { return get_space(kWriter).get_homes().get_job_home("job"); }
  wire::JobSummaryT get_job() { return *call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job"}).job; }
  void save_finished_job() {
    done_task_count = 1;
    run_job({kWriter});
    ASSERT_EQ(wait_for_job(), wire::JobState::kDone);
    run_for(1s);
    expect_completed(start_cut());
  }

  /// The first tasks are done in their first step.
  uint32_t done_task_count = 0;
};

TEST_F(JobOutageTest, JobStartsWhileAnIdleNodeIsDead) {
  start_with_unsaved_writes({kNode3});
  ASSERT_NE(get_job_home(), kNode3);
  cluster->cut_power(kNode3);
  run_job({kWriter, kNode3});
  ASSERT_TRUE(wait_for_probe("control.unchanged_node_dropped"));
  run_for(5s);
  EXPECT_GT(get_job().step_index, 0);
  expect_freeze_without({kNode3});
}

TEST_F(JobOutageTest, JobResumesWhileAFormerHostIsDead) {
  start_with_unsaved_writes({kNode3});
  run_job({kWriter, kNode3});
  run_for(1s);
  call<wire::JobSummaryT>(wire::ControlJobRequestT{.name = "job", .action = wire::JobAction::kPause});
  expect_completed(start_cut());
  cluster->cut_power(kNode3);
  cluster_operator->call<wire::JobSummaryT>(wire::ControlJobRequestT{.name = "job", .action = wire::JobAction::kResume})
      .detach();
  run_for(3s);
  expect_freeze_without({kNode3});
}

TEST_F(JobOutageTest, HostOfAFinishedTaskDies) {
  done_task_count = 1;
  start_with_unsaved_writes({kNode0});
  run_job({kNode0, kWriter});
  run_for(1s);
  expect_completed(start_cut());
  expect_freeze_without({kNode0});
  EXPECT_EQ(get_job().state, wire::JobState::kRunning);
}

TEST_F(JobOutageTest, HostOfAFinishedTaskDiesBeforeTheNextCut) {
  step = [](SimulatedProcess& /*process*/, SimulatedTask& task, SimulatedMachine& machine) {
    return task.get_index() == 1 ? Future<wire::StepResult>(wire::StepResult::kDone)
                                 : sleep_through_step(machine, 50ms);
  };
  start_with_unsaved_writes({kNode3});
  ASSERT_NE(get_job_home(), kNode3);
  run_job({kWriter, kNode3});
  run_for(1s);
  expect_freeze_without({kNode3});
  EXPECT_EQ(get_job().state, wire::JobState::kRunning);
}

TEST_F(JobOutageTest, TwoSuccessiveHomesOfAFinishedJobDie) {
  start_with_unsaved_writes({});
  save_finished_job();
  cluster->cut_power(get_job_home());
  ASSERT_TRUE(wait_for_probe("control.unchanged_node_dropped"));
  run_for(5s);
  ASSERT_NE(get_job_home(), kWriter);
  cluster->cut_power(get_job_home());
  expect_freeze_without({});
  EXPECT_EQ(get_job().state, wire::JobState::kDone);
}

TEST_F(JobOutageTest, HomeDiesAfterAPausedRestore) {
  start_with_unsaved_writes({});
  run_job({kWriter});
  run_for(1s);
  expect_completed(start_cut());
  wait_for(cluster_operator->restore({.is_paused = true}));
  ASSERT_TRUE(cluster->wait_until_running());
  cluster->cut_power(get_job_home());
  expect_freeze_without({});
  EXPECT_EQ(get_job().state, wire::JobState::kPaused);
}

TEST_F(JobOutageTest, HomeDiesWhenOnlyOneHostHasLearnedItsNeighbors) {
  has_ring_neighbors = true;
  std::map<uint32_t, uint64_t> step_count_by_task;
  step = [&](SimulatedProcess& /*process*/, SimulatedTask& task, SimulatedMachine& machine) {
    ++step_count_by_task[task.get_index()];
    return sleep_through_step(machine, 50ms);
  };
  const std::vector hosts{kWriter, kNode3, NodeId{6}};
  // Bisects for a delay after which the blocked hosts get the first release, but not the one with the edges.
  for (Duration min_delay = 0s, max_delay = 100ms; step_count_by_task.size() != 1;) {
    ASSERT_GT(max_delay - min_delay, 1us);
    const Duration delay = (min_delay + max_delay) / 2;
    start_with_unsaved_writes({});
    ASSERT_FALSE(contains_node(hosts, get_job_home()));
    step_count_by_task.clear();
    run_job(hosts);
    run_for(delay);
    get_fabric().block(get_job_home(), hosts[1]);
    get_fabric().block(get_job_home(), hosts[2]);
    run_for(500ms);
    (step_count_by_task.empty() ? min_delay : max_delay) = delay;
  }
  cluster->cut_power(get_job_home());
  EXPECT_TRUE(wait_until([&] { return step_count_by_task[1] > 20 && step_count_by_task[2] > 20; }));
  EXPECT_EQ(get_job().state, wire::JobState::kRunning);
  // Task 2 shares an edge with each other task, so they wait for it.
  cluster->pause(hosts[2]);
  const uint64_t paused_count = step_count_by_task[2];
  run_for(1s);
  EXPECT_LE(std::max(step_count_by_task[0], step_count_by_task[1]), paused_count + 1);
  cluster->resume(hosts[2]);
  expect_freeze_without({});
}

TEST_F(JobOutageTest, DetachOfTheBackupLeavesAFinishedJobWithItsHome) {
  done_task_count = 1;
  start_with_unsaved_writes({});
  run_job({kNode3});
  ASSERT_EQ(wait_for_job(), wire::JobState::kDone);
  ASSERT_FALSE(has_changed_since_base_cut(cluster->get_record(), get_job_home()));
  expect_detached(cluster_operator->detach({.nodes = {kNode3}}));
  EXPECT_TRUE(has_changed_since_base_cut(cluster->get_record(), get_job_home()));
}

}  // namespace
}  // namespace floe::sim
