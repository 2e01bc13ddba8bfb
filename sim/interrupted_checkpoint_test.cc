// A checkpoint can expire an earlier cut, so it must not begin after its caller has gone.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using InterruptedCheckpointTest = ScriptedCluster;

TEST_F(InterruptedCheckpointTest, SavesNoCut) {
  start_cluster();
  const CutId cut = expect_completed(start_cut());
  get_fabric().block(kNode1, kNode0);
  const Connection connection = cluster->connect(kNode1);
  const Future<wire::CutReplyT> reply = cluster->call<wire::CutReplyT>(connection, wire::CutRequestT{});
  run_for(100ms);
  cluster->close(connection);
  get_fabric().heal();
  run_for(20s);
  EXPECT_EQ(cluster->get_record().last_cut_id, cut);
}

}  // namespace
}  // namespace floe::sim
