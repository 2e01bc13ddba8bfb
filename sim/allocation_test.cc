// A job under a batch scheduler pauses without its command, and continues in the next allocation.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using AllocationTest = ScriptedCluster;

TEST_F(AllocationTest, OutputContinuesAfterALongWaitForTheNextAllocation) {
  step = [](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    process.print("line\n");
    return sleep_through_step(machine, 100ms);
  };
  start_cluster();
  wire::RunJobRequestT request = make_run_request({kNode1});
  request.is_attached = true;
  request.allocation_id = "1";
  const uint64_t job_id = call<wire::JobSummaryT>(request).id;
  run_for(1s);
  constexpr uint64_t kCursor = 10;
  const Connection reader = cluster->connect(kNode0);
  wait_for(cluster->call<wire::WatchJobReplyT>(
      reader, wire::WatchJobRequestT{.name = "job", .cursor = kCursor, .is_attached = true, .job_id = job_id}));
  cluster->close(reader);
  run_for(11min);
  EXPECT_EQ(call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job"}).job->state, wire::JobState::kPaused);
  EXPECT_EQ(call<wire::JobSummaryT>(request).reader_cursor, kCursor);
}

}  // namespace
}  // namespace floe::sim
