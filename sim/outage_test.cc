// Faults that coincide with an alarm. The freeze must complete with every write, long before the node timeout.
#include <gmock/gmock.h>

#include "sim/scripted_cluster.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

class OutageTest : public ScriptedCluster {
 protected:
  static constexpr NodeId kWriter = kNode2;

  OutageTest() {
    options.node_count = 8;
    options.node.deadline = 4min;
  }

  /// Each of `victims` owns saved pages, and has read the pages that kWriter has written since.
  void start_with_unsaved_writes(const std::vector<NodeId>& victims) {
    start_cluster();
    cluster_operator->set_entry_node(kWriter);
    for (const NodeId victim : victims) {
      store_pages(victim, get_saved_run(victim), 1);
    }
    expect_completed(start_cut());
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      store_pages(kWriter, get_unsaved_run(chunk), 2);
      for (const NodeId victim : victims) {
        expect_pages(victim, get_unsaved_run(chunk), 2);
      }
    }
    cluster->get_cut_oracle().record_node_loss();
  }
  PageRun get_saved_run(NodeId victim) const { return {first_page + to_index(victim) * kChunkPageCount + 300, 4}; }
  PageRun get_unsaved_run(uint64_t chunk) const { return {first_page + chunk * kChunkPageCount, 40}; }

  Future<wire::CutReplyT> raise_alarm() { return start_cut(wire::CutKind::kFreeze, true); }
  wire::CutReplyT expect_frozen(Future<wire::CutReplyT> freeze) {
    wire::CutReplyT reply = wait_for(std::move(freeze));
    EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
    EXPECT_LT(reply.seconds, to_seconds(kNodeTimeout / 2));
    EXPECT_THAT(reply.interrupted_jobs, testing::IsEmpty());
    RecordProperty("virtual_seconds", fmt::format("{:.2f}", reply.seconds));
    return reply;
  }
  void expect_restored(const std::vector<NodeId>& victims) {
    get_fabric().heal();
    for (const NodeId victim : victims) {
      cluster->resume(victim);
    }
    cycle_power();
    for (const NodeId victim : victims) {
      expect_pages(kWriter, get_saved_run(victim), 1);
    }
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      expect_pages(kWriter, get_unsaved_run(chunk), 2);
    }
  }
};

struct Victims {
  size_t node_count;
  std::vector<NodeId> nodes;
};

/// The other parameters: whether the victims hang instead of dying, and how many milliseconds after the alarm.
class SilentAtAlarmTest : public OutageTest, public testing::WithParamInterface<std::tuple<Victims, bool, int>> {};
INSTANTIATE_TEST_SUITE_P(, SilentAtAlarmTest,
                         testing::Combine(testing::Values(Victims{3, {kNode0}}, Victims{3, {kNode1}},
                                                          Victims{8, {NodeId{7}}}, Victims{8, {kNode0}},
                                                          Victims{8, {kNode0, kNode1}}),
                                          testing::Bool(), testing::Values(0, 2, 12)));

TEST_P(SilentAtAlarmTest, FreezeCompletes) {
  const auto& [victims, is_hang, delay_milliseconds] = GetParam();
  options.node_count = victims.node_count;
  start_with_unsaved_writes(victims.nodes);
  Future<wire::CutReplyT> freeze = raise_alarm();
  run_for(1ms * delay_milliseconds);
  for (const NodeId victim : victims.nodes) {
    is_hang ? cluster->pause(victim) : cluster->cut_power(victim);
  }
  expect_frozen(std::move(freeze));
  expect_restored(victims.nodes);
}

TEST_F(OutageTest, EighthOfTheNodesDiesWithTheLeader) {
  options.node_count = 32;
  start_with_unsaved_writes({});
  expect_completed(start_cut());
  cluster_operator->set_entry_node(NodeId{30});
  store(NodeId{30}, first_page + 100, 3);
  for (const NodeId victim : {kNode0, kNode1, kNode2, kNode3}) {
    cluster->cut_power(victim);
  }
  expect_frozen(raise_alarm());
  expect_restored({});
  EXPECT_EQ(load(kWriter, first_page + 100), 3);
}

TEST_F(OutageTest, DeadNodeThatHasWrittenBackStillFailsTheFreeze) {
  start_with_unsaved_writes({});
  store(kNode3, first_page + 100, 3);
  wait_for(get_space(kNode3).get_writeback().flush_all());
  cluster->cut_power(kNode3);
  EXPECT_EQ(wait_for(raise_alarm()).outcome, wire::CutOutcome::kFailed);
  EXPECT_TRUE(contains_node(list_participants(cluster->get_record()), kNode3));
}

TEST_F(OutageTest, FlushDoesNotWaitForTheDrop) {
  start_with_unsaved_writes({kNode3});
  cluster->cut_power(kNode3);
  Future<wire::CutReplyT> freeze = raise_alarm();
  ASSERT_TRUE(wait_until([&] { return get_space(kWriter).get_dirty_budget().get_used() == 0; }));
  EXPECT_TRUE(contains_node(list_participants(cluster->get_record()), kNode3));
  expect_frozen(std::move(freeze));
}

class RebootTest : public OutageTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(SecondsBeforeTheAlarm, RebootTest, testing::Values(0, 3, 20));

TEST_P(RebootTest, ThreeIdleNodesKeepTheirFragments) {
  const std::vector<NodeId> victims = {NodeId{5}, NodeId{6}, NodeId{7}};
  start_with_unsaved_writes(victims);
  for (const NodeId victim : victims) {
    cluster->cut_power(victim);
    cluster->start(victim);
  }
  run_for(1s * GetParam());
  EXPECT_EQ(expect_frozen(raise_alarm()).redundancy, 2);
  expect_restored(victims);
}

TEST_F(OutageTest, OldDiskIsNotReadmitted) {
  start_with_unsaved_writes({});
  const SimulatedDisk::Snapshot old_disk = cluster->get_machine(kNode3).disk.take_snapshot();
  expect_completed(start_cut());
  cluster->cut_power(kNode3);
  cluster->get_machine(kNode3).disk.restore_snapshot(old_disk);
  cluster->start(kNode3);
  EXPECT_EQ(expect_frozen(raise_alarm()).redundancy, 1);
  EXPECT_EQ(get_probe_count("control.restarted_node_readmitted"), 0);
}

class HungDiskTest : public OutageTest, public testing::WithParamInterface<Victims> {};
INSTANTIATE_TEST_SUITE_P(, HungDiskTest,
                         testing::Values(Victims{4, {kNode0}}, Victims{8, {kNode2}}, Victims{8, {kNode3, kNode4}},
                                         Victims{16, {kNode3}}));

TEST_P(HungDiskTest, FreezeCompletes) {
  options.node_count = GetParam().node_count;
  options.world.disk.bytes_per_second = 3'000'000;
  start_with_unsaved_writes({});
  for (const NodeId victim : GetParam().nodes) {
    cluster->get_machine(victim).disk.get_options().sync_latency = 1h;
  }
  EXPECT_EQ(expect_frozen(raise_alarm()).redundancy, 2);
  set_sync_latency(8ms);
  expect_restored({});
}

TEST(ControllerChoiceTest, ControllersAreSpreadOverTheRacks) {
  ClusterRecord record;
  for (size_t index = 0; index < 12; ++index) {
    find_or_add_member(record, to_node_id(index)).rack = fmt::format("rack{}", index / 4);
  }
  EXPECT_THAT(choose_controllers(record, list_attached_nodes(record)),
              testing::ElementsAre(kNode0, kNode1, kNode4, NodeId{5}, NodeId{8}));
}

}  // namespace
}  // namespace floe::sim
