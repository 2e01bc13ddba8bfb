#include <gtest/gtest.h>

#include "sim/env/simulated_world.h"

namespace floe::sim {
namespace {

class SimulatedMetadataStoreTest : public testing::Test {
 protected:
  void start_member(size_t index) {
    ASSERT_TRUE(world.scheduler.run_until_ready(world.get_machine(index).metadata.start_member(ensemble)));
  }
  Result<uint64_t> write(size_t index, uint64_t expected_revision) {
    return world.scheduler.run_until_ready(world.get_machine(index).metadata.compare_and_swap(
        ensemble.id, "key", expected_revision, Buffer::copy_from("value"), 1s));
  }
  uint64_t get_revision() const { return world.metadata_service.get_value(ensemble.id, "key").revision; }

  SimulatedWorld world{3};
  const Ensemble ensemble{.id = 5, .members = {{NodeId{0}}, {NodeId{1}}, {NodeId{2}}}};
};

TEST_F(SimulatedMetadataStoreTest, ServesOnlyThroughAMemberThatReachesAMajority) {
  start_member(0);
  EXPECT_TRUE(write(0, 0).has_error(ErrorCode::kTimeout));
  EXPECT_TRUE(write(1, 0).has_error(ErrorCode::kUnavailable));
  world.scheduler.run_for(1s);
  start_member(1);
  start_member(2);
  const uint64_t revision = *write(0, 0);
  EXPECT_TRUE(write(1, 0).has_error(ErrorCode::kConflict));
  world.fabric.isolate(NodeId{0});
  EXPECT_TRUE(write(0, revision).has_error(ErrorCode::kTimeout));
  EXPECT_TRUE(write(1, revision));
  world.get_machine(2).metadata.stop_all_members();
  start_member(2);
  EXPECT_FALSE(world.get_machine(2).metadata.is_member_running(ensemble.id));
}

TEST_F(SimulatedMetadataStoreTest, AppliesATimedOutWriteLaterOrNever) {
  start_member(0);
  start_member(1);
  world.metadata_service.get_options().timeout_probability = 1;
  for (int round = 0; round < 20; ++round) {
    EXPECT_TRUE(write(0, get_revision()).has_error(ErrorCode::kTimeout));
    world.scheduler.run_for(5s);
  }
  EXPECT_GT(get_revision(), 0);
  EXPECT_LT(get_revision(), 20);
}

}  // namespace
}  // namespace floe::sim
