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

TEST(MigrationTest, OneNodeIsEvacuatedWithoutReadingASlowOneThatLeavesToo) {
  SimulatedCluster cluster(16, make_slow_options());
  const std::vector<WrittenStripe> stripes = fill_cluster(cluster, 4, 4 << 20);
  const uint64_t necessary_bytes = cluster.get_storage(0).get_used_bytes() + cluster.get_storage(1).get_used_bytes();
  const uint64_t initial_bytes = cluster.get_written_bytes();
  cluster.get_disk(0).get_options().bytes_per_second = 1;
  cluster.publish_map(plan_placement(cluster.map, {make_node_range(2, 16)}));
  MigrationStep step = list_pending_migrations(cluster.map).at(0).step;
  step.nodes_to_evacuate = {NodeId{1}};
  ASSERT_TRUE(cluster.run_migration_step(step, 2s));
  cluster.publish_map(finish_migration_steps(cluster.map, {step}));
  EXPECT_TRUE(depends_on_node(cluster.map, NodeId{0}));
  EXPECT_FALSE(depends_on_node(cluster.map, NodeId{1}));

  cluster.destroy_node(1);
  cluster.get_disk(0).get_options().bytes_per_second = 0;
  expect_intact(cluster, 15, stripes);
  ASSERT_TRUE(cluster.migrate_to_goal({make_node_range(2, 16)}));
  EXPECT_LE(cluster.get_written_bytes() - initial_bytes, necessary_bytes * 11 / 10);
  cluster.destroy_node(0);
  expect_intact(cluster, 15, stripes);
}

/// Evacuates a random node from each set that has one to spare, and wipes the disks that the map then no longer needs.
void evacuate_random_nodes(SimulatedCluster& cluster) {
  for (PendingMigration& migration : list_pending_migrations(cluster.map)) {
    if (const std::vector<NodeId>& nodes = migration.source_only_holders; !nodes.empty()) {
      migration.step.nodes_to_evacuate = {nodes[cluster.world.random() % nodes.size()]};
      ASSERT_TRUE(cluster.run_migration_step(migration.step));
      cluster.publish_map(finish_migration_steps(cluster.map, {migration.step}));
    }
  }
  for (const NodeId node : cluster.world.get_node_ids()) {
    if (!depends_on_node(cluster.map, node)) {
      ASSERT_TRUE(cluster.run(cluster.get_storage(to_index(node)).erase_all()));
    }
  }
}

TEST(MigrationTest, RandomEvacuationsBetweenPlansKeepBothParities) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    const size_t node_count = seed % 2 == 0 ? 14 : 28;
    SimulatedCluster cluster(node_count, {.seed = seed});
    Random& random = cluster.world.random;
    std::vector<WrittenStripe> stripes;
    for (int round = 0; round < 10; ++round) {
      write_stripes(cluster, random() % node_count, 2, stripes);
      PlacementGoal goal{make_node_range(0, node_count)};
      for (size_t count = random() % (node_count - 2); count > 0; --count) {
        goal.holders.erase(goal.holders.begin() + static_cast<ptrdiff_t>(random() % goal.holders.size()));
      }
      cluster.publish_map(plan_placement(cluster.map, goal));
      for (uint64_t count = random() % 4; count > 0; --count) {
        evacuate_random_nodes(cluster);
      }
      if (random() % 4 == 0) {
        ASSERT_TRUE(cluster.migrate_to_goal(goal));
      }
      ASSERT_TRUE(cluster.collect_garbage(stripes));
      ASSERT_TRUE(cluster.collect_garbage(stripes));
      expect_intact(cluster, 0, stripes);
    }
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

TEST(MigrationTest, RebuildOnDisksThatHaveSlowedDownRepeatsNoStep) {
  for (const size_t node_count : {8, 16}) {
    for (const uint64_t disk_rate : {100'000, 200'000}) {
      SCOPED_TRACE(fmt::format("{} nodes, {} B/s", node_count, disk_rate));
      SimulatedCluster cluster(node_count, {.network = {.bytes_per_second = 1'250'000'000}});
      ASSERT_TRUE(cluster.probe_drain_rates());
      const std::vector<WrittenStripe> stripes = fill_cluster(cluster, 1, 64 << 20);
      cluster.destroy_node(0);
      cluster.destroy_node(1);
      for (size_t index = 2; index < node_count; ++index) {
        cluster.get_disk(index).get_options().bytes_per_second = disk_rate;
      }
      const uint64_t initial_count = get_probe_counts()["store.deferred_read"];
      const Result<> result = cluster.migrate_to_goal({make_node_range(2, node_count), make_node_range(0, 2)});
      ASSERT_TRUE(result) << result.error().message;
      EXPECT_GT(get_probe_counts()["store.deferred_read"], initial_count);
      for (size_t index = 2; index < node_count; ++index) {
        cluster.get_disk(index).get_options().bytes_per_second = 0;
      }
      expect_intact(cluster, 5, stripes);
    }
  }
}

TEST(MigrationTest, RebuildFindsStripesWhoseOtherHoldersWereAllEvacuated) {
  SimulatedCluster cluster(8);
  std::vector<WrittenStripe> stripes;
  for (uint64_t index = 0; index < 400; ++index) {  // Each has three holders.
    const Buffer page = make_random_bytes(kPageSize, index);
    stripes.push_back({*cluster.run(cluster.get_store(index % 8).write_stripe(page)), page});
  }
  cluster.destroy_node(0);
  cluster.restart_cluster(make_node_range(1, 8));
  const PlacementGoal goal{make_node_range(5, 8), make_node_range(0, 1)};
  cluster.publish_map(plan_placement(cluster.map, goal));
  MigrationStep step = list_pending_migrations(cluster.map).at(0).step;
  step.nodes_to_evacuate = make_node_range(1, 5);
  ASSERT_TRUE(cluster.run_migration_step(step));
  cluster.publish_map(finish_migration_steps(cluster.map, {step}));
  ASSERT_TRUE(cluster.migrate_to_goal(goal));
  expect_intact(cluster, 5, stripes);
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

TEST(MigrationTest, AbandonedStripesCostARebuildNoTimeoutsAndVerifyBlamesNoHealthyNode) {
  SimulatedCluster cluster(17, {.network = {.min_delay = 1ms}}, 0, 16);
  const std::vector<WrittenStripe> stripes = fill_cluster(cluster, 1, 16 << 20);
  for (size_t index = 8; index < 16; ++index) {
    cluster.world.fabric.block(NodeId{16}, to_node_id(index));
  }
  for (uint64_t seed = 0; seed < 200; ++seed) {
    cluster.get_store(16).write_stripe(make_random_bytes(16 * kPageSize, seed)).detach();
  }
  cluster.world.scheduler.run_for(200ms);
  cluster.restart_cluster(make_node_range(2, 16));
  for (size_t index = 2; index < 16; ++index) {
    cluster.get_store(index).set_departed_nodes(make_node_range(0, 2));
  }
  cluster.publish_map(plan_placement(cluster.map, {make_node_range(2, 16), make_node_range(0, 2)}));
  uint32_t damaged_fragment_count = 0;
  for (const WrittenStripe& stripe : stripes) {
    const StripeHealth health = *cluster.run(cluster.get_store(2).verify_stripe(stripe.location));
    EXPECT_EQ(health.problem, "");
    damaged_fragment_count += health.damaged_fragment_count;
  }
  EXPECT_GT(damaged_fragment_count, 0);

  const uint64_t initial_count = get_probe_counts()["store.incomplete_stripe_omitted"];
  ASSERT_TRUE(cluster.migrate_fragments(1s));
  EXPECT_GT(get_probe_counts()["store.incomplete_stripe_omitted"], initial_count + 100);
  for (size_t index = 2; index < 16; ++index) {
    EXPECT_FALSE(cluster.get_store(index).has_damaged_fragments()) << "node " << index;
  }
  cluster.publish_map(finish_migration(cluster.map));
  expect_intact(cluster, 2, stripes);
}

TEST(MigrationTest, StripesThatAreSweptDuringAMigrationAreNotReadOneByOne) {
  constexpr uint64_t kStripeCount = 1000;
  SimulatedCluster cluster(12, {.network = {.min_delay = 1ms}});
  std::vector<WrittenStripe> live_stripes;
  for (uint64_t index = 0; index < kStripeCount; ++index) {
    const Buffer pages = make_random_bytes(8 * kPageSize, index);
    const wire::Location location = *cluster.run(cluster.get_store(0).write_stripe(pages));
    if (index % 100 == 0) {
      live_stripes.push_back({location, pages});
    }
  }
  cluster.advance_epoch();
  for (const WrittenStripe& stripe : live_stripes) {
    ASSERT_TRUE(cluster.run(cluster.get_store(0).mark_stripes(cluster.epoch, {stripe.location})));
  }
  cluster.publish_map(plan_placement(cluster.map, {make_node_range(2, 12)}));
  const MigrationStep step = list_pending_migrations(cluster.map).at(0).step;
  std::vector<Future<>> migrations;
  for (size_t index = 2; index < 12; ++index) {
    migrations.push_back(cluster.get_store(index).migrate_fragments(step));
  }
  cluster.world.scheduler.run_for(10ms);

  const uint64_t initial_count = get_probe_counts()["store.incomplete_stripe_omitted"];
  ASSERT_TRUE(
      cluster.run_on_all_nodes([&](size_t index) { return cluster.get_store(index).sweep_stripes(cluster.epoch); }));
  ASSERT_TRUE(cluster.run(wait_for_all(std::move(migrations))));
  // Each of the 10 nodes has listed nearly every stripe.
  EXPECT_LT(get_probe_counts()["store.incomplete_stripe_omitted"] - initial_count, kStripeCount);
  cluster.publish_map(finish_migration(cluster.map));
  cluster.destroy_node(0);
  cluster.destroy_node(1);
  expect_intact(cluster, 2, live_stripes);
}

TEST(MigrationTest, DegradedReadOfAWholeStripeReadsNoExtraBytes) {
  SimulatedCluster cluster(10);
  const std::vector<WrittenStripe> stripes = fill_cluster(cluster, 1, 16 << 20);
  cluster.get_store(5).set_departed_nodes(make_node_range(0, 2));
  const auto count_read_bytes = [&cluster] {
    uint64_t byte_count = 0;
    for (size_t index = 0; index < 10; ++index) {
      byte_count += cluster.get_disk(index).get_counters().read_bytes;
    }
    return byte_count;
  };
  const uint64_t initial_bytes = count_read_bytes();
  for (const WrittenStripe& stripe : stripes) {
    const Buffer pages =
        *cluster.run(cluster.get_store(5).read_pages(stripe.location, stripe.location.stripe_page_count()));
    EXPECT_TRUE(pages.as_text() == stripe.pages.as_text());
  }
  EXPECT_LE(count_read_bytes() - initial_bytes, 17 << 20);
}

TEST(MigrationTest, ReadWaitsForADroppedHolderWithTheOnlyIntactFragment) {
  for (const bool does_holder_rejoin : {true, false}) {
    SimulatedCluster cluster(2);
    const WrittenStripe stripe = fill_cluster(cluster, 1, kPageSize).front();
    cluster.destroy_node(0);
    cluster.start_nodes({NodeId{0}});
    cluster.publish_map(plan_placement(cluster.map, {.holders = {NodeId{0}}, .lost_nodes = {NodeId{1}}}));
    Store& store = cluster.get_store(0);
    store.set_departed_nodes({NodeId{1}});
    Future<Buffer> read = store.read_pages(stripe.location, 1);
    cluster.world.scheduler.run_for(3s);
    ASSERT_FALSE(read.is_ready());
    if (does_holder_rejoin) {
      store.set_departed_nodes({});
      EXPECT_TRUE(cluster.run(std::move(read), 1s)->as_text() == stripe.pages.as_text());
    } else {
      EXPECT_TRUE(cluster.run(std::move(read), 6s).has_error(ErrorCode::kDataLoss));
      // The timeout starts at the departure, so a later read fails at once.
      EXPECT_TRUE(cluster.run(store.read_pages(stripe.location, 1), 100ms).has_error(ErrorCode::kDataLoss));
    }
  }
}

TEST(MigrationTest, VerifyOutlastsAShortSilence) {
  SimulatedCluster cluster(10);
  const WrittenStripe stripe = fill_cluster(cluster, 1, 64 * kPageSize).front();
  cluster.world.fabric.block(NodeId{1}, NodeId{0});
  Future<StripeHealth> health = cluster.get_store(0).verify_stripe(stripe.location);
  cluster.world.scheduler.run_for(5s);
  cluster.world.fabric.heal();
  EXPECT_EQ(cluster.run(std::move(health))->redundancy, 2);
  cluster.cut_power(1);
  EXPECT_EQ(cluster.run(cluster.get_store(0).verify_stripe(stripe.location))->redundancy, 1);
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
