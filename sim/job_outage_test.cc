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
