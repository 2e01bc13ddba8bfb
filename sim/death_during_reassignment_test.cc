// A node that has no unsaved writes dies while directory entries move to new homes.
#include <gtest/gtest-spi.h>

#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

using DeathDuringReassignment = OutageTest;

// An expected failure, for L212: a node cannot be dropped until the reassignment has ended, which needs that node.
TEST_F(DeathDuringReassignment, AlarmFreezesWithoutTheDeadNode) {
  constexpr NodeId kLeavingNode{7};
  options.node.deadline = 30s;
  start_with_unsaved_writes({kNode3});
  const PageIndex page = find_page(kLeavingNode);
  cluster_operator->detach({.nodes = {kLeavingNode}}).detach();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_reassigning; }));
  ASSERT_TRUE(wait_until([&] { return get_space(kWriter).get_homes().get_page_home(page) != kLeavingNode; }));
  cluster->cut_power(kNode3);

  const wire::CutReplyT reply = wait_for(raise_alarm());

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason,
                          "node 3 did not answer");
}

}  // namespace
}  // namespace floe::sim
