#include "leader/operation_scheduler.h"

#include <gtest/gtest.h>

#include "sim/env/scheduler.h"

namespace floe {
namespace {

using enum OperationPriority;

class OperationSchedulerTest : public testing::Test {
 protected:
  sim::Scheduler event_loop;
  int ended_turn_count = 0;
  std::optional<OperationScheduler> operations{std::in_place, [this] { ++ended_turn_count; }};
  Promise<int> work;
};

TEST_F(OperationSchedulerTest, RunsByPriorityAndThenInOrderOfSubmission) {
  std::vector queue = {operations->submit(kRoutine), operations->submit(kRoutine), operations->submit(kRoutine),
                       operations->submit(kFreeze), operations->submit(kFreezePrerequisite)};
  for (const size_t index : {0, 4, 3, 1, 2}) {
    EXPECT_EQ(std::ranges::count_if(queue, [](const auto& entry) { return entry && entry->has_turn(); }), 1);
    ASSERT_TRUE(queue[index]->has_turn()) << index;
    queue[index].reset();
  }
  EXPECT_EQ(ended_turn_count, 5);
}

TEST_F(OperationSchedulerTest, OnlyAHigherPriorityPreemptsAndItWaitsForTheEndOfTheTurn) {
  auto running = operations->submit(kRoutine);
  Future<int> result = running->make_preemptible(work.get_future());
  const auto queued = operations->submit(kRoutine);
  event_loop.run_for(1s);
  EXPECT_FALSE(result.is_ready());
  queued->set_priority(kUrgentDetach);
  event_loop.run_for(1s);
  EXPECT_TRUE(result.take_result().has_error(ErrorCode::kConflict));
  EXPECT_FALSE(queued->has_turn());
  running.reset();
  EXPECT_TRUE(queued->has_turn());
}

TEST_F(OperationSchedulerTest, QueuedOperationIsPreemptedAndLeavesWithoutEndingATurn) {
  const auto running = operations->submit(kFreeze);
  auto queued = operations->submit(kRoutine);
  Future<> turn = queued->make_preemptible(queued->wait_for_turn());
  event_loop.run_for(1s);
  EXPECT_TRUE(turn.take_result().has_error(ErrorCode::kConflict));
  queued.reset();
  EXPECT_EQ(ended_turn_count, 0);
}

TEST_F(OperationSchedulerTest, OperationOutlivesItsScheduler) {
  auto running = operations->submit(kRoutine);
  operations.reset();
  running.reset();
  EXPECT_EQ(ended_turn_count, 0);
}

TEST_F(OperationSchedulerTest, WaitsEndWithTheScheduler) {
  const auto running = operations->submit(kRoutine);
  const auto queued = operations->submit(kRoutine);
  Future<> preemption = running->wait_for_preemption();
  Future<> turn = queued->wait_for_turn();
  operations.reset();
  ASSERT_TRUE(preemption.is_ready() && turn.is_ready());
  EXPECT_TRUE(preemption.take_result().has_error(ErrorCode::kDisconnected));
  EXPECT_TRUE(turn.take_result().has_error(ErrorCode::kDisconnected));
}

}  // namespace
}  // namespace floe
