// Writers that keep rewriting a region on disks of a few MiB.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class TinyDisks : public ScriptedCluster {
 protected:
  TinyDisks() {
    options.node.disk_size = 8 << 20;
    options.world.disk.bytes_per_second = 10'000'000;
  }

  /// Each round rewrites a random third of the pages, and saves a checkpoint.
  void rewrite_region(uint64_t page_count, uint16_t writer_count, uint64_t round_count) {
    start_cluster(page_count);
    Random random(1);
    for (uint64_t round = 0; round < round_count; ++round) {
      for (uint64_t offset = 0; offset < page_count; ++offset) {
        if (round == 0 || random() % 3 == 0) {
          store(static_cast<NodeId>(offset * writer_count / page_count), first_page + offset, round + 1);
        }
      }
      expect_completed(start_cut());
    }
  }
};

TEST_F(TinyDisks, WritersOutlastSparseStripes) {
  rewrite_region(1800, 2, 12);
  EXPECT_GT(get_probe_count("coherence.compaction"), 0);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
}

TEST_F(TinyDisks, FewWritersPreventNoDetach) {
  options.node_count = 48;
  rewrite_region(20000, 4, 4);
  expect_detached(cluster_operator->detach({.nodes = {kNode3}}));
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
}

}  // namespace
}  // namespace floe::sim
