// A formation whose coordinator reaches the other nodes only through a relay, which etcd's traffic does not use.
#include "control/timing.h"
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

using RelayedCoordinatorTest = OutageTest;

TEST_F(RelayedCoordinatorTest, AlarmFreezesAfterMostControllersReboot) {
  options.world.network.relay_delay = kRelayFailoverTime;
  start_with_unsaved_writes({});
  get_fabric().isolate(kNode1);
  get_fabric().unblock(kNode0, kNode1);
  get_fabric().unblock(kNode1, kNode0);
  reboot_nodes({kNode0, kNode3, kNode4});
  const wire::CutReplyT reply = wait_for(raise_alarm());
  ASSERT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  expect_restored({});
}

}  // namespace
}  // namespace floe::sim
