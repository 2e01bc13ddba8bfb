// After a node's death, the survivors reload the cut from their own and each other's memory.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class CutCacheTest : public ScriptedCluster {
 protected:
  static constexpr uint64_t kPageCount = 2000;

  void SetUp() override {
    options.node.is_cut_cache_enabled = true;
    options.node.min_cached_size = 0;
    options.world.disk.bytes_per_second = 2'000'000;
    start_cluster();
    for (uint64_t version = 1; version <= 3; ++version) {
      for (const NodeId node : {kNode1, kNode2, kNode4}) {
        store_pages(node, get_run(node), version);
      }
      expect_completed(start_cut());
    }
    store_pages(kNode1, get_run(kNode1), 4);
    cluster->get_cut_oracle().record_node_loss();
    cluster->cut_power(kNode4);
    wait_for(cluster_operator->restore({.absent_nodes = {kNode4}}));
  }
  PageRun get_run(NodeId node) const { return {first_page + to_index(node) * 4 * kChunkPageCount, kPageCount}; }
  /// Every read of a disk then takes longer than any test waits.
  void stall_disk_reads() {
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      cluster->get_machine(node).disk.get_options().read_latency = 1h;
    }
  }
};

TEST_F(CutCacheTest, SurvivorReadsNoDisk) {
  stall_disk_reads();
  expect_pages(kNode1, get_run(kNode1), 3);
  EXPECT_GT(get_probe_count("store.cached_read"), 0);
}

TEST_F(CutCacheTest, NewOwnerReadsFromTheMemoryOfTheWriter) {
  stall_disk_reads();
  store_pages(kNode3, get_run(kNode2), 5);
  EXPECT_GT(get_probe_count("store.read_from_writer"), 0);
}

TEST_F(CutCacheTest, PagesOfTheDeadNodeComeFromTheDisks) { expect_pages(kNode3, get_run(kNode4), 3); }

TEST_F(ScriptedCluster, PagesAreLoadedBeforeAResumedJobTouchesThem) {
  constexpr uint64_t kPageCount = 8 * kChunkPageCount;
  options.node.is_cut_cache_enabled = true;
  options.node.min_cached_size = 0;
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 100ms);
  };
  start_cluster();
  run_job({kNode1, kNode4});
  store_pages(kNode4, {first_page, kPageCount}, 1);
  expect_completed(start_cut());
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode4);
  wait_for(cluster_operator->restore({.absent_nodes = {kNode4}}));

  EXPECT_TRUE(wait_until([this] {
    uint64_t resident_count = 0;
    for (const NodeId node : {kNode0, kNode1, kNode2, kNode3}) {
      resident_count += get_space(node).get_resident_count();
    }
    return resident_count == kPageCount;
  }));
  expect_pages(kNode1, {first_page, kPageCount}, 1);
}

}  // namespace
}  // namespace floe::sim
