// Hosts that die before their first step or right after their last, and jobs that run only on batteries.
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

Future<wire::StepResult> count_step(SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine,
                                    PageIndex first_page) {
  const ClientThread thread{process.get_client(), 1};
  const uint64_t offset = (first_page + 400 + task.get_index()) * kPageSize;
  const uint64_t step_count = co_await machine.mapping.load(thread, offset);
  EXPECT_EQ(step_count, task.get_step_index());
  co_await machine.mapping.store(thread, offset, step_count + 1);
  co_return co_await sleep_through_step(machine, 50ms);
}

class IdleHostTest : public OutageTest {
 protected:
  /// Starts a job whose task i counts its steps in a page, and returns a node that joins with slow starts.
  NodeId join_beside_job(Duration start_time, std::optional<NodeId> dead_node = std::nullopt) {
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      return count_step(process, task, machine, first_page);
    };
    start_with_unsaved_writes({});
    wire::RunJobRequestT request = make_run_request({});
    request.task_count = 18;
    call<wire::JobSummaryT>(request);
    run_for(1s);
    if (dead_node) {
      cluster->cut_power(*dead_node);
      run_for(3s);
    }
    const NodeId joiner = cluster_operator->join(false, false);
    start_time_by_node[joiner] = start_time;
    EXPECT_TRUE(
        wait_until([&] { return contains_node(find_job_location(cluster->get_record(), "job")->hosts, joiner); }));
    return joiner;
  }
  wire::JobSummaryT get_job() { return *call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job"}).job; }
  void expect_more_steps() {
    const uint64_t step_index = get_job().step_index;
    run_for(10s);
    EXPECT_GT(get_job().step_index, step_index + 10);
    EXPECT_EQ(get_job().state, wire::JobState::kRunning) << get_job().reason;
    EXPECT_EQ(cluster->get_record().generation, 1);
  }
  void expect_freeze_and_thaw() {
    expect_frozen(raise_alarm());
    wait_for(cluster_operator->thaw());
    expect_more_steps();
  }
};

/// The parameters: the time from the commit that names the joiner to its death, and whether it reboots.
class JoiningHostTest : public IdleHostTest, public testing::WithParamInterface<std::tuple<Duration, bool>> {};
INSTANTIATE_TEST_SUITE_P(, JoiningHostTest,
                         testing::Combine(testing::Values(0ms, 2ms, 5ms, 10ms, 30ms, 1s, 10s), testing::Bool()));

TEST_P(JoiningHostTest, JoinerDiesBeforeItsFirstStep) {
  const auto [delay, does_reboot] = GetParam();
  options.node_count = 5;
  const NodeId joiner = join_beside_job(1h);
  run_for(delay);
  start_time_by_node.clear();
  cluster->cut_power(joiner);
  if (does_reboot) {
    cluster->start(joiner);
  }
  expect_freeze_and_thaw();
}

TEST_F(IdleHostTest, ThawKeepsTheGenerationWithoutAJoinerThatTheFreezeLeftOut) {
  battery_nodes = {kNode3};
  // A silent reader postpones the view change that would make the joiner a home.
  const NodeId joiner = join_beside_job(1h, kNode3);
  run_for(1s);
  cluster->cut_power(joiner);
  expect_frozen(raise_alarm());
  ASSERT_TRUE(contains_node(list_participants(cluster->get_record()), joiner));
  run_for(kNodeTimeout);
  wait_for(cluster_operator->thaw());
  run_for(10s);
  expect_more_steps();
}

TEST_F(IdleHostTest, JobGoesOnAfterTheTimeoutOfANewHost) {
  const NodeId joiner = join_beside_job(1h);
  run_for(1s);
  cluster->cut_power(joiner);
  ASSERT_TRUE(wait_for_probe("jobs.new_host_lost"));
  expect_more_steps();
}

TEST_F(IdleHostTest, NewHostDiesJustBeforeItsProcessesHaveStarted) {
  const NodeId joiner = join_beside_job(1s);
  run_for(900ms);
  cluster->cut_power(joiner);
  expect_freeze_and_thaw();
}

TEST_F(IdleHostTest, ReasonOfAFailedFreezeNamesAJoinerThatHasWritten) {
  start_with_unsaved_writes({});
  const NodeId joiner = cluster_operator->join(false, false);
  ASSERT_TRUE(wait_until(
      [&] { return contains_node(cluster->get_record().homes, joiner) && !cluster->get_record().is_reassigning; }));
  run_for(1s);
  store(joiner, first_page, 3);
  cluster_operator->detach({.nodes = {kNode3}}).detach();
  ASSERT_TRUE(wait_until([&] { return get_stop_level(kWriter) == StopLevel::kAllStopped; }));
  cluster->cut_power(joiner);
  const wire::CutReplyT reply =
      wait_for(cluster_operator->save_cut({.kind = wire::CutKind::kFreeze, .deadline_seconds = 5}));
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kFailed);
  EXPECT_THAT(reply.reason, testing::HasSubstr(fmt::format("node {}", joiner)));
}

/// The parameters: the number of hosts, whether the job has neighbours, and whether the victim is the job's home.
class ExitedHostTest : public IdleHostTest, public testing::WithParamInterface<std::tuple<uint32_t, bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(, ExitedHostTest, testing::Combine(testing::Values(4, 36), testing::Bool(), testing::Bool()));

TEST_P(ExitedHostTest, HostDiesAsSoonAsItHasReportedTheExit) {
  const auto [host_count, has_neighbors, is_home] = GetParam();
  options.node_count = std::max<size_t>(host_count, 8);
  has_ring_neighbors = has_neighbors;
  NodeId victim = NodeId::kNone;
  step = [&](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return machine.id == victim ? Future<wire::StepResult>(wire::StepResult::kDone) : sleep_through_step(machine, 1ms);
  };
  start_with_unsaved_writes({});
  std::vector<NodeId> hosts = cluster->get_world().get_node_ids();
  hosts.resize(host_count);
  std::erase(hosts, kWriter);
  run_job(hosts);
  run_for(200ms);
  // Node 0 is a relay in a large job.
  victim = is_home ? get_job_home() : get_job_home() == kNode0 ? kNode3 : kNode0;
  ASSERT_TRUE(wait_until([&] { return last_exit_node == victim; }));
  run_for(20ms);  // A round trip and the report, each of whose packets may be 5 ms late.
  cluster->cut_power(victim);
  expect_frozen(raise_alarm());
  wait_for(cluster_operator->thaw());
  const uint64_t step_index = get_job().step_index;
  run_for(200ms);
  EXPECT_GT(get_job().step_index, step_index);
}

TEST_F(IdleHostTest, OnlyHostIsALaptopThatSuspendsUnannounced) {
  battery_nodes = {kNode3};
  options.node.deadline = 20s;
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 50ms);
  };
  start_with_unsaved_writes({});
  wire::RunJobRequestT request = make_run_request({kNode3});
  request.is_restartable = true;
  call<wire::JobSummaryT>(request);
  run_for(1s);
  EXPECT_EQ(get_job_home(), kWriter);
  cluster->get_machine(kNode3).clock.suspend();
  const wire::CutReplyT reply = wait_for(raise_alarm());
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  EXPECT_THAT(reply.interrupted_jobs, testing::IsEmpty());
  cluster->resume(kNode3);
  expect_restored({});
  EXPECT_EQ(get_job().state, wire::JobState::kRunning);
}

TEST_F(IdleHostTest, ShortAlarmDoesNotWaitForADroppedNode) {
  start_with_unsaved_writes({kNode3});
  cluster->cut_power(kNode3);
  const wire::CutReplyT reply =
      wait_for(cluster_operator->save_cut({.kind = wire::CutKind::kFreeze, .deadline_seconds = 8, .is_alarm = true}));
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
}

}  // namespace
}  // namespace floe::sim
