// A node reaches the other nodes only through a relay, which etcd's traffic does not use, and the leader reboots.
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

// The next leader has dialed the isolated node, which therefore learns of their relay only from the heartbeats.
TEST_F(RelayedCoordinatorTest, AlarmFreezesAfterTheOnlyPeerOfANodeRebootsAndAnotherNodeDies) {
  constexpr NodeId kIsolatedNode{7};
  options.world.network.relay_delay = kRelayFailoverTime;
  start_with_unsaved_writes({kNode3, kIsolatedNode});
  PageIndex untouched_page = 0;
  for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
    const PageIndex page = first_page + chunk * kChunkPageCount + 100;
    if (get_space(kNode0).get_homes().get_page_home(page) == kIsolatedNode) {
      untouched_page = page;
    } else {
      store(kIsolatedNode, page, 3);
    }
  }
  get_fabric().isolate(kIsolatedNode);
  get_fabric().unblock(kNode0, kIsolatedNode);
  get_fabric().unblock(kIsolatedNode, kNode0);
  EXPECT_EQ(load(kNode1, untouched_page), 0);
  cluster->cut_power(kNode3);
  reboot_nodes({kNode0});
  const wire::CutReplyT reply = wait_for(raise_alarm());
  ASSERT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  EXPECT_EQ(cluster->get_record().leader, kNode1);
  expect_restored({kNode3, kIsolatedNode});
}

}  // namespace
}  // namespace floe::sim
