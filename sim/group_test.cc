// Rollbacks of one group, and freezes that cannot save every group.
#include <gtest/gtest-spi.h>

#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class GroupTest : public ScriptedCluster {
 protected:
  static constexpr uint64_t kSavedValue = 1;
  static constexpr uint64_t kUnsavedValue = 2;

  /// Each of the groups "a" and "b" gets a word that has kSavedValue in a cut, and then kUnsavedValue from its writer.
  void start_groups(NodeId writer_of_a, NodeId writer_of_b) {
    options.has_groups = true;
    start_cluster();
    const std::map<std::string, NodeId> writers{{"a", writer_of_a}, {"b", writer_of_b}};
    for (const auto& [group, node] : writers) {
      const Connection connection = wait_for(cluster->attach(node, group));
      const wire::OpenRegionRequestT request{.name = group, .size = kPageSize};
      offsets_[group] = wait_for(cluster->call<wire::RegionT>(connection, request)).first_page * kPageSize;
      store_word(node, group, kSavedValue);
    }
    expect_completed(start_cut());
    for (const auto& [group, node] : writers) {
      store_word(node, group, kUnsavedValue);
    }
  }
  void store_word(NodeId node, const std::string& group, uint64_t value) {
    cluster->get_group_oracle().record_writer(group, node);
    const ClientThread thread{wait_for(cluster->attach(node, group)).client, 1};
    wait_for(cluster->get_machine(node).mapping.store(thread, offsets_.at(group), value));
  }
  uint64_t load_word(const std::string& group) {
    const ClientThread thread{wait_for(cluster->attach(kNode1, group)).client, 1};
    return wait_for(cluster->get_machine(kNode1).mapping.load(thread, offsets_.at(group)));
  }
  void expect_only_a_unsaved(Future<wire::CutReplyT> cut) {
    const wire::CutReplyT reply = wait_for(std::move(cut));
    EXPECT_EQ(reply.outcome, wire::CutOutcome::kPartial) << reply.reason;
    EXPECT_EQ(reply.unsaved_groups, std::vector<std::string>{"a"});
  }
  void expect_only_a_rolled_back() {
    EXPECT_EQ(load_word("a"), kSavedValue);
    EXPECT_EQ(load_word("b"), kUnsavedValue);
  }
  bool wait_for_drop(NodeId node) {
    const bool is_dropped = wait_until([&] {
      return !is_participant(*find_member(cluster->get_record(), node)) && !cluster->get_record().is_reassigning;
    });
    run_for(1s);  // For the publication of the record.
    return is_dropped;
  }

 private:
  std::map<std::string, uint64_t> offsets_;
};

TEST_F(GroupTest, FreezeLeavesOutTheGroupOfASilentLaptop) {
  battery_nodes = {kNode4};
  start_groups(kNode4, kNode3);
  cluster->pause(kNode4);
  expect_only_a_unsaved(start_cut(wire::CutKind::kFreeze));
  EXPECT_EQ(get_probe_count("control.partial_freeze"), 1);
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kRunning);
  cycle_power();
  expect_only_a_rolled_back();
}

TEST_F(GroupTest, AlarmDiscardsTheGroupOfADeadHome) {
  start_groups(kNode4, kNode3);
  cluster->crash(kNode4);
  expect_only_a_unsaved(start_cut(wire::CutKind::kFreeze, true));
  EXPECT_EQ(get_probe_count("sim.alarm_discarded_group"), 1);
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
  cycle_power();
  expect_only_a_rolled_back();
}

TEST_F(GroupTest, PublishedManifestDoesNotUndoARestore) {
  battery_nodes = {kNode4};
  start_groups(kNode4, kNode4);
  ASSERT_TRUE(wait_for_probe("control.manifest_published"));
  wait_for(cluster_operator->restore({.groups = {"a"}}));
  ASSERT_TRUE(wait_until([&] { return !has_changed_since_base_cut(cluster->get_record(), kNode4); }));
  cluster->crash(kNode4);
  ASSERT_TRUE(wait_for_drop(kNode4));
  expect_only_a_rolled_back();
}

/// A laptop owns a page of each group, but has changed only "a" since their last cuts.
class LaptopWithSavedGroupTest : public GroupTest {
 protected:
  void SetUp() override {
    battery_nodes = {kNode4};
    step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      return sleep_through_step(machine, 1h);
    };
    options.node.page_return_period = 5s;  // No return begins during this function.
    start_groups(kNode4, kNode4);
    expect_completed(cluster_operator->save_cut({.groups = {"b"}}));
    ASSERT_EQ(get_space(kNode4).get_owned_count(), 2);
    ASSERT_FALSE(is_group_b_changed());
  }
  bool is_group_b_changed() {
    return std::ranges::any_of(list_participants(cluster->get_record()),
                               [this](NodeId node) { return has_changed_group(cluster->get_record(), "b", node); });
  }
};

TEST_F(LaptopWithSavedGroupTest, ReturnOfIdlePagesDoesNotChangeIt) {
  ASSERT_TRUE(wait_for_probe("control.idle_pages_returned"));
  EXPECT_FALSE(is_group_b_changed());
  ASSERT_TRUE(wait_until([&] { return !has_changed_since_base_cut(cluster->get_record(), kNode4); }));
  cluster->crash(kNode4);
  ASSERT_TRUE(wait_for_drop(kNode4));
  EXPECT_EQ(load_word("a"), kUnsavedValue);
  EXPECT_EQ(load_word("b"), kUnsavedValue);
}

// H610. The task keeps the laptop from detaching.
TEST_F(LaptopWithSavedGroupTest, SuspendDoesNotChangeIt) {
  run_job({kNode4});
  run_for(1s);
  cluster->get_machine(kNode4).power.announce_suspend(true).detach();
  ASSERT_TRUE(wait_for_probe("control.idle_pages_returned"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_group_b_changed()), "is_group_b_changed");
}

/// The parameter is the time from the commit that opens the rollback to the fault.
class InterruptedGroupRollbackTest : public GroupTest, public testing::WithParamInterface<Duration> {
 protected:
  void start_rollback() {
    start_groups(kNode3, kNode3);
    cluster_operator->set_entry_node(kNode1);
    cluster_operator->restore({.groups = {"a"}}).detach();
    ASSERT_TRUE(wait_until([&] { return get_group(cluster->get_record(), "a").is_rolling_back; }));
    run_for(GetParam());
  }
};
INSTANTIATE_TEST_SUITE_P(, InterruptedGroupRollbackTest, testing::Values(0ms, 1ms, 2ms, 5ms, 10ms, 20ms));

TEST_P(InterruptedGroupRollbackTest, NextLeaderFinishesIt) {
  start_rollback();
  cluster->crash(kNode0);
  ASSERT_TRUE(wait_for_drop(kNode0));
  expect_only_a_rolled_back();
  EXPECT_EQ(cluster->get_record().generation, 1);
}

TEST_P(InterruptedGroupRollbackTest, AlarmSavesItsResult) {
  start_rollback();
  const wire::CutReplyT reply = wait_for(start_cut(wire::CutKind::kFreeze, true));
  // For an entry node that has not heard of the rollback, it discards writes that precede the alarm.
  EXPECT_TRUE(reply.outcome == wire::CutOutcome::kCompleted || reply.unsaved_groups == std::vector<std::string>{"a"})
      << reply.reason;
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
  cycle_power();
  expect_only_a_rolled_back();
}

}  // namespace
}  // namespace floe::sim
