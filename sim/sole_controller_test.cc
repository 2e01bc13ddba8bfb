// The disk of the only controller hangs at an alarm, while a third node's join makes the leader replace the ensemble.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class SoleControllerTest : public ScriptedCluster {
 protected:
  void SetUp() override {
    options.node_count = 2;
    options.node.deadline = 15s;
    start_cluster();
    store(kNode1, first_page, 1);
    const NodeId node = cluster->add_node();
    cluster->start(node);
    ASSERT_TRUE(wait_until([&] { return cluster->is_serving(node); }));
  }
  wire::CutReplyT freeze_with_hung_disk() {
    cluster->get_cut_oracle().record_node_loss();
    cluster->get_machine(kNode0).disk.get_options().sync_latency = 1h;
    return wait_for(start_cut(wire::CutKind::kFreeze, true));
  }
};

TEST_F(SoleControllerTest, DiskHangsWhileTheNewEnsembleStarts) {
  run_for(100ms);
  ASSERT_EQ(cluster->get_record().controllers.size(), 1);
  const wire::CutReplyT reply = freeze_with_hung_disk();
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
}

TEST_F(SoleControllerTest, DiskHangsAsTheRecordNamesTheNewEnsemble) {
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().controllers.size() == 3; }));
  const wire::CutReplyT reply = freeze_with_hung_disk();
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
}

}  // namespace
}  // namespace floe::sim
