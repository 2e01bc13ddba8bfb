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
}

TEST_F(RareExecution, LaptopDetachesDuringASlowCheckpoint) {
  options.node_count = 6;
  options.node.deadline = 4min;
  options.world.disk.bytes_per_second = 1'000'000;
  battery_nodes = {NodeId{5}};
  start_cluster();
  const PageRun pages{first_page, 4000};
  store_pages(kNode1, pages, 1);
  Future<wire::CutReplyT> checkpoint = start_cut();
  ASSERT_TRUE(wait_for_probe("control.capture"));
  expect_detached(cluster_operator->detach({.nodes = battery_nodes}));
  expect_completed(std::move(checkpoint));
  cycle_power();
  expect_pages(kNode1, pages, 1);
  EXPECT_GT(get_probe_count("control.checkpoint_restarted"), 0);
}

TEST_F(RareExecution, DroppedReaderJoinsBeforeItLearnsOfItsDrop) {
  constexpr NodeId kLaptop{5};
  options.node_count = 6;
  battery_nodes = {kLaptop};
  for (Duration delay = 0ms; delay < 3s; delay += 150ms) {  // Its join races the renewal of its lease.
    start_cluster();
    store(kNode1, first_page, 1);
    load(kLaptop, first_page);
    get_fabric().isolate(kLaptop);
    store(kNode1, first_page, 2);
    run_for(delay);
    get_fabric().heal();
    recover();
    EXPECT_EQ(load(kLaptop, first_page), 2);
  }
  EXPECT_GT(get_probe_counts().at("control.dropped_node_told"), 0);
}

TEST_F(RareExecution, ReadFollowsAHintToANodeThatIsThenDropped) {
  constexpr NodeId kLaptop{5};
  options.node_count = 6;
  battery_nodes = {kLaptop};
  start_cluster();
  store(kNode1, first_page, 1);
  store(kLaptop, first_page, 2);
  store(kNode2, first_page, 3);
  run_for(1s);
  cluster->cut_power(kLaptop);
  EXPECT_EQ(load(kNode1, first_page), 3);
  EXPECT_EQ(get_probe_count("coherence.read_of_dropped_hint_repeated"), 1);
}

TEST_F(RareExecution, OwnerWritesAPageWhoseOnlyReaderWasDropped) {
  constexpr NodeId kLaptop{5};
  options.node_count = 6;
  battery_nodes = {kLaptop};
  start_cluster();
  store(kNode1, first_page, 1);
  load(kLaptop, first_page);
  cluster->cut_power(kLaptop);
  ASSERT_TRUE(wait_for_probe("control.reader_dropped"));
  run_for(1s);
  const Future<uint64_t> owner_store = start_store(kNode1, first_page, 2);
  run_for(1s);
  EXPECT_TRUE(owner_store.is_ready());
}

TEST_F(RareExecution, ExportRunsThroughAReaderThatIsThenDropped) {
  constexpr NodeId kLaptop{5};
  options.node_count = 6;
  battery_nodes = {kLaptop};
  start_cluster();
  const CutId cut = expect_completed(start_cut());
  get_fabric().block(kNode0, kLaptop);
  cluster_operator->set_entry_node(kLaptop);
  const Future<> result = cluster_operator->export_region(*cluster->get_record().regions.front(), cut);
  ASSERT_TRUE(wait_for_probe("control.reader_dropped"));
  run_for(1s);
  get_fabric().heal();
  EXPECT_TRUE(wait_until([&] { return result.is_ready(); }));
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

TEST_F(RareExecution, LaptopThatMissedAFreezeTriesToWrite) {
  constexpr NodeId kLaptop{5};
  options.node_count = 6;
  battery_nodes = {kLaptop};
  start_cluster();
  const PageIndex page = find_page(kNode2);
  store(kLaptop, page, 1);
  store(kNode1, page, 2);
  run_for(1s);
  get_fabric().block(kNode0, kLaptop);
  run_for(2500ms);
  expect_completed(start_cut(wire::CutKind::kFreeze));
  ASSERT_TRUE(cluster->get_machine(kLaptop).mapping.has_lease());
  const Future<uint64_t> late_store = start_store(kLaptop, page, 3);
  run_for(1s);
  get_fabric().heal();
  run_for(5s);
  EXPECT_FALSE(late_store.is_ready());
  wait_for(cluster_operator->thaw());
  EXPECT_TRUE(wait_until([&] { return late_store.is_ready(); }));
}

TEST_F(RareExecution, LaptopRejoinsBeforeAnOwnerHearsOfIt) {
  constexpr NodeId kLaptop{5};
  options.node_count = 6;
  battery_nodes = {kLaptop};
  start_cluster();
  const PageIndex page = find_page(kNode2);
  store(kNode2, page, 1);
  expect_detached(cluster_operator->detach({.nodes = battery_nodes}));
  run_for(1s);
  cluster->crash(kLaptop);
  get_fabric().block(kNode0, kNode2);
  run_for(2500ms);
  cluster->start(kLaptop);
  ASSERT_TRUE(wait_until([&] { return cluster->get_machine(kLaptop).mapping.has_lease(); }));
  Future<uint64_t> first_load = start_load(kLaptop, page);
  Future<uint64_t> first_store = start_store(kLaptop, page + 1, 7);
  run_for(100ms);
  Future<uint64_t> owner_store = start_store(kNode2, page, 2);
  run_for(100ms);
  get_fabric().heal();
  wait_for(std::move(first_load));
  wait_for(std::move(first_store));
  wait_for(std::move(owner_store));
  EXPECT_EQ(load(kLaptop, page), 2);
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

TEST_F(RareExecution, EveryMachineShutsDownAtOnce) {
  start_cluster();
  store(kNode1, first_page, 1);
  std::vector<Future<>> exits;
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    exits.push_back(cluster->prepare_exit(node));
  }
  wait_for(wait_for_all(std::move(exits)));
  cycle_power();
  EXPECT_EQ(load(kNode2, first_page), 1);
  EXPECT_GT(get_probe_count("control.shutdown_freeze"), 0);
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

TEST_F(RareExecution, TaskPrintsMoreThanItsHostCanQueue) {
  step = [](SimulatedProcess& process, auto& /*task*/, auto& /*machine*/) -> Future<wire::StepResult> {
    for (int count = 0; count < 200; ++count) {
      process.print(std::string(100'000, 'x') + "\n");
    }
    return wire::StepResult::kDone;
  };
  start_cluster();
  run_job({kNode1, kNode2});
  EXPECT_EQ(wait_for_job(), wire::JobState::kDone);
  EXPECT_GT(get_probe_count("jobs.output_dropped_at_host"), 0);
}

}  // namespace
}  // namespace floe::sim
