#include "sim/env/simulated_mapping.h"

#include <gtest/gtest.h>

#include "sim/env/scheduler.h"

namespace floe::sim {
namespace {

constexpr ClientThread kThread{ClientId{1}, 7};

class SimulatedMappingTest : public testing::Test {
 protected:
  SimulatedMappingTest() {
    mapping.reset(1);
    mapping.extend_lease(kForever);
    mapping.set_fault_handler([this](PageFault fault) { faults.push_back(fault); });
    mapping.allocate_frames({0, 2});
    EXPECT_EQ(*mapping.attach_client(kThread.client), 1);
  }

  std::pair<PageIndex, Access> wait_for_fault() {
    scheduler.run_for(1s);
    return {faults.at(faults.size() - 1).page, faults.back().access};
  }

  Scheduler scheduler;
  SimulatedMapping mapping{scheduler.create_machine_clock(), 1};
  std::vector<PageFault> faults;
};

TEST_F(SimulatedMappingTest, AnInstructionNeedsBothPagesWhenItRetries) {
  mapping.write_frames(0, Buffer::copy_from("*"));
  Future<uint64_t> copied = mapping.copy_word(kThread, 0, kPageSize);
  EXPECT_EQ(wait_for_fault(), std::pair(PageIndex{0}, Access::kRead));
  mapping.map(kThread.client, {0, 2}, Access::kWrite);
  mapping.write_protect({1, 1});
  EXPECT_EQ(wait_for_fault(), std::pair(PageIndex{1}, Access::kWrite));
  mapping.map(kThread.client, {1, 1}, Access::kWrite);
  EXPECT_EQ(*scheduler.run_until_ready(std::move(copied)), '*');
  EXPECT_EQ(*mapping.fetch_add(kThread, kPageSize, 2).take_result(), '*');
  EXPECT_EQ(*mapping.load(kThread, kPageSize).take_result(), '*' + 2);
}

TEST_F(SimulatedMappingTest, FailAndResetEndAnAccess) {
  Future<uint64_t> failed = mapping.load(kThread, 0);
  wait_for_fault();
  mapping.fail(faults.back());
  EXPECT_TRUE(scheduler.run_until_ready(std::move(failed)).has_error(ErrorCode::kUnavailable));
  Future<uint64_t> rolled_back = mapping.store(kThread, 0, 1);
  mapping.reset(2);
  EXPECT_TRUE(scheduler.run_until_ready(std::move(rolled_back)).has_error(ErrorCode::kRolledBack));
  EXPECT_EQ(mapping.get_frame_count(), 0);
}

TEST_F(SimulatedMappingTest, AbortsOnAViolatedContract) {
  EXPECT_DEATH(mapping.map(kThread.client, {2, 1}, Access::kRead), "page 2 is mapped without a frame");
  EXPECT_DEATH(mapping.allocate_frames({1, 1}), "page 1 already has a frame");
}

}  // namespace
}  // namespace floe::sim
