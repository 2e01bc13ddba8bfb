// A leader that has restarted gives way to a node that still has the generation's memory.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class MemorylessLeader : public ScriptedCluster {
 protected:
  /// All other nodes restart and form an ensemble while `writer` is paused with an unsaved write.
  void restart_others(NodeId writer) {
    start_cluster();
    cluster->get_cut_oracle().record_node_loss();
    store(writer, first_page, 1);
    expect_completed(start_cut());
    run_for(1s);
    store(writer, first_page, 2);
    cluster->pause(writer);
    for (uint32_t index = 0; index < options.node_count; ++index) {
      if (const auto node = static_cast<NodeId>(index); node != writer) {
        cluster->cut_power(node);
        cluster->start(node);
      }
    }
    ASSERT_TRUE(wait_for_probe("control.formation"));
  }
  void restart_others_and_resume(NodeId writer) {
    restart_others(writer);
    run_for(10s);
    cluster->resume(writer);
  }
};

TEST_F(MemorylessLeader, WriterThatReturnsKeepsItsUnsavedWrite) {
  for (const auto& [node_count, writer] : {std::pair(3, kNode2), std::pair(4, kNode0), std::pair(7, kNode1)}) {
    SCOPED_TRACE(node_count);
    options.node_count = node_count;
    restart_others_and_resume(writer);
    run_for(30s);
    expect_completed(start_cut(wire::CutKind::kFreeze, true));
    cycle_power();
    EXPECT_EQ(load(kNode0, first_page), 2);
  }
}

// The state `restoring` is reported as safe.
TEST_F(MemorylessLeader, FirstStatusNamesASilentWriter) {
  restart_others(kNode4);
  run_for(100ms);
  const auto status = call<wire::StatusReplyT>(wire::StatusRequestT{});
  EXPECT_EQ(status.state, wire::ClusterState::kDegraded) << status.reason;
  EXPECT_TRUE(status.reason.starts_with("waiting for node 4,")) << status.reason;
}

}  // namespace
}  // namespace floe::sim
