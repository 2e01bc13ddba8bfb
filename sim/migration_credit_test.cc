// A migration takes only the room that it needs from the dirty credit.
#include "sim/scripted_cluster.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

class MigrationCreditTest : public ScriptedCluster {
 protected:
  uint64_t sum_dirty_limits() {
    uint64_t page_count = 0;
    for (const NodeId node : list_participants(cluster->get_record())) {
      page_count += get_space(node).get_writeback().get_credit_count();
    }
    return page_count;
  }
};

TEST_F(MigrationCreditTest, SmallMigrationDoesNotHalveTheDirtyLimits) {
  options.node_count = 16;
  options.node.disk_size = 16 << 20;
  options.node.deadline = 1h;
  options.world.disk.bytes_per_second = 50'000;
  start_cluster();
  store_pages(kNode1, {first_page, 2000}, 1);
  expect_completed(start_cut());
  run_for(5s);
  const uint64_t initial_count = sum_dirty_limits();

  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {NodeId{15}}});
  const auto is_migrating = [this] { return has_pending_migration(*cluster->get_record().placement); };
  ASSERT_TRUE(wait_until(is_migrating));
  run_for(3s);
  ASSERT_TRUE(is_migrating());
  EXPECT_GT(sum_dirty_limits(), initial_count * 2 / 3);
  expect_detached(std::move(detach));
}

}  // namespace
}  // namespace floe::sim
