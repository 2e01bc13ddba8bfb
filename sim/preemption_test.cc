// A freeze does not wait for an operation of a lower priority.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using Preemption = ScriptedCluster;

TEST_F(Preemption, FreezePreemptsADeletionThatWaitsForASilentLaptop) {
  constexpr NodeId kLaptop{5};
  options.node_count = 6;
  battery_nodes = {kLaptop};
  start_cluster();
  store(kNode1, first_page, 1);
  call<wire::RegionT>(wire::OpenRegionRequestT{.name = "other", .size = kPageSize});
  cluster->pause(kLaptop);
  run_for(3s);
  Future<> deletion = cluster_operator->call(wire::DeleteRegionRequestT{.name = "other"});
  ASSERT_TRUE(wait_until([this] { return get_stop_level(kNode1) == StopLevel::kAllStopped; }));
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  EXPECT_FALSE(deletion.is_ready());

  cluster->resume(kLaptop);
  wait_for(cluster_operator->thaw());
  wait_for(std::move(deletion));
  EXPECT_EQ(cluster->get_record().regions.size(), 1);
}

}  // namespace
}  // namespace floe::sim
