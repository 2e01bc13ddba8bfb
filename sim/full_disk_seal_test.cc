// Another program fills a disk, and also takes the space that its node had reserved for the seal.
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

class FullDiskSeal : public OutageTest, public testing::WithParamInterface<NodeId> {};

TEST_P(FullDiskSeal, AlarmCompletesOnTheOtherTwoDisks) {
  options.node_count = 3;
  start_with_unsaved_writes({});
  uint64_t& capacity = cluster->get_machine(GetParam()).disk.get_options().capacity;
  const uint64_t healthy_capacity = std::exchange(capacity, 0);

  const wire::CutReplyT reply = expect_frozen(raise_alarm());

  ASSERT_FALSE(HasFailure());
  EXPECT_EQ(reply.redundancy, 1);
  capacity = healthy_capacity;
  expect_restored({});
}

INSTANTIATE_TEST_SUITE_P(LeaderOrFollower, FullDiskSeal, testing::Values(kNode0, kNode1));

}  // namespace
}  // namespace floe::sim
