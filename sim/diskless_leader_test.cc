// The only node with memory has a faulty disk, and all other nodes restart.
#include <gmock/gmock.h>

#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

enum class WriterFault : uint8_t { kHang, kErrors, kFull };

/// The parameters are the fault, the number of nodes, and the writer.
class DisklessLeader : public ScriptedCluster,
                       public testing::WithParamInterface<std::tuple<WriterFault, std::pair<int, NodeId>>> {
 protected:
  void SetUp() override {
    options.node_count = std::get<1>(GetParam()).first;
    options.node.deadline = 45s;
    start_cluster();
    cluster->get_cut_oracle().record_node_loss();
    store(writer, first_page, 1);
    expect_completed(start_cut());
    run_for(1s);
    store(writer, first_page, 2);
    cluster_operator->set_entry_node(writer);
    DiskOptions& disk = cluster->get_machine(writer).disk.get_options();
    switch (std::get<0>(GetParam())) {
      case WriterFault::kHang:
        disk.sync_latency = 1h;
        break;
      case WriterFault::kErrors:
        disk.write_failure_probability = disk.sync_failure_probability = 1;
        break;
      case WriterFault::kFull:
        disk.capacity = 0;
        break;
    }
  }
  void restart_others() {
    for (const NodeId node : subtract_nodes(cluster->get_world().get_node_ids(), {writer})) {
      cluster->cut_power(node);
      cluster->start(node);
    }
  }
  void expect_write_saved() {
    expect_completed(start_cut(wire::CutKind::kFreeze, true));
    const bool is_sole_controller = options.node_count == 2 && writer == kNode0;  // It remains the leader.
    EXPECT_EQ(get_probe_count("control.formation_without_disk") == 0, is_sole_controller);
    cluster->cut_all_power();
    cluster->get_machine(writer).disk.get_options() = options.world.disk;
    recover();
    EXPECT_EQ(load(kNode0, first_page), 2);
  }
  void expect_no_restore_advice(Duration duration) {
    for (Duration time = 0s; time < duration; time += 500ms) {
      run_for(500ms);
      const auto status = cluster->run(cluster->call<wire::StatusReplyT>(writer, wire::StatusRequestT{}));
      ASSERT_THAT(status ? status->reason : "", testing::Not(testing::HasSubstr("floe restore")));
    }
  }

  const NodeId writer = std::get<1>(GetParam()).second;
};
INSTANTIATE_TEST_SUITE_P(, DisklessLeader,
                         testing::Combine(testing::Values(WriterFault::kHang, WriterFault::kErrors, WriterFault::kFull),
                                          testing::Values(std::pair(2, kNode0), std::pair(2, kNode1),
                                                          std::pair(3, kNode0), std::pair(4, kNode3),
                                                          std::pair(7, kNode1))));

TEST_P(DisklessLeader, AlarmSavesTheWrite) {
  restart_others();
  expect_write_saved();
}

TEST_P(DisklessLeader, WriterThatReturnsTakesOverAndNoStatusAdvisesARestore) {
  if (options.node_count == 2) {
    restart_others();  // One node of two forms no ensemble by itself.
  } else {
    cluster->pause(writer);
    restart_others();
    ASSERT_TRUE(wait_for_probe("control.formation"));
    cluster->resume(writer);
    run_for(500ms);  // Until its first report, it is named as a silent writer.
  }
  expect_no_restore_advice(60s);
  EXPECT_TRUE(contains_node(cluster->get_record().controllers, cluster->get_record().leader));
  expect_write_saved();
}

}  // namespace
}  // namespace floe::sim
