// A freeze and a power-on rely neither on too few seals nor on outdated estimates.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class FreezeEvidenceTest : public ScriptedCluster {
 protected:
  void set_step_time(Duration step_time) {
    step = [this, step_time](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      ++step_count;
      return sleep_through_step(machine, step_time);
    };
  }
  /// Returns once the second of two nodes has fallen silent between the flush of an alarm and its seal.
  Future<wire::CutReplyT> start_freeze_with_one_seal() {
    options.node_count = 2;
    options.node.deadline = 4min;
    start_cluster();
    store(kNode0, first_page, 1);
    Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze, true);
    EXPECT_TRUE(wait_for_probe("control.commit_begun"));
    cluster->pause(kNode1);
    return freeze;
  }

  uint64_t step_count = 0;
};

// L662, seed 7003136.
TEST_F(FreezeEvidenceTest, FreezeOfTwoNodesAwaitsTheSecondSeal) {
  Future<wire::CutReplyT> freeze = start_freeze_with_one_seal();
  run_for(kNodeTimeout / 2);
  EXPECT_FALSE(freeze.is_ready());
  cluster->resume(kNode1);
  expect_completed(std::move(freeze));
}

TEST_F(FreezeEvidenceTest, FreezeWithOneSealHasNoRedundancy) {
  const wire::CutReplyT reply = wait_for(start_freeze_with_one_seal());
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted);
  EXPECT_EQ(reply.redundancy, 0);
}

// L432, seeds 7002098, 7002731 and 7003664.
TEST_F(FreezeEvidenceTest, FreezeJustAfterSlowCommitsWaitsForHalfOfItsTime) {
  options.node.deadline = 5s;
  options.world.disk.sync_latency = 600ms;
  set_step_time(1h);
  start_cluster();
  run_job({kNode0});
  run_for(15s);
  set_sync_latency(8ms);
  Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze);
  run_for(2300ms);
  EXPECT_EQ(get_probe_count("control.mid_step_cut"), 0);
  expect_completed(std::move(freeze));
}

// W920, seeds 7003664 and 7007955.
TEST_F(FreezeEvidenceTest, JobsWaitAfterAPowerOnUntilAnUnmeasuredUpsHasRecharged) {
  options.node.ups_urls = {"nut://simulated/ups"};
  options.world.ups.reports_runtime = false;
  set_step_time(100ms);
  start_cluster();
  run_job({kNode1});
  cluster->get_world().ups.begin_outage();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().mode == wire::Mode::kFrozen; }));
  run_for(1s);
  cluster->cut_all_power();
  cluster->get_world().ups.end_outage();
  step_count = 0;
  cluster->start_all();
  ASSERT_TRUE(cluster->get_scheduler().run_until([this] { return step_count > 0; }, 3min));
  EXPECT_GE(call<wire::StatusReplyT>(wire::StatusRequestT{}).deadline_seconds, to_seconds(options.node.deadline) / 2);
}

// L922, seed 1704. The checkpoint outlasts several periods of the return of idle pages.
TEST_F(FreezeEvidenceTest, LaptopDoesNotReturnThePagesThatACheckpointIsSaving) {
  battery_nodes = {kNode4};
  start_cluster();
  store(kNode4, first_page, 1);
  set_sync_latency(1s);
  expect_completed(start_cut());
  for (const NodeId home : cluster->get_record().homes) {
    EXPECT_FALSE(has_changed_since_base_cut(cluster->get_record(), home)) << "node " << to_index(home);
  }
}

// H921, seed 7000519. The request is that of a home which has not noticed the failure.
TEST_F(FreezeEvidenceTest, LeaderRefusesToActivateAFailedHost) {
  set_step_time(100ms);
  start_cluster();
  run_job({kNode1});
  run_for(5s);
  cluster->cut_power(kNode4);
  run_for(5s);
  const wire::JobLocationT location = *find_job_location(cluster->get_record(), "job");
  Packet packet = wire::encode(wire::RecordJobLocationRequestT{.name = "job",
                                                               .expected_version = location.version,
                                                               .home = location.home,
                                                               .hosts = {kNode1, kNode4},
                                                               .job_id = location.job_id,
                                                               .task_count = location.task_count});
  wire::set_envelope(packet, wire::MessageKind::kRequest, UINT32_MAX, cluster->get_record().generation);
  cluster->get_machine(location.home).network.send(kNode0, Lane::kControl, std::move(packet), kForever);
  run_for(2 * kNodeTimeout);
  EXPECT_FALSE(is_participant(*find_member(cluster->get_record(), kNode4)));
  EXPECT_EQ(cluster->get_record().generation, 1);
}

}  // namespace
}  // namespace floe::sim
