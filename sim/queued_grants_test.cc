// Page transfers that are requested just before an alarm do not keep a link from its freeze.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class QueuedGrantsTest : public ScriptedCluster, public testing::WithParamInterface<Access> {
 protected:
  static constexpr uint64_t kSlicePageCount = 2048;
  static constexpr uint64_t kSliceCount = 8;
  static constexpr uint64_t kSlowLinkRate = 4'000'000;

  /// Node 0 owns every slice, and has dirty pages besides.
  void fill_slices() {
    for (uint64_t index = 0; index < kSliceCount; ++index) {
      wait_for(copy_slice(kNode0, index, Access::kWrite));
    }
    expect_completed(start_cut());
    store_pages(kNode0, {first_page + kSliceCount * kSlicePageCount, 512}, 1);
  }

  /// The slices take 17 s on a slow link.
  void expect_freeze_during_copies(const std::vector<NodeId>& nodes) {
    std::vector<Future<>> copies;
    copies.reserve(kSliceCount);
    for (uint64_t index = 0; index < kSliceCount; ++index) {
      copies.push_back(copy_slice(nodes[index % nodes.size()], index, GetParam()));
    }
    run_for(1500ms);
    const TimePoint start_time = cluster->get_scheduler().now();
    expect_completed(start_cut(wire::CutKind::kFreeze, true));
    EXPECT_LT(to_seconds(cluster->get_scheduler().now() - start_time), 4);
    wait_for(cluster_operator->thaw());
    wait_for(wait_for_all(std::move(copies)));
  }

 private:
  Future<> copy_slice(NodeId node, uint64_t index, Access access) {
    const Connection connection = wait_for(cluster->attach(node));
    const uint64_t offset = (first_page + index * kSlicePageCount) * kPageSize;
    if (access == Access::kRead) {
      return cluster->call(
          connection,
          wire::ReadMemoryRequestT{.offset = offset, .size = kSlicePageCount * kPageSize, .timeout_seconds = -1});
    }
    Buffer data = Buffer::allocate(kSlicePageCount * kPageSize);
    std::ranges::fill(data.span(), std::byte{1});
    return cluster->call(connection,
                         wire::WithPayload<wire::WriteMemoryRequestT>{{.offset = offset, .timeout_seconds = -1}, data});
  }
};

TEST_P(QueuedGrantsTest, OwnersLinkIsFreeForTheFreeze) {
  options.node.deadline = 10s;
  options.world.network.bytes_per_second = kSlowLinkRate;
  start_cluster((kSliceCount + 1) * kSlicePageCount);
  fill_slices();
  expect_freeze_during_copies({kNode1, kNode2, kNode3, kNode4});
}

TEST_P(QueuedGrantsTest, RequestersLinkIsFreeForTheFreeze) {
  options.node.deadline = 10s;
  start_cluster((kSliceCount + 1) * kSlicePageCount);
  const NodeId slow_node = cluster_operator->join(false, false);
  cluster->get_machine(slow_node).network.set_rate(kSlowLinkRate);
  run_for(10s);
  fill_slices();
  expect_freeze_during_copies({slow_node});
}

INSTANTIATE_TEST_SUITE_P(ReadAndWrite, QueuedGrantsTest, testing::Values(Access::kRead, Access::kWrite));

}  // namespace
}  // namespace floe::sim
