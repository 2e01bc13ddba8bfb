// Consecutive nodes without rack names fail together, after the holder sets have changed.
#include <gtest/gtest-spi.h>

#include "sim/outage_fixture.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

class UnnamedRackTest : public OutageTest {
 protected:
  UnnamedRackTest() { options.node_count = 24; }

  size_t count_holders() {
    size_t holder_count = 0;
    for (const std::vector<NodeId>& set : list_writable_sets(*cluster->get_record().placement)) {
      holder_count += set.size();
    }
    return holder_count;
  }
  bool wait_for_migration(size_t holder_count) {
    return wait_until(
        [&] { return count_holders() == holder_count && !has_pending_migration(*cluster->get_record().placement); });
  }
  std::string get_exposed_rack() { return call<wire::StatusReplyT>(wire::StatusRequestT{}).exposed_rack; }
  void cut_rack_power(size_t first_index) {
    cluster->get_cut_oracle().record_node_loss();
    for (size_t index = first_index; index < first_index + 3; ++index) {
      cluster->cut_power(to_node_id(index));
    }
  }
};

/// The parameter is the first of the three nodes that die.
class RejoinedRackTest : public UnnamedRackTest, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(, RejoinedRackTest, testing::Values(9, 16));

TEST_P(RejoinedRackTest, FreezeCompletesAfterEarlierNodesWereDroppedAndReturned) {
  start_with_unsaved_writes({});
  const std::vector dropped_nodes{kNode3, kNode4, NodeId{5}};
  for (const NodeId node : dropped_nodes) {
    cluster->cut_power(node);
  }
  ASSERT_TRUE(wait_for_migration(21));
  for (const NodeId node : dropped_nodes) {
    cluster->start(node);
  }
  ASSERT_TRUE(wait_for_migration(24));
  run_for(10s);
  EXPECT_EQ(get_exposed_rack(), "");
  cut_rack_power(GetParam());
  expect_frozen(raise_alarm());
  expect_restored({});
}

/// The parameter gives the racks names.
class CrowdedGrowthTest : public UnnamedRackTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr uint64_t kPageCount = kChunkCount * kChunkPageCount;

  /// Pins cuts of 21 nodes until a disk is 60% full, and then adds three nodes.
  void fill_disks_and_grow() {
    options.node_count = 21;
    options.node.disk_size = 24 << 20;
    start_cluster();
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      set_rack(node);
    }
    expect_completed(start_cut(wire::CutKind::kFreeze));
    cycle_power();
    const auto get_used_bytes = [this] {
      return call<wire::StatusReplyT>(wire::StatusRequestT{}).nodes.front()->disk_used_bytes;
    };
    for (uint64_t value = 1; get_used_bytes() < options.node.disk_size / 10 * 6; ++value) {
      store_pages(kWriter, {first_page, kPageCount}, value);
      pinned_cuts.push_back(expect_completed(start_cut()));
      call<Ok>(wire::PinCutRequestT{.cut = pinned_cuts.back(), .is_pinned = true});
    }
    for (int index = 0; index < 3; ++index) {
      const NodeId node = cluster->add_node();
      set_rack(node);
      cluster->start(node);
    }
  }
  void set_rack(NodeId node) {
    cluster->get_node_options(node).rack = GetParam() ? std::to_string(to_index(node) / 3) : "";
  }

  std::vector<CutId> pinned_cuts;
};

INSTANTIATE_TEST_SUITE_P(, CrowdedGrowthTest, testing::Bool());

TEST_P(CrowdedGrowthTest, SetShrinksOnlyOnceItsMembersHaveRoom) {
  fill_disks_and_grow();
  ASSERT_TRUE(wait_for_migration(24));
  run_for(30s);
  ASSERT_FALSE(has_pending_migration(*cluster->get_record().placement));
  EXPECT_NE(get_exposed_rack(), "");
  for (const CutId cut : pinned_cuts) {
    call<Ok>(wire::PinCutRequestT{.cut = cut, .is_pinned = false});
  }
  store_pages(kWriter, {first_page, kPageCount}, 9);
  for (int index = 0; index < 5; ++index) {
    expect_completed(start_cut());
    run_for(30s);
  }
  EXPECT_EQ(get_exposed_rack(), "");
}

TEST_F(UnnamedRackTest, PreviousCutExpiresToMakeRoomForAShrinkingSet) {
  constexpr uint64_t kPageCount = kChunkCount * kChunkPageCount;
  options.node_count = 23;
  options.node.disk_size = kPageCount * kPageSize * 5 / options.node_count;  // A cut fills a quarter.
  start_cluster();
  for (const uint64_t value : {1, 2}) {
    store_pages(kWriter, {first_page, kPageCount}, value);
    expect_completed(start_cut());
  }
  run_for(10s);
  ASSERT_EQ(cluster->get_record().cuts.size(), 2);
  cluster->start(cluster->add_node());
  ASSERT_TRUE(wait_for_migration(24));
  run_for(1min);
  EXPECT_EQ(get_exposed_rack(), "");
}

// An expected failure, for L1: the stripes that 23 nodes stored have three fragments in a rack until they have moved.
TEST_F(UnnamedRackTest, FreezeCompletesDuringTheMigrationAfterGrowth) {
  constexpr uint64_t kPageCount = kChunkCount * kChunkPageCount;
  options.node_count = 23;
  options.node.deadline = 30s;
  options.world.disk.bytes_per_second = 250'000;
  start_cluster();
  store_pages(kWriter, {first_page, kPageCount}, 1);
  expect_completed(start_cut());
  cluster->start(cluster->add_node());
  ASSERT_TRUE(wait_until([&] { return count_holders() == 24 && cluster->get_record().homes.size() == 24; }));
  store(kWriter, first_page, 2);
  ASSERT_THAT(get_exposed_rack(), testing::StartsWith("(nodes "));
  cut_rack_power(9);
  const wire::CutReplyT reply = wait_for(raise_alarm());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason,
                          "nodes 9, 10, 11 did not answer");
}

}  // namespace
}  // namespace floe::sim
