#include "store/cluster_expectations.h"

namespace floe::store {
namespace {

using testing::HasSubstr;

std::vector<WrittenStripe> fill_cluster(SimulatedCluster& cluster, size_t writer_count, size_t size) {
  std::vector<WrittenStripe> stripes;
  for (size_t writer = 0; writer < writer_count; ++writer) {
    const auto written = cluster.run(cluster.flush_pages(writer, make_random_bytes(size, writer)));
    stripes.insert(stripes.end(), written->begin(), written->end());
  }
  return stripes;
}

TEST(MigrationTest, EvacuationMovesOnlyTheLeavingNodesFragments) {
  for (const size_t leaving_count : {1, 8, 30}) {
    SimulatedCluster cluster(64, make_slow_options());
    const std::vector<WrittenStripe> stripes = fill_cluster(cluster, 4, 6 << 20);
    uint64_t necessary_bytes = 0;
    for (size_t index = 0; index < leaving_count; ++index) {
      necessary_bytes += cluster.get_storage(index).get_used_bytes();
    }
    const uint64_t initial_bytes = cluster.get_written_bytes();
    ASSERT_TRUE(cluster.migrate_to_goal({make_node_range(leaving_count, 64)}));
    EXPECT_LE(cluster.get_written_bytes() - initial_bytes, necessary_bytes * 11 / 10);
    for (size_t index = 0; index < leaving_count; ++index) {
      cluster.destroy_node(index);
    }
    expect_intact(cluster, 63, stripes);
  }
}

TEST(MigrationTest, JoinCopiesNothingAndTakesNewWrites) {
  SimulatedCluster cluster(18, make_slow_options(), 0, 16);
  fill_cluster(cluster, 1, 4 << 20);
  const uint64_t initial_bytes = cluster.get_written_bytes();
  ASSERT_TRUE(cluster.migrate_to_goal({make_node_range(0, 18)}));
  EXPECT_EQ(cluster.get_written_bytes(), initial_bytes);
  fill_cluster(cluster, 1, 4 << 20);
  EXPECT_GT(cluster.get_storage(17).get_used_bytes(), 0);
}

TEST(MigrationTest, ShrinksToOneNodeAndGrowsAgain) {
  SimulatedCluster cluster(16);
  std::vector<WrittenStripe> stripes;
  for (const size_t count : {16, 12, 9, 4, 3, 2, 1, 2, 3, 7, 16}) {
    ASSERT_TRUE(cluster.migrate_to_goal({make_node_range(0, count)}));
    write_stripes(cluster, 0, 6, stripes);
    ASSERT_TRUE(cluster.collect_garbage(stripes));
    ASSERT_TRUE(cluster.collect_garbage(stripes));
    expect_intact(cluster, 0, stripes, std::min(2, static_cast<int>(count) - 1));
    for (size_t index = count; index < 16; ++index) {
      EXPECT_EQ(cluster.get_storage(index).get_used_bytes(), 0);
    }
  }
}

TEST(MigrationTest, RebuildsTwoWipedNodesWhetherOrNotTheyReturn) {
  for (const size_t first_node : {0, 2}) {
    SimulatedCluster cluster(16, make_slow_options());
    std::vector<WrittenStripe> stripes = fill_cluster(cluster, 2, 4 << 20);
    cluster.destroy_node(0);
    cluster.destroy_node(1);
    cluster.restart_cluster(make_node_range(first_node, 16));
    const PlacementGoal goal{make_node_range(first_node, 16), make_node_range(0, 2)};
    cluster.publish_map(plan_placement(cluster.map, goal));
    const TimePoint start = cluster.world.scheduler.now();
    expect_readable(cluster, 5, {stripes.front()});
    write_stripes(cluster, 5, 3, stripes);
    EXPECT_LT(cluster.world.scheduler.now() - start, 1s);
    ASSERT_TRUE(cluster.collect_garbage(stripes));
    ASSERT_TRUE(cluster.migrate_to_goal(goal));
    expect_intact(cluster, 5, stripes);
  }
}

TEST(MigrationTest, LostNodesAreReadAsALastResort) {
  SimulatedCluster cluster(8);
  std::vector<WrittenStripe> stripes;
  write_stripes(cluster, 0, 10, stripes);
  ASSERT_TRUE(cluster.migrate_to_goal({make_node_range(4, 8), make_node_range(0, 4)}));
  expect_intact(cluster, 5, stripes);
}

TEST(MigrationTest, WriterOnAnOldMapIsRefusedUntilItHasTheNewOne) {
  SimulatedCluster cluster(5, {}, 0, 4);
  const wire::PlacementMapT map = plan_placement(cluster.map, {make_node_range(1, 4)});
  const Buffer pages = make_random_bytes(8 * kPageSize, 1);
  Future<wire::Location> write = cluster.get_store(4).write_stripe(pages);
  cluster.world.scheduler.run_for(4ms);  // The fragments are at the disks.
  for (size_t index = 0; index < 4; ++index) {
    cluster.get_store(index).set_placement(map);
  }
  cluster.world.scheduler.run_for(5s);
  EXPECT_FALSE(write.is_ready());
  cluster.publish_map(map);
  ASSERT_TRUE(cluster.migrate_fragments());
  cluster.publish_map(finish_migration(map));
  cluster.destroy_node(0);
  expect_intact(cluster, 1, {{*cluster.run(std::move(write)), pages}});
}

TEST(MigrationTest, NodeWithAMapOlderThanAStripeWaitsToReadAndCannotMark) {
  SimulatedCluster cluster(17, {}, 0, 10);
  const wire::PlacementMapT map = plan_placement(cluster.map, {make_node_range(6, 16)});
  for (size_t index = 0; index < 16; ++index) {
    cluster.get_store(index).set_placement(map);
  }
  const Buffer pages = make_random_bytes(64 * kPageSize, 1);
  const wire::Location stripe = *cluster.run(cluster.get_store(0).write_stripe(pages));
  EXPECT_TRUE(cluster.run(cluster.get_store(16).mark_stripes(2, {stripe})).has_error(ErrorCode::kConflict));
  Future<Buffer> read = cluster.get_store(16).read_pages(stripe, 64);
  cluster.world.scheduler.run_for(2s);
  cluster.publish_map(map);
  EXPECT_TRUE(cluster.run(std::move(read))->as_text() == pages.as_text());
}

TEST(MigrationTest, SweepWithOlderMarksKeepsMigratedFragments) {
  SimulatedCluster cluster(12);
  std::vector<WrittenStripe> stripes;
  write_stripes(cluster, 0, 10, stripes);
  cluster.advance_epoch();
  for (const WrittenStripe& stripe : stripes) {
    ASSERT_TRUE(cluster.run(cluster.get_store(0).mark_stripes(cluster.epoch, {stripe.location})));
  }
  ASSERT_TRUE(cluster.migrate_to_goal({make_node_range(0, 6)}));
  ASSERT_TRUE(
      cluster.run_on_all_nodes([&](size_t index) { return cluster.get_store(index).sweep_stripes(cluster.epoch); }));
  expect_intact(cluster, 0, stripes);
}

TEST(MigrationTest, IncompleteStripeIsOmittedButAnUnreadableOneFails) {
  SimulatedCluster cluster(11, {}, 0, 10);
  for (size_t index = 0; index < 5; ++index) {
    cluster.world.fabric.block(NodeId{10}, to_node_id(index));
  }
  cluster.get_store(10).write_stripe(make_random_bytes(64 * kPageSize, 1)).detach();
  cluster.world.scheduler.run_for(100ms);
  cluster.cut_power(10);
  const uint64_t initial_count = get_probe_counts()["store.incomplete_stripe_omitted"];
  ASSERT_TRUE(cluster.migrate_to_goal({make_node_range(0, 9)}));
  EXPECT_GT(get_probe_counts()["store.incomplete_stripe_omitted"], initial_count);

  ASSERT_TRUE(cluster.run(cluster.get_store(0).write_stripe(make_random_bytes(63 * kPageSize, 1))));
  for (size_t index = 0; index < 3; ++index) {
    cluster.destroy_node(index);
  }
  EXPECT_TRUE(cluster.migrate_to_goal({make_node_range(3, 9), make_node_range(0, 3)}).has_error(ErrorCode::kDataLoss));
}

TEST(MigrationTest, FullDestinationIsNamed) {
  SimulatedCluster cluster(6, {}, 4 << 20);
  const std::vector<WrittenStripe> stripes = fill_cluster(cluster, 1, 8 << 20);
  const Result<> result = cluster.migrate_to_goal({make_node_range(5, 6)});
  ASSERT_TRUE(result.has_error(ErrorCode::kNoSpace));
  EXPECT_THAT(result.error().message, HasSubstr("node 5 cannot store"));
  ASSERT_TRUE(cluster.migrate_to_goal({make_node_range(0, 6)}));
  expect_intact(cluster, 0, stripes);
}

TEST(MigrationTest, RandomPlansSweepsAndPowerCutsLoseNothing) {
  constexpr size_t kNodeCount = 40;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedCluster cluster(kNodeCount, make_slow_options(seed));
    Random& random = cluster.world.random;
    std::vector<WrittenStripe> stripes;
    PlacementGoal goal;
    for (int round = 0; round < 12; ++round) {
      const Buffer pages = make_random_bytes(40 * kPageSize, random());
      Future<wire::Location> write = cluster.get_store(random() % kNodeCount).write_stripe(pages);
      cluster.world.scheduler.run_for(random() % 30 * 1ms);
      const size_t first = random() % (kNodeCount - 1);
      goal.holders = make_node_range(first, first + 1 + random() % (kNodeCount - first));
      cluster.publish_map(plan_placement(cluster.map, goal));
      if (cluster.migrate_fragments(random() % 600 * 1ms)) {
        cluster.publish_map(finish_migration(cluster.map));
      }
      stripes.push_back({*cluster.run(std::move(write)), pages});
      write_stripes(cluster, random() % kNodeCount, 2, stripes);
      if (random() % 2 == 0) {
        ASSERT_TRUE(cluster.collect_garbage(stripes));
      }
      if (random() % 3 == 0) {
        cluster.restart_cluster(cluster.world.get_node_ids());
      }
      expect_readable(cluster, 0, stripes);
    }
    ASSERT_TRUE(cluster.migrate_to_goal({make_node_range(0, kNodeCount)}));
    expect_intact(cluster, 0, stripes);
  }
}

}  // namespace
}  // namespace floe::store
