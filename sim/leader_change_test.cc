// What a new leader must know of its predecessor's decisions.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class LeaderChange : public ScriptedCluster {
 protected:
  void elect_other_leader() {
    const NodeId leader = cluster->get_record().leader;
    cluster->pause(leader);
    ASSERT_TRUE(wait_until([&] { return cluster->get_record().leader != leader; }));
    cluster->resume(leader);
  }
  void start_job(Duration step_time) {
    step = [step_time](auto& /*process*/, auto& /*task*/, auto& machine) {
      return sleep_through_step(machine, step_time);
    };
    start_cluster();
    run_job({kNode3});
    run_for(1s);
  }
};

TEST_F(LeaderChange, KeepsTheOperatorsThawOfASilentOutage) {
  options.node.ups_urls = {"nut://simulated/ups"};
  start_cluster();
  SimulatedUps& ups = cluster->get_world().ups;
  ups.begin_outage();
  run_for(3s);
  ups.set_silent(true);
  run_for(5s);
  wait_for(cluster_operator->thaw());
  elect_other_leader();
  run_for(10s);
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kRunning);

  ups.set_silent(false);
  run_for(5s);
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
}

TEST_F(LeaderChange, KeepsARestorePaused) {
  start_job(100ms);
  expect_completed(start_cut());
  cluster->get_cut_oracle().begin_restore(kNoCut);
  cluster->call<wire::RestoreReplyT>(kNode0, wire::RestoreRequestT{.is_paused = true}).detach();
  ASSERT_TRUE(wait_until([&] { return cluster->get_replica(kNode1).get_record().generation == 2; }));
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode0);
  ASSERT_TRUE(cluster->wait_until_running());
  cluster_operator->set_entry_node(kNode1);
  EXPECT_EQ(wait_for_job(), wire::JobState::kPaused);
}

TEST_F(LeaderChange, DoesNotPostponeTheCheckpoint) {
  options.node.checkpoint_interval = 20s;
  start_cluster();
  const CutId cut = expect_completed(start_cut());
  for (int index = 0; index < 3; ++index) {
    run_for(10s);
    elect_other_leader();
  }
  EXPECT_GT(get_last_cut(cluster->get_record()), cut);
}

TEST_F(LeaderChange, KeepsTheDeadlineOfAnAlarm) {
  for (const Duration configured_deadline : {5s, 600s}) {
    options.node.deadline = configured_deadline;
    start_job(1h);
    const wire::CutRequestT request{.kind = wire::CutKind::kFreeze, .deadline_seconds = 60, .is_alarm = true};
    cluster->call<wire::CutReplyT>(kNode0, request).detach();
    run_for(10s);
    cluster->get_cut_oracle().record_node_loss();
    cluster->crash(kNode0);
    run_for(20s);
    EXPECT_EQ(cluster->get_record().mode, wire::Mode::kRunning) << "it must still wait for the step boundary";
    run_for(30s);
    EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
  }
}

TEST_F(LeaderChange, DoesNotPostponeTheRenewalOfEtcd) {
  start_cluster();
  const wire::PinCutRequestT unpin{.cut = expect_completed(start_cut())};
  for (int index = 0; index < 100; ++index) {
    call<wire::RegionT>(wire::OpenRegionRequestT{.name = fmt::format("{:0255}", index), .size = kPageSize});
  }
  // Each leader writes about 3 MiB, and the limit is 8 MiB.
  for (int term_index = 0; term_index < 4; ++term_index) {
    elect_other_leader();
    for (int index = 0; index < 40; ++index) {
      call(wire::PinCutRequestT{.cut = unpin.cut, .is_pinned = true});
      call(unpin);
    }
  }
  run_for(2s);
  EXPECT_GT(get_probe_count("control.ensemble_replaced"), 0);
}

}  // namespace
}  // namespace floe::sim
