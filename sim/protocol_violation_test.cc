#include "sim/scripted_cluster.h"
#include "wire/coherence.fbs.h"

namespace floe::sim {
namespace {

class ProtocolViolationDeathTest : public ScriptedCluster {};

TEST_F(ProtocolViolationDeathTest, NodeStopsWhenAPeerClaimsItsPage) {
  start_cluster();
  store(kNode1, first_page, 1);
  const auto invalidate_owned_page = [this] {
    send_message(kNode2, kNode1, wire::InvalidateT{.first_page = first_page, .page_count = 1});
    run_for(1s);
  };
  EXPECT_DEATH(invalidate_owned_page(), "owned page [0-9]+ is invalidated");
}

}  // namespace
}  // namespace floe::sim
