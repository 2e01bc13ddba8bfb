// Damage that a node has found counts until it is repaired, whatever happens to the members meanwhile.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "control/disk_state.h"
#include "sim/env/sampling.h"
#include "sim/scripted_cluster.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

enum class Damage : uint8_t { kCorruptBlocks, kOldDisk };
enum class Event : uint8_t { kDetach, kDetachOfDamagedNode, kDrop, kRestart, kLeaderRestart, kPowerCycle, kJoin };

class KnownDamage : public ScriptedCluster {
 protected:
  static constexpr NodeId kDamagedNode = kNode2;
  static constexpr uint64_t kPageCount = 600;

  void save_pages() {
    start_cluster(kPageCount);
    cluster_operator->set_entry_node(kNode1);
    cluster->get_cut_oracle().record_node_loss();
    expect_completed(start_cut());
    old_disk_ = get_damaged_disk().take_snapshot();
    store_pages(kNode1, {first_page, kPageCount}, 1);
    expect_completed(start_cut());
    run_for(10s);
  }

  /// The disk then has room for seals, and for no repair.
  void damage_disk(Damage damage) {
    SimulatedDisk& disk = get_damaged_disk();
    if (damage == Damage::kOldDisk) {
      cluster->cut_all_power();
      disk.restore_snapshot(old_disk_);
    }
    for (const FileInfo& file : disk.get_files()) {
      for (uint64_t offset = kPageSize - 1; file.name.ends_with(".data") && offset < file.size; offset += kPageSize) {
        disk.corrupt(file.name, offset);
      }
    }
    disk.get_options().capacity = disk.get_used_bytes() + (64 << 10);
    if (damage == Damage::kOldDisk) {
      power_on();
    } else {
      measure_redundancy();
    }
    run_for(2s);
  }

  void apply_event(Event event) {
    const NodeId last_node = list_active_nodes(cluster->get_record()).back();
    if (event == Event::kDetach || event == Event::kDetachOfDamagedNode) {
      cluster_operator->detach({.nodes = {event == Event::kDetach ? last_node : kDamagedNode}}).detach();
    } else if (event == Event::kDrop) {
      if (get_redundancy(*cluster->get_record().placement) == 2) {
        cluster->cut_power(last_node);
        wait_until([&] { return !is_participant(*find_member(cluster->get_record(), last_node)); });
        dropped_nodes.push_back(last_node);
      }
    } else if (event == Event::kPowerCycle) {
      cluster->cut_all_power();
      power_on();
    } else if (event == Event::kJoin) {
      cluster_operator->join(false, false);
    } else if (const NodeId node = event == Event::kRestart ? kDamagedNode : cluster->get_record().leader;
               cluster->is_running(node)) {
      cluster->crash(node);
      cluster->start(node);
      run_for(10s);
    }
  }

  void power_on() {
    for (const NodeId node : subtract_nodes(cluster_operator->list_installed_nodes(), dropped_nodes)) {
      cluster->start(node);
    }
    const Generation generation = cluster->get_record().generation;
    ASSERT_TRUE(wait_until([&] {
      return cluster->get_record().generation > generation && cluster->get_record().mode == wire::Mode::kRunning;
    }));
    run_for(1s);
  }

  /// Reads every fragment of the last cut, which also tells each holder of its damage.
  int measure_redundancy() { return static_cast<int>(call<wire::VerifyReplyT>(wire::VerifyRequestT{}).redundancy); }
  int get_reported_redundancy() { return call<wire::StatusReplyT>(wire::StatusRequestT{}).cut_health->redundancy; }
  void expect_no_overstated_redundancy() {
    const int status_redundancy = get_reported_redundancy();
    const wire::CutReplyT cut = wait_for(start_cut(wire::CutKind::kFreeze, true));
    ASSERT_EQ(cut.outcome, wire::CutOutcome::kCompleted) << cut.reason;
    const int redundancy = measure_redundancy();
    EXPECT_LE(status_redundancy, redundancy);
    EXPECT_LE(cut.redundancy, redundancy);
  }
  void expect_repair() {
    get_damaged_disk().get_options().capacity = DiskOptions().capacity;
    run_for(2min);
    EXPECT_THAT(list_unreliable_disks(cluster->get_record()), testing::IsEmpty());
    EXPECT_EQ(get_reported_redundancy(), 2);
    EXPECT_EQ(measure_redundancy(), 2);
  }
  SimulatedDisk& get_damaged_disk() { return cluster->get_machine(kDamagedNode).disk; }

  std::vector<NodeId> dropped_nodes;

 private:
  SimulatedDisk::Snapshot old_disk_;
};

class KnownDamageDraw : public KnownDamage, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, KnownDamageDraw, testing::Range<uint64_t>(1, 41));

TEST_P(KnownDamageDraw, ReportedRedundancyIsAtMostTheTrueOne) {
  Random random(GetParam());
  options.world.seed = GetParam();
  options.node_count = draw_one_of<size_t>(random, {7, 8, 12});
  save_pages();
  damage_disk(draw_one_of(random, {Damage::kCorruptBlocks, Damage::kOldDisk}));
  for (uint64_t count = 1 + draw_below(random, 3); count > 0; --count) {
    const uint64_t event = draw_below(random, static_cast<uint64_t>(Event::kJoin) + 1);
    spdlog::info("sim: applying event {}", event);
    apply_event(static_cast<Event>(event));
    run_for(draw_one_of<Duration>(random, {20ms, 1s, 20s}));
  }
  expect_no_overstated_redundancy();
  wait_for(cluster_operator->thaw());
  expect_repair();
  expect_pages(kNode1, {first_page, kPageCount}, 1);
}

// A scrub reads only the fragments that the index has.
TEST_F(KnownDamage, MissingFragmentsCountAfterARestart) {
  save_pages();
  damage_disk(Damage::kOldDisk);
  apply_event(Event::kRestart);
  for (int second = 0; second < 20; ++second) {
    ASSERT_EQ(get_reported_redundancy(), 1);
    run_for(1s);
  }
  expect_repair();
}

TEST_F(KnownDamage, PowerOnDuringAMigrationFindsAnOldDisk) {
  options.node_count = 6;
  save_pages();
  DiskOptions& options = cluster->get_machine(kNode3).disk.get_options();
  options.capacity = cluster->get_machine(kNode3).disk.get_used_bytes() + (64 << 10);
  options.sync_latency = 500ms;
  cluster->cut_power(NodeId{5});
  ASSERT_TRUE(wait_until([this] { return has_pending_migration(*cluster->get_record().placement); }));
  run_for(2s);  // The nodes seal the drop.
  dropped_nodes = {NodeId{5}};
  damage_disk(Damage::kOldDisk);
  ASSERT_TRUE(has_pending_migration(*cluster->get_record().placement));
  EXPECT_THAT(list_unreliable_disks(cluster->get_record()), testing::ElementsAre(kDamagedNode));
}

TEST_F(KnownDamage, RestartedNodeOfAFrozenClusterReportsItsDamage) {
  save_pages();
  expect_completed(start_cut(wire::CutKind::kFreeze));
  apply_event(Event::kRestart);
  damage_disk(Damage::kCorruptBlocks);
  EXPECT_EQ(get_reported_redundancy(), 1);
  apply_event(Event::kPowerCycle);
  EXPECT_EQ(get_reported_redundancy(), 1);
  expect_repair();
}

TEST_F(KnownDamage, FieldsOfEarlierReleasesBecomeDiskStates) {
  save_pages();
  ClusterRecord record = cluster->get_record();
  record.members[0]->legacy_is_disk_excluded = true;
  record.members[1]->legacy_has_failed_disk = true;
  record.members[2]->legacy_damage_reporter_process_id = 7;
  record.cuts.back()->legacy_damaged_disk_count = 1;
  ClusterRecord without_disk_ids = record;
  record.cuts.back()->legacy_damaged_disk_ids = {record.members[3]->disk_id};
  upgrade_disk_states(record);
  upgrade_disk_states(without_disk_ids);
  EXPECT_THAT(list_members(record, is_disk_excluded), testing::ElementsAre(kNode0));
  EXPECT_THAT(list_members(record, has_failed_disk), testing::ElementsAre(kNode1));
  EXPECT_THAT(list_members(record, is_disk_suspect), testing::ElementsAre(kNode2, kNode3));
  EXPECT_EQ(list_members(without_disk_ids, is_disk_suspect).size(), options.node_count);

  for (const auto& member : record.members) {
    member->disk_suspect_version = 0;
  }
  upgrade_disk_states(record);
  EXPECT_THAT(list_members(record, is_disk_suspect), testing::IsEmpty());
}

}  // namespace
}  // namespace floe::sim
