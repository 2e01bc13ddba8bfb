// One link of the leader breaks. The simulated network has no relay, so the link works again after a relay's time.
#include "control/timing.h"
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

class BrokenLinkTest : public OutageTest {
 protected:
  void break_leader_link(NodeId node) {
    get_fabric().block(kNode0, node);
    get_fabric().block(node, kNode0);
  }
  void expect_freeze_despite_break(Future<wire::CutReplyT> freeze, NodeId node) {
    break_leader_link(node);
    run_for(kRelayFailoverTime);
    get_fabric().heal();
    EXPECT_EQ(expect_frozen(std::move(freeze)).redundancy, 2);
    EXPECT_EQ(get_probe_count("control.unchanged_node_dropped"), 0);
    expect_restored({});
  }
};

/// The parameter delays the alarm, in milliseconds, which varies the age of the node's lease.
class LeaseAgeTest : public BrokenLinkTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, LeaseAgeTest, testing::Values(500, 1000));

TEST_P(LeaseAgeTest, AlarmKeepsTheIdleNodeThatRunsItsCommand) {
  start_with_unsaved_writes({kNode3});
  cluster_operator->set_entry_node(kNode3);
  run_for(1ms * GetParam());
  Future<wire::CutReplyT> freeze = raise_alarm();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_alarmed; }));
  expect_freeze_despite_break(std::move(freeze), kNode3);
}

class ShortNodeTimeoutTest : public BrokenLinkTest, public testing::WithParamInterface<int> {
 protected:
  ShortNodeTimeoutTest() { options.node.node_timeout = 1s * GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(, ShortNodeTimeoutTest, testing::Values(2, 5));

TEST_P(ShortNodeTimeoutTest, FreezeWaitsForTheRelayToAWriter) {
  start_with_unsaved_writes({});
  cluster_operator->set_entry_node(kNode1);
  expect_freeze_despite_break(raise_alarm(), kWriter);
}

TEST_P(ShortNodeTimeoutTest, FreezeWaitsForTheRelayToAWriterAfterAnIdleNodeIsLost) {
  start_with_unsaved_writes({kNode3});
  cluster_operator->set_entry_node(kNode1);
  cluster->cut_power(kNode3);
  break_leader_link(kWriter);
  Future<wire::CutReplyT> freeze = raise_alarm();
  run_for(kRelayFailoverTime);
  get_fabric().heal();
  expect_frozen(std::move(freeze));
  expect_restored({kNode3});
}

TEST_F(BrokenLinkTest, FreezeWaitsForTheRelayToAWriterAfterAnIdleNodeHasRebooted) {
  start_with_unsaved_writes({kNode3});
  cluster_operator->set_entry_node(kNode1);
  break_leader_link(kWriter);
  reboot_nodes({kNode3});
  run_for(3s);
  Future<wire::CutReplyT> freeze = raise_alarm();
  run_for(kRelayFailoverTime - 3s);
  get_fabric().heal();
  expect_frozen(std::move(freeze));
  expect_restored({kNode3});
}

TEST_F(BrokenLinkTest, AlarmDropsAnIdleNodeThatNoRelayReaches) {
  start_with_unsaved_writes({kNode3});
  break_leader_link(kNode3);
  expect_frozen(raise_alarm());
  EXPECT_EQ(get_probe_count("control.unchanged_node_dropped"), 1);
  expect_restored({kNode3});
}

// Seed 11000168 of 3ba315a6.
TEST_F(BrokenLinkTest, NewLeaderFindsAWriterThatReachesOnlyThePreviousLeader) {
  constexpr NodeId kRelayedWriter{7};
  start_with_unsaved_writes({});
  cluster_operator->set_entry_node(kNode1);
  get_fabric().get_options().relay_delay = kRelayFailoverTime;
  const auto set_links_blocked = [this](NodeId node, bool is_blocked) {
    for (const NodeId peer : subtract_nodes(cluster->get_world().get_node_ids(), {kNode0, kRelayedWriter})) {
      is_blocked ? get_fabric().block(node, peer) : get_fabric().unblock(node, peer);
      is_blocked ? get_fabric().block(peer, node) : get_fabric().unblock(peer, node);
    }
  };
  const PageRun pages = get_saved_run(kRelayedWriter);
  store_pages(kRelayedWriter, pages, 3);
  run_for(1s);
  set_links_blocked(kRelayedWriter, true);
  set_links_blocked(kNode0, true);
  run_for(3s);  // The last heartbeats of node 0 say that it has no route to the others.
  ASSERT_NE(cluster->get_record().leader, kNode0);
  set_links_blocked(kNode0, false);
  expect_completed(raise_alarm());
  ASSERT_FALSE(HasFailure());
  expect_restored({});
  expect_pages(kWriter, pages, 3);
}

// A member that is cut off from etcd's leader answers no request, like one that hangs.
TEST_F(BrokenLinkTest, FreezeUsesTheEtcdMemberOfAnotherController) {
  start_with_unsaved_writes({});
  cluster->get_machine(kNode0).metadata.hang_member(cluster->get_record().ensemble_id);
  EXPECT_LT(expect_frozen(raise_alarm()).seconds, 5);
  EXPECT_EQ(get_probe_count("control.election"), 0);
  expect_restored({});
}

TEST_F(BrokenLinkTest, LeaderReplacesItsOwnUnresponsiveEtcdMember) {
  start_with_unsaved_writes({kNode3, kNode4});
  const uint64_t ensemble_id = cluster->get_record().ensemble_id;
  cluster->get_machine(kNode0).metadata.hang_member(ensemble_id);
  ASSERT_TRUE(wait_until([&] { return cluster->get_replica(kNode1).get_record().ensemble_id != ensemble_id; }));
  run_for(2s);
  EXPECT_EQ(get_probe_count("control.lapsed_lease_renewed"), 0);
  expect_freeze_without({kNode3, kNode4});
}

}  // namespace
}  // namespace floe::sim
