// What the status and a freeze's report say while nodes are silent or change roles.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

Future<wire::StepResult> read_page(SimulatedProcess& process, SimulatedMachine& machine, PageIndex page) {
  const ClientThread thread{process.get_client(), 0};
  co_await machine.mapping.load(thread, page * kPageSize);
  co_return co_await sleep_through_step(machine, 50ms);
}

class StatusReport : public ScriptedCluster {
 protected:
  StatusReport() {
    step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      return sleep_through_step(machine, 50ms);
    };
  }

  wire::StatusReplyT get_status() { return call<wire::StatusReplyT>(wire::StatusRequestT{}); }
};

TEST_F(StatusReport, RepeatedFreezeCountsANodeThatHasJustDied) {
  start_cluster();
  store(kNode0, first_page, 1);
  ASSERT_EQ(wait_for(start_cut(wire::CutKind::kFreeze)).redundancy, 2);
  cluster->cut_power(kNode4);
  cluster->wipe_disk(kNode4);
  EXPECT_EQ(wait_for(start_cut(wire::CutKind::kFreeze)).redundancy, 1);
}

TEST_F(StatusReport, ListsAJobWhoseHomeHasDied) {
  for (const bool has_cut : {true, false}) {
    start_cluster();
    run_job({kNode4});
    run_for(1s);
    if (has_cut) {
      expect_completed(start_cut());
    }
    cluster->cut_power(kNode4);
    const wire::StatusReplyT status = get_status();
    ASSERT_EQ(status.jobs.size(), 1) << "has_cut " << has_cut;
    EXPECT_EQ(status.jobs.front()->state, wire::JobState::kRunning);
  }
}

TEST_F(StatusReport, ListsAJobThatIsOnItsWayToANewHome) {
  start_cluster();
  const std::string name = "job";
  run_job({kNode4}, name);
  ASSERT_EQ(wait_for(cluster_operator->call<wire::JobSummaryT>(
                         wire::ControlJobRequestT{.name = name, .action = wire::JobAction::kPause}))
                .state,
            wire::JobState::kPaused);
  Future<wire::DetachReplyT> detach =
      cluster_operator->call<wire::DetachReplyT>(wire::DetachRequestT{.nodes = {kNode4}});
  ASSERT_TRUE(wait_until([this] { return cluster->find_participant(kNode4)->get_jobs().list_jobs().empty(); }));
  cluster->pause(kNode4);
  EXPECT_EQ(get_status().jobs.size(), 1);
  cluster->resume(kNode4);
  expect_detached(std::move(detach));
}

TEST_F(StatusReport, NamesTheSilentOwnerOfAPageThatAJobAwaits) {
  step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
    return read_page(process, machine, first_page + task.get_step_index());
  };
  start_cluster();
  run_job({kNode1});
  for (uint64_t index = 0; index < 8; ++index) {
    store(kNode4, first_page + 50 + index, 1);
  }
  cluster->pause(kNode4);
  run_for(10s);
  const wire::StatusReplyT status = get_status();
  EXPECT_EQ(status.jobs.at(0)->wait_cause, wire::JobWaitCause::kSilentNodes);
  EXPECT_TRUE(contains_node(status.jobs.at(0)->awaited_nodes, kNode4));
}

TEST_F(StatusReport, JobThatNeedsNoSilentNodeIsNotWaiting) {
  start_cluster();
  run_job({kNode1});
  cluster->pause(kNode4);
  run_for(10s);
  EXPECT_EQ(get_status().jobs.at(0)->wait_cause, wire::JobWaitCause::kNone);
}

}  // namespace
}  // namespace floe::sim
