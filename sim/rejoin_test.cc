// Which processes join again by themselves after a drop or a detach.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

constexpr NodeId kSilentNode{5};

class RejoinTest : public ScriptedCluster {
 protected:
  RejoinTest() { options.node_count = 6; }

  wire::MemberState get_state(NodeId node) { return find_member(cluster->get_record(), node)->state; }
  void pause_node() {
    cluster->get_cut_oracle().record_node_loss();
    cluster->pause(kSilentNode);
  }
  /// Unlike Operator::detach, this leaves the machine on.
  Future<wire::DetachReplyT> start_detach() {
    return cluster_operator->call<wire::DetachReplyT>(
        wire::DetachRequestT{.nodes = {kSilentNode}, .deadline_seconds = 120});
  }
  void expect_only_a_restart_joins() {
    cluster->resume(kSilentNode);
    EXPECT_FALSE(wait_until([this] { return get_state(kSilentNode) != wire::MemberState::kDetached; }));
    EXPECT_TRUE(cluster->run(cluster->call(kSilentNode, wire::PingRequestT{})).has_error(ErrorCode::kDisconnected));
    cluster->crash(kSilentNode);
    cluster->start(kSilentNode);
    ASSERT_TRUE(wait_until([this] { return cluster->is_serving(kSilentNode); }));
    store(kSilentNode, first_page + 1, 1);
  }
};

/// The parameter makes the silent node a battery node, which is dropped as a reader.
class SilentNodeTest : public RejoinTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    battery_nodes.assign(GetParam() ? 1 : 0, kSilentNode);
    start_cluster();
    store(kNode1, first_page, 1);
    load(kSilentNode, first_page);
    pause_node();
  }
};
INSTANTIATE_TEST_SUITE_P(, SilentNodeTest, testing::Bool());

TEST_P(SilentNodeTest, NodeThatIsDroppedWhileLeavingStaysDetached) {
  expect_detached(start_detach());
  EXPECT_EQ(get_probe_count("control.leaving_node_dropped"), 1);
  expect_only_a_restart_joins();
}

TEST_P(SilentNodeTest, NodeThatIsDetachedAfterItsDropStaysDetached) {
  ASSERT_TRUE(wait_until([this] { return get_state(kSilentNode) == wire::MemberState::kDetached; }));
  expect_detached(start_detach());
  EXPECT_EQ(get_probe_count("control.dropped_node_detached"), 1);
  expect_only_a_restart_joins();
}

TEST_P(SilentNodeTest, NodeThatWasNotLeavingJoinsAgain) {
  ASSERT_TRUE(wait_until([this] { return get_state(kSilentNode) == wire::MemberState::kDetached; }));
  cluster->resume(kSilentNode);
  EXPECT_TRUE(wait_until([this] { return get_state(kSilentNode) == wire::MemberState::kActive; }));
}

TEST_F(RejoinTest, LeavingNodeThatARestoreLeavesOutStaysDetached) {
  start_cluster();
  expect_completed(start_cut());
  store(kSilentNode, first_page, 1);
  pause_node();
  Future<wire::DetachReplyT> detach = start_detach();
  ASSERT_TRUE(wait_until([this] { return get_state(kSilentNode) == wire::MemberState::kLeaving; }));
  wait_for(cluster_operator->restore({.absent_nodes = {kSilentNode}}));
  expect_detached(std::move(detach));
  expect_only_a_restart_joins();
}

TEST_F(RejoinTest, CallThroughANodeThatIsDroppedWhileLeavingEnds) {
  start_cluster();
  expect_completed(start_cut());
  get_fabric().block(kNode0, kSilentNode);
  const Future<> thaw = cluster->call(kSilentNode, wire::ThawRequestT{});
  run_for(100ms);
  pause_node();
  expect_detached(start_detach());
  get_fabric().heal();
  cluster->resume(kSilentNode);
  EXPECT_TRUE(wait_until([&] { return thaw.is_ready(); }));
}

TEST_F(RejoinTest, LaptopThatSuspendsBeforeItsOwnDetachEndsJoinsAfterTheResume) {
  battery_nodes = {kSilentNode};
  start_cluster();
  SimulatedMachine& machine = cluster->get_machine(kSilentNode);
  machine.power.announce_suspend(true).detach();
  ASSERT_TRUE(wait_until([this] { return get_state(kSilentNode) == wire::MemberState::kLeaving; }));
  machine.clock.suspend();
  // A second request keeps it leaving beyond its own deadline, until its lease has ended.
  const wire::DetachRequestT request{.nodes = {kSilentNode}, .deadline_seconds = 120, .may_rejoin = true};
  expect_detached(cluster_operator->call<wire::DetachReplyT>(request));
  ASSERT_EQ(get_probe_count("control.leaving_node_dropped"), 1);
  get_fabric().isolate(kSilentNode);
  machine.clock.resume();
  machine.power.announce_suspend(false).detach();
  run_for(2s);
  get_fabric().heal();
  EXPECT_TRUE(wait_until([this] { return get_state(kSilentNode) == wire::MemberState::kActive; }));
}

// The first request times out while a checkpoint holds the stop permit, so the commit of the second one fails.
TEST_F(RejoinTest, NodeGetsALeaseAfterARepeatedJoinRequest) {
  options.node.deadline = 10min;
  options.world.disk.bytes_per_second = 200'000;
  start_cluster();
  store_pages(kNode1, {first_page, 10'000}, 1);
  Future<wire::CutReplyT> checkpoint = start_cut();
  ASSERT_TRUE(wait_for_probe("control.capture"));
  const NodeId node = cluster->add_checked_node();
  cluster->start(node);
  run_for(35s);
  ASSERT_FALSE(checkpoint.is_ready());
  ASSERT_TRUE(wait_for_probe("control.join"));
  run_for(20s);
  EXPECT_EQ(get_probe_count("control.join"), 1);
  EXPECT_TRUE(cluster->get_machine(node).mapping.has_lease());
}

}  // namespace
}  // namespace floe::sim
