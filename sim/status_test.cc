// What the status and a freeze's report say while nodes are silent or change roles.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using StatusReport = ScriptedCluster;

TEST_F(StatusReport, RepeatedFreezeCountsANodeThatHasJustDied) {
  start_cluster();
  store(kNode0, first_page, 1);
  ASSERT_EQ(wait_for(start_cut(wire::CutKind::kFreeze)).redundancy, 2);
  cluster->cut_power(kNode4);
  cluster->wipe_disk(kNode4);
  EXPECT_EQ(wait_for(start_cut(wire::CutKind::kFreeze)).redundancy, 1);
}

}  // namespace
}  // namespace floe::sim
