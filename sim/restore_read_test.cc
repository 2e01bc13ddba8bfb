// Round trips of reading a space back, counted in virtual time.
#include "base/hash.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using RestoreRead = ScriptedCluster;

TEST_F(RestoreRead, SparselyWrittenRegionStreams) {
  constexpr uint64_t kPageCount = 8192;
  const auto is_written = [](PageIndex page) { return mix_bits(page) % 3 == 0; };
  options.node_count = 12;
  options.world.network.min_delay = 1ms;
  options.world.disk.read_latency = 2500us;
  start_cluster(kPageCount);
  const PageRun pages{first_page, kPageCount};
  for (const PageIndex page : pages.get_pages()) {
    if (is_written(page)) {
      store(kNode1, page, page);
    }
  }
  expect_completed(start_cut());
  for (const NodeId reader : {kNode1, kNode2}) {
    cycle_power();
    const ClientThread thread = make_thread(reader);
    const TimePoint start_time = cluster->get_scheduler().now();
    for (const PageIndex page : pages.get_pages()) {
      ASSERT_EQ(wait_for(cluster->get_machine(reader).mapping.load(thread, page * kPageSize)),
                is_written(page) ? page : 0);
    }
    // One round trip for each of the 3,600 runs would take over 7 s.
    EXPECT_LT(to_seconds(cluster->get_scheduler().now() - start_time), 2) << "node " << to_index(reader);
  }
}

}  // namespace
}  // namespace floe::sim
