// An alarm while a node with one group's unsaved writes is silent.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

constexpr uint64_t kOldValue = 1;
constexpr uint64_t kNewValue = 2;

Future<wire::StepResult> load_and_sleep(SimulatedProcess& process, SimulatedMachine& machine, PageIndex page,
                                        Duration duration) {
  const ClientThread thread{process.get_client(), 1};
  co_await machine.mapping.load(thread, page * kPageSize);
  co_return co_await sleep_through_step(machine, duration);
}

/// The victim writes to `victim_group`, and kNode1 to "ocean".
class GroupAlarmTest : public ScriptedCluster {
 protected:
  static constexpr Duration kDeadline = 100s;

  void start_groups(NodeId victim) {
    options.has_groups = true;
    start_cluster();
    cluster_operator->set_entry_node(kNode1);
    for (const std::string& group : {victim_group, std::string("ocean")}) {
      first_pages[group] = cluster_operator->create_region(group, "words" + group, 2 * kPageSize).first_page;
    }
    store_word(victim, victim_group, kOldValue);
    store_word(kNode1, "ocean", kOldValue);
    store_word(does_victim_own_saved_page ? victim : kNode1, "ocean", kOldValue, 1);
    expect_completed(start_cut());
    store_word(kNode1, "ocean", kNewValue);
    store_word(victim, victim_group, kNewValue);
  }
  Future<uint64_t> start_store_word(NodeId node, const std::string& group, uint64_t value, uint64_t page_index) {
    cluster->get_group_oracle().record_writer(group, node);
    const ClientThread thread{wait_for(cluster->attach(node, group)).client, 1};
    return cluster->get_machine(node).mapping.store(thread, (first_pages.at(group) + page_index) * kPageSize, value);
  }
  void store_word(NodeId node, const std::string& group, uint64_t value, uint64_t page_index = 0) {
    wait_for(start_store_word(node, group, value, page_index));
  }
  uint64_t load_word(NodeId node, const std::string& group, uint64_t page_index = 0) {
    const ClientThread thread{wait_for(cluster->attach(node, group)).client, 1};
    return wait_for(cluster->get_machine(node).mapping.load(thread, (first_pages.at(group) + page_index) * kPageSize));
  }
  Future<wire::CutReplyT> start_freeze(Duration timeout = kDeadline, bool is_alarm = true) {
    return cluster_operator->save_cut(
        {.kind = wire::CutKind::kFreeze, .deadline_seconds = to_seconds(timeout), .is_alarm = is_alarm});
  }
  void expect_only_ocean_saved(Future<wire::CutReplyT> freeze) {
    const wire::CutReplyT reply = wait_for(std::move(freeze));
    EXPECT_EQ(reply.outcome, wire::CutOutcome::kPartial) << reply.reason;
    EXPECT_EQ(reply.unsaved_groups, std::vector{victim_group});
    cycle_power();
    EXPECT_EQ(load_word(kNode1, "ocean"), kNewValue);
    EXPECT_EQ(load_word(kNode1, "ocean", 1), kOldValue);
  }
  void expect_all_saved(Future<wire::CutReplyT> freeze) {
    expect_completed(std::move(freeze));
    cycle_power();
    EXPECT_EQ(load_word(kNode1, "ocean"), kNewValue);
    EXPECT_EQ(load_word(kNode1, victim_group), kNewValue);
  }
  void run_job_in_group(const std::string& group, NodeId node) {
    wire::RunJobRequestT request = make_run_request({node}, "job" + group);
    request.group = group;
    call<wire::JobSummaryT>(request);
    run_for(1s);
  }
  /// Returns once the view change that detaches kNode3 is open.
  void open_view_change() {
    cluster_operator->detach({.nodes = {kNode3}}).detach();
    ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_reassigning; }));
  }

  std::string victim_group = "notes";
  bool does_victim_own_saved_page = false;
  std::map<std::string, PageIndex> first_pages;
};

// L724.
TEST_F(GroupAlarmTest, SilentLaptopOwnsASavedPageOfAnotherGroup) {
  battery_nodes = {kNode4};
  options.node.page_return_period = 5s;
  does_victim_own_saved_page = true;
  start_groups(kNode4);
  ASSERT_EQ(get_space(kNode4).get_owned_count(), 2);
  cluster->pause(kNode4);
  expect_only_ocean_saved(start_freeze());
}

// L724.
TEST_F(GroupAlarmTest, SilentLaptopHasAReadCopyThatAWriterAwaits) {
  battery_nodes = {kNode4};
  options.node.page_return_period = 5s;
  start_groups(kNode4);
  load_word(kNode4, "ocean", 1);
  cluster->pause(kNode4);
  start_store_word(kNode2, "ocean", kOldValue, 1).detach();
  run_for(1s);
  expect_only_ocean_saved(start_freeze());
}

// L724.
TEST_F(GroupAlarmTest, CheckpointThatAwaitsAReadCopyLetsOtherWritersRun) {
  battery_nodes = {kNode4};
  options.node.page_return_period = 5s;
  start_groups(kNode4);
  load_word(kNode4, "ocean", 1);
  cluster->pause(kNode4);
  start_store_word(kNode2, "ocean", kOldValue, 1).detach();
  run_for(5s);
  cluster_operator->save_cut({.deadline_seconds = to_seconds(kDeadline), .groups = {"ocean"}}).detach();
  run_for(1s);
  EXPECT_TRUE(cluster->run(start_store_word(kNode1, "ocean", kNewValue, 0), 10s));
}

// L724.
TEST_F(GroupAlarmTest, LaptopFallsSilentDuringAViewChange) {
  battery_nodes = {kNode3, kNode4};
  options.node.page_return_period = 5s;
  start_groups(kNode4);
  open_view_change();
  ASSERT_TRUE(wait_until([this] { return get_stop_level(kNode4) == StopLevel::kAllStopped; }));
  run_for(1ms);
  cluster->pause(kNode4);
  expect_only_ocean_saved(start_freeze());
}

// L725.
TEST_F(GroupAlarmTest, LeaderOfThreeDies) {
  options.node_count = 3;
  start_groups(kNode0);
  cluster->cut_power(kNode0);
  expect_only_ocean_saved(start_freeze());
}

// L725.
TEST_F(GroupAlarmTest, LeaderDiesDuringAViewChange) {
  battery_nodes = {kNode3};
  start_groups(kNode0);
  open_view_change();
  cluster->cut_power(kNode0);
  expect_only_ocean_saved(start_freeze());
}

TEST_F(GroupAlarmTest, ThawEndsAnAlarmThatAStartingLeaderHasRecorded) {
  options.node_count = 3;
  start_groups(kNode0);
  cluster->pause(kNode0);
  wait_for(start_freeze(5s));
  ASSERT_TRUE(cluster->get_record().is_alarmed);
  wait_for(cluster_operator->thaw());
  EXPECT_FALSE(cluster->get_record().is_alarmed);
}

// H924, from seed 486: the status advised a group's restore, which the recorded alarm refuses.
TEST_F(GroupAlarmTest, StatusShowsAnAlarmThatAStartingLeaderHasRecorded) {
  victim_group = kDefaultGroup;
  start_groups(kNode0);
  expect_completed(start_cut());
  store_word(kNode0, victim_group, kOldValue);
  cluster->crash(kNode0);
  cluster->start(kNode0);
  run_for(200ms);
  start_freeze(3s).detach();
  run_for(500ms);
  const wire::StatusReplyT status = call<wire::StatusReplyT>(wire::StatusRequestT{});
  ASSERT_TRUE(cluster->get_record().is_alarmed);
  EXPECT_EQ(status.state, wire::ClusterState::kFreezing);
}

// L727.
TEST_F(GroupAlarmTest, AlarmJoinsAFreezeThatWaitsForADeadHome) {
  start_groups(kNode4);
  cluster->cut_power(kNode4);
  start_freeze(4min, false).detach();
  run_for(1s);
  expect_only_ocean_saved(start_freeze(20s));
}

// L726.
TEST_F(GroupAlarmTest, HomeIsBrieflySilentInTheSecondHalf) {
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 70s);
  };
  start_groups(kNode4);
  run_job_in_group("ocean", kNode1);
  Future<wire::CutReplyT> freeze = start_freeze();
  run_for(52s);
  store_word(kNode4, victim_group, kNewValue);  // The idle node has published its manifest meanwhile.
  cluster->pause(kNode4);
  run_for(12s);
  cluster->resume(kNode4);
  expect_all_saved(std::move(freeze));
}

// L726.
TEST_F(GroupAlarmTest, HomeOfTheDefaultGroupReturnsLateInTheAlarm) {
  victim_group = kDefaultGroup;
  start_groups(kNode4);
  cluster->pause(kNode4);
  Future<wire::CutReplyT> freeze = start_freeze();
  run_for(kDeadline - 17s);
  cluster->resume(kNode4);
  expect_all_saved(std::move(freeze));
}

// L726.
TEST_F(GroupAlarmTest, NothingIsDiscardedIfTheOtherGroupsAreSaved) {
  victim_group = kDefaultGroup;
  start_groups(kNode4);
  expect_completed(cluster_operator->save_cut({.groups = {"ocean"}}));
  cluster->pause(kNode4);
  EXPECT_EQ(wait_for(start_freeze()).outcome, wire::CutOutcome::kFailed);
  run_for(2 * kDeadline);
  cluster->resume(kNode4);
  expect_all_saved(start_freeze());
}

// L726.
TEST_F(GroupAlarmTest, NothingIsDiscardedOnceTheMainsIsBack) {
  options.node.ups_urls = {"nut://simulated/ups"};
  options.world.ups.reports_runtime = false;
  start_groups(kNode4);
  cluster->pause(kNode4);
  cluster->get_world().ups.begin_outage();
  run_for(20s);
  cluster->get_world().ups.end_outage();
  run_for(20s);
  cluster->resume(kNode4);
  expect_all_saved(start_freeze());
}

TEST_F(GroupAlarmTest, JobThatStallsOnALostNodeHasTimeForItsStep) {
  uint64_t page_index = 0;
  step = [&](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return load_and_sleep(process, machine, first_pages.at("ocean") + page_index, 40s);
  };
  does_victim_own_saved_page = true;
  start_groups(kNode4);
  run_job_in_group("ocean", kNode1);
  run_for(90s);
  store_word(kNode4, victim_group, kNewValue);
  cluster->cut_power(kNode4);
  page_index = 1;
  run_for(40s);
  const wire::CutReplyT reply = wait_for(start_freeze(4min));
  EXPECT_EQ(reply.unsaved_groups, std::vector{victim_group}) << reply.reason;
  EXPECT_TRUE(reply.interrupted_jobs.empty());
  EXPECT_GT(reply.seconds, 150);
}

// L726. The node is not lost by the last moment of this alarm.
TEST_F(GroupAlarmTest, JobThatStallsOnASilentNodeHasTimeForItsStep) {
  uint64_t page_index = 0;
  step = [&](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return load_and_sleep(process, machine, first_pages.at("ocean") + page_index, 6s);
  };
  does_victim_own_saved_page = true;
  start_groups(kNode4);
  run_job_in_group("ocean", kNode1);
  run_for(16s);
  store_word(kNode4, victim_group, kNewValue);
  cluster->cut_power(kNode4);
  page_index = 1;
  run_for(2s);
  const wire::CutReplyT reply = wait_for(start_freeze(30s));
  EXPECT_EQ(reply.unsaved_groups, std::vector{victim_group}) << reply.reason;
  EXPECT_TRUE(reply.interrupted_jobs.empty());
}

// L726.
TEST_F(GroupAlarmTest, LongStepOfAnotherGroupDoesNotDiscardTheWritesOfALaptop) {
  battery_nodes = {kNode4};
  options.node.page_return_period = 5s;
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 65s);
  };
  start_groups(kNode4);
  run_job_in_group("ocean", kNode1);
  run_for(66s);
  store_word(kNode4, victim_group, kNewValue);
  cluster->pause(kNode4);
  start_freeze().detach();
  run_for(75s);
  cluster->resume(kNode4);
  run_for(5s);
  expect_all_saved(start_freeze());
}

// L726.
TEST_F(GroupAlarmTest, NextLeaderDiscardsNothingAfterAPartialFreeze) {
  options.node_count = 6;
  const NodeId laptop{5};
  battery_nodes = {laptop};
  options.node.page_return_period = 5s;
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 100ms);
  };
  start_groups(laptop);
  run_job_in_group("ocean", kNode1);
  store_word(laptop, victim_group, kNewValue);
  cluster->pause(laptop);
  start_freeze(30s).detach();
  run_for(22s);
  cluster->cut_power(kNode0);
  run_for(25s);
  cluster->resume(laptop);
  run_for(10s);
  expect_all_saved(start_freeze());
}

// H741.
TEST_F(GroupAlarmTest, LongStepDoesNotDelayAnotherGroupsCheckpointForASilentUps) {
  options.node.ups_urls = {"nut://simulated/ups"};
  options.node.deadline = 4min;
  options.node.checkpoint_interval = 1h;
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, machine.id == kNode1 ? Duration(1h) : 100ms);
  };
  start_groups(kNode4);
  run_job_in_group("ocean", kNode1);
  run_job_in_group(victim_group, kNode4);
  run_for(10s);
  cluster->get_world().ups.set_silent(true);
  run_for(15s);
  EXPECT_EQ(find_base_cut(cluster->get_record(), victim_group)->cause, wire::CutCause::kPower);
}

}  // namespace
}  // namespace floe::sim
