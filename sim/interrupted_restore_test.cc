// Requests whose restore waits for more silent nodes than it may leave out, while the leader keeps its majority.
#include <gmock/gmock.h>

#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class InterruptedRestoreTest : public ScriptedCluster {
 protected:
  InterruptedRestoreTest() { options.node_count = 8; }

  void cut_power_of_victims() {
    cluster->get_cut_oracle().record_node_loss();
    for (const NodeId node : victims) {
      cluster->cut_power(node);
    }
  }
  template <typename T>
  void expect_unknown_outcome(Future<T> request) {
    const Result<T> reply = cluster->run(std::move(request), 3 * kNodeTimeout);
    ASSERT_TRUE(reply.has_error(ErrorCode::kTimeout));
    ASSERT_THAT(reply.error().message, testing::HasSubstr("nodes 5, 6, 7 do not answer"));
  }

  const std::vector<NodeId> victims = {NodeId{5}, NodeId{6}, NodeId{7}};
};

TEST_F(InterruptedRestoreTest, RequestEndsAndTheRestoreCompletesOnceTheNodesReturn) {
  start_cluster();
  store(kNode1, first_page, 1);
  expect_completed(start_cut());
  store(kNode1, first_page, 2);
  Future<wire::RestoreReplyT> restore = cluster_operator->restore();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().mode == wire::Mode::kRestoring; }));
  cut_power_of_victims();
  expect_unknown_outcome(std::move(restore));
  cluster->start_all();
  ASSERT_TRUE(cluster->wait_until_running());
  EXPECT_EQ(load(kNode2, first_page), 1);
}

TEST_F(InterruptedRestoreTest, ThawThatCannotReadItsCutIsRefusedUntilTheNodesReturn) {
  start_cluster();
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cut_power_of_victims();
  cluster->cut_power(kNode4);
  cluster->start(kNode4);
  run_for(5s);
  const Result<> reply = cluster->run(cluster->call<Ok>(kNode0, wire::ThawRequestT{}), 5min);
  ASSERT_TRUE(reply.has_error(ErrorCode::kUnavailable)) << (reply ? "thawed" : reply.error().message);
  EXPECT_THAT(reply.error().message, testing::HasSubstr("nodes 5, 6, 7 do not answer"));
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
  cluster->start_all();
  run_for(5s);
  wait_for(cluster_operator->thaw());
  EXPECT_TRUE(cluster->wait_until_running());
}

TEST_F(InterruptedRestoreTest, ThawEndsAndALaterRestoreIsNotAffected) {
  start_cluster();
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode4);
  cluster->start(kNode4);
  run_for(5s);
  Future<> thaw = cluster_operator->thaw();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().mode == wire::Mode::kRestoring; }));
  cut_power_of_victims();
  expect_unknown_outcome(std::move(thaw));
  const Result<wire::RestoreReplyT> reply = cluster->run(cluster_operator->restore({.absent_nodes = {NodeId{7}}}));
  EXPECT_FALSE(reply.has_error(ErrorCode::kTimeout)) << reply.error().message;
}

}  // namespace
}  // namespace floe::sim
