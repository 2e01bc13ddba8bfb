#include <gtest/gtest.h>

#include "jobs/test_cluster.h"

namespace floe {
namespace {

/// Adds `sum_count` for each task whose sum is that of all task indexes.
Future<wire::StepResult> sum_task_indexes(sim::SimulatedProcess& /*process*/, sim::SimulatedTask& task,
                                          uint64_t& sum_count) {
  std::vector<double> values(1, task.get_index());
  values = co_await task.reduce_values(std::move(values), wire::CollectiveKind::kSum);
  sum_count += values.front() == kMaxTaskCount * (kMaxTaskCount - 1.0) / 2 ? 1 : 0;
  co_return task.get_step_index() == 1 ? wire::StepResult::kDone : wire::StepResult::kNext;
}

TEST(LargeJobTest, RunsTheMostTasks) {
  TestCluster cluster(kMaxTaskCount / kMaxTasksPerNode);
  uint64_t sum_count = 0;
  cluster.set_step_function([&sum_count](sim::SimulatedProcess& process, sim::SimulatedTask& task) {
    return sum_task_indexes(process, task, sum_count);
  });
  ASSERT_TRUE(cluster.run_job(kMaxTaskCount));
  const wire::JobSummaryT job = cluster.wait_for_job();
  EXPECT_EQ(job.state, wire::JobState::kDone) << job.reason;
  EXPECT_EQ(sum_count, 2 * kMaxTaskCount);
}

}  // namespace
}  // namespace floe
