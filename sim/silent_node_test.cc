// A silent node delays only what needs it, and that fails in bounded time.
#include <gmock/gmock.h>

#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class BoundedWaitTest : public ScriptedCluster {
 protected:
  /// Node 4 falls silent with the only copy of a write to the region "shared".
  void pause_writer() {
    start_cluster();
    const wire::OpenRegionRequestT request{.name = "other", .size = kPageSize};
    store(kNode1, call<wire::RegionT>(request).first_page, 1);
    store(kNode4, first_page, 2);
    run_for(250ms);  // The leader gets a report, and a battery node keeps the page.
    cluster->get_cut_oracle().record_node_loss();
    cluster->pause(kNode4);
  }
  Result<wire::OpenExportReplyT> open_export(const std::string& name, Duration timeout) {
    const wire::OpenExportRequestT request{.region = name};
    return cluster->run(cluster->call<wire::OpenExportReplyT>(cluster->connect(kNode1), request), timeout);
  }
};

TEST_F(BoundedWaitTest, LaptopBlocksNoExportOfAnotherRegionWhileAWriterAwaitsItsPage) {
  battery_nodes = {kNode4};
  pause_writer();
  Future<uint64_t> write = start_store(kNode2, first_page, 3);
  EXPECT_TRUE(open_export("other", kNodeTimeout / 2));
  run_for(2 * kNodeTimeout);
  EXPECT_TRUE(open_export("other", kNodeTimeout / 2));
  ASSERT_FALSE(write.is_ready());
  cluster->resume(kNode4);
  wait_for(std::move(write));
}

TEST_F(BoundedWaitTest, ExportOfTheLaptopsRegionFailsInBoundedTime) {
  battery_nodes = {kNode4};
  pause_writer();
  const auto result = open_export("shared", kNodeTimeout + 5s);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("node 4 did not answer"));
  cluster->resume(kNode4);
  run_for(5s);
  EXPECT_TRUE(open_export("shared", kNodeTimeout));
}

class LostWriterTest : public BoundedWaitTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, LostWriterTest, testing::Bool());

// `floe export` repeats its request after kUnavailable, and after an unknown outcome.
TEST_P(LostWriterTest, ExportFailsWithAnErrorThatIsNotRepeated) {
  battery_nodes.assign(GetParam() ? 1 : 0, kNode4);
  pause_writer();
  const auto result = open_export("shared", kNodeTimeout + 5s);
  ASSERT_TRUE(result.has_error(ErrorCode::kConflict));
  EXPECT_THAT(result.error().message, testing::HasSubstr("node 4 did not answer"));
}

TEST_F(BoundedWaitTest, DeadWriterFailsEveryCutByItsDeadline) {
  pause_writer();
  cluster->cut_power(kNode4);
  for (const wire::CutKind kind : {wire::CutKind::kCheckpoint, wire::CutKind::kFreeze}) {
    const wire::CutReplyT reply = wait_for(start_cut(kind, kind == wire::CutKind::kFreeze));
    EXPECT_EQ(reply.outcome, wire::CutOutcome::kFailed);
    EXPECT_THAT(reply.reason, testing::HasSubstr("node 4"));
    EXPECT_LE(reply.seconds, to_seconds(options.node.deadline));
  }
  Future<uint64_t> read = start_load(kNode1, first_page);
  wait_for(cluster_operator->thaw());
  run_for(kNodeTimeout);
  EXPECT_FALSE(read.is_ready());
  EXPECT_EQ(call<wire::StatusReplyT>(wire::StatusRequestT{}).state, wire::ClusterState::kDegraded);
}

TEST_F(BoundedWaitTest, DetachWithAShortDeadlineDropsASilentHome) {
  battery_nodes = {kNode4};
  start_cluster();
  store(kNode4, find_page(kNode3), 1);
  cluster->get_cut_oracle().record_node_loss();
  cluster->pause(kNode3);
  expect_detached(cluster_operator->detach({.nodes = {kNode4}, .deadline_seconds = 12}));
  EXPECT_EQ(get_probe_count("control.unchanged_node_dropped"), 1);
}

TEST_F(BoundedWaitTest, DetachWithALongDeadlineWaitsForASilentHome) {
  start_cluster();
  cluster->pause(kNode3);
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {kNode4}, .deadline_seconds = 240});
  run_for(kNodeTimeout / 2);
  cluster->resume(kNode3);
  expect_detached(std::move(detach));
  EXPECT_EQ(get_probe_count("control.unchanged_node_dropped"), 0);
}

}  // namespace
}  // namespace floe::sim
