// Idle nodes die one after the other in an alarm's freeze, while fragments are moving between the disks.
#include "sim/scripted_cluster.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

class AlarmDuringMigrationTest : public ScriptedCluster {
 protected:
  static constexpr uint64_t kStoredPageCount = 40000;
  static constexpr uint64_t kDirtyPageCount = 12000;

  void SetUp() override {
    options.node_count = 24;
    options.node.deadline = 60s;
    options.world.disk.bytes_per_second = 250'000;
    options.world.network.bytes_per_second = 10'000'000;
    start_cluster(kStoredPageCount);
    store_pages(kNode1, {first_page, kStoredPageCount}, 1);
    expect_completed(start_cut());
    store_pages(kNode1, {first_page, kDirtyPageCount}, 2);
    cluster->get_cut_oracle().record_node_loss();
  }

  void expect_freeze_without(const std::vector<size_t>& victim_indexes) {
    ASSERT_TRUE(wait_until([this] { return has_pending_migration(*cluster->get_record().placement); }));
    run_for(1s);
    Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze, true);
    for (const size_t index : victim_indexes) {
      run_for(1s);
      EXPECT_FALSE(freeze.is_ready());
      cluster->cut_power(to_node_id(index));
      run_for(8s);
    }
    expect_completed(std::move(freeze));
    cycle_power();
    expect_pages(kNode1, {first_page, kDirtyPageCount}, 2);
  }
};

TEST_F(AlarmDuringMigrationTest, Detach) {
  cluster_operator->detach({.nodes = {to_node_id(20)}, .deadline_seconds = 600}).detach();
  expect_freeze_without({18, 22});
}

TEST_F(AlarmDuringMigrationTest, Join) {
  cluster_operator->join(false, false);
  expect_freeze_without({18, 22});
}

TEST_F(AlarmDuringMigrationTest, Rebuild) {
  cluster->cut_power(to_node_id(20));
  ASSERT_TRUE(wait_for_probe("control.unchanged_node_dropped"));
  store_pages(kNode1, {first_page, kDirtyPageCount}, 2);
  expect_freeze_without({22});
}

}  // namespace
}  // namespace floe::sim
