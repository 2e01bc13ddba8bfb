// An alarm comes when the record names a new member that has not adopted that record yet.
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

/// The parameter makes the new member a battery node.
class AlarmDuringJoinTest : public OutageTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, AlarmDuringJoinTest, testing::Bool());

TEST_P(AlarmDuringJoinTest, FreezeCompletes) {
  start_with_unsaved_writes({});
  cluster_operator->set_entry_node(kNode0);
  const NodeId node = cluster->add_node();
  cluster->get_node_options(node).is_battery = GetParam();
  cluster->start(node);
  ASSERT_TRUE(wait_until([&] { return find_member(cluster->get_replica(kNode0).get_record(), node) != nullptr; }));
  ASSERT_EQ(cluster->find_participant(node), nullptr);
  expect_frozen(raise_alarm());
  expect_restored({});
}

}  // namespace
}  // namespace floe::sim
