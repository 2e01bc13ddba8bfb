// Backups in orderings that few seeds reach.
#include <gmock/gmock.h>

#include "leader/restore/backup_load.h"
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

TEST_F(Backups, FailsIfAFinishedFileVanishes) {
  start_with_cut(3);
  get_server().hung_nodes = {2};
  Future<wire::BackupReplyT> backup = start_backup(kNode1);
  run_for(1s);
  const std::string path = get_server().files.extract(get_server().files.begin()).key();
  EXPECT_THAT(cluster->run(std::move(backup)).error().message, testing::HasSubstr(path));
}

// The restore would take the group's previous base cut instead of the loaded one.
TEST(LoadedCut, IsRefusedWhileAGroupRollsBack) {
  ClusterRecord record;
  record.generation = 1;
  record.mode = wire::Mode::kRunning;
  record.is_rolling_back = true;
  LoadedCut cut{.parts = std::vector<wire::StoredCutT>(1), .generation = 1};
  cut.parts.front().root = std::make_unique<wire::BlobT>();
  EXPECT_TRUE(add_loaded_cut(record, cut).has_error(ErrorCode::kConflict));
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

// With all reads open at once, each timed out in the disks' queues and was repeated. A fragment still takes over 2 s,
// so the store also reads the parity.
TEST_F(Backups, DoesNotCongestDisksThatHaveBecomeFarSlowerThanTheirStripes) {
  constexpr uint64_t kPageCount = 1400;
  constexpr uint64_t kDiskRate = 400'000;
  options.world.disk.bytes_per_second = options.world.network.bytes_per_second = 1'000'000'000;
  start_with_cut(kPageCount);
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    cluster->get_machine(node).disk.get_options().bytes_per_second = kDiskRate;
  }
  EXPECT_TRUE(cluster->run(start_backup(kNode1), from_seconds(4.0 * kPageCount * kPageSize / kDiskRate)));
}

/// Continues with a new, empty cluster, which has no oracles.
class BackupRestores : public Backups {
 protected:
  void SetUp() override {
    start_with_cut(40);
    wait_for(start_backup(kNode1));
    const SimulatedFileServer server = get_server();
    cluster_operator.reset();
    cluster.reset();
    target.emplace(options).get_file_server() = server;
    target->start_all();
    ASSERT_TRUE(target->wait_until_running());
  }
  Future<wire::RestoreReplyT> start_restore() {
    return target->call<wire::RestoreReplyT>(kNode0, wire::RestoreBackupRequestT{.directory = "/backup"});
  }
  Scheduler& get_scheduler() { return target->get_world().scheduler; }

  std::optional<SimulatedCluster> target;
};

TEST_F(BackupRestores, CheckpointsSweepNoLoadedStripe) {
  target->get_file_server().hung_nodes = {4};  // Its file is loaded 5 s after the others.
  Future<wire::RestoreReplyT> restore = start_restore();
  for (int count = 0; count < 4; ++count) {
    get_scheduler().run_for(1s);
    EXPECT_EQ(target->run(target->call<wire::CutReplyT>(kNode1, wire::CutRequestT{}))->outcome,
              wire::CutOutcome::kCompleted);
  }
  EXPECT_TRUE(target->run(std::move(restore), 4s));
}

TEST_F(BackupRestores, RegionThatIsCreatedJustBeforeTheCommitSurvives) {
  target->get_file_server().max_latency = 0s;
  const uint64_t load_count = get_probe_counts().at("backup.loaded");
  const wire::RestoreBackupRequestT request{.directory = "/backup"};
  Future<wire::RestoreReplyT> restore = target->call<wire::RestoreReplyT>(kNode4, request);
  ASSERT_TRUE(get_scheduler().run_until([&] { return get_probe_counts().at("backup.loaded") > load_count; }, 1min));
  target->pause(kNode4);  // The leader waits for its confirmation of the request.
  target->call<wire::RegionT>(kNode0, wire::OpenRegionRequestT{.name = "new", .size = 1}).detach();
  ASSERT_TRUE(get_scheduler().run_until([&] { return !target->get_replica(kNode0).get_record().regions.empty(); }, 1s));
  target->resume(kNode4);
  EXPECT_THAT(target->run(std::move(restore)).error().message, testing::HasSubstr("has region \"new\""));
  EXPECT_EQ(target->wait_until_running()->regions.at(0)->name, "new");
}

}  // namespace
}  // namespace floe::sim
