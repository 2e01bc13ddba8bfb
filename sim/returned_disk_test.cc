// Two nodes rejoin after they were left out, and a third dies before the migration to their disks has ended.
#include "sim/outage_fixture.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

class ReturnedDisks : public OutageTest {
 protected:
  static constexpr uint64_t kPageCount = 16384;
  static constexpr NodeId kIdleNode{7};

  ReturnedDisks() {
    options.node_count = 10;
    options.node.node_timeout = 3s;
    options.node.deadline = 40s;
    options.world.disk.bytes_per_second = 500'000;
  }

  /// The late nodes miss a power-on.
  void start_without_late_nodes() {
    start_cluster(kPageCount);
    store_pages(kNode0, {first_page, kPageCount}, 1);
    expect_completed(start_cut());
    cluster->get_cut_oracle().record_node_loss();
    cluster->cut_all_power();
    for (const NodeId node : subtract_nodes(cluster->get_world().get_node_ids(), late_nodes_)) {
      cluster->start(node);
    }
    ASSERT_TRUE(cluster->wait_until_running());
  }
  void rejoin_late_nodes() {
    for (const NodeId node : late_nodes_) {
      cluster->start(node);
    }
    ASSERT_TRUE(wait_until([this] { return list_participants(cluster->get_record()).size() == options.node_count; }));
    run_for(2s);
    ASSERT_EQ(get_redundancy(*cluster->get_record().placement), 0);
  }
  int get_status_redundancy() { return call<wire::StatusReplyT>(wire::StatusRequestT{}).cut_health->redundancy; }
  bool is_idle_node_dropped() { return !contains_node(list_participants(cluster->get_record()), kIdleNode); }

  const std::vector<NodeId> late_nodes_ = {NodeId{8}, NodeId{9}};
};

TEST_F(ReturnedDisks, AlarmCompletesAfterAnIdleNodeDies) {
  start_without_late_nodes();
  rejoin_late_nodes();
  EXPECT_EQ(get_status_redundancy(), 2);
  store_pages(kWriter, {first_page, 64}, 2);
  cluster->cut_power(kIdleNode);
  expect_frozen(raise_alarm());
  cluster->cut_all_power();
  for (const NodeId node : subtract_nodes(cluster->get_world().get_node_ids(), {kIdleNode})) {
    cluster->start(node);
  }
  ASSERT_TRUE(cluster->wait_until_running());
  expect_pages(kNode1, {first_page, 64}, 2);
  expect_pages(kNode1, {first_page + 64, kPageCount - 64}, 1);
  EXPECT_GT(get_probe_count("control.returned_disks_intact"), 0);
}

TEST_F(ReturnedDisks, RebuildEndsAfterAnIdleNodeDies) {
  start_without_late_nodes();
  rejoin_late_nodes();
  cluster->cut_power(kIdleNode);
  ASSERT_TRUE(wait_until([this] { return is_idle_node_dropped(); }));
  ASSERT_TRUE(cluster->get_scheduler().run_until(
      [this] { return !has_pending_migration(*cluster->get_record().placement); }, 10min));
  EXPECT_EQ(call<wire::VerifyReplyT>(wire::VerifyRequestT{}).redundancy, 2);
}

TEST_F(ReturnedDisks, JobIsRolledBackAfterItsHostDies) {
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 100ms);
  };
  start_without_late_nodes();
  run_job({kNode1, kIdleNode});
  expect_completed(start_cut());
  rejoin_late_nodes();
  const Generation generation = cluster->get_record().generation;
  cluster->cut_power(kIdleNode);
  ASSERT_TRUE(wait_until([&] { return cluster->get_record().generation > generation || is_idle_node_dropped(); }));
  ASSERT_TRUE(cluster->wait_until_running());
  expect_pages(kNode1, {first_page, 64}, 1);
}

TEST_F(ReturnedDisks, DisksWithoutTheirFragmentsStillCountAsLost) {
  start_without_late_nodes();
  for (const NodeId node : late_nodes_) {
    SimulatedDisk& disk = cluster->get_machine(node).disk;
    for (const FileInfo& file : disk.get_files()) {
      if (file.name.ends_with(".data") || file.name.ends_with(".index")) {
        disk.truncate(file.name, 0);
      }
    }
  }
  rejoin_late_nodes();
  EXPECT_EQ(get_status_redundancy(), 0);
  cluster->cut_power(kIdleNode);
  run_for(30s);
  EXPECT_GT(get_probe_count("control.returned_disks_incomplete"), 0);
  EXPECT_FALSE(is_idle_node_dropped());
}

}  // namespace
}  // namespace floe::sim
