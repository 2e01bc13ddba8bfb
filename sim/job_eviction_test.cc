// A home keeps a limited number of finished jobs, and the status lists no others.
#include "jobs/home/job_home.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using JobEvictionTest = ScriptedCluster;

TEST_F(JobEvictionTest, StatusOmitsEvictedJobs) {
  options.node_count = 1;
  step = [](auto& /*process*/, auto& /*task*/, auto& /*machine*/) -> Future<wire::StepResult> {
    return wire::StepResult::kDone;
  };
  start_cluster();
  wire::StatusReplyT status;
  for (size_t index = 0; index < JobHome::kMaxJobCount + 3; ++index) {
    run_job({kNode0}, fmt::format("job{}", index));
    run_for(1s);
    status = call<wire::StatusReplyT>(wire::StatusRequestT{});
  }
  EXPECT_EQ(status.jobs.size(), JobHome::kMaxJobCount);
  EXPECT_TRUE(std::ranges::none_of(status.jobs, [](const auto& job) { return job->name == "job0"; }));
}

}  // namespace
}  // namespace floe::sim
