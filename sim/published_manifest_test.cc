// Nodes die with pages that are newer than the last cut, and whose locations are published.
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

class PublishedManifestTest : public OutageTest {
 protected:
  PageIndex get_page(uint64_t chunk, uint64_t index) const {
    return first_page + chunk * kChunkPageCount + 100 + index;
  }
  void write_each_chunk(NodeId node, uint64_t page_count, uint64_t value) {
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      store_pages(node, {get_page(chunk, 0), page_count}, value);
    }
  }
  /// The pages 0, 1 and 2 of each chunk are then 5, 4 and 3: from the second manifest, the first, and the base cut.
  void detach_two_writers() {
    start_with_unsaved_writes({kNode0, kNode3});
    write_each_chunk(NodeId{7}, 3, 3);
    expect_completed(start_cut());
    write_each_chunk(NodeId{7}, 2, 4);
    expect_detached(cluster_operator->detach({.nodes = {NodeId{7}}}));
    write_each_chunk(NodeId{6}, 1, 5);
    expect_detached(cluster_operator->detach({.nodes = {NodeId{6}}}));
    run_for(5s);
  }
};

TEST_F(PublishedManifestTest, TwoIdleHomesDieAfterTwoWritersHaveDetached) {
  detach_two_writers();
  expect_freeze_without({kNode0, kNode3});
  for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
    for (uint64_t index = 0; index < 3; ++index) {
      EXPECT_EQ(load(kWriter, get_page(chunk, index)), 5 - index);
    }
  }
}

TEST_F(PublishedManifestTest, AdopterDiesAfterAChangeOfLeaderInTheDetach) {
  start_with_unsaved_writes({kNode3});
  write_each_chunk(NodeId{7}, 1, 4);
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {NodeId{7}}});
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_reassigning; }));
  cluster->pause(kNode0);
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().leader != kNode0; }));
  cluster->resume(kNode0);
  expect_detached(std::move(detach));
  ASSERT_EQ(get_probe_count("control.reassignment_recovered"), 1);
  run_for(5s);
  expect_freeze_without({kNode3});
  for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
    EXPECT_EQ(load(kWriter, get_page(chunk, 0)), 4);
  }
}

TEST_F(PublishedManifestTest, IdleHomeDiesDuringACompaction) {
  constexpr uint64_t kPageCount = 8 * kChunkPageCount;
  options.node.disk_size = 12 << 20;
  options.node.deadline = 2s;
  options.world.disk.bytes_per_second = 1'000'000;  // The dirty limit is below the size of the region.
  start_cluster(kPageCount);
  cluster_operator->set_entry_node(kWriter);
  store_pages(kWriter, {first_page, kPageCount}, 1);
  expect_completed(start_cut());
  const PageIndex adopted_page = find_page(kNode3);
  store(NodeId{7}, adopted_page, 2);
  expect_detached(cluster_operator->detach({.nodes = {NodeId{7}}, .deadline_seconds = 200}));

  Random random(1);
  const uint64_t compaction_count = get_probe_count("coherence.compaction");
  for (uint64_t count = 0; get_probe_count("coherence.compaction") < compaction_count + 3; ++count) {
    ASSERT_LT(count, 100 * kPageCount);
    if (const PageIndex page = first_page + random() % kPageCount; page != adopted_page) {
      store(kWriter, page, 3 + count);
    }
    ASSERT_FALSE(has_changed_since_base_cut(cluster->get_record(), kNode3));
  }
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode3);
  expect_completed(
      cluster_operator->save_cut({.kind = wire::CutKind::kFreeze, .deadline_seconds = 30, .is_alarm = true}));
  cycle_power();
  EXPECT_EQ(load(kWriter, adopted_page), 2);
}

// Only the stripes of the detached writer have waste.
TEST_F(PublishedManifestTest, IdleHomeDiesDuringACompactionOfPublishedPagesOnFullDisks) {
  constexpr uint64_t kPageCount = 8 * kChunkPageCount;
  options.node.disk_size = 24 << 20;
  options.node.deadline = 5s;
  options.world.disk.bytes_per_second = 1'000'000;
  start_cluster(kPageCount);
  cluster_operator->set_entry_node(kWriter);
  store_pages(kWriter, {first_page, kPageCount}, 1);
  expect_completed(start_cut());
  store_pages(NodeId{7}, {first_page, kPageCount}, 2);
  expect_detached(cluster_operator->detach({.nodes = {NodeId{7}}, .deadline_seconds = 200}));

  for (const NodeId node : list_participants(cluster->get_record())) {
    SimulatedDisk& disk = cluster->get_machine(node).disk;
    disk.get_options().capacity = disk.get_used_bytes() + (2500 << 10);
  }

  // The pages are written once each, so the new stripes have no waste.
  const uint64_t compaction_count = get_probe_count("coherence.compaction");
  const auto has_compacted = [&] { return get_probe_count("coherence.compaction") > compaction_count; };
  uint64_t count = 0;
  for (; count < kPageCount && !has_compacted(); ++count) {
    store(kWriter, first_page + count * 7 % kPageCount, 3);
  }
  ASSERT_TRUE(has_compacted());
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode3);
  expect_completed(
      cluster_operator->save_cut({.kind = wire::CutKind::kFreeze, .deadline_seconds = 30, .is_alarm = true}));
  cycle_power();
  for (uint64_t index = 0; index < kPageCount; ++index) {
    ASSERT_EQ(load(kWriter, first_page + index * 7 % kPageCount), index < count ? 3 : 2);
  }
}

TEST_F(PublishedManifestTest, IdleWriterDiesAtAnAlarm) {
  start_with_unsaved_writes({kWriter});
  ASSERT_TRUE(wait_until([this] { return !has_changed_since_base_cut(cluster->get_record(), kWriter); }));
  cluster_operator->set_entry_node(kNode1);
  expect_freeze_without({kWriter});
}

/// kLeavingWriter holds fragments on slow disks, so it departs long after its flush.
class LeavingWriterTest : public PublishedManifestTest {
 protected:
  static constexpr NodeId kLeavingWriter{6};
  static constexpr NodeId kLaptop{7};
  /// For four round trips, two stripes and one commit.
  static constexpr Duration kPublicationTime = 150ms;

  void SetUp() override {
    battery_nodes = {kLaptop};
    options.world.disk.bytes_per_second = 1'000'000;
    start_with_unsaved_writes({kLeavingWriter, kNode3});
    expect_completed(start_cut());
  }
  void write_and_start_detach() {
    store(kLeavingWriter, get_page(0, 0), 3);
    cluster_operator->detach({.nodes = {kLeavingWriter}}).detach();
  }
  void kill_writer_after_flush(Duration delay = kPublicationTime) {
    ASSERT_TRUE(wait_until([this] { return get_space(kLeavingWriter).get_dirty_budget().get_used() == 0; }));
    run_for(delay);
    ASSERT_FALSE(cluster->has_detached(kLeavingWriter));
    cluster->cut_power(kLeavingWriter);
  }
  void expect_write_saved(const std::vector<NodeId>& dead_nodes) {
    expect_frozen(raise_alarm());
    expect_restored(dead_nodes);
    EXPECT_EQ(load(kWriter, get_page(0, 0)), 3);
  }
};

TEST_F(LeavingWriterTest, DiesJustAfterItsLastWriteAndItsFlush) {
  write_and_start_detach();
  kill_writer_after_flush();
  expect_write_saved({kLeavingWriter});
}

TEST_F(LeavingWriterTest, DiesDuringALongCheckpoint) {
  store_pages(kWriter, {get_page(1, 0), 400}, 4);
  cluster->get_machine(kWriter).network.set_rate(200'000);
  start_cut().detach();
  ASSERT_TRUE(wait_until([this] { return get_stop_level(kLeavingWriter) != StopLevel::kRunning; }));
  write_and_start_detach();
  kill_writer_after_flush(2s);
  cluster->get_machine(kWriter).network.set_rate(0);
  expect_write_saved({kLeavingWriter});
}

// The view change of the laptop stalls until the dead node 3 is dropped.
TEST_F(LeavingWriterTest, DiesWhileTheViewChangeOfAnotherNodeIsOpen) {
  cluster->get_machine(kLeavingWriter).network.set_rate(500'000);
  store_pages(kLeavingWriter, {get_page(1, 0), 100}, 4);
  write_and_start_detach();
  ASSERT_TRUE(wait_until([this] { return !cluster->find_participant(kWriter)->get_directive().closed_nodes.empty(); }));
  cluster_operator->detach({.nodes = {kLaptop}}).detach();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_reassigning; }));
  ASSERT_TRUE(wait_until([this] { return get_stop_level(kNode3) == StopLevel::kAllStopped; }));
  run_for(500us);
  cluster->cut_power(kNode3);
  ASSERT_TRUE(has_changed_since_base_cut(cluster->get_record(), kLeavingWriter));
  kill_writer_after_flush(5s);
  ASSERT_TRUE(cluster->get_record().is_reassigning);
  expect_write_saved({kLeavingWriter, kNode3});
  expect_pages(kWriter, {get_page(1, 0), 100}, 4);
}

TEST_F(PublishedManifestTest, WriteAfterAPublicationMarksTheNodeAgain) {
  start_with_unsaved_writes({});
  ASSERT_TRUE(wait_until([this] { return !has_changed_since_base_cut(cluster->get_record(), kWriter); }));
  store(kWriter, first_page, 3);
  cluster_operator->set_entry_node(kNode1);
  cluster->cut_power(kWriter);
  EXPECT_EQ(wait_for(raise_alarm()).outcome, wire::CutOutcome::kFailed);
  EXPECT_EQ(get_probe_count("control.unchanged_node_dropped"), 0);
}

TEST_F(PublishedManifestTest, ManyPublicationsKeepTheNewestPagesInFewRoots) {
  constexpr uint64_t kRoundCount = 20;
  start_with_unsaved_writes({NodeId{6}, NodeId{7}});
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    const NodeId writer = round % 2 == 0 ? NodeId{6} : NodeId{7};
    store(writer, get_page(0, 0), 10 + round);
    store(writer, get_page(1, round), 10 + round);
    ASSERT_TRUE(wait_until([&] { return !has_changed_since_base_cut(cluster->get_record(), writer); }));
    ASSERT_LT(cluster->get_record().published_roots.size(), kRoundCount / 2);
  }
  expect_freeze_without({NodeId{6}, NodeId{7}});
  EXPECT_EQ(load(kWriter, get_page(0, 0)), 10 + kRoundCount - 1);
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    EXPECT_EQ(load(kWriter, get_page(1, round)), 10 + round);
  }
}

TEST_F(PublishedManifestTest, NextCutReleasesTheManifests) {
  detach_two_writers();
  ASSERT_THAT(cluster->get_record().published_roots, testing::Not(testing::IsEmpty()));
  expect_completed(start_cut());
  EXPECT_THAT(cluster->get_record().published_roots, testing::IsEmpty());
}

}  // namespace
}  // namespace floe::sim
