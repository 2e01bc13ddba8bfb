// Races between the drop of a battery node, which has no role, and the requests and role changes that involve it.
#include <gmock/gmock.h>

#include "sim/scripted_cluster.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

class ReaderDropTest : public ScriptedCluster {
 protected:
  /// Starts a cluster whose last node is `laptop`.
  void start_with_laptop(size_t mains_node_count) {
    options.node_count = mains_node_count + 1;
    laptop = to_node_id(mains_node_count);
    battery_nodes = {laptop};
    start_cluster();
  }
  /// Returns a run whose home is the leader, and whose prefetched grant uses the lane for pages.
  PageRun find_large_run() { return {find_page(kNode0), 32}; }
  void prefetch_copies(NodeId node, PageRun run) {
    get_space(node).get_access().prefetch(run, Access::kRead);
    run_for(100ms);
  }
  void set_page_lanes_blocked(NodeId sender, NodeId receiver, bool is_blocked) {
    for (const Lane lane : kPageLanes) {
      get_fabric().set_lane_blocked(sender, receiver, lane, is_blocked);
    }
  }

  void drop_laptop() {
    cluster->cut_power(laptop);
    ASSERT_TRUE(wait_for_probe("control.reader_dropped"));
    run_for(1s);
  }

  NodeId laptop = NodeId::kNone;
};

TEST_F(ReaderDropTest, ReaderThatBecomesAHomeWhileItsLeaseRunsOutStays) {
  start_with_laptop(3);
  for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
    store(kNode1, first_page + chunk * kChunkPageCount, 1);
  }
  get_fabric().block(kNode0, laptop);  // The leader still renews its lease, so the drop waits for a whole one.
  ASSERT_TRUE(
      wait_until([this] { return !cluster->find_participant(kNode1)->get_directive().suspected_nodes.empty(); }));
  run_for(100ms);
  get_fabric().heal();
  expect_detached(cluster_operator->detach({.nodes = {kNode2}}));
  ASSERT_TRUE(contains_node(cluster->get_record().homes, laptop));
  ASSERT_FALSE(cluster->find_participant(kNode1)->get_directive().suspected_nodes.empty());
  run_for(10s);
  EXPECT_EQ(get_probe_count("control.reader_dropped"), 0);
  for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
    EXPECT_EQ(load(kNode0, first_page + chunk * kChunkPageCount), 1);
  }
}

TEST_F(ReaderDropTest, DropOfTheLastActiveNodeWithdrawsTheDetaches) {
  start_with_laptop(3);
  for (PageIndex page = first_page; page < first_page + 1200; page += 2) {  // Even packed, the manifest is not inline.
    store(kNode1, page, 1);
  }
  const CutId cut = expect_completed(start_cut());
  run_for(1s);
  // A sweep that reads the manifest keeps the laptop out of the placement map.
  const auto set_read_latency = [this](Duration latency) {
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      cluster->get_machine(node).disk.get_options().read_latency = latency;
    }
  };
  set_read_latency(10s);
  call(wire::PinCutRequestT{.cut = cut, .is_pinned = true});
  run_for(400ms);
  cluster->cut_power(laptop);
  const std::vector<NodeId> nodes = {kNode0, kNode1, kNode2};
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = nodes});
  ASSERT_TRUE(wait_until([&] { return list_leaving_nodes(cluster->get_record()) == nodes; }));
  ASSERT_TRUE(wait_for_probe("control.reader_dropped"));
  set_read_latency(0s);
  const wire::DetachReplyT reply = wait_for(std::move(detach));
  EXPECT_TRUE(std::ranges::none_of(reply.nodes, [](const auto& node) { return node->is_detached; }));
  EXPECT_EQ(list_active_nodes(cluster->get_record()), nodes);
  store(kNode2, first_page, 2);
  expect_completed(start_cut());
}

TEST_F(ReaderDropTest, SilentReaderBecomesNoHolder) {
  start_with_laptop(3);
  store(kNode1, first_page, 1);
  cluster->cut_power(laptop);
  run_for(3s);
  cluster_operator->detach({.nodes = {kNode2}}).detach();
  ASSERT_TRUE(wait_until([&] { return contains_node(list_holders(cluster->get_record()), laptop); }));
  ASSERT_TRUE(wait_until([&] {
    return depends_on_node(*cluster->get_record().placement, laptop) || get_probe_count("control.reader_dropped") > 0;
  }));
  EXPECT_FALSE(depends_on_node(*cluster->get_record().placement, laptop));
}

/// The parameter tells whether the laptop has had a write recorded before the cut.
class OmittedNodeTest : public ReaderDropTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, OmittedNodeTest, testing::Bool());

TEST_P(OmittedNodeTest, WriteBeforeItLearnsOfTheCutIsNeitherDroppedNorRolledBack) {
  start_with_laptop(5);
  const PageIndex page = find_page(kNode2);
  if (GetParam()) {
    store(laptop, page, 1);
    store(kNode1, page, 1);
    run_for(1s);
  }
  make_thread(laptop);
  run_for(60ms);  // The link must heal between two heartbeats, or the fetch precedes the acknowledgement.
  get_fabric().block(kNode0, laptop);
  run_for(2500ms);
  expect_completed(start_cut());
  Future<uint64_t> write = start_store(laptop, page, 2);
  run_for(500ms);
  // It gets the leader's acknowledgement and heartbeats, but not the record that the cut's directive requires.
  get_fabric().set_observer([this](NodeId sender, NodeId /*receiver*/, Lane /*lane*/, const Packet& packet) {
    if (sender == laptop && wire::read_envelope(packet)->type == wire::get_type_id<wire::FetchRecordRequestT>()) {
      get_fabric().block(kNode0, laptop);
    }
  });
  get_fabric().heal();
  wait_for(std::move(write));
  ASSERT_LT(cluster->find_participant(laptop)->get_directive().cut_epoch, cluster->get_record().cuts.back()->epoch);
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(laptop);
  run_for(2 * kNodeTimeout);
  EXPECT_TRUE(contains_node(list_participants(cluster->get_record()), laptop));
  EXPECT_THAT(call<wire::StatusReplyT>(wire::StatusRequestT{}).reason, testing::HasSubstr("node 5 may hold pages"));
}

TEST_F(ReaderDropTest, FirstGrantOfARepeatedReadArrivesAfterAWrite) {
  start_with_laptop(5);
  const PageRun run = find_large_run();
  store_pages(kNode1, run, 1);
  store_pages(laptop, run, 2);  // Node 1 now has a hint to the laptop, so its drop repeats the read.
  store_pages(kNode2, run, 3);
  run_for(1s);
  set_page_lanes_blocked(kNode2, kNode1, true);
  prefetch_copies(kNode1, run);
  drop_laptop();
  ASSERT_EQ(load(kNode1, run.first), 3);
  store_pages(kNode2, run, 4);
  run_for(1s);

  get_fabric().set_lane_blocked(kNode1, kNode2, Lane::kControl, true);
  prefetch_copies(kNode1, run);
  set_page_lanes_blocked(kNode2, kNode1, false);
  run_for(100ms);
  get_fabric().set_lane_blocked(kNode1, kNode2, Lane::kControl, false);
  expect_pages(kNode1, run, 4);
  EXPECT_EQ(get_probe_count("coherence.superseded_read_granted"), 1);
}

TEST_F(ReaderDropTest, GrantOfAPrefetchIsLostWithItsFormerOwner) {
  options.node.page_return_period = 1h;
  start_with_laptop(5);
  const PageRun run = find_large_run();
  store_pages(laptop, run, 1);
  run_for(1s);
  set_page_lanes_blocked(laptop, kNode1, true);
  prefetch_copies(kNode1, run);
  store_pages(kNode2, run, 2);
  Future<uint64_t> read = start_load(kNode1, run.first);
  run_for(1s);
  ASSERT_FALSE(read.is_ready());
  drop_laptop();
  ASSERT_TRUE(read.is_ready());
  EXPECT_EQ(wait_for(std::move(read)), 2);
}

}  // namespace
}  // namespace floe::sim
