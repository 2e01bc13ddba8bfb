// Nodes that have had a part in a job, or are about to get one, but hold nothing of it that no other node has.
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

Future<wire::StepResult> run_barrier_step(SimulatedProcess& /*process*/, SimulatedTask& task, SimulatedMachine& machine,
                                          Duration duration, bool has_barrier) {
  co_await sleep_for(machine.clock, duration);
  if (has_barrier) {
    co_await task.wait_at_barrier();
  }
  co_return wire::StepResult::kNext;
}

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

  /// The node that creates the job.
  NodeId get_first_home() { return get_space(kWriter).get_homes().get_job_home("job"); }
  wire::JobSummaryT get_job() { return *call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job"}).job; }
  void save_finished_job() {
    done_task_count = 1;
    run_job({kNode3});
    ASSERT_EQ(wait_for_job(), wire::JobState::kDone);
    run_for(1s);
    expect_completed(start_cut());
  }

  /// The first tasks are done in their first step.
  uint32_t done_task_count = 0;
};

TEST_F(JobOutageTest, JobStartsWhileAnIdleNodeIsDead) {
  start_with_unsaved_writes({kNode3});
  ASSERT_NE(get_first_home(), kNode3);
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
  ASSERT_NE(get_first_home(), kNode3);
  run_job({kWriter, kNode3});
  run_for(1s);
  expect_freeze_without({kNode3});
  EXPECT_EQ(get_job().state, wire::JobState::kRunning);
}

TEST_F(JobOutageTest, HomeDiesAsSoonAsItReportsNoTask) {
  NodeId finishing_node = NodeId::kNone;
  step = [&](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return machine.id == finishing_node ? Future<wire::StepResult>(wire::StepResult::kDone)
                                        : sleep_through_step(machine, 50ms);
  };
  start_with_unsaved_writes({kNode1, kNode3});
  run_job({kNode1, kNode3});
  run_for(1s);
  finishing_node = get_job_home();
  const JobService& jobs = cluster->find_participant(finishing_node)->get_jobs();
  ASSERT_TRUE(wait_until([&] { return jobs.get_task_count() == 0; }));
  run_for(1ms);
  expect_freeze_without({finishing_node});
  EXPECT_EQ(get_job().state, wire::JobState::kRunning);
}

TEST_F(JobOutageTest, LaptopDiesAfterTheJobThatOnlyItRanHasStopped) {
  battery_nodes = {kNode3};
  for (const wire::JobState state : {wire::JobState::kDone, wire::JobState::kPaused}) {
    done_task_count = state == wire::JobState::kDone ? 1 : 0;
    start_with_unsaved_writes({kNode3});
    run_job({kNode3});
    run_for(1s);
    ASSERT_EQ(get_job().state, state == wire::JobState::kDone ? state : wire::JobState::kRunning);
    if (state == wire::JobState::kPaused) {
      ASSERT_NE(get_job_home(), kNode3);
      call<wire::JobSummaryT>(wire::ControlJobRequestT{.name = "job", .action = wire::JobAction::kPause});
      run_for(1s);
    }
    expect_freeze_without({kNode3});
    EXPECT_EQ(get_job().state, state);
  }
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
  ASSERT_NE(get_job_home(), kWriter);
  cluster->cut_power(get_job_home());
  expect_freeze_without({});
  EXPECT_EQ(get_job().state, wire::JobState::kPaused);
}

TEST_F(JobOutageTest, NodeThatCreatesAJobDiesAtAnyInstant) {
  for (const Duration delay : std::to_array<Duration>({200us, 500us, 1ms, 2ms, 5ms, 15ms, 50ms})) {
    start_with_unsaved_writes({});
    const NodeId first_home = get_first_home();
    ASSERT_FALSE(contains_node({kWriter, kNode3}, first_home));
    Future<wire::JobSummaryT> creation = cluster_operator->call<wire::JobSummaryT>(make_run_request({kWriter, kNode3}));
    run_for(delay);
    cluster->cut_power(first_home);
    cluster->start(first_home);
    wait_for(std::move(creation));
    EXPECT_TRUE(wait_until([&] { return contains_node({kWriter, kNode3}, get_job_home()); }));
    ASSERT_TRUE(wait_for_probe("control.restarted_node_readmitted"));
    run_for(1s);
    EXPECT_GT(get_job().step_index, 0);
    expect_freeze_without({});
  }
}

TEST_F(JobOutageTest, DetachOfItsHomeMovesAFinishedJobThatNoCutHolds) {
  done_task_count = 1;
  start_with_unsaved_writes({});
  run_job({kNode3});
  ASSERT_EQ(wait_for_job(), wire::JobState::kDone);
  ASSERT_EQ(get_job_home(), kNode3);
  expect_detached(cluster_operator->detach({.nodes = {kNode3}}));
  EXPECT_FALSE(list_changed_groups(cluster->get_record(), {get_job_home()}).empty());
  EXPECT_EQ(get_job().state, wire::JobState::kDone);
}

/// Each task that continues ends every step with a barrier. The parameters: the number of hosts, with which a
/// collective is exchanged, goes through the home or goes through relays, and whether the job has neighbours.
class FinishedHostTest : public JobOutageTest, public testing::WithParamInterface<std::tuple<uint32_t, bool>> {};
INSTANTIATE_TEST_SUITE_P(, FinishedHostTest, testing::Combine(testing::Values(4, 8, 36), testing::Bool()));

TEST_P(FinishedHostTest, HostsDieInTheStepInWhichTheirTasksHaveEnded) {
  const auto [host_count, has_neighbors] = GetParam();
  options.node_count = std::max<size_t>(host_count, 8);
  has_ring_neighbors = has_neighbors;
  std::vector<NodeId> victims;
  uint64_t done_step_index = UINT64_MAX;
  uint64_t last_step_index = 0;
  step = [&](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
    last_step_index = std::max(last_step_index, task.get_step_index());
    if (task.get_step_index() == done_step_index && contains_node(victims, machine.id)) {
      return Future<wire::StepResult>(wire::StepResult::kDone);
    }
    return run_barrier_step(process, task, machine, task.get_step_index() == done_step_index ? 30s : 50ms,
                            task.get_step_index() != done_step_index);
  };
  start_with_unsaved_writes({});
  std::vector<NodeId> hosts = cluster->get_world().get_node_ids();
  hosts.resize(host_count);
  run_job(hosts);
  ASSERT_TRUE(wait_until([&] { return last_step_index >= 2; }));
  // Node 0 is a relay in a large job.
  victims = {kNode0, contains_node({kNode0, kWriter}, get_job_home()) ? kNode3 : get_job_home()};
  done_step_index = last_step_index + 3;
  ASSERT_TRUE(wait_until([&] { return last_step_index >= done_step_index; }));
  run_for(2s);
  for (const NodeId victim : victims) {
    cluster->cut_power(victim);
  }
  const wire::CutReplyT reply = wait_for(raise_alarm());
  ASSERT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  EXPECT_THAT(reply.interrupted_jobs, testing::IsEmpty());
  wait_for(cluster_operator->thaw());
  EXPECT_TRUE(wait_until([&] { return last_step_index >= done_step_index + 5; }));
  EXPECT_EQ(cluster->get_record().generation, 1);
}

TEST_P(FinishedHostTest, CollectiveThatAFinishedTaskOmitsFailsTheJob) {
  const auto [host_count, has_neighbors] = GetParam();
  options.node_count = std::max<size_t>(host_count, 8);
  has_ring_neighbors = has_neighbors;
  step = [](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
    return task.get_index() == 0 ? Future<wire::StepResult>(wire::StepResult::kDone)
                                 : run_barrier_step(process, task, machine, 5s, true);
  };
  start_cluster();
  std::vector<NodeId> hosts = cluster->get_world().get_node_ids();
  hosts.resize(host_count);
  run_job(hosts);
  ASSERT_TRUE(wait_for_probe("jobs.finished_host_released"));
  EXPECT_EQ(wait_for_job(), wire::JobState::kFailed);
}

}  // namespace
}  // namespace floe::sim
