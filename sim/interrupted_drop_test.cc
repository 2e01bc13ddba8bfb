// A restore that begins before a drop has been published.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using InterruptedDrop = ScriptedCluster;

TEST_F(InterruptedDrop, RestoreCountsOnAJustReadmittedNode) {
  start_cluster();
  store(kNode1, first_page, 1);
  const CutId cut = expect_completed(start_cut());
  run_for(5s);
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode2);
  cluster->start(kNode2);
  ASSERT_TRUE(wait_until([&] { return !cluster->get_record().dropping_nodes.empty(); }));
  ASSERT_TRUE(wait_until([&] { return cluster->get_record().dropping_nodes.empty(); }));
  set_sync_latency(300ms);  // Delays the publication of the readmission.

  const Result<wire::RestoreReplyT> reply = cluster->run(cluster_operator->restore(), 2min);

  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(reply->cut, cut);
  EXPECT_EQ(get_probe_count("control.restarted_node_readmitted"), 0);
  EXPECT_EQ(load(kNode2, first_page), 1);
}

}  // namespace
}  // namespace floe::sim
