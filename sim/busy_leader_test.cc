// The leader detaches while requests for cuts overlap.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class BusyLeaderTest : public ScriptedCluster {};

TEST_F(BusyLeaderTest, DetachesWhileCheckpointsOverlap) {
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 1s);
  };
  start_cluster();
  cluster_operator->set_entry_node(kNode3);
  run_job({kNode3});
  std::array checkpoints{start_cut(), start_cut(), start_cut()};
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {kNode0}});
  while (!detach.is_ready()) {
    for (Future<wire::CutReplyT>& checkpoint : checkpoints) {
      expect_completed(std::exchange(checkpoint, wire::CutReplyT()));
      checkpoint = start_cut();
      run_for(20ms);
    }
  }
  expect_detached(std::move(detach));
}

}  // namespace
}  // namespace floe::sim
