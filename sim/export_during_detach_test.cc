#include "client/space/export_resumption.h"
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

TEST_F(ExportDuringDetach, ImageOutlastsItsNodeForAnHour) {
  options.node.node_timeout = 5min;
  start_cluster();
  const wire::OpenExportRequestT request{.region = "shared"};
  std::vector<wire::ResumeExportRequestT> resumptions;
  for (const uint64_t value : {1, 2}) {
    store(kNode1, first_page, value);
    resumptions.push_back(make_resume_request(
        "shared", wait_for(cluster->call<wire::OpenExportReplyT>(cluster->connect(kNode4), request))));
  }
  store(kNode1, first_page, 3);
  expect_detached(cluster_operator->detach({.nodes = {kNode4}}));
  expect_completed(start_cut());
  run_for(1min);
  const Connection connection = cluster->connect(kNode2);
  wait_for(cluster->call<wire::OpenExportReplyT>(connection, resumptions[0]));
  run_for(1h);
  EXPECT_EQ(wait_for(cluster->read_export(connection, {.size = 1})).span()[0], std::byte{1});
  EXPECT_TRUE(cluster->run(cluster->call<wire::OpenExportReplyT>(cluster->connect(kNode2), resumptions[1]))
                  .has_error(ErrorCode::kRolledBack));
  cluster->close(connection);
  EXPECT_TRUE(wait_until([this] { return cluster->get_record().exports.empty(); }));
}

}  // namespace
}  // namespace floe::sim
