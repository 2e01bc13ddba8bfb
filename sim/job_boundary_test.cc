// A cut saves every job at a step boundary, whatever else happens while it waits for one.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class JobBoundaries : public ScriptedCluster, public testing::WithParamInterface<wire::CutKind> {
 protected:
  JobBoundaries() { options.node.deadline = 240s; }

  /// Starts a job with steps of 40 s, and returns its home, which hosts no task.
  NodeId start_job_with_idle_home() {
    step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      return sleep_through_step(machine, 40s);
    };
    start_cluster();
    const NodeId home = get_space(kNode0).get_homes().get_job_home("job");
    const NodeId host = home == kNode0 ? kNode1 : kNode0;
    cluster_operator->set_entry_node(host);
    run_job({host});
    run_for(5s);
    return home;
  }

  void expect_cut_at_boundary(Future<wire::CutReplyT> cut) {
    const CutId id = expect_completed(std::move(cut));
    const wire::StoredCutT* stored = find_cut(cluster->get_record(), id);
    ASSERT_NE(stored, nullptr);
    EXPECT_EQ(stored->jobs.at(0)->state, wire::JobState::kRunning) << stored->jobs.at(0)->reason;
  }
};

Future<> open_and_close_export(SimulatedCluster& cluster) {
  const Connection connection = cluster.connect(kNode1);
  const wire::OpenExportRequestT request{.region = "shared"};
  co_await cluster.call<wire::OpenExportReplyT>(connection, request);
  cluster.close(connection);
  co_return Ok{};
}

Future<wire::StepResult> export_in_step(SimulatedProcess& /*process*/, SimulatedCluster& cluster, Clock& clock) {
  co_await sleep_for(clock, 5s);
  co_await open_and_close_export(cluster);
  co_return wire::StepResult::kNext;
}

TEST_P(JobBoundaries, HomeDetachesDuringTheWait) {
  const NodeId home = start_job_with_idle_home();
  Future<wire::CutReplyT> cut = start_cut(GetParam());
  run_for(1s);
  expect_detached(cluster_operator->detach({.nodes = {home}}));
  expect_cut_at_boundary(std::move(cut));
}

TEST_P(JobBoundaries, StepWaitsForAnExport) {
  step = [this](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return export_in_step(process, *cluster, machine.clock);
  };
  start_cluster();
  run_job({kNode1});
  run_for(12s);
  const TimePoint start_time = cluster->get_scheduler().now();
  expect_cut_at_boundary(start_cut(GetParam()));
  EXPECT_LT(cluster->get_scheduler().now() - start_time, 10s);
}

INSTANTIATE_TEST_SUITE_P(CutKinds, JobBoundaries, testing::Values(wire::CutKind::kCheckpoint, wire::CutKind::kFreeze));

using PeriodicCheckpoints = ScriptedCluster;

TEST_F(PeriodicCheckpoints, AreNotStarvedByExports) {
  options.node.checkpoint_interval = 10s;
  step = [this](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, &machine == &cluster->get_machine(kNode1) ? 7300ms : 11900ms);
  };
  start_cluster();
  run_job({kNode1});
  run_job({kNode2}, "other");
  run_for(5s);
  std::set<CutId> cuts;
  for (const TimePoint end_time = cluster->get_scheduler().now() + 150s; cluster->get_scheduler().now() < end_time;) {
    wait_for(open_and_close_export(*cluster));
    run_for(200ms);
    cuts.insert(get_last_cut(cluster->get_record()));
  }
  EXPECT_GE(cuts.size(), 6);
}

}  // namespace
}  // namespace floe::sim
