// A freeze ends the process of a task to close its file.
#include <gmock/gmock.h>

#include "sim/ring_job.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class FileClosingTest : public ScriptedCluster {
 protected:
  /// Returns the freeze once it has told the job's process to exit.
  Future<wire::CutReplyT> start_freeze(Duration exit_delay) {
    options.node.deadline = 4min;
    options.node.node_timeout = 2min;
    start_cluster();
    job.emplace(*cluster, RingJobOptions{.task_count = 1,
                                         .max_step_duration = 20ms,
                                         .exit_delay = exit_delay,
                                         .has_file = true,
                                         .name = "job",
                                         .nodes = {NodeId{4}}});
    expect_completed(start_cut());
    cycle_power();  // A node finds only the programs that were registered before its start.
    call<wire::JobSummaryT>(job->make_request());
    EXPECT_TRUE(wait_until([this] { return job->get_finished_step_count() > 40; }));
    Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze, true);
    EXPECT_TRUE(wait_until([this] { return get_probe_count("jobs.processes_ended_for_files") > 0; }));
    return freeze;
  }

  wire::JobSummaryT get_job() { return *call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job"}).job; }

  std::optional<RingJob> job;
};

TEST_F(FileClosingTest, ProcessIsNotKilledWhileItsWriteWaitsForTheLease) {
  const Future<wire::CutReplyT> freeze = start_freeze(9s);
  for (const NodeId node : {kNode0, kNode1, kNode2}) {
    cluster->pause(node);
  }
  run_for(20s);
  EXPECT_EQ(get_probe_count("jobs.retired_process_killed"), 0);
}

TEST_F(FileClosingTest, JobPausesIfItsProcessIsKilledBeforeItHasClosedItsFile) {
  expect_completed(start_freeze(1min));
  cycle_power();
  const wire::JobSummaryT summary = get_job();
  EXPECT_EQ(summary.state, wire::JobState::kPaused);
  EXPECT_THAT(summary.reason, testing::HasSubstr("could not close"));
}

}  // namespace
}  // namespace floe::sim
