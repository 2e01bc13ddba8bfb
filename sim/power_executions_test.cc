// Outages, batteries and shutdowns.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class PowerExecution : public ScriptedCluster {
 protected:
  PowerExecution() { options.node.ups_urls = {"nut://simulated/ups"}; }

  SimulatedUps& get_ups() { return cluster->get_world().ups; }
  bool wait_for_mode(wire::Mode mode) {
    return wait_until([&] { return cluster->get_record().mode == mode; });
  }
  /// Returns at the instant at which the mains is back.
  void freeze_in_outage() {
    get_ups().begin_outage();
    ASSERT_TRUE(wait_for_mode(wire::Mode::kFrozen));
    run_for(1s);
    get_ups().end_outage();
  }
};

TEST_F(PowerExecution, ThawWaitsForStableMains) {
  start_cluster();
  freeze_in_outage();
  Future<uint64_t> write = start_store(kNode1, first_page, 1);
  run_for(4s);
  freeze_in_outage();
  run_for(4s);
  EXPECT_FALSE(write.is_ready());
  wait_for(std::move(write));
  EXPECT_EQ(get_probe_count("power.freeze"), 1);
  EXPECT_EQ(get_probe_count("power.thaw"), 1);
}

TEST_F(PowerExecution, NodeJoinsDuringAnOutageOfAUpsWithAShortRuntime) {
  options.node.deadline = 4min;
  options.world.ups.runtime = 30s;
  start_cluster();
  get_ups().begin_outage();
  cluster_operator->join(false, false);
  ASSERT_TRUE(wait_for_probe("control.join"));
  freeze_in_outage();
  EXPECT_TRUE(wait_for_mode(wire::Mode::kRunning));
}

TEST_F(PowerExecution, MainsReturnsWhileANodeExits) {
  start_cluster();
  freeze_in_outage();
  wait_for(cluster->prepare_exit(kNode3));
  run_for(20s);
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode3);
  cluster->start(kNode3);
  EXPECT_TRUE(wait_for_mode(wire::Mode::kRunning));
}

TEST_F(PowerExecution, OperatorRaisesAnAlarmJustAfterThawingAnOutage) {
  start_cluster();
  freeze_in_outage();
  run_for(1s);
  wait_for(cluster_operator->thaw());
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  run_for(20s);
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
}

TEST_F(PowerExecution, OperatorsAlarmDuringAnOutageDoesNotThawByItself) {
  start_cluster();
  get_ups().begin_outage();
  ASSERT_TRUE(wait_for_mode(wire::Mode::kFrozen));
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  get_ups().end_outage();
  run_for(20s);
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
}

TEST_F(PowerExecution, NodeThatJoinsAfterAForcedShutdownHasExpiredStartsNoFreeze) {
  start_cluster();
  get_ups().force_shutdown();
  ASSERT_TRUE(wait_for_mode(wire::Mode::kFrozen));
  run_for(15min);
  ASSERT_TRUE(wait_for_mode(wire::Mode::kRunning));
  run_for(5s);
  cluster_operator->join(false, false);
  ASSERT_TRUE(wait_for_probe("control.join"));
  run_for(20s);
  EXPECT_EQ(get_probe_count("power.freeze"), 1);
}

TEST_F(PowerExecution, PowerOnsRememberThatAnUnmeasuredUpsIsDrained) {
  options.world.ups.reports_runtime = false;
  start_cluster();
  const auto get_deadline_seconds = [&] { return call<wire::StatusReplyT>(wire::StatusRequestT{}).deadline_seconds; };
  freeze_in_outage();
  for (int index = 0; index < 2; ++index) {
    cluster->cut_all_power();
    cluster->start_all();
    ASSERT_TRUE(cluster->wait_until_running());
    run_for(10s);
    EXPECT_LT(get_deadline_seconds(), 3);
  }
  run_for(5min);
  EXPECT_EQ(get_deadline_seconds(), 30);
}

TEST_F(PowerExecution, PowerOnDuringTheOutageRemembersThatAnUnmeasuredUpsIsDrained) {
  options.world.ups.reports_runtime = false;
  start_cluster();
  get_ups().begin_outage();
  run_for(20s);
  cluster->cut_all_power();
  cluster->start_all();
  run_for(5s);
  get_ups().end_outage();
  run_for(10s);
  EXPECT_LT(call<wire::StatusReplyT>(wire::StatusRequestT{}).deadline_seconds, 6);
}

TEST_F(PowerExecution, UpsServerThatDiesWithTheLeaderStartsACheckpoint) {
  options.node.checkpoint_interval = 1h;
  start_cluster();
  expect_completed(start_cut());
  const CutId previous_cut = cluster->get_record().base_cut;
  store(kNode1, find_page(kNode1), 1);
  get_ups().set_silent(true);
  cluster->crash(kNode0);
  EXPECT_TRUE(wait_until([&] { return cluster->get_record().base_cut > previous_cut; }));
}

TEST_F(PowerExecution, SuspendThatIsAnnouncedDuringAJoinDetachesTheLaptop) {
  start_cluster();
  const NodeId laptop = cluster_operator->join(true, false);
  get_fabric().isolate(laptop);
  run_for(2s);
  Future<> suspend = cluster->get_machine(laptop).power.announce_suspend(true);
  get_fabric().heal();
  wait_for(std::move(suspend));
  EXPECT_TRUE(cluster->has_detached(laptop));
}

TEST_F(PowerExecution, ServerThatFallsSilentInAnOutageKeepsTheDeadline) {
  options.node.deadline = 4min;
  step = [](auto& /*process*/, auto& /*task*/, SimulatedMachine& machine) { return sleep_through_step(machine, 20s); };
  start_cluster();
  run_job({kNode1});
  run_for(1s);
  get_ups().begin_outage();
  run_for(1s);
  get_ups().set_silent(true);
  run_for(9s);
  EXPECT_LE(call<wire::StatusReplyT>(wire::StatusRequestT{}).deadline_seconds, 51);
}

TEST_F(PowerExecution, FreezeThatRestartsKeepsTheShorterRuntimeOfALaterOutage) {
  options.node.deadline = 4min;
  options.world.ups.runtime = 30s;
  options.node_count = 6;
  step = [](auto& /*process*/, auto& /*task*/, SimulatedMachine& machine) { return sleep_through_step(machine, 2min); };
  start_cluster();
  expect_completed(start_cut());
  run_job({kNode1});
  run_for(1s);
  Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze);
  run_for(1s);
  get_ups().begin_outage();
  run_for(2s);
  cluster->crash(to_node_id(5));
  cluster->start(to_node_id(5));
  run_for(get_ups().get_remaining_time());
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
}

TEST_F(PowerExecution, PowerOnDuringAnOutageBeginsNoStep) {
  options.node.deadline = 1min;
  Duration step_time = 1s;
  step = [&](auto& /*process*/, auto& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, step_time);
  };
  start_cluster();
  run_job({kNode1, kNode2});
  run_for(3s);
  get_ups().begin_outage();
  ASSERT_TRUE(wait_for_mode(wire::Mode::kFrozen));
  run_for(40s);
  const Generation generation = cluster->get_record().generation;
  cluster->cut_all_power();
  step_time = 30s;
  cluster->start_all();
  ASSERT_TRUE(wait_until([&] { return cluster->get_record().cuts.back()->generation > generation; }));
  EXPECT_EQ(cluster->get_record().cuts.back()->jobs.at(0)->state, wire::JobState::kRunning);
  get_ups().end_outage();
  EXPECT_TRUE(wait_for_mode(wire::Mode::kRunning));
}

TEST_F(PowerExecution, PowerOnAfterAnOutageWaitsForTheUpsServer) {
  options.node.deadline = 1min;
  uint64_t step_count = 0;
  step = [&](auto& /*process*/, auto& /*task*/, SimulatedMachine& machine) {
    ++step_count;
    return sleep_through_step(machine, 1s);
  };
  for (const bool stays_silent : {false, true}) {
    start_cluster();
    run_job({kNode1, kNode2});
    run_for(3s);
    get_ups().begin_outage();
    ASSERT_TRUE(wait_for_mode(wire::Mode::kFrozen));
    run_for(1s);
    cluster->cut_all_power();
    get_ups().set_silent(true);
    step_count = 0;
    cluster->start_all();
    run_for(20s);
    get_ups().set_silent(stays_silent);
    run_for(30s);
    EXPECT_EQ(step_count, 0);
    if (stays_silent) {
      wait_for(cluster_operator->thaw());
    } else {
      get_ups().end_outage();
    }
    EXPECT_TRUE(wait_until([&] { return step_count > 20; }));
    EXPECT_FALSE(cluster->get_record().is_power_freeze);
  }
}

TEST_F(PowerExecution, OperatorFreezesJustAfterThawingAnOutage) {
  options.world.metadata.latency = 300ms;
  for (Duration delay = 0s; delay < 4s; delay += 500ms) {
    start_cluster();
    freeze_in_outage();
    run_for(1s);
    wait_for(cluster_operator->thaw());
    run_for(1s);
    for (int count = 0; count < 8; ++count) {  // These delay the freeze's removal of the outage's mark.
      cluster_operator->call(wire::PinCutRequestT{.is_pinned = count % 2 == 0}).detach();
    }
    run_for(delay);
    const CutId cut = expect_completed(start_cut(wire::CutKind::kFreeze));
    run_for(20s);
    EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
    EXPECT_EQ(cluster->get_record().base_cut, cut);
  }
}

TEST_F(PowerExecution, LeaderRestartsInAReassignmentDuringAnOutage) {
  start_cluster();
  expect_completed(start_cut());
  cluster_operator->detach({.nodes = {kNode4}}).detach();
  ASSERT_TRUE(wait_until([this] { return get_stop_level(kNode1) == StopLevel::kAllStopped; }));
  cluster->pause(kNode3);
  get_ups().begin_outage();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_alarmed; }));
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode0);
  cluster->resume(kNode3);
  cluster->start(kNode0);
  ASSERT_TRUE(wait_for_probe("control.reassignment_recovered"));
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().mode == wire::Mode::kFrozen; }));
  get_ups().end_outage();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().mode == wire::Mode::kRunning; }));
  store(kNode1, first_page, 1);
  EXPECT_EQ(get_probe_count("control.restore"), 0);
}

TEST_F(PowerExecution, EveryMachineShutsDownAtOnce) {
  start_cluster();
  store(kNode1, first_page, 1);
  wait_for(wait_for_all(cluster->prepare_all_exits()));
  cycle_power();
  EXPECT_EQ(load(kNode2, first_page), 1);
  EXPECT_GT(get_probe_count("control.shutdown_freeze"), 0);
}

TEST_F(PowerExecution, LaptopWhoseTaskCannotMoveSavesACheckpoint) {
  constexpr NodeId kLaptop{5};
  options.node_count = 6;
  battery_nodes = {kLaptop};
  step = [](auto& /*process*/, auto& /*task*/, SimulatedMachine& machine) { return sleep_through_step(machine, 10s); };
  start_cluster();
  run_job({kLaptop});
  run_for(1s);
  SimulatedPowerSupply& power = cluster->get_machine(kLaptop).power;
  power.set_battery({.is_discharging = true, .charge = 0.05});
  ASSERT_TRUE(wait_for_probe("power.detach_overdue"));
  EXPECT_TRUE(wait_until([&] { return !cluster->get_record().cuts.empty() && !cluster->is_serving(kLaptop); }));
  power.set_battery();
  EXPECT_TRUE(wait_until([&] { return cluster->is_serving(kLaptop); }));
}

}  // namespace
}  // namespace floe::sim
