// The start, the end or the failure of one job does not cost the others their automatic rollback.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

/// The job "job" runs on node 4, and the job "other" on node 3.
class JobRollbackTest : public ScriptedCluster {
 protected:
  JobRollbackTest() {
    options.node.checkpoint_interval = 1h;
    step = [this](SimulatedProcess& /*process*/, SimulatedTask& /*task*/,
                  SimulatedMachine& machine) -> Future<wire::StepResult> {
      if (&machine == &cluster->get_machine(kNode4)) {
        return sleep_through_step(machine, step_time);
      }
      if (other_result != wire::StepResult::kNext) {
        return other_result;
      }
      return sleep_through_step(machine, 100ms);
    };
    start_cluster();
  }

  wire::JobSummaryT get_job(const std::string& name) {
    return *call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = name}).job;
  }
  void start_jobs() {
    run_job({kNode4});
    run_for(2s);
    run_job({kNode3}, "other");
    run_for(2s);
  }
  void end_other_job(wire::StepResult result) {
    other_result = result;
    run_for(5s);
    other_result = wire::StepResult::kNext;
  }
  void expect_rollback() {
    const Generation generation = cluster->get_record().generation;
    cluster->get_cut_oracle().record_node_loss();
    cluster->cut_power(kNode4);
    ASSERT_TRUE(wait_until([&] {
      return cluster->get_record().generation > generation && cluster->get_record().mode == wire::Mode::kRunning;
    }));
    run_for(5s);
    EXPECT_EQ(get_job("job").state, wire::JobState::kRunning);
  }

  Duration step_time = 100ms;
  wire::StepResult other_result = wire::StepResult::kNext;
};

TEST_F(JobRollbackTest, PlainWriteIsSavedEarly) {
  start_jobs();
  store(kNode1, first_page, 1);
  run_for(3s);
  expect_rollback();
  EXPECT_EQ(load(kNode0, first_page), 1);
}

TEST_F(JobRollbackTest, ClientThatKeepsWritingCausesEverFewerCheckpoints) {
  start_jobs();
  const CutId initial_cut = cluster->get_record().last_cut_id;
  for (uint64_t value = 1; value <= 600; ++value) {
    store(kNode1, first_page, value);
    run_for(200ms);
  }
  EXPECT_GE(cluster->get_record().last_cut_id - initial_cut, 2);
  EXPECT_LE(cluster->get_record().last_cut_id - initial_cut, 7);
}

TEST_F(JobRollbackTest, FinishedJobIsSavedEarly) {
  start_jobs();
  end_other_job(wire::StepResult::kDone);
  const CutId cut = cluster->get_record().base_cut;
  run_for(1min);
  EXPECT_EQ(cluster->get_record().base_cut, cut);
  expect_rollback();
  EXPECT_EQ(get_job("other").state, wire::JobState::kDone);
}

TEST_F(JobRollbackTest, JobWhoseFirstCheckpointFailsIsSavedEarly) {
  step_time = 25s;
  start_jobs();
  run_for(1min);
  expect_rollback();
  EXPECT_EQ(get_job("other").state, wire::JobState::kRunning);
}

TEST_F(JobRollbackTest, FailedJobStaysFailed) {
  start_jobs();
  end_other_job(wire::StepResult::kFailed);
  const std::string reason = get_job("other").reason;
  expect_rollback();
  EXPECT_EQ(get_job("other").state, wire::JobState::kFailed);
  EXPECT_EQ(get_job("other").reason, reason);
}

TEST_F(JobRollbackTest, ManyJobsThatFailTogetherDoNotDelayAFreeze) {
  cluster->get_world().metadata_service.get_options().latency = 50ms;
  std::vector<Future<wire::JobSummaryT>> submissions;
  for (int index = 0; index < 200; ++index) {
    const wire::RunJobRequestT request{.name = fmt::format("sweep-{}", index),
                                       .task_count = 1,
                                       .program = "/missing",
                                       .arguments = {"/missing"},
                                       .working_directory = "/"};
    submissions.push_back(cluster->call<wire::JobSummaryT>(kNode0, request));
  }
  run_for(10s);
  const TimePoint start_time = cluster->get_scheduler().now();
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  EXPECT_LT(cluster->get_scheduler().now() - start_time, 3s);
  EXPECT_EQ(get_job("sweep-199").state, wire::JobState::kFailed);
}

}  // namespace
}  // namespace floe::sim
