// The leader's checks of a revocation. The simulated network does not read the lists.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class Revocation : public ScriptedCluster {
 protected:
  Result<> send_revocation(const wire::RevokeRequestT& request) { return cluster->run(cluster->call(kNode0, request)); }
};

TEST_F(Revocation, LateRequestDoesNotReplaceALaterList) {
  start_cluster();
  ASSERT_TRUE(send_revocation({.revocation_list = "later"}));
  EXPECT_TRUE(send_revocation({.revocation_list = "later"}));
  EXPECT_TRUE(send_revocation({.revocation_list = "earlier"}).has_error(ErrorCode::kConflict));
  EXPECT_EQ(cluster->get_record().revocation_list, "later");
}

TEST_F(Revocation, AttachedNodeIsNotRevoked) {
  start_cluster();
  EXPECT_TRUE(send_revocation({.revocation_list = "list", .added_nodes = {kNode4}}).has_error(ErrorCode::kConflict));
  EXPECT_EQ(cluster->get_record().revocation_list, "");
}

}  // namespace
}  // namespace floe::sim
