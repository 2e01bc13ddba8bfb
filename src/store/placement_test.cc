#include "store/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "store/layout.h"
#include "store/simulated_cluster.h"

namespace floe::store {
namespace {

wire::PlacementMapT make_map(size_t node_count) { return plan_placement({}, {make_node_range(0, node_count)}); }

void expect_map_meets_goal(const wire::PlacementMapT& map, const std::vector<NodeId>& holders) {
  const Placement placement = *Placement::decode(map);
  std::vector<NodeId> writable_nodes;
  for (const HolderSet& set : placement.sets) {
    const std::vector<NodeId> nodes = set.back().get_writable_nodes();
    EXPECT_TRUE(nodes.empty() || nodes.size() >= std::min<size_t>(12, holders.size()));
    EXPECT_GE(set.back().get_node_count(), std::min<size_t>(kMaxStripeWidth, holders.size()));
    writable_nodes.insert(writable_nodes.end(), nodes.begin(), nodes.end());
  }
  std::ranges::sort(writable_nodes);
  EXPECT_EQ(writable_nodes, holders);
  EXPECT_EQ(plan_placement(map, {holders}).version, map.version);
}

TEST(PlacementTest, SmallClustersGetNarrowerCodes) {
  EXPECT_EQ(get_redundancy(make_map(1)), 0);
  EXPECT_EQ(get_redundancy(make_map(2)), 1);
  EXPECT_EQ(get_redundancy(make_map(3)), 2);
  EXPECT_EQ(get_write_amplification(make_map(1)), 1);
  EXPECT_EQ(get_write_amplification(make_map(3)), 3);
  EXPECT_EQ(get_write_amplification(make_map(6)), 1.5);
  EXPECT_EQ(get_write_amplification(make_map(16)), 1.25);
}

TEST(PlacementTest, NoSetHasMoreOfARackThanAStripeCanLose) {
  for (const size_t run_length : {1, 32}) {
    PlacementGoal goal{.holders = make_node_range(0, 256)};
    for (const NodeId node : goal.holders) {
      goal.racks[node] = std::to_string(to_index(node) / run_length % 8);
    }
    const Placement placement = *Placement::decode(plan_placement({}, goal));
    for (const HolderSet& set : placement.sets) {
      std::map<std::string, uint32_t> count_by_rack;
      for (const NodeId node : set.back().members) {
        EXPECT_LE(++count_by_rack[goal.racks[node]], kMaxParityCount);
      }
    }
  }
}

TEST(PlacementTest, SetWithRoomRegroupsBeforeOneWithout) {
  PlacementGoal goal{.holders = make_node_range(0, 32), .may_regroup = false};
  for (const NodeId node : make_node_range(0, 64)) {
    goal.racks[node] = std::to_string(to_index(node) / 8);
  }
  const wire::PlacementMapT initial = plan_placement({}, goal);
  goal.holders = make_node_range(0, 64);
  const wire::PlacementMapT grown = finish_migration(plan_placement(initial, goal));
  PlacementGoal regrouping = goal;
  regrouping.may_regroup = true;
  const wire::PlacementMapT planned = plan_placement(grown, regrouping);
  ASSERT_EQ(list_pending_migrations(planned).size(), 2);

  const auto spares_first_set = [](const wire::PlacementMapT& map) {
    return std::ranges::all_of(list_pending_migrations(map),
                               [](const auto& other) { return other.step.set_index != 0; });
  };
  const wire::PlacementMapT partial = limit_plan_to_sets(grown, planned, spares_first_set);
  ASSERT_EQ(list_pending_migrations(partial).size(), 1);
  EXPECT_EQ(plan_placement(partial, goal), partial);
  EXPECT_EQ(limit_plan_to_sets(grown, planned, [](const auto& /*map*/) { return false; }), grown);
  EXPECT_NE(find_exposed_rack(finish_migration(partial), goal), "");
  EXPECT_EQ(find_exposed_rack(finish_migration(plan_placement(finish_migration(partial), regrouping)), goal), "");
}

/// Plans and migrates `map` for `holders`, in racks of `rack_size` consecutive ids, and checks that each rack of at
/// most an eighth of them can fail.
void expect_rack_tolerance(wire::PlacementMapT& map, const std::vector<NodeId>& holders, size_t rack_size) {
  PlacementGoal goal{.holders = holders};
  std::map<std::string, std::vector<NodeId>> nodes_by_rack;
  for (const NodeId node : holders) {
    goal.racks[node] = std::to_string(to_index(node) / rack_size);
    nodes_by_rack[goal.racks[node]].push_back(node);
  }
  map = plan_placement(map, goal);
  ASSERT_EQ(plan_placement(map, goal).version, map.version);
  map = finish_migration(map);
  ASSERT_EQ(plan_placement(map, goal).version, map.version);
  ASSERT_EQ(get_write_amplification(map), 1.25);
  for (const auto& [rack, nodes] : nodes_by_rack) {
    ASSERT_TRUE(8 * nodes.size() > holders.size() || can_lose_disks(map, nodes))
        << "rack " << rack << " has " << nodes.size() << " of " << holders.size() << " holders";
  }
}

TEST(PlacementTest, RackToleranceSurvivesGrowthAndRestarts) {
  for (const size_t rack_size : {3, 4, 5, 7}) {
    wire::PlacementMapT map;
    for (size_t node_count = 12; node_count <= 64; ++node_count) {
      expect_rack_tolerance(map, make_node_range(0, node_count), rack_size);
      expect_rack_tolerance(map, make_node_range(1, node_count), rack_size);
      expect_rack_tolerance(map, make_node_range(0, node_count), rack_size);
    }
  }
}

TEST(PlacementTest, RackToleranceSurvivesRandomMembershipChanges) {
  Random random(1);
  wire::PlacementMapT map;
  for (int round = 0; round < 500; ++round) {
    std::vector<NodeId> holders = make_node_range(0, 30 + random() % 100);
    std::erase_if(holders, [&](NodeId /*node*/) { return random() % 8 == 0; });
    expect_rack_tolerance(map, holders, 3 + round / 50);
  }
}

TEST(PlacementTest, RackToleranceHoldsAtEveryStepOfDetachesAndJoins) {
  Random random(1);
  for (size_t round = 0; round < 20; ++round) {
    const size_t rack_size = 3 + round % 5;
    PlacementGoal goal{.holders = make_node_range(0, 100)};
    for (const NodeId node : goal.holders) {
      goal.racks[node] = std::to_string(to_index(node) / rack_size);
    }
    wire::PlacementMapT map = plan_placement({}, goal);
    const auto check_racks = [&] {
      for (size_t first = 0; first < 100; first += rack_size) {
        std::vector<NodeId> nodes = make_node_range(first, first + rack_size);
        std::erase_if(nodes, [&](NodeId node) { return !depends_on_node(map, node); });
        ASSERT_TRUE(can_lose_disks(map, nodes)) << "a rack of " << rack_size << " among " << goal.holders.size()
                                                << ", evacuations " << map.evacuations.size();
      }
    };
    const auto migrate_map = [&](NodeId node) {
      map = plan_placement(map, goal);
      check_racks();
      for (PendingMigration& migration : list_pending_migrations(map)) {
        if (std::ranges::count(migration.source_only_holders, node) != 0) {
          migration.step.nodes_to_evacuate = {node};
          map = would_expose_rack(map, migration.step, goal) ? map : finish_migration_steps(map, {migration.step});
        }
      }
      check_racks();
      map = finish_migration(map);
      check_racks();
    };
    std::vector<NodeId> detached_nodes;
    while (goal.holders.size() > 8 * rack_size) {
      detached_nodes.push_back(goal.holders[random() % goal.holders.size()]);
      std::erase(goal.holders, detached_nodes.back());
      migrate_map(detached_nodes.back());
    }
    for (const NodeId node : detached_nodes) {
      goal.holders.push_back(node);
      migrate_map(node);
    }
  }
}

TEST(PlacementTest, RackIsReportedAsExposedUntilTheMigrationAfterGrowthEnds) {
  PlacementGoal goal{.holders = make_node_range(0, 18)};
  for (const NodeId node : make_node_range(0, 24)) {
    goal.racks[node] = std::to_string(to_index(node) / 3);
  }
  wire::PlacementMapT map = plan_placement({}, goal);
  goal.holders = make_node_range(0, 24);
  map = plan_placement(map, goal);
  EXPECT_EQ(find_exposed_rack(map, goal), "0");
  EXPECT_EQ(find_exposed_rack(finish_migration(map), goal), "");
}

TEST(PlacementTest, RackToleranceSurvivesDiskExclusionsOrIsReported) {
  Random random(1);
  for (const size_t rack_size : {3, 4, 5, 7}) {
    const size_t node_count = 8 * rack_size;
    PlacementGoal goal{.holders = make_node_range(0, node_count), .node_count = node_count};
    for (const NodeId node : goal.holders) {
      goal.racks[node] = std::to_string(to_index(node) / rack_size);
    }
    wire::PlacementMapT map = plan_placement({}, goal);
    while (goal.holders.size() > 1) {
      goal.holders.erase(goal.holders.begin() + static_cast<ptrdiff_t>(random() % goal.holders.size()));
      SCOPED_TRACE(fmt::format("{} holders among {} nodes", goal.holders.size(), node_count));
      map = finish_migration(plan_placement(map, goal));
      ASSERT_EQ(plan_placement(map, goal).version, map.version);
      bool can_lose_any_rack = true;
      for (size_t first = 0; first < node_count; first += rack_size) {
        can_lose_any_rack &= can_lose_disks(map, make_node_range(first, first + rack_size));
      }
      EXPECT_TRUE(can_lose_any_rack || goal.holders.size() < kMaxStripeWidth * ((rack_size + 1) / 2));
      EXPECT_TRUE(goal.holders.size() <= kMaxParityCount || can_lose_any_rack == find_exposed_rack(map, goal).empty());
    }
  }
}

PlacementGoal make_unracked_goal(std::vector<NodeId> holders, size_t member_count) {
  return {.holders = std::move(holders), .unracked_nodes = make_node_range(0, member_count)};
}

/// Plans and migrates `map` for `goal`, and checks that any consecutive eighth of `goal.unracked_nodes` can fail.
void expect_window_tolerance(wire::PlacementMapT& map, const PlacementGoal& goal) {
  map = plan_placement(map, goal);
  ASSERT_EQ(plan_placement(map, goal).version, map.version);
  map = finish_migration(map);
  ASSERT_EQ(plan_placement(map, goal).version, map.version);
  ASSERT_EQ(find_exposed_rack(map, goal), "") << goal.holders.size() << " holders";
  const Placement placement = *Placement::decode(map);
  for (const HolderSet& set : placement.sets) {
    ASSERT_GE(set.back().get_node_count(), kMaxStripeWidth);
  }
  const auto window_size = static_cast<ptrdiff_t>(goal.holders.size() / 8);
  for (auto first = goal.unracked_nodes.begin(); goal.unracked_nodes.end() - first >= window_size; ++first) {
    ASSERT_TRUE(can_lose_disks(map, {first, first + window_size}))
        << "first node " << to_index(*first) << " among " << goal.holders.size() << " holders";
  }
}

TEST(PlacementTest, ConsecutiveUnrackedNodesCanFailAfterGrowthAndRestarts) {
  wire::PlacementMapT map;
  for (size_t node_count = 14; node_count <= 100; ++node_count) {
    for (const size_t first : {0, 1, 0, 3, 0}) {
      ASSERT_NO_FATAL_FAILURE(
          expect_window_tolerance(map, make_unracked_goal(make_node_range(first, node_count), node_count)));
    }
  }
}

TEST(PlacementTest, ConsecutiveUnrackedNodesCanFailAfterRandomMembershipChanges) {
  Random random(1);
  wire::PlacementMapT map;
  for (size_t round = 0; round < 500; ++round) {
    const size_t member_count = 30 + random() % 100;
    PlacementGoal goal = make_unracked_goal(make_node_range(0, member_count), member_count);
    for (const NodeId node : make_node_range(0, round % 2 == 0 ? 0 : random() % member_count)) {
      goal.racks[node] = std::to_string(to_index(node) / 3);
      std::erase(goal.unracked_nodes, node);
    }
    std::erase_if(goal.holders, [&](NodeId /*node*/) { return random() % 8 == 0; });
    ASSERT_NO_FATAL_FAILURE(expect_window_tolerance(map, goal)) << "round " << round;
  }
}

TEST(PlacementTest, ReturnOfConsecutiveUnrackedNodesMovesNoOtherNode) {
  Random random(1);
  PlacementGoal goal = make_unracked_goal(make_node_range(0, 256), 256);
  wire::PlacementMapT map = plan_placement({}, goal);
  const std::vector<std::vector<NodeId>> initial_sets = list_writable_sets(map);
  std::vector<NodeId> rack = make_node_range(100, 132);
  std::erase_if(goal.holders, [&](NodeId node) { return std::ranges::binary_search(rack, node); });
  map = finish_migration(plan_placement(map, goal));
  std::ranges::shuffle(rack, random);
  for (const NodeId node : rack) {
    goal.holders.push_back(node);
    map = finish_migration(plan_placement(map, goal));
    const std::vector<std::vector<NodeId>> sets = list_writable_sets(map);
    ASSERT_EQ(sets.size(), initial_sets.size());
    for (size_t index = 0; index < sets.size(); ++index) {
      ASSERT_THAT(sets[index], testing::IsSubsetOf(initial_sets[index]));
    }
  }
}

TEST(PlacementTest, DetachOfAnUnrackedNodePostponesTheRepartition) {
  wire::PlacementMapT map = plan_placement({}, make_unracked_goal(make_node_range(0, 40), 40));
  PlacementGoal goal = make_unracked_goal(make_node_range(0, 35), 40);
  goal.may_regroup = false;
  map = plan_placement(map, goal);
  for (const PendingMigration& migration : list_pending_migrations(map)) {
    EXPECT_THAT(migration.source_only_holders, testing::IsSubsetOf(make_node_range(35, 40)));
  }
  map = finish_migration(map);
  EXPECT_THAT(find_exposed_rack(map, goal), testing::StartsWith("(nodes "));
  goal.may_regroup = true;
  expect_window_tolerance(map, goal);
}

TEST(PlacementTest, NodeOfAMergedSetTakesNoVacatedSlot) {
  const wire::PlacementMapT map = make_map(24);
  std::vector<NodeId> holders = make_node_range(0, 24);
  std::erase(holders, NodeId{10});
  const uint32_t slot = *Placement::decode(map)->sets.at(0).back().find_slot(NodeId{10});
  const Layout target = Placement::decode(plan_placement(map, {holders}))->sets.at(0).back();
  EXPECT_EQ(target.get_node_count(), 23);
  EXPECT_EQ(target.members.at(slot), NodeId::kNone);
}

TEST(PlacementTest, DamagedDiskCountsOnlyInItsOwnSets) {
  const std::vector<NodeId> lost_nodes = {NodeId{0}, NodeId{2}};
  EXPECT_TRUE(can_lose_disks(make_map(32), lost_nodes, {NodeId{1}}));
  EXPECT_FALSE(can_lose_disks(make_map(32), lost_nodes, {NodeId{4}}));
}

TEST(PlacementTest, MapIsCompact) {
  EXPECT_LT(wire::serialize(make_map(1000)).size(), 4096);
  expect_map_meets_goal(make_map(4096), make_node_range(0, 4096));
}

TEST(PlacementTest, RandomMembershipChangesKeepTheMapValidAndBounded) {
  Random random(1);
  wire::PlacementMapT map;
  for (int round = 0; round < 500; ++round) {
    const size_t first = random() % 100;
    const std::vector<NodeId> holders = make_node_range(first, first + 1 + random() % (round % 2 == 0 ? 30 : 150));
    map = plan_placement(map, {holders});
    expect_map_meets_goal(map, holders);
    if (round % 3 == 0) {
      map = finish_migration(map);
      EXPECT_FALSE(has_pending_migration(map));
      EXPECT_LE(map.layouts.size(), 12);
      for (const NodeId node : make_node_range(0, 250)) {
        EXPECT_EQ(depends_on_node(map, node), std::ranges::binary_search(holders, node));
      }
    }
    const wire::Location stripe(random(), make_group(0, 1 + random() % 0xffffff), 1 + random() % 2048, 0);
    for (const StripePlacement& placement : Placement::decode(map)->locate_stripe(stripe)) {
      const std::set<NodeId> nodes(placement.holders.begin(), placement.holders.end());
      EXPECT_EQ(nodes.size(), placement.shape.get_width());
      EXPECT_FALSE(nodes.contains(NodeId::kNone));
      EXPECT_TRUE(validate_fragment_id(make_fragment_id(stripe, placement.shape.data_count, 0)));
    }
  }
}

TEST(PlacementTest, LostNodesLowerTheRedundancyUntilTheMigrationFinishes) {
  const PlacementGoal goal{make_node_range(0, 16), make_node_range(3, 5)};
  const wire::PlacementMapT map = plan_placement(make_map(16), goal);
  EXPECT_TRUE(has_pending_migration(map));
  EXPECT_EQ(get_redundancy(map), 0);
  EXPECT_EQ(plan_placement(map, goal), map);
  EXPECT_EQ(get_redundancy(finish_migration(map)), 2);
}

TEST(PlacementTest, MalformedMapsAreRefused) {
  wire::PlacementMapT map = make_map(16);
  map.members[1] = map.members[0];
  EXPECT_TRUE(validate_placement(map).has_error(ErrorCode::kInvalidArgument));
  for (const wire::EvacuationRecord evacuation : {wire::EvacuationRecord(0, NodeId{3}), {1, NodeId{20}}}) {
    wire::PlacementMapT evacuated = make_map(16);
    evacuated.evacuations = {evacuation};
    EXPECT_TRUE(validate_placement(evacuated).has_error(ErrorCode::kInvalidArgument));
  }
  map.members.pop_back();
  EXPECT_TRUE(validate_placement(map).has_error(ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace floe::store
