// The start-up probe of a link whose round trip is longer than its short transfers.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using LinkLatency = ScriptedCluster;

TEST_F(LinkLatency, DoesNotLimitTheProbedRate) {
  options.node_count = 8;
  options.world.network.min_delay = 60ms;
  start_cluster();

  // A probe that ended at 256 KiB would measure about 2 MB/s in one round trip.
  EXPECT_GT(cluster->find_participant(kNode2)->get_store().get_shared_drain_rate(), 5e6);
}

}  // namespace
}  // namespace floe::sim
