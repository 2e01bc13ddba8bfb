#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class ExportDuringDetach : public ScriptedCluster {};

TEST_F(ExportDuringDetach, ImageOutlastsTheDetachOfAnotherNode) {
  battery_nodes = {kNode4};
  start_cluster();
  store(kNode1, first_page, 1);
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {kNode4}});
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_reassigning; }));
  set_sync_latency(500ms);
  const wire::OpenExportRequestT request{.region = "shared"};
  const auto image = cluster->run(cluster->call<wire::OpenExportReplyT>(cluster->connect(kNode1), request));
  EXPECT_TRUE(image) << image.error().message;
  expect_detached(std::move(detach));
}

}  // namespace
}  // namespace floe::sim
