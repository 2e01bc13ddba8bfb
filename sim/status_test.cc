// What the status and a freeze's report say while nodes are silent or change roles.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class StatusReport : public ScriptedCluster {
 protected:
  StatusReport() {
    step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      return sleep_through_step(machine, 50ms);
    };
  }

  /// Returns a job name whose home is `home`.
  std::string find_job_name(NodeId home) {
    std::string name = "job";
    while (get_space(kNode0).get_homes().get_job_home(name) != home) {
      name += "x";
    }
    return name;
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
    run_job({kNode1}, find_job_name(kNode4));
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
  const std::string name = find_job_name(kNode4);
  run_job({kNode4}, name);
  ASSERT_EQ(wait_for(cluster_operator->call<wire::JobSummaryT>(
                         wire::ControlJobRequestT{.name = name, .action = wire::JobAction::kPause}))
                .state,
            wire::JobState::kPaused);
  Future<wire::DetachReplyT> detach =
      cluster_operator->call<wire::DetachReplyT>(wire::DetachRequestT{.nodes = {kNode4}});
  ASSERT_TRUE(wait_until([this] { return cluster->find_participant(kNode4)->get_jobs().list_jobs().empty(); }));
  // The new home is known only now, and the job has just been sent to it.
  const NodeId home = get_space(kNode4).get_homes().get_job_home(name);
  ASSERT_NE(home, kNode0);
  cluster->pause(home);
  EXPECT_EQ(get_status().jobs.size(), 1);
  cluster->resume(home);
  expect_detached(std::move(detach));
}

}  // namespace
}  // namespace floe::sim
