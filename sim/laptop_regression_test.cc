// Rare executions in which a battery node, which is no home and holds no fragments, is dropped, detaches or rejoins.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

constexpr NodeId kLaptopId{5};

class LaptopExecution : public ScriptedCluster {
 protected:
  LaptopExecution() {
    options.node_count = 6;
    battery_nodes = {kLaptopId};
  }
};

TEST_F(LaptopExecution, LaptopDetachesDuringASlowCheckpoint) {
  options.node.deadline = 4min;
  options.world.disk.bytes_per_second = 1'000'000;
  start_cluster();
  const PageRun pages{first_page, 4000};
  store_pages(kNode1, pages, 1);
  Future<wire::CutReplyT> checkpoint = start_cut();
  ASSERT_TRUE(wait_for_probe("control.capture"));
  expect_detached(cluster_operator->detach({.nodes = battery_nodes}));
  expect_completed(std::move(checkpoint));
  cycle_power();
  expect_pages(kNode1, pages, 1);
  EXPECT_GT(get_probe_count("control.checkpoint_restarted"), 0);
}

TEST_F(LaptopExecution, DroppedReaderJoinsBeforeItLearnsOfItsDrop) {
  for (Duration delay = 0ms; delay < 3s; delay += 150ms) {  // Its join races the renewal of its lease.
    start_cluster();
    store(kNode1, first_page, 1);
    load(kLaptopId, first_page);
    get_fabric().isolate(kLaptopId);
    store(kNode1, first_page, 2);
    run_for(delay);
    get_fabric().heal();
    recover();
    EXPECT_EQ(load(kLaptopId, first_page), 2);
  }
  EXPECT_GT(get_probe_counts().at("control.dropped_node_told"), 0);
}

TEST_F(LaptopExecution, ReadFollowsAHintToANodeThatIsThenDropped) {
  start_cluster();
  store(kNode1, first_page, 1);
  store(kLaptopId, first_page, 2);
  store(kNode2, first_page, 3);
  run_for(1s);
  cluster->cut_power(kLaptopId);
  EXPECT_EQ(load(kNode1, first_page), 3);
  EXPECT_EQ(get_probe_count("coherence.read_of_dropped_hint_repeated"), 1);
}

TEST_F(LaptopExecution, OwnerWritesAPageWhoseOnlyReaderWasDropped) {
  start_cluster();
  store(kNode1, first_page, 1);
  load(kLaptopId, first_page);
  cluster->cut_power(kLaptopId);
  ASSERT_TRUE(wait_for_probe("control.reader_dropped"));
  run_for(1s);
  const Future<uint64_t> owner_store = start_store(kNode1, first_page, 2);
  run_for(1s);
  EXPECT_TRUE(owner_store.is_ready());
}

TEST_F(LaptopExecution, ExportRunsThroughAReaderThatIsThenDropped) {
  start_cluster();
  const CutId cut = expect_completed(start_cut());
  get_fabric().block(kNode0, kLaptopId);
  cluster_operator->set_entry_node(kLaptopId);
  const Future<> result = cluster_operator->export_region(*cluster->get_record().regions.front(), cut);
  ASSERT_TRUE(wait_for_probe("control.reader_dropped"));
  run_for(1s);
  get_fabric().heal();
  EXPECT_TRUE(wait_until([&] { return result.is_ready(); }));
}

TEST_F(LaptopExecution, LaptopThatMissedAFreezeTriesToWrite) {
  start_cluster();
  const PageIndex page = find_page(kNode2);
  store(kLaptopId, page, 1);
  store(kNode1, page, 2);
  run_for(1s);
  get_fabric().block(kNode0, kLaptopId);
  run_for(2500ms);
  expect_completed(start_cut(wire::CutKind::kFreeze));
  ASSERT_TRUE(cluster->get_machine(kLaptopId).mapping.has_lease());
  const Future<uint64_t> late_store = start_store(kLaptopId, page, 3);
  run_for(1s);
  get_fabric().heal();
  run_for(5s);
  EXPECT_FALSE(late_store.is_ready());
  wait_for(cluster_operator->thaw());
  EXPECT_TRUE(wait_until([&] { return late_store.is_ready(); }));
}

TEST_F(LaptopExecution, LaptopRejoinsBeforeAnOwnerHearsOfIt) {
  start_cluster();
  const PageIndex page = find_page(kNode2);
  store(kNode2, page, 1);
  expect_detached(cluster_operator->detach({.nodes = battery_nodes}));
  run_for(1s);
  cluster->crash(kLaptopId);
  get_fabric().block(kNode0, kNode2);
  run_for(2500ms);
  cluster->start(kLaptopId);
  ASSERT_TRUE(wait_until([&] { return cluster->get_machine(kLaptopId).mapping.has_lease(); }));
  Future<uint64_t> first_load = start_load(kLaptopId, page);
  Future<uint64_t> first_store = start_store(kLaptopId, page + 1, 7);
  run_for(100ms);
  Future<uint64_t> owner_store = start_store(kNode2, page, 2);
  run_for(100ms);
  get_fabric().heal();
  wait_for(std::move(first_load));
  wait_for(std::move(first_store));
  wait_for(std::move(owner_store));
  EXPECT_EQ(load(kLaptopId, page), 2);
}

TEST_F(LaptopExecution, ReaderIsDroppedWhileAnInvalidationAwaitsIt) {
  start_cluster();
  store(kNode1, first_page, 1);
  load(kLaptopId, first_page);
  cluster->cut_power(kLaptopId);
  store(kNode1, first_page, 2);
  EXPECT_GT(get_probe_count("coherence.invalidation_of_dropped_reader"), 0);
}

// Such a drop could not be repeated after a failure, since only participants are selected for one.
TEST_F(LaptopExecution, NoDropNamesAReaderThatHasJustBeenDetached) {
  for (const Duration latency : {1ms, 50ms, 300ms}) {
    options.world.metadata.latency = latency;
    start_cluster();
    store(kNode1, first_page, 1);
    expect_completed(start_cut());
    load(kLaptopId, first_page);
    cluster->cut_power(kLaptopId);
    EXPECT_FALSE(wait_until([this] {
      const ClusterRecord& record = cluster->get_record();
      return !std::ranges::includes(list_participants(record), record.dropping_nodes);
    }));
    EXPECT_FALSE(contains_node(list_participants(cluster->get_record()), kLaptopId));
  }
}

TEST_F(LaptopExecution, LaptopDetachesWhileASweepMarks) {
  start_cluster();
  for (PageIndex page = first_page; page < first_page + 1200; page += 2) {  // Even packed, the manifest is not inline.
    store(kNode1, page, 1);
  }
  const CutId cut = expect_completed(start_cut());
  run_for(1s);
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    cluster->get_machine(node).disk.get_options().read_latency = 1s;
  }
  const uint64_t sweep_count = get_probe_count("control.sweep");
  call(wire::PinCutRequestT{.cut = cut, .is_pinned = true});
  run_for(400ms);
  expect_detached(cluster_operator->detach({.nodes = {kLaptopId}}));
  ASSERT_EQ(get_probe_count("control.sweep"), sweep_count);
  EXPECT_TRUE(wait_for_probe("control.sweep", sweep_count + 1));
}

}  // namespace
}  // namespace floe::sim
