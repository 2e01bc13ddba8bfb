// L701: a node whose record is behind counts a node that has joined again as departed, and must keep its requests.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

constexpr NodeId kRejoinedNode{5};

/// The parameter is the node that is cut off while kRejoinedNode joins: the leader, or another home.
class LaggingRecordTest : public ScriptedCluster, public testing::WithParamInterface<NodeId> {
 protected:
  LaggingRecordTest() { options.node_count = 6; }

  void SetUp() override {
    start_cluster();
    const wire::DetachRequestT request{.nodes = {kRejoinedNode}, .deadline_seconds = 120};
    expect_detached(cluster_operator->call<wire::DetachReplyT>(request));
    run_for(2s);
    cluster->crash(kRejoinedNode);
    page = find_page(GetParam());
    store(GetParam(), page + kChunkPageCount - 1, 1);  // Its drop would reset the directory, and repeat each request.
  }
  /// Afterwards the lagging node can reach only kRejoinedNode.
  void rejoin_unseen() {
    get_fabric().isolate(GetParam());
    cluster->start(kRejoinedNode);
    ASSERT_TRUE(wait_until([this] { return cluster->get_machine(kRejoinedNode).mapping.has_lease(); }));
    get_fabric().unblock(GetParam(), kRejoinedNode);
    get_fabric().unblock(kRejoinedNode, GetParam());
  }
  uint64_t finish_access(Future<uint64_t> access) {
    run_for(500ms);
    EXPECT_TRUE(get_space(GetParam()).get_pages().departed_nodes.contains(kRejoinedNode));
    get_fabric().heal();
    const uint64_t value = wait_for(std::move(access));
    run_for(5s);
    expect_completed(start_cut(wire::CutKind::kFreeze, true));
    return value;
  }

  PageIndex page = 0;
};
INSTANTIATE_TEST_SUITE_P(, LaggingRecordTest, testing::Values(kNode0, kNode3));

TEST_P(LaggingRecordTest, HomeKeepsAnOwnershipRequest) {
  rejoin_unseen();
  store(kRejoinedNode, find_page(kNode1), 1);  // A first write waits for the leader.
  finish_access(start_store(kRejoinedNode, page, 7));
}

TEST_P(LaggingRecordTest, OwnerKeepsAReadRequest) {
  store(GetParam(), page, 7);
  rejoin_unseen();
  EXPECT_EQ(finish_access(start_load(kRejoinedNode, page)), 7);
}

TEST_P(LaggingRecordTest, HomeKeepsAReadRequestThatTheRejoinedNodeForwards) {
  store(kNode2, page, 7);
  rejoin_unseen();
  get_space(kNode1).get_pages().table[page].peer = kRejoinedNode;
  run_for(1s);
  EXPECT_EQ(finish_access(start_load(kNode1, page)), 7);
  EXPECT_GT(get_probe_count("coherence.stale_owner_hint"), 0);
}

}  // namespace
}  // namespace floe::sim
