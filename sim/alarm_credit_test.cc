// Alarms beside a job that runs at full speed and rewrites most of its dirty limit in each step.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

/// Nodes 1 to 4 of six run the tasks, in steps of 0.3 s. Node 5 only stores fragments.
class AlarmCredit : public ScriptedCluster {
 protected:
  static constexpr NodeId kIdleNode{5};
  static constexpr uint64_t kPagesPerTask = 1050;
  static constexpr uint64_t kAmpleDiskSize = 256 << 20;
  /// The documented delay of an alarm by the death of a node that has no unsaved write.
  static constexpr double kMaxLeaseSeconds = 7.3;

  void start_job(uint64_t disk_size) {
    options.node_count = 6;
    options.node.disk_size = disk_size;
    options.world.disk.bytes_per_second = 500'000;
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      return run_step(machine, {process.get_client(), 1},
                      {first_page + task.get_index() * kPagesPerTask, kPagesPerTask}, task.get_step_index() + 1);
    };
    start_cluster(4 * kPagesPerTask);
    run_job({kNode1, kNode2, kNode3, kNode4});
    run_for(5s);
    expect_completed(start_cut());
    run_for(6s);
  }

  /// Returns the predicted time of a freeze, and expects the status to report no risk for the job.
  double get_predicted_seconds() {
    const auto status = call<wire::StatusReplyT>(wire::StatusRequestT{});
    EXPECT_EQ(status.space_risk, "");
    EXPECT_FALSE(status.may_cut_mid_step);
    EXPECT_EQ(status.throttle, nullptr);
    return status.predicted_freeze_seconds;
  }

  wire::CutReplyT raise_alarm() {
    wire::CutReplyT reply = wait_for(start_cut(wire::CutKind::kFreeze, true));
    EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
    return reply;
  }

 private:
  static Future<wire::StepResult> run_step(SimulatedMachine& machine, ClientThread thread, PageRun run,
                                           uint64_t value) {
    for (PageIndex page = run.first; page < run.end(); ++page) {
      co_await machine.mapping.store(thread, page * kPageSize, value);
    }
    co_return co_await sleep_through_step(machine, 300ms);
  }
};

TEST_F(AlarmCredit, IdleNodeThatDiesWithTheAlarmInterruptsNoStep) {
  start_job(kAmpleDiskSize);
  const double predicted_seconds = get_predicted_seconds();
  cluster->crash(kIdleNode);
  const wire::CutReplyT reply = raise_alarm();
  EXPECT_THAT(reply.interrupted_jobs, testing::IsEmpty());
  EXPECT_LT(reply.seconds, predicted_seconds + kMaxLeaseSeconds);
}

// An expected failure, for H1090: the dirty limits fall below the working set once the node is unreachable.
TEST_F(AlarmCredit, IdleNodeThatDiesBeforeTheAlarmInterruptsNoStep) {
  start_job(kAmpleDiskSize);
  const double predicted_seconds = get_predicted_seconds();
  cluster->crash(kIdleNode);
  run_for(3s);
  const wire::CutReplyT reply = raise_alarm();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply.interrupted_jobs, testing::IsEmpty()), "interrupted_jobs");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(reply.seconds, predicted_seconds + kMaxLeaseSeconds), "predicted_seconds");
}

// An expected failure, for H1091: the prediction omits the wait for a checkpoint whose space the job needs.
TEST_F(AlarmCredit, PredictionCoversTheWaitForACheckpoint) {
  start_job(16 << 20);
  const Future<wire::CutReplyT> checkpoint = start_cut();
  run_for(3200ms);
  const double predicted_seconds = get_predicted_seconds();
  const wire::CutReplyT reply = raise_alarm();
  EXPECT_THAT(reply.interrupted_jobs, testing::IsEmpty());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(reply.seconds, predicted_seconds), "predicted_seconds");
}

}  // namespace
}  // namespace floe::sim
