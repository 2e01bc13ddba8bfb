// A rollback is automatic only if no plain client has written since the last cut. These executions reach the rare paths
// on which a write could go unrecorded, or be recorded although it never happened.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class PlainWrite : public ScriptedCluster {
 protected:
  /// Runs a job on node 1 that keeps `first_page` writable and dirty, and saves a cut that holds it.
  void start_writing_job() {
    step = [this](auto& process, auto& /*task*/, auto& machine) { return store_once(process, machine, first_page); };
    start_cluster();
    run_job({kNode1});
    run_for(1s);
    expect_completed(start_cut());
    run_for(1s);
  }

  /// Starts a checkpoint, and returns it once the leader has stopped but before node 2 has heard of that.
  Future<wire::CutReplyT> start_cut_ahead_of_node2() {
    store(kNode2, first_page + 1, 1);  // Node 2 has recorded a write, for the epoch before the cut.
    Future<wire::CutReplyT> cut = start_cut();
    EXPECT_TRUE(wait_until([this] { return get_stop_level(kNode0) == StopLevel::kWritesStopped; }));
    return cut;
  }

  /// Kills the host of the job, which cannot be dropped, and returns whether the cluster then rolls back by itself.
  bool is_node_loss_rolled_back() {
    const Generation generation = cluster->get_record().generation;
    cluster->get_cut_oracle().record_node_loss();
    cluster->crash(kNode1);
    run_for(2 * kNodeTimeout);
    return cluster->get_record().generation > generation;
  }

 private:
  static Future<wire::StepResult> store_once(SimulatedProcess& process, SimulatedMachine& machine, PageIndex page) {
    const ClientThread thread{process.get_client()};
    co_await machine.mapping.fetch_add(thread, page * kPageSize, 1);
    co_return co_await sleep_through_step(machine, 100ms);
  }
};

TEST_F(PlainWrite, ClientStoresToATasksPageDuringAReassignment) {
  start_writing_job();
  load(kNode1, first_page);
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {kNode4}});
  ASSERT_TRUE(wait_until([this] { return get_stop_level(kNode1) == StopLevel::kAllStopped; }));
  cluster->pause(kNode2);
  Future<uint64_t> write = start_store(kNode1, first_page, 1000);
  run_for(100ms);
  ASSERT_EQ(get_stop_level(kNode1), StopLevel::kAllStopped);
  cluster->resume(kNode2);
  wait_for(std::move(write));
  expect_detached(std::move(detach));
  EXPECT_FALSE(is_node_loss_rolled_back());
}

TEST_F(PlainWrite, CreationOfARegionWaitsBehindACut) {
  start_writing_job();
  Future<wire::CutReplyT> cut = start_cut_ahead_of_node2();
  wait_for(cluster->call<wire::RegionT>(kNode2, wire::OpenRegionRequestT{.name = "late", .size = 1}));
  expect_completed(std::move(cut));
  EXPECT_FALSE(is_node_loss_rolled_back());
}

TEST_F(PlainWrite, DeletionOfARegionWaitsBehindACut) {
  start_writing_job();
  call<wire::RegionT>(wire::OpenRegionRequestT{.name = "other", .size = 1});
  Future<wire::CutReplyT> cut = start_cut_ahead_of_node2();
  wait_for(cluster->call(kNode2, wire::DeleteRegionRequestT{.name = "other"}));
  expect_completed(std::move(cut));
  EXPECT_FALSE(is_node_loss_rolled_back());
}

struct ConstantPhases : PhaseSource {
  uint64_t get_min_phase() const override { return 1; }
  uint64_t get_client_phase(ClientId /*client*/) const override { return 1; }
  PeerPhase get_peer_phase(NodeId /*peer*/) const override { return {1, false}; }
};

TEST_F(PlainWrite, PredictedReleaseNamesAPageOfAClosedTask) {
  start_writing_job();
  const uint64_t job_id = cluster->get_record().cuts.back()->jobs.at(0)->id;
  constexpr ClientId kClosedTask{999};
  BarrierPredictor& predictor = get_space(kNode1).get_predictor();
  static const ConstantPhases phases;
  predictor.set_phase_source(job_id, &phases);  // A job with one host has none.
  predictor.add_task_client(kClosedTask, job_id);
  predictor.record_fault(kClosedTask, {first_page, 1}, Access::kWrite);
  predictor.remove_client(kClosedTask);

  wire::PredictedMovesT moves;
  moves.epoch = cluster->get_record().epoch;
  moves.job_id = job_id;
  moves.releases.emplace_back(first_page, 1, 0);
  send_message(kNode2, kNode1, moves);
  run_for(1s);
  EXPECT_TRUE(is_node_loss_rolled_back());
}

}  // namespace
}  // namespace floe::sim
