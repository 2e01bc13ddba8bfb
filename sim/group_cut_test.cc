// What each group keeps of its cuts and its published manifests while other groups save, write and roll back.
#include <gtest/gtest-spi.h>

#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class GroupCutTest : public ScriptedCluster {
 protected:
  GroupCutTest() { options.has_groups = true; }

  /// The region has the name of its group.
  void create_region(const std::string& group) {
    const Connection connection = wait_for(cluster->attach(kNode1, group));
    const wire::OpenRegionRequestT request{.name = group, .size = 16 * kPageSize};
    offsets_[group] = wait_for(cluster->call<wire::RegionT>(connection, request)).first_page * kPageSize;
  }
  void store_word(NodeId node, const std::string& group, PageIndex page, uint64_t value) {
    cluster->get_group_oracle().record_writer(group, node);
    const ClientThread thread{wait_for(cluster->attach(node, group)).client, 1};
    wait_for(cluster->get_machine(node).mapping.store(thread, offsets_.at(group) + page * kPageSize, value));
  }
  uint64_t load_word(const std::string& group, PageIndex page) {
    const ClientThread thread{wait_for(cluster->attach(kNode1, group)).client, 1};
    return wait_for(cluster->get_machine(kNode1).mapping.load(thread, offsets_.at(group) + page * kPageSize));
  }
  CutId save_group(const std::string& group) {
    return expect_completed(cluster_operator->save_cut({.groups = {group}}));
  }
  void crash_and_drop(NodeId node) {
    cluster->crash(node);
    ASSERT_TRUE(wait_until([&] {
      return !is_participant(*find_member(cluster->get_record(), node)) && !cluster->get_record().is_reassigning;
    }));
    run_for(1s);  // For the publication of the record.
  }
  uint64_t read_exported_word(const Connection& connection) {
    const wire::ReadExportRequestT read{.size = kPageSize};
    const auto image = wait_for(cluster->call<wire::WithPayload<wire::AcknowledgementT>>(connection, read));
    return *reinterpret_cast<const uint64_t*>(image.payload.data());
  }
  double get_unsaved_seconds() {
    run_for(2s);  // For the nodes' reports.
    return call<wire::StatusReplyT>(wire::StatusRequestT()).power->unsaved_seconds;
  }

 private:
  std::map<std::string, uint64_t> offsets_;
};

// W721. The restore preempts the laptop's publication, which then starts again beside the rollback.
TEST_F(GroupCutTest, ManifestThatOverlapsARestoreCountsOnlyForTheOtherGroups) {
  battery_nodes = {kNode4};
  options.node.page_return_period = 1h;
  uint64_t overlap_count = 0;
  for (const Duration delay : {0ms, 10ms, 20ms, 40ms, 80ms, 160ms}) {
    SCOPED_TRACE(to_seconds(delay));
    start_cluster();
    create_region("a");
    create_region("b");
    store_word(kNode1, "a", 0, 1);
    expect_completed(start_cut());
    store_word(kNode4, "a", 1, 2);
    store_word(kNode4, "b", 0, 2);
    cluster->get_machine(kNode4).network.set_rate(100'000);
    cluster_operator->detach({.nodes = {kNode4}}).detach();
    ASSERT_TRUE(wait_until([&] { return get_space(kNode4).get_dirty_budget().get_used() == 0; }));
    run_for(delay);
    wait_for(cluster_operator->restore({.groups = {"a"}}));
    ASSERT_TRUE(wait_until([&] { return !has_changed_since_base_cut(cluster->get_record(), kNode4); }));
    crash_and_drop(kNode3);
    EXPECT_EQ(load_word("a", 0), 1);
    EXPECT_EQ(load_word("a", 1), 0);
    EXPECT_EQ(load_word("b", 0), 2);
    overlap_count += get_probe_count("control.manifest_overlapped_rollback");
  }
  EXPECT_GT(overlap_count, 0);
}

// K25. Until the laptop returns, the garbage of every group stays on the disks.
TEST_F(GroupCutTest, SilentWriterOfOneGroupDoesNotStopTheSweeps) {
  battery_nodes = {kNode4};
  start_cluster();
  create_region("a");
  create_region("b");
  expect_completed(start_cut());
  store_word(kNode4, "a", 0, 1);
  cluster->pause(kNode4);
  run_for(10s);
  const uint64_t sweep_count = get_probe_count("control.sweep");
  store_word(kNode2, "b", 0, 1);
  save_group("b");
  const bool has_swept = wait_for_probe("control.sweep", sweep_count + 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_swept), "has_swept");
}

// L728
TEST_F(GroupCutTest, SweepAfterADetachMarksNoWriterOfAnotherGroup) {
  start_cluster();
  create_region("notes");
  create_region("scratch");
  save_group("notes");
  store_word(kNode4, "notes", 0, 2);
  for (const NodeId node : {kNode0, kNode1, kNode2, kNode3}) {
    store_word(node, "scratch", to_index(node), 1);
  }
  expect_detached(cluster_operator->detach({.nodes = {kNode4}}));
  store_word(kNode3, "scratch", 3, 2);
  const uint64_t sweep_count = get_probe_count("control.sweep");
  save_group(kDefaultGroup);
  ASSERT_TRUE(wait_for_probe("control.sweep", sweep_count + 1));
  ASSERT_EQ(list_changed_groups(cluster->get_record(), {kNode3}), GroupScope{"scratch"});

  cluster->crash(kNode3);
  EXPECT_EQ(wait_for(start_cut(wire::CutKind::kFreeze, true)).unsaved_groups, GroupScope{"scratch"});
  cycle_power();
  EXPECT_EQ(load_word("notes", 0), 2);
}

// L728. With periodic checkpoints off, nothing ends the reliance on the old roots.
TEST_F(GroupCutTest, ManyPublicationsMarkNoWriterOfAnotherGroup) {
  start_cluster();
  create_region("notes");
  create_region("scratch");
  expect_completed(start_cut());
  store_word(kNode3, "notes", 0, 1);
  ASSERT_TRUE(wait_until([&] { return !has_changed_since_base_cut(cluster->get_record(), kNode3); }));
  store_word(kNode3, "scratch", 0, 1);
  bool is_marked = false;
  for (uint64_t value = 1; value <= 64 && !is_marked; ++value) {
    store_word(kNode4, "notes", 1, value);
    while (has_changed_since_base_cut(cluster->get_record(), kNode4)) {
      store_word(kNode3, "scratch", 0, value);
      run_for(1s);
    }
    is_marked = has_changed_group(cluster->get_record(), "notes", kNode3);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_marked), "is_marked");
}

// W736
TEST_F(GroupCutTest, UnsavedTimeIsThatOfTheGroupWithTheOldestUnsavedWrite) {
  start_cluster();
  create_region("a");
  create_region("b");
  expect_completed(start_cut());
  run_for(1min);
  EXPECT_EQ(get_unsaved_seconds(), 0);
  store_word(kNode2, "a", 0, 1);
  run_for(20s);
  store_word(kNode2, "b", 0, 1);
  save_group("b");
  EXPECT_NEAR(get_unsaved_seconds(), 22, 2);
  save_group("a");
  EXPECT_EQ(get_unsaved_seconds(), 0);
}

// W736
TEST_F(GroupCutTest, NewLeaderDoesNotPostponeTheCheckpointOfAGroup) {
  options.node.checkpoint_interval = 60s;
  start_cluster();
  cluster_operator->set_entry_node(kNode1);
  create_region("a");
  create_region("b");
  const CutId cut = expect_completed(start_cut());
  const TimePoint cut_time = cluster->get_scheduler().now();
  store_word(kNode2, "a", 0, 1);
  run_for(45s);
  save_group("b");
  expect_detached(cluster_operator->detach({.nodes = {kNode0}}));
  ASSERT_TRUE(wait_until([&] { return get_group(cluster->get_record(), "a").base_cut != cut; }));
  EXPECT_LT(cluster->get_scheduler().now() - cut_time, 65s);
}

// L729
TEST_F(GroupCutTest, AbandonedCutOfAnIdleGroupExpires) {
  options.node.checkpoint_interval = 20s;
  start_cluster();
  create_region("a");
  const CutId restored_cut = save_group("a");
  const CutId abandoned_cut = save_group("a");
  wait_for(cluster_operator->restore({.cut = restored_cut, .groups = {"a"}}));
  ASSERT_TRUE(wait_until([&] { return find_cut(cluster->get_record(), abandoned_cut) == nullptr; }));
  const CutId last_cut = get_group(cluster->get_record(), "a").base_cut;
  run_for(1min);
  EXPECT_EQ(get_group(cluster->get_record(), "a").base_cut, last_cut);
}

// H738
TEST_F(GroupCutTest, SavesFitAfterARollbackOfTheDefaultGroup) {
  start_cluster();
  create_region("a");
  expect_completed(start_cut());
  wait_for(cluster_operator->restore({.groups = {kDefaultGroup}}));
  const wire::CheckSavesRequestT request{.state_size = kPageSize, .region_size = 4 * kPageSize, .rank_count = 1};
  const Result<> result = cluster->run(cluster_operator->call(request), 1min);
  EXPECT_TRUE(result) << result.error().message;
}

// W722
TEST_F(GroupCutTest, ExportOfARegionThatIsReplacedBeforeItsStopPointStartsAgain) {
  start_cluster();
  create_region("a");
  create_region("b");
  store_word(kNode2, "a", 0, 1);
  save_group("a");
  const Connection client = wait_for(cluster->attach(kNode1, "a"));
  wait_for(cluster->call(client, wire::DeleteRegionRequestT{.name = "a"}));
  create_region("a");
  store_word(kNode2, "a", 0, 2);
  store_word(kNode2, "b", 0, 1);
  set_sync_latency(1s);
  Future<wire::CutReplyT> checkpoint = cluster_operator->save_cut({.groups = {"b"}});
  ASSERT_TRUE(wait_until([&] { return cluster->get_record().preparing_cut != kNoCut; }));
  run_for(200ms);
  const Connection connection = cluster->connect(kNode1);
  auto opening = cluster->call<wire::OpenExportReplyT>(connection, wire::OpenExportRequestT{.region = "a"});
  run_for(10ms);
  wait_for(cluster_operator->restore({.groups = {"a"}}));
  wait_for(std::move(opening));
  EXPECT_EQ(read_exported_word(connection), 1);
  EXPECT_EQ(get_probe_count("control.export_region_replaced"), 1);
}

// W960
TEST_F(GroupCutTest, ExportOfARegionThatIsCreatedAgainBeforeItsStopPointStartsAgain) {
  start_cluster();
  create_region("a");
  create_region("b");
  store_word(kNode2, "a", 0, 1);
  for (PageIndex page = 0; page < 16; ++page) {
    store_word(kNode3, "b", page, 1);
  }
  cluster->get_machine(kNode3).network.set_rate(50'000);
  const Connection client = wait_for(cluster->attach(kNode1, "a"));
  set_sync_latency(1s);
  Future<> deletion = cluster->call(client, wire::DeleteRegionRequestT{.name = "a"});
  run_for(10ms);
  Future<wire::CutReplyT> checkpoint = cluster_operator->save_cut({.groups = {"b"}});
  ASSERT_TRUE(wait_until([&] { return cluster->get_record().preparing_cut != kNoCut; }));
  run_for(200ms);
  ASSERT_NE(find_region(cluster->get_record().regions, "a"), nullptr);
  const Connection connection = cluster->connect(kNode1);
  auto opening = cluster->call<wire::OpenExportReplyT>(connection, wire::OpenExportRequestT{.region = "a"});
  set_sync_latency(1ms);
  wait_for(std::move(deletion));
  create_region("a");
  store_word(kNode2, "a", 0, 2);
  ASSERT_FALSE(checkpoint.is_ready());
  wait_for(std::move(opening));
  EXPECT_EQ(read_exported_word(connection), 2);
  EXPECT_EQ(get_probe_count("control.export_region_replaced"), 1);
}

}  // namespace
}  // namespace floe::sim
