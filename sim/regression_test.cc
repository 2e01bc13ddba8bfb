// Executions that random schedules found, and rare paths that they do not reach.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using RareExecution = ScriptedCluster;

TEST_F(RareExecution, HomeMissesBothTheCreationAndTheDeletionOfARegion) {
  options.node_count = 3;
  start_cluster();
  expect_completed(start_cut());
  store(kNode1, first_page, 1);
  run_for(1s);
  get_fabric().block(kNode0, kNode2);
  const wire::OpenRegionRequestT creation{.name = "brief", .size = kChunkCount * kChunkPageCount * kPageSize};
  PageIndex page = call<wire::RegionT>(creation).first_page;
  while (get_space(kNode1).get_homes().get_page_home(page) != kNode2) {
    page += kChunkPageCount;
  }
  store(kNode1, page, 1);
  run_for(2500ms);
  Future<> deletion = cluster_operator->call(wire::DeleteRegionRequestT{.name = creation.name});
  run_for(100ms);
  get_fabric().heal();
  wait_for(std::move(deletion));
  expect_completed(start_cut());
}

TEST_F(RareExecution, LeaderOutlivesTheMajorityOfItsEnsemble) {
  options.node_count = 3;
  start_cluster();
  store(kNode0, first_page, 1);
  expect_completed(start_cut());
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode1);
  cluster->crash(kNode2);
  recover();
  EXPECT_EQ(load(kNode1, first_page), 1);
}

TEST_F(RareExecution, EnsembleIsLostWithEpochsThatNoSealHas) {
  options.node_count = 3;
  start_cluster(1);
  cluster_operator->set_entry_node(kNode2);
  store(kNode2, first_page, 1);
  for (int count = 0; count < 3; ++count) {
    const wire::OpenExportRequestT request{.region = "shared"};
    wait_for(cluster->call<wire::OpenExportReplyT>(cluster->connect(kNode0), request));
  }
  const Epoch used_epoch = cluster->find_participant(kNode2)->get_directive().epoch;
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode0);
  cluster->crash(kNode1);
  cluster->wipe_disk(kNode0);
  cluster->start_all();
  ASSERT_TRUE(wait_for_probe("control.formation"));
  run_for(5s);
  EXPECT_GT(cluster->find_participant(kNode2)->get_directive().epoch, used_epoch);
}

TEST_F(RareExecution, NodeJoinsBeforeTheOnlyMemberHasSealedThat) {
  options.node_count = 1;
  start_cluster();
  cluster->get_machine(kNode0).disk.get_options().sync_latency = 1500ms;
  const NodeId joiner = cluster_operator->join(false, false);
  ASSERT_TRUE(wait_until([&] { return cluster->get_machine(joiner).mapping.has_lease(); }));
  EXPECT_EQ(get_probe_count("control.join"), 1);
}

TEST_F(RareExecution, AlarmThatCannotCompleteArrivesBetweenTwoThaws) {
  start_cluster();
  store(kNode1, first_page, 1);
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode1);
  cluster->start(kNode1);
  run_for(3s);
  EXPECT_EQ(wait_for(start_cut(wire::CutKind::kFreeze, true)).outcome, wire::CutOutcome::kFailed);
  cluster_operator->thaw().detach();
  start_cut(wire::CutKind::kFreeze, true).detach();
  wait_for(cluster_operator->thaw());
}

TEST_F(RareExecution, OnlyNodeWithMemoryAnswersJustAfterAFormation) {
  options.node_count = 3;
  start_cluster();
  expect_completed(start_cut());
  store(kNode0, first_page, 1);
  cluster->get_cut_oracle().record_node_loss();
  cluster->pause(kNode0);
  cluster->crash(kNode1);
  cluster->crash(kNode2);
  cluster->start_all();
  ASSERT_TRUE(wait_for_probe("control.formation"));
  cluster->resume(kNode0);
  run_for(30s);
  const auto status = call<wire::StatusReplyT>(wire::StatusRequestT{});
  EXPECT_EQ(status.state, wire::ClusterState::kRunning);
  EXPECT_EQ(status.generation, Generation{1});
  EXPECT_EQ(load(kNode1, first_page), 1);
}

TEST_F(RareExecution, NodeMissesTheRecordThatBeginsARestore) {
  start_cluster();
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    store(node, first_page + to_index(node), 1);
  }
  expect_completed(start_cut());
  run_for(2s);
  double& timeout_probability = cluster->get_world().metadata_service.get_options().timeout_probability;
  timeout_probability = 1;  // Node 4 is unreachable by the time that the record is published.
  Future<wire::RestoreReplyT> restore = cluster_operator->restore();
  run_for(20ms);  // It has answered the restore's poll.
  timeout_probability = 0;
  cluster->pause(kNode4);
  run_for(4s);
  cluster->resume(kNode4);
  wait_for(std::move(restore));
}

TEST_F(RareExecution, RestoreDropsTheNodeThatRequestedIt) {
  start_cluster();
  expect_completed(start_cut());
  get_fabric().block(kNode0, kNode4);
  cluster_operator->set_entry_node(kNode4);
  Future<wire::RestoreReplyT> restore = cluster_operator->restore();
  run_for(2 * kNodeTimeout);
  get_fabric().heal();
  EXPECT_TRUE(wait_until([&] { return restore.is_ready(); }));
}

TEST_F(RareExecution, NodeWithAnOpenRequestHearsOnlyTheBeginningOfTheRestoreThatDropsIt) {
  start_cluster();
  expect_completed(start_cut());
  get_fabric().block(kNode0, kNode4);
  // The next restore supersedes this one, and the drop of node 4 discards the reply that says so.
  const Future<wire::RestoreReplyT> lost_request = cluster->call<wire::RestoreReplyT>(kNode4, wire::RestoreRequestT{});
  run_for(1s);
  Future<wire::RestoreReplyT> restore = cluster_operator->restore();
  set_sync_latency(300ms);
  ASSERT_TRUE(wait_until([this] { return cluster->find_participant(kNode1)->get_generation() > 1; }));
  get_fabric().heal();
  ASSERT_TRUE(wait_until([this] { return cluster->find_participant(kNode4) == nullptr; }));
  ASSERT_EQ(cluster->get_record().mode, wire::Mode::kRestoring);
  get_fabric().block(kNode0, kNode4);
  wait_for(std::move(restore));
  get_fabric().heal();
  EXPECT_TRUE(wait_until([&] { return lost_request.is_ready(); }));
}

TEST_F(RareExecution, RestoreBeginsWhileTheDetachOfThreeNodesIsCommitted) {
  options.node_count = 8;
  options.world.metadata.latency = 50ms;
  start_cluster();
  expect_completed(start_cut());
  cluster_operator->detach({.nodes = {NodeId{5}, NodeId{6}, NodeId{7}}}).detach();
  ASSERT_TRUE(wait_until([this] { return get_stop_level(kNode1) == StopLevel::kAllStopped; }));
  ASSERT_TRUE(wait_until([this] { return get_stop_level(kNode1) == StopLevel::kRunning; }));
  ASSERT_EQ(cluster->get_record().departing_nodes.size(), 3);
  get_fabric().block(kNode1, kNode0);  // The restore's first poll outlasts the commit.
  Future<wire::RestoreReplyT> restore = cluster_operator->restore();
  run_for(3s);
  get_fabric().heal();
  wait_for(std::move(restore));
}

TEST_F(RareExecution, NodeSleepsThroughTheStartOfAGeneration) {
  start_cluster();
  store_pages(kNode4, {first_page, 8}, 1);
  expect_completed(start_cut());
  double& timeout_probability = cluster->get_world().metadata_service.get_options().timeout_probability;
  timeout_probability = 1;  // The node answers the restore's poll, and is unreachable by the time of its commit.
  Future<wire::RestoreReplyT> restore = cluster_operator->restore();
  run_for(50ms);
  cluster->pause(kNode4);
  timeout_probability = 0;
  run_for(5s);
  cluster->resume(kNode4);
  wait_for(std::move(restore));
  expect_pages(kNode1, {first_page, 8}, 1);
}

TEST_F(RareExecution, CommitExpiresTheCutThatARestoreHasChosen) {
  start_cluster();
  const CutId old_cut = expect_completed(start_cut());
  expect_completed(start_cut());
  store(kNode1, first_page, 1);
  start_cut().detach();
  ASSERT_TRUE(wait_for_probe("control.commit_begun", 3));
  EXPECT_TRUE(cluster->run(cluster_operator->restore({.cut = old_cut})).has_error(ErrorCode::kNotFound));
  recover();
  EXPECT_EQ(load(kNode2, first_page), 1);
  // The nodes obey the directives that follow the refusal, although the term and the generation are the same.
  expect_completed(start_cut(wire::CutKind::kFreeze));
}

TEST_F(RareExecution, RestoresOnSeveralNodesCompeteDuringAPowerOn) {
  for (Duration delay = 0ms; delay < 100ms; delay += 10ms) {
    start_cluster();
    expect_completed(start_cut());
    cluster->cut_all_power();
    set_sync_latency(40ms);
    cluster->start_all();
    for (const NodeId node : {kNode2, kNode3, kNode4}) {
      run_for(delay);
      cluster_operator->set_entry_node(node);
      cluster_operator->restore().detach();
    }
    run_for(20s);
    EXPECT_GT(cluster->get_record().generation, 1) << "delay " << to_seconds(delay);
  }
}

TEST_F(RareExecution, FreezeFailsWhileTheCommitOfAnEarlierOneIsPending) {
  start_cluster();
  store(kNode1, first_page, 1);
  run_for(1s);
  const wire::CutRequestT request{.kind = wire::CutKind::kFreeze, .deadline_seconds = 0.5};
  Future<wire::CutReplyT> first_freeze = cluster_operator->save_cut(request);
  ASSERT_TRUE(wait_for_probe("control.commit_begun"));
  for (const NodeId node : {kNode2, kNode3, kNode4}) {
    cluster->pause(node);
  }
  EXPECT_EQ(wait_for(std::move(first_freeze)).outcome, wire::CutOutcome::kUnknown);
  EXPECT_NE(wait_for(cluster_operator->save_cut(request)).outcome, wire::CutOutcome::kCompleted);
  for (const NodeId node : {kNode2, kNode3, kNode4}) {
    cluster->resume(node);
  }
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().mode == wire::Mode::kFrozen; }));
  const Future<uint64_t> late_store = start_store(kNode1, first_page, 2);
  run_for(5s);
  EXPECT_FALSE(late_store.is_ready());
}

TEST_F(RareExecution, CheckpointIsRequestedWhileTheCommitOfAFreezeIsPending) {
  start_cluster();
  Future<wire::CutReplyT> freeze =
      cluster_operator->save_cut({.kind = wire::CutKind::kFreeze, .deadline_seconds = 0.5});
  ASSERT_TRUE(wait_for_probe("control.commit_begun"));
  for (const NodeId node : {kNode2, kNode3, kNode4}) {
    cluster->pause(node);
  }
  Future<wire::CutReplyT> checkpoint = start_cut();
  const wire::CutReplyT reply = wait_for(std::move(freeze));
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kUnknown);
  for (const NodeId node : {kNode2, kNode3, kNode4}) {
    cluster->resume(node);
  }
  EXPECT_EQ(expect_completed(std::move(checkpoint)), reply.cut);
}

// The moves are sent by hand, since a job's own traffic on the blocked link would hold up the deletion's stop.
TEST_F(RareExecution, PredictedMovesArriveAfterTheDeletionOfARegion) {
  start_cluster();
  get_fabric().block(kNode1, kNode2);
  wire::PredictedMovesT moves;
  moves.epoch = cluster->find_participant(kNode1)->get_directive().epoch;
  moves.pushes.emplace_back(first_page, 1);
  const Buffer page = Buffer::copy_from(std::string(kPageSize, 'x'));
  send_message(kNode1, kNode2, wire::WithPayload<wire::PredictedMovesT>{moves, page});
  call(wire::DeleteRegionRequestT{.name = "shared"});
  get_fabric().heal();
  EXPECT_TRUE(wait_for_probe("coherence.stale_predicted_moves"));
  EXPECT_EQ(get_space(kNode2).get_resident_count(), 0);
}

TEST_F(RareExecution, NodeIsSilentWhenAReassignmentStops) {
  start_cluster();
  store(kNode4, first_page, 1);
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {kNode4}});
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_reassigning; }));
  cluster->pause(kNode2);
  ASSERT_TRUE(wait_for_probe("control.reassignment_abandoned"));
  cluster->resume(kNode2);
  expect_detached(std::move(detach));
  EXPECT_EQ(load(kNode2, first_page), 1);
}

TEST_F(RareExecution, LeaderFallsSilentDuringAReassignment) {
  start_cluster();
  store(kNode4, first_page, 1);
  cluster_operator->set_entry_node(kNode1);
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {kNode4}});
  ASSERT_TRUE(wait_until([this] { return get_stop_level(kNode1) == StopLevel::kAllStopped; }));
  cluster->pause(kNode0);
  ASSERT_TRUE(wait_for_probe("control.reassignment_recovered"));
  cluster->resume(kNode0);
  expect_detached(std::move(detach));
  EXPECT_EQ(load(kNode2, first_page), 1);
}

TEST_F(RareExecution, DetachLeavesTooFewDisksForTheDirtyPages) {
  options.node.deadline = 10s;
  options.world.disk.bytes_per_second = 1'000'000;
  start_cluster();
  const PageRun pages{first_page, 2000};
  store_pages(kNode1, pages, 1);
  expect_detached(cluster_operator->detach({.nodes = {kNode2, kNode3, kNode4}, .deadline_seconds = 120}));
  EXPECT_GT(get_probe_count("control.detach_reduces_dirty_pages"), 0);
  expect_completed(start_cut(wire::CutKind::kFreeze));
}

TEST_F(RareExecution, LeavingNodeRestartsAndJoinsAgainBeforeTheReport) {
  const NodeId slow_node{5};
  const NodeId restarted_node{6};
  options.node_count = 7;
  start_cluster();
  store_pages(kNode1, {first_page, 2000}, 1);
  expect_completed(start_cut());
  cluster->get_machine(slow_node).disk.get_options().bytes_per_second = 50'000;
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {slow_node, restarted_node}});
  ASSERT_TRUE(wait_until([this] { return list_leaving_nodes(cluster->get_record()).size() == 2; }));
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(restarted_node);
  cluster->start(restarted_node);
  const wire::DetachReplyT reply = wait_for(std::move(detach));
  ASSERT_TRUE(wait_until([&] { return contains_node(list_active_nodes(cluster->get_record()), restarted_node); }));
  EXPECT_FALSE(reply.nodes.at(1)->is_detached);
}

TEST_F(RareExecution, ReadOfAnUntouchedPageMeetsTheHomesOwnRequest) {
  start_cluster();
  const PageIndex page = find_page(kNode2);
  store(kNode1, page, 1);
  const Connection connection = wait_for(cluster->attach(kNode2));
  cluster->pause(kNode1);
  Future<Buffer> home_read = cluster->read_memory(connection, page * kPageSize, 8 * kPageSize);
  run_for(10ms);
  Future<uint64_t> read = start_load(kNode3, page + 7);
  EXPECT_TRUE(wait_for_probe("coherence.read_waits_for_home_request"));
  cluster->resume(kNode1);
  wait_for(std::move(home_read));
  EXPECT_EQ(wait_for(std::move(read)), 0);
}

TEST_F(RareExecution, TwoWritersContendForAPageThatMustBeLoaded) {
  options.world.disk.read_latency = 20ms;
  start_cluster();
  store(kNode0, first_page, 1);
  expect_completed(start_cut());
  cycle_power();
  Future<uint64_t> first = start_store(kNode1, first_page, 2);
  Future<uint64_t> second = start_store(kNode2, first_page, 3);
  run_for(1s);
  EXPECT_TRUE(first.is_ready() && second.is_ready());
}

Future<wire::StepResult> store_often(SimulatedProcess& process, SimulatedMachine& machine, PageIndex page) {
  const ClientThread thread{process.get_client()};
  for (int count = 0; count < 2000; ++count) {
    co_await machine.mapping.fetch_add(thread, page * kPageSize, 1);
    co_await sleep_for(machine.clock, 1ms);
  }
  co_return wire::StepResult::kNext;
}

TEST_F(RareExecution, TaskKeepsStoringWhileAFreezeWaitsForItsBoundary) {
  step = [this](auto& process, auto& /*task*/, auto& machine) { return store_often(process, machine, first_page); };
  start_cluster();
  run_job({kNode1});
  run_for(100ms);
  expect_completed(start_cut(wire::CutKind::kFreeze));
  EXPECT_EQ(get_probe_count("control.mid_step_cut"), 0);
  EXPECT_EQ(load(kNode2, first_page), 2000);
}

TEST_F(RareExecution, BurstOfOutputReachesTheHomeWhole) {
  step = [](SimulatedProcess& process, auto& /*task*/, auto& /*machine*/) -> Future<wire::StepResult> {
    for (int count = 0; count < 200; ++count) {
      process.print(std::string(100'000, 'x') + "\n");
    }
    return wire::StepResult::kDone;
  };
  start_cluster();
  run_job({kNode1, kNode2});
  EXPECT_EQ(wait_for_job(), wire::JobState::kDone);
  const wire::WatchJobRequestT request{.name = "job", .cursor = UINT64_MAX};
  EXPECT_EQ(call<wire::WatchJobReplyT>(request).next_cursor, 2 * 200 * 100'001);
}

}  // namespace
}  // namespace floe::sim
