// The loss of ordinary nodes that have changed nothing since the last cut, while plain clients write elsewhere.
#include <gmock/gmock.h>

#include "sim/scripted_cluster.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

using testing::HasSubstr;

Future<wire::StepResult> sleep_and_return(SimulatedProcess& /*scope*/, SimulatedMachine& machine,
                                          wire::StepResult result) {
  co_await sleep_for(machine.clock, 100ms);
  co_return result;
}

Future<wire::StepResult> increment_counter(SimulatedProcess& process, SimulatedMachine& machine, PageIndex page) {
  const ClientThread thread{process.get_client(), 1};
  const uint64_t value = co_await machine.mapping.load(thread, page * kPageSize);
  co_await machine.mapping.store(thread, page * kPageSize, value + 1);
  co_return co_await sleep_and_return(process, machine, value < 20 ? wire::StepResult::kNext : wire::StepResult::kDone);
}

class DropTest : public ScriptedCluster {
 protected:
  void kill_node(NodeId node) {
    cluster->get_cut_oracle().record_node_loss();
    cluster->cut_power(node);
  }
  wire::StatusReplyT get_status() { return call<wire::StatusReplyT>(wire::StatusRequestT{}); }

  void expect_dropped(NodeId node) {
    ASSERT_TRUE(wait_until([&] { return !contains_node(list_participants(cluster->get_record()), node); }));
    run_for(1s);
    const wire::StatusReplyT status = get_status();
    EXPECT_EQ(status.state, wire::ClusterState::kRunning) << status.reason;
    EXPECT_EQ(status.generation, 1);
  }
  void expect_degraded(std::string_view reason) {
    run_for(2 * kNodeTimeout);
    const wire::StatusReplyT status = get_status();
    EXPECT_EQ(status.state, wire::ClusterState::kDegraded);
    EXPECT_THAT(status.reason, HasSubstr(reason));
  }
  /// Writes one page of every chunk, and so of every home.
  void store_chunks(NodeId node, uint64_t offset, uint64_t value) {
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      store(node, first_page + chunk * kChunkPageCount + offset, value);
    }
  }
  void expect_chunks(NodeId node, uint64_t offset, uint64_t value) {
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      ASSERT_EQ(load(node, first_page + chunk * kChunkPageCount + offset), value) << "chunk " << chunk;
    }
  }
};

struct Loss {
  uint32_t node_count;
  NodeId victim;
  NodeId writer;
};

class DropSizeTest : public DropTest, public testing::WithParamInterface<Loss> {};
INSTANTIATE_TEST_SUITE_P(, DropSizeTest,
                         testing::Values(Loss{2, kNode1, kNode0}, Loss{3, kNode2, kNode1}, Loss{3, kNode0, kNode1},
                                         Loss{5, kNode3, kNode1}, Loss{5, kNode0, kNode1}));

TEST_P(DropSizeTest, SavedPagesAndWaitingAccessesSurvive) {
  const auto [node_count, victim, writer] = GetParam();
  options.node_count = node_count;
  start_cluster();
  cluster_operator->set_entry_node(writer);
  store_chunks(victim, 0, 1);
  expect_completed(start_cut());
  store_chunks(writer, 200, 2);
  expect_chunks(victim, 200, 2);
  expect_chunks(writer, 400, 0);
  const PageIndex page = find_page(victim);

  kill_node(victim);
  Future<uint64_t> read = start_load(writer, page);
  Future<uint64_t> rewrite = start_store(writer, page + 200, 2);
  Future<uint64_t> first_write = start_store(writer, page + 300, 3);
  expect_dropped(victim);
  EXPECT_EQ(wait_for(std::move(read)), 1);
  wait_for(std::move(rewrite));
  wait_for(std::move(first_write));
  expect_chunks(writer, 400, 0);

  recover();
  expect_chunks(victim, 0, 1);
  expect_chunks(victim, 200, 2);
  expect_completed(start_cut());
  cycle_power();
  expect_chunks(victim, 0, 1);
  EXPECT_EQ(load(victim, page + 300), 3);
}

TEST_F(DropTest, NodeThatHasWrittenIsNotDropped) {
  start_cluster();
  expect_completed(start_cut());
  store(kNode1, first_page, 1);
  store(kNode3, find_page(kNode3) + 1, 2);
  kill_node(kNode3);
  expect_degraded("node 3 may hold pages");
  EXPECT_THAT(get_status().reason, HasSubstr("a plain client of node 1 wrote"));
}

TEST_F(DropTest, HomeThatAdoptedNewerPagesIsDroppedAtOnce) {
  start_cluster();
  store_chunks(kNode4, 0, 1);
  expect_completed(start_cut());
  store_chunks(kNode4, 0, 2);
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {kNode4}});
  ASSERT_TRUE(wait_until(
      [this] { return get_space(kNode4).get_owned_count() == 0 && get_stop_level(kNode0) == StopLevel::kRunning; }));
  get_fabric().isolate(kNode4);
  kill_node(kNode3);
  expect_detached(std::move(detach));
  ASSERT_TRUE(wait_for_probe("control.unchanged_node_dropped"));
  expect_chunks(kNode1, 0, 2);
}

TEST_F(DropTest, HostWhoseTaskWritesAcrossACutIsNotDropped) {
  step = [this](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return increment_counter(process, machine, first_page);
  };
  start_cluster();
  const NodeId host = get_space(kNode0).get_homes().get_job_home("job") == kNode3 ? kNode4 : kNode3;
  run_job({host});
  run_for(1s);
  expect_completed(start_cut());
  ASSERT_EQ(wait_for_job(), wire::JobState::kDone);
  store(kNode1, first_page + 1, 1);
  kill_node(host);
  expect_degraded("may hold pages");
}

class DropJobTest : public DropTest {
 protected:
  /// Runs a job that accesses no page, and returns the node that has created it. Sets `host` to another node, which
  /// runs its task and so becomes its home.
  NodeId start_job(wire::StepResult result) {
    step = [result](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      return sleep_and_return(process, machine, result);
    };
    start_cluster();
    const NodeId creator = get_space(kNode0).get_homes().get_job_home("job");
    host = creator == kNode3 ? kNode4 : kNode3;
    writer = creator == kNode1 ? kNode2 : kNode1;
    cluster_operator->set_entry_node(writer);
    run_job({host});
    run_for(1s);
    EXPECT_EQ(get_job_home(), host);
    return creator;
  }

  NodeId host = NodeId::kNone;
  NodeId writer = NodeId::kNone;
};

TEST_F(DropJobTest, FinishedJobOutlivesItsHome) {
  start_job(wire::StepResult::kDone);
  expect_completed(start_cut());
  store(writer, first_page, 1);
  kill_node(host);
  expect_dropped(host);
  EXPECT_EQ(wait_for_job(), wire::JobState::kDone);
}

TEST_F(DropJobTest, JobThatNoCutHoldsOutlivesTheNodeThatCreatedIt) {
  const NodeId creator = start_job(wire::StepResult::kDone);
  store(host, first_page, 1);
  kill_node(creator);
  expect_dropped(creator);
  EXPECT_EQ(wait_for_job(), wire::JobState::kDone);
}

TEST_F(DropJobTest, HomeOfAJobThatNoCutHoldsIsNotDropped) {
  start_job(wire::StepResult::kDone);
  store(writer, first_page, 1);
  kill_node(host);
  expect_degraded("may hold pages or jobs");
}

TEST_F(DropJobTest, OnlyHostOfARunningJobIsNotDropped) {
  start_job(wire::StepResult::kNext);
  expect_completed(start_cut());
  store(writer, first_page, 1);
  kill_node(host);
  expect_degraded("may hold pages or jobs");
}

TEST_F(DropJobTest, HostOfATaskThatOnlyReadsCausesARollback) {
  start_job(wire::StepResult::kNext);
  expect_completed(start_cut());
  kill_node(host);
  EXPECT_TRUE(wait_for_probe("control.automatic_rollback"));
  EXPECT_EQ(get_probe_count("control.unchanged_node_dropped"), 0);
}

TEST_F(DropTest, NodeThatRestartsJustAfterJoiningJoinsAgain) {
  start_cluster();
  store_chunks(kNode1, 0, 1);
  for (uint64_t count = 1; count <= 3; ++count) {
    cluster->get_cut_oracle().record_node_loss();
    cluster->crash(kNode3);
    cluster->wipe_disk(kNode3);  // With its disk, it would be readmitted instead.
    cluster->start(kNode3);
    ASSERT_TRUE(wait_for_probe("control.join", count));
    run_for(5s);
  }
  expect_chunks(kNode3, 0, 1);
  EXPECT_EQ(cluster->get_record().generation, 1);
}

TEST_F(DropTest, NodeThatRestartsRepeatedlyWithItsDiskIsReadmittedEachTime) {
  start_cluster();
  store_chunks(kNode1, 0, 1);
  for (uint64_t count = 1; count <= 3; ++count) {
    cluster->get_cut_oracle().record_node_loss();
    cluster->crash(kNode3);
    cluster->start(kNode3);
    ASSERT_TRUE(wait_for_probe("control.restarted_node_readmitted", count));
    EXPECT_EQ(get_redundancy(*cluster->get_record().placement), 2);
    run_for(5s);
  }
  expect_chunks(kNode3, 0, 1);
  EXPECT_EQ(cluster->get_record().generation, 1);
}

TEST(DropPlacementTest, NodesThatJoinedAgainCanBeLostAgainBeforeTheRebuild) {
  const std::vector<NodeId> nodes = {kNode0, kNode1, kNode2, kNode3, kNode4};
  const wire::PlacementMapT whole = plan_placement({}, {.holders = nodes});
  EXPECT_TRUE(can_lose_disks(whole, {kNode3, kNode4}));
  EXPECT_FALSE(can_lose_disks(whole, {kNode3, kNode4}, {kNode2}));
  EXPECT_FALSE(can_lose_disks(whole, {kNode2, kNode3, kNode4}));

  const wire::PlacementMapT dropped =
      plan_placement(whole, {.holders = {kNode0, kNode1, kNode2}, .lost_nodes = {kNode3, kNode4}});
  const wire::PlacementMapT joined = plan_placement(dropped, {.holders = nodes});
  ASSERT_EQ(get_redundancy(joined), 0);
  EXPECT_TRUE(can_lose_disks(joined, {kNode3, kNode4}));
  EXPECT_FALSE(can_lose_disks(joined, {kNode2}));
}

TEST(DropPlacementTest, EvacuationSpreadsTheLossesOverBothLayouts) {
  const NodeId new_node{5};
  const wire::PlacementMapT whole = plan_placement({}, {.holders = {kNode0, kNode1, kNode2, kNode3, kNode4}});
  const wire::PlacementMapT planned =
      plan_placement(whole, {.holders = {kNode0, kNode1, new_node}, .lost_nodes = {kNode3, kNode4}});
  EXPECT_TRUE(can_lose_disks(planned, {new_node}));
  MigrationStep step = list_pending_migrations(planned).at(0).step;
  step.nodes_to_evacuate = {kNode2};
  EXPECT_FALSE(can_lose_disks(finish_migration_steps(planned, {step}), {new_node}));
}

// The join holds the right to stop the cluster while it waits for a third seal.
TEST_F(DropTest, NodeDiesWhileItsJoinIsBeingSealed) {
  options.node_count = 2;
  start_cluster();
  store_chunks(kNode1, 0, 1);
  const NodeId node = cluster->add_checked_node();
  cluster->start(node);
  ASSERT_TRUE(wait_until([&] { return find_member(cluster->get_record(), node) != nullptr; }));
  kill_node(node);
  expect_dropped(node);
  expect_completed(start_cut());
}

TEST_F(DropTest, CheckpointThatWaitsForTheLostNodeCompletes) {
  options.node.deadline = 4min;
  start_cluster();
  store_chunks(kNode1, 0, 1);
  kill_node(kNode3);
  Future<uint64_t> write = start_store(kNode2, find_page(kNode3), 2);
  run_for(kNodeTimeout / 2);
  Future<wire::CutReplyT> cut = start_cut();
  expect_dropped(kNode3);
  wait_for(std::move(write));
  expect_completed(std::move(cut));
}

TEST_F(DropTest, FreezeThatLosesANodeAtItsStopPointCompletes) {
  options.node.deadline = 4min;
  start_cluster();
  store_chunks(kNode1, 0, 1);
  Future<wire::CutReplyT> cut = start_cut(wire::CutKind::kFreeze);
  ASSERT_TRUE(wait_for_probe("control.capture"));
  kill_node(kNode3);
  expect_completed(std::move(cut));
  cycle_power();
  expect_chunks(kNode2, 0, 1);
}

TEST_F(DropTest, CheckpointOfADegradedClusterFailsEarly) {
  options.node.deadline = 4min;
  start_cluster();
  store_chunks(kNode3, 0, 1);
  Future<wire::CutReplyT> cut = start_cut();
  ASSERT_TRUE(wait_for_probe("control.capture"));
  kill_node(kNode3);
  run_for(2 * kNodeTimeout);
  ASSERT_TRUE(cut.is_ready());
  EXPECT_EQ(wait_for(std::move(cut)).outcome, wire::CutOutcome::kFailed);
}

TEST_F(DropTest, DeletedRegionIsNotAdopted) {
  start_cluster();
  store_chunks(kNode3, 0, 1);
  expect_completed(start_cut());
  call(wire::DeleteRegionRequestT{.name = "shared"});
  kill_node(kNode3);
  expect_dropped(kNode3);
  for (const auto& node : get_status().nodes) {
    EXPECT_EQ(node->owned_pages, 0);
  }
}

// The second parameter selects the time from the record of the drop until the second loss.
class SecondLossTest : public DropTest, public testing::WithParamInterface<std::tuple<NodeId, int>> {};
INSTANTIATE_TEST_SUITE_P(, SecondLossTest, testing::Combine(testing::Values(kNode0, kNode4), testing::Range(0, 16)));

TEST_P(SecondLossTest, DropIsRepeated) {
  const auto [second_victim, delay] = GetParam();
  start_cluster();
  cluster_operator->set_entry_node(kNode1);
  store_chunks(kNode3, 0, 1);
  store_chunks(second_victim, 100, 2);
  expect_completed(start_cut());
  store_chunks(kNode1, 200, 3);
  kill_node(kNode3);
  ASSERT_TRUE(wait_until([this] { return !cluster->get_record().dropping_nodes.empty(); }));
  run_for(delay * delay * 100us);
  kill_node(second_victim);
  expect_dropped(kNode3);
  expect_dropped(second_victim);
  expect_chunks(kNode2, 0, 1);
  expect_chunks(kNode2, 100, 2);
  expect_chunks(kNode2, 200, 3);
  expect_completed(start_cut());
}

// The three nodes that remain must all seal the commit, while the drop holds the locks that the next one needs.
TEST_F(DropTest, SecondNodeDiesBeforeItSealsTheDrop) {
  options.node_count = 4;
  start_cluster();
  store_chunks(kNode1, 0, 1);
  kill_node(kNode3);
  ASSERT_TRUE(wait_until([this] { return !contains_node(list_participants(cluster->get_record()), kNode3); }));
  kill_node(kNode2);
  expect_dropped(kNode2);
  expect_chunks(kNode0, 0, 1);
}

TEST_F(DropTest, DropWaitsForANodeThatPausesDuringIt) {
  start_cluster();
  store_chunks(kNode1, 0, 1);
  kill_node(kNode3);
  ASSERT_TRUE(wait_until([this] { return !cluster->get_record().dropping_nodes.empty(); }));
  cluster->pause(kNode1);
  ASSERT_TRUE(wait_for_probe("control.drop_repeated"));
  expect_degraded("node 1 may hold pages");
  cluster->resume(kNode1);
  expect_dropped(kNode3);
  expect_chunks(kNode2, 0, 1);
}

using StatusTest = DropTest;

TEST_F(StatusTest, FreezeWhoseCommitIsInFlightIsNotShownAsRunning) {
  start_cluster();
  Future<wire::CutReplyT> cut = cluster_operator->save_cut({.kind = wire::CutKind::kFreeze, .deadline_seconds = 0.5});
  ASSERT_TRUE(wait_for_probe("control.capture"));
  cluster->get_world().metadata_service.get_options().timeout_probability = 1;
  ASSERT_EQ(wait_for(std::move(cut)).outcome, wire::CutOutcome::kUnknown);
  EXPECT_NE(get_status().state, wire::ClusterState::kRunning);
}

using RestoreRaceTest = ScriptedCluster;

TEST_F(RestoreRaceTest, RestoreOnThreeNodesGoesOnWithoutOneThatDies) {
  options.node_count = 3;
  start_cluster();
  store(kNode1, first_page, 1);
  expect_completed(start_cut());
  Future<wire::RestoreReplyT> restore = cluster_operator->restore();
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().mode == wire::Mode::kRestoring; }));
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode1);
  wait_for(std::move(restore));
  EXPECT_EQ(load(kNode2, first_page), 1);
}

// The second restore names a cut that the commit in flight expires.
TEST_F(RestoreRaceTest, RestoreOfAnExpiredCutDiscardsNothingWhileAnotherIsChecked) {
  start_cluster();
  const CutId oldest_cut = expect_completed(start_cut());
  store(kNode1, first_page, 1);
  expect_completed(start_cut());
  store(kNode1, first_page, 2);
  cluster->get_world().metadata_service.get_options().latency = 1s;
  Future<wire::CutReplyT> cut = start_cut();
  ASSERT_TRUE(wait_for_probe("control.commit_begun", 3));
  Future<wire::RestoreReplyT> first_restore = cluster_operator->restore();
  run_for(20ms);
  EXPECT_TRUE(cluster->run(cluster_operator->restore({.cut = oldest_cut})).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(cluster->run(std::move(first_restore)).has_error(ErrorCode::kConflict));
  EXPECT_EQ(cluster->get_record().generation, 1);
  store(kNode1, first_page, 3);
  EXPECT_EQ(load(kNode1, first_page), 3);
}

TEST_F(RestoreRaceTest, RestoreOfAnExpiredCutLetsTheSupersededOneEnd) {
  start_cluster();
  const CutId oldest_cut = expect_completed(start_cut());
  ASSERT_TRUE(cluster->run(cluster_operator->call(wire::PinCutRequestT{.cut = oldest_cut, .is_pinned = true})));
  store(kNode1, first_page, 1);
  expect_completed(start_cut());
  store(kNode1, first_page, 2);
  expect_completed(cluster_operator->save_cut({.kind = wire::CutKind::kFreeze}));
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode1);
  cluster->start(kNode1);
  run_for(10s);
  cluster->get_world().metadata_service.get_options().latency = 1s;
  Future<> unpin = cluster_operator->call(wire::PinCutRequestT{.cut = oldest_cut});
  run_for(20ms);
  Future<> thaw = cluster_operator->thaw();  // It restores the freeze, with no check that waits for the unpin.
  run_for(20ms);
  EXPECT_TRUE(cluster->run(cluster_operator->restore({.cut = oldest_cut})).has_error(ErrorCode::kNotFound));
  EXPECT_EQ(get_probe_count("control.superseded_restore_resumed"), 1);
  EXPECT_TRUE(
      wait_until([this] { return cluster->get_record().mode == wire::Mode::kRunning && cluster->is_serving(kNode1); }));
  EXPECT_EQ(load(kNode1, first_page), 2);
}

}  // namespace
}  // namespace floe::sim
