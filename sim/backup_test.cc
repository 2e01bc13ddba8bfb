// Backups in orderings that few seeds reach.
#include <gmock/gmock.h>

#include "sim/backup_driver.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class Backups : public ScriptedCluster {
 protected:
  /// Saves a cut in which each node owns `page_count` pages of the value 1.
  void start_with_cut(uint64_t page_count) {
    start_cluster();
    write_pages(page_count, 1);
    expect_completed(start_cut());
  }
  void write_pages(uint64_t page_count, uint64_t value) {
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      store_pages(node, {first_page + to_index(node) * page_count, page_count}, value);
    }
  }
  Future<wire::BackupReplyT> start_backup(NodeId node, uint64_t backup_id = 1) {
    const wire::BackupRequestT request{.backup_id = backup_id, .directory = "/backup"};
    return cluster->call<wire::BackupReplyT>(cluster->connect(node), request);
  }
  void expect_backup_pages(uint64_t page_count, uint64_t value) {
    const wire::RegionT region{.first_page = first_page, .size = options.node_count * page_count * kPageSize};
    const Buffer image = read_backup_region(get_server(), "/backup", region);
    for (size_t offset = 0; offset < image.size(); offset += kPageSize) {
      ASSERT_EQ(*reinterpret_cast<const uint64_t*>(image.data() + offset), value) << offset;
    }
  }
  SimulatedFileServer& get_server() { return cluster->get_file_server(); }
};

TEST_F(Backups, OutlastsTheLeaderAndTheExpiryOfItsCut) {
  start_with_cut(3);
  Future<wire::BackupReplyT> backup = start_backup(kNode1);
  ASSERT_TRUE(wait_until([this] { return !cluster->get_record().exports.empty(); }));
  get_server().hung_nodes = {0, 1, 2, 3, 4};
  cluster->crash(kNode0);
  cluster->start(kNode0);
  cluster->get_cut_oracle().record_node_loss();
  recover();
  for (const uint64_t value : {2, 3, 4}) {
    write_pages(3, value);
    expect_completed(start_cut());
  }
  run_for(10s);
  ASSERT_EQ(find_cut(cluster->get_record(), 1), nullptr);
  get_server().hung_nodes.clear();
  EXPECT_EQ(wait_for(std::move(backup)).cut, 1);
  expect_backup_pages(3, 1);
}

TEST_F(Backups, CompletesWithoutANodeWhoseMountHangsAndKeepsNoLateFile) {
  start_with_cut(3);
  get_server().hung_nodes = {2};
  wait_for(start_backup(kNode1));
  const size_t file_count = get_server().files.size();
  get_server().hung_nodes.clear();
  run_for(1s);
  EXPECT_EQ(get_server().files.size(), file_count);
  expect_backup_pages(3, 1);
}

TEST_F(Backups, NamesANodeThatLacksTheDirectoryAndLeavesNoFile) {
  start_with_cut(3);
  get_server().unmounted_nodes = {2};
  EXPECT_THAT(cluster->run(start_backup(kNode1)).error().message,
              testing::ContainsRegex("on node 2, .* the nodes do not share /backup"));
  run_for(1s);
  EXPECT_TRUE(get_server().files.empty());
  EXPECT_TRUE(cluster->get_record().exports.empty());
}

TEST_F(Backups, RepetitionOfACompletedRequestSucceeds) {
  start_with_cut(1);
  const wire::BackupReplyT reply = wait_for(start_backup(kNode1));
  expect_completed(start_cut());
  EXPECT_EQ(wait_for(start_backup(kNode2)), reply);
  EXPECT_FALSE(cluster->run(start_backup(kNode2, 2)));
}

TEST_F(Backups, StartsNoReadWhileAnAlarmWaitsForAStep) {
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 10s);
  };
  start_with_cut(3);
  run_job({kNode3});
  run_for(1s);
  Future<wire::CutReplyT> alarm = start_cut(wire::CutKind::kFreeze, true);
  run_for(1s);
  Future<wire::BackupReplyT> backup = start_backup(kNode1);
  run_for(3s);
  ASSERT_FALSE(alarm.is_ready());
  EXPECT_EQ(get_server().files.size(), 1);  // The marker.
  expect_completed(std::move(alarm));
  wait_for(std::move(backup));
  expect_backup_pages(3, 1);
}

}  // namespace
}  // namespace floe::sim
