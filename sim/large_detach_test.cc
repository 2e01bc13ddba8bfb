// The detach of many nodes at once.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using LargeDetachTest = ScriptedCluster;

// The leaving nodes drain at different times, so each publishes a root of its own.
TEST_F(LargeDetachTest, NodesThatStayPublishNoManifestUntilItHasEnded) {
  constexpr size_t kFirstLeavingIndex = 12;
  options.node_count = 24;
  options.node.deadline = 4min;
  options.world.network.bytes_per_second = 2'000'000;
  start_cluster();
  const auto get_run = [this](size_t index) {
    return PageRun{first_page + index * kChunkPageCount, 40 * (index - kFirstLeavingIndex + 1)};
  };
  wire::DetachRequestT request;
  for (size_t index = kFirstLeavingIndex; index < options.node_count; ++index) {
    request.nodes.push_back(to_node_id(index));
    store_pages(to_node_id(index), get_run(index), 1);
  }
  size_t max_root_count = 0;
  size_t request_count = 0;
  get_fabric().set_observer([&](NodeId /*sender*/, NodeId receiver, Lane /*lane*/, const Packet& packet) {
    const ClusterRecord& record = cluster->get_record();
    max_root_count = std::max(max_root_count, record.published_roots.size());
    if (wire::read_envelope(packet)->type == wire::get_type_id<wire::StoreManifestRequestT>() &&
        to_index(receiver) < kFirstLeavingIndex && !list_leaving_nodes(record).empty()) {
      ++request_count;
    }
  });
  for (const auto& node : wait_for(cluster_operator->detach(request)).nodes) {
    EXPECT_TRUE(node->is_detached) << node->reason;
  }
  get_fabric().set_observer(nullptr);

  EXPECT_GE(max_root_count, 8);
  EXPECT_EQ(request_count, 0);
  EXPECT_TRUE(wait_until([this] { return cluster->get_record().published_roots.size() <= 1; }));
  for (size_t index = kFirstLeavingIndex; index < options.node_count; ++index) {
    expect_pages(kNode0, get_run(index), 1);
  }
}

}  // namespace
}  // namespace floe::sim
