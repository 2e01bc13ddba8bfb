// Orderings of detaches and jobs that a simpler protocol gets wrong.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using DetachExecution = ScriptedCluster;
using JobExecution = ScriptedCluster;

/// Late in each step, a task reads its neighbour's page and takes another page from it.
Future<wire::StepResult> exchange_halos(SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine,
                                        PageIndex first_page) {
  const ClientThread thread{process.get_client()};
  co_await sleep_for(machine.clock, 2s);
  co_await machine.mapping.load(thread, (first_page + 1 - task.get_index()) * kPageSize);
  co_await machine.mapping.store(thread, (first_page + task.get_index()) * kPageSize, task.get_step_index());
  co_await machine.mapping.fetch_add(thread, (first_page + 2) * kPageSize, 1);
  co_return task.get_step_index() == 3 ? wire::StepResult::kDone : wire::StepResult::kNext;
}

TEST_F(DetachExecution, LeavingNodesTaskFaultsBeforeItsStepEnds) {
  step = [this](auto& process, auto& task, auto& machine) {
    return exchange_halos(process, task, machine, first_page);
  };
  start_cluster();
  run_job({kNode3, kNode4});
  run_for(2500ms);
  expect_detached(cluster_operator->detach({.nodes = {kNode4}}));
  EXPECT_EQ(wait_for_job(), wire::JobState::kDone);
  EXPECT_EQ(load(kNode0, first_page + 2), 8);
}

TEST_F(DetachExecution, StripeOfAnOldMapArrivesAfterTheCopy) {
  options.node_count = 6;
  battery_nodes = {NodeId{5}};  // The writer holds no fragments, so the migration does not wait for its link.
  step = [this](auto& process, auto& task, auto& machine) {
    return exchange_halos(process, task, machine, first_page + 100);
  };
  start_cluster();
  run_job({kNode4});  // Its step keeps node 4 attached, and accepting fragments, after they have been copied.
  const NodeId writer = battery_nodes.front();
  const PageRun pages{first_page, 48};
  store_pages(writer, pages, 1);
  cluster->get_machine(writer).network.set_rate(500'000);
  get_space(writer).get_writeback().reduce_to(0);
  run_for(10ms);
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {kNode4}});
  ASSERT_TRUE(wait_for_probe("control.migration"));
  cluster->get_machine(writer).network.set_rate(options.world.network.bytes_per_second);
  expect_detached(std::move(detach));
  expect_completed(start_cut());
  EXPECT_EQ(call<wire::VerifyReplyT>(wire::VerifyRequestT{}).redundancy, 2);
  cycle_power();
  expect_pages(kNode2, pages, 1);
  EXPECT_GT(get_probe_count("store.old_layout_refused"), 0);
}

TEST_F(DetachExecution, FreezeIsRequestedDuringAShardHandover) {
  start_cluster();
  for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
    store(to_node_id(chunk % options.node_count), first_page + chunk * kChunkPageCount, chunk + 1);
  }
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {kNode4}});
  ASSERT_TRUE(wait_until([this] { return cluster->get_record().is_reassigning; }));
  for (const NodeId home : {kNode1, kNode2, kNode3}) {
    get_fabric().block(kNode4, home);
  }
  Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze);
  run_for(1s);
  EXPECT_FALSE(freeze.is_ready());
  get_fabric().heal();
  expect_completed(std::move(freeze));
  expect_detached(std::move(detach));
  cycle_power();
  for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
    EXPECT_EQ(load(kNode1, first_page + chunk * kChunkPageCount), chunk + 1);
  }
}

TEST_F(DetachExecution, HolderWithLittleTimeOvertakesASlowOne) {
  options.node_count = 14;
  start_cluster();
  const PageRun pages{first_page, 2048};
  store_pages(kNode0, pages, 1);
  expect_completed(start_cut());
  const NodeId slow_node{12};
  cluster->get_machine(slow_node).network.set_rate(50'000);
  Future<wire::DetachReplyT> slow_detach = cluster_operator->detach({.nodes = {slow_node}, .deadline_seconds = 200});
  run_for(1s);
  expect_detached(cluster_operator->detach({.nodes = {NodeId{13}}, .deadline_seconds = 3}));
  EXPECT_FALSE(slow_detach.is_ready());
  EXPECT_GT(get_probe_count("control.evacuation"), 0);
  cluster->get_machine(slow_node).network.set_rate(options.world.network.bytes_per_second);
  expect_detached(std::move(slow_detach));
  EXPECT_EQ(call<wire::VerifyReplyT>(wire::VerifyRequestT{}).redundancy, 2);
  cycle_power();
  expect_pages(kNode2, pages, 1);
}

TEST_F(DetachExecution, SweepThatWaitsForASlowHolderYieldsToAnEvacuation) {
  options.node_count = 14;
  start_cluster();
  const PageRun pages{first_page, 4096};
  store_pages(kNode0, pages, 1);
  call<wire::RegionT>(wire::OpenRegionRequestT{.name = "garbage", .size = kPageSize});
  expect_completed(start_cut());
  run_for(2s);
  const NodeId slow_node{12};
  store_pages(slow_node, {first_page + pages.count, 2048}, 2);
  cluster->get_machine(slow_node).network.set_rate(50'000);
  Future<wire::DetachReplyT> slow_detach = cluster_operator->detach({.nodes = {slow_node}, .deadline_seconds = 280});
  run_for(1s);
  // The deletion requests a sweep, whose marks queue behind the fragments on the link of `slow_node`.
  call(wire::DeleteRegionRequestT{.name = "garbage"});
  cluster->get_machine(NodeId{13}).network.set_rate(1'000'000);
  expect_detached(cluster_operator->detach({.nodes = {NodeId{13}}, .deadline_seconds = 10}));
  EXPECT_EQ(get_probe_count("control.sweep"), 1);
  cluster->get_machine(slow_node).network.set_rate(options.world.network.bytes_per_second);
  expect_detached(std::move(slow_detach));
  EXPECT_TRUE(wait_for_probe("control.sweep", 2));
  expect_completed(start_cut());
  cycle_power();
  expect_pages(kNode2, pages, 1);
}

TEST_F(DetachExecution, MigrationThatBeginsDuringTheCommitOfAnEvacuationOutlastsTheEvacuatedHolder) {
  options.node_count = 14;
  start_cluster();
  const PageRun pages{first_page, 2048};
  store_pages(kNode0, pages, 1);
  expect_completed(start_cut());
  const NodeId slow_node{12};
  cluster->get_machine(slow_node).network.set_rate(50'000);
  Future<wire::DetachReplyT> slow_detach = cluster_operator->detach({.nodes = {slow_node}, .deadline_seconds = 200});
  run_for(1s);
  cluster->get_world().metadata_service.get_options().latency = 300ms;
  const TimePoint deadline = cluster->get_scheduler().now() + 10s;
  Future<wire::DetachReplyT> urgent_detach = cluster_operator->detach({.nodes = {NodeId{13}}, .deadline_seconds = 10});
  ASSERT_TRUE(wait_for_probe("control.evacuation"));
  // With only one slow holder, the others would reconstruct its fragments.
  const auto set_further_rates = [this](uint64_t rate) {
    for (const NodeId node : {NodeId{9}, NodeId{10}, NodeId{11}}) {
      cluster->get_machine(node).network.set_rate(rate);
    }
  };
  set_further_rates(50'000);
  // Equal deadlines replace the evacuation by a migration of the whole set, whose holders still include node 13.
  call<wire::DetachReplyT>(
      wire::DetachRequestT{.nodes = {slow_node},
                           .deadline_seconds = to_seconds(deadline - cluster->get_scheduler().now()),
                           .is_admission_only = true});
  expect_detached(std::move(urgent_detach));
  run_for(5s);
  ASSERT_FALSE(slow_detach.is_ready());
  set_further_rates(options.world.network.bytes_per_second);
  cluster->get_machine(slow_node).network.set_rate(options.world.network.bytes_per_second);
  expect_detached(std::move(slow_detach));
  cycle_power();
  expect_pages(kNode2, pages, 1);
}

TEST_F(DetachExecution, FlushesWithMoreTimePauseForABatteryNode) {
  options.node.page_return_period = 1h;
  options.node_count = 9;
  options.node.deadline = 200s;
  options.world.disk.bytes_per_second = 1'000'000;
  battery_nodes = {NodeId{5}, NodeId{6}, NodeId{7}, NodeId{8}};
  start_cluster();
  for (const NodeId node : battery_nodes) {
    store_pages(node, {first_page + to_index(node) * 1536, 1536}, 1);
  }
  Future<wire::DetachReplyT> others = cluster_operator->detach({.nodes = {NodeId{5}, NodeId{6}, NodeId{7}}});
  run_for(100ms);
  // Alone it needs 2.1 s, and with an equal share of the disks four times as long.
  expect_detached(cluster_operator->detach({.nodes = {NodeId{8}}, .deadline_seconds = 5}));
  EXPECT_GT(get_probe_count("control.detach_yields"), 0);
  expect_detached(std::move(others));
  expect_pages(kNode0, {first_page + 5 * 1536, 4 * 1536}, 1);
}

TEST_F(DetachExecution, AdmissionGivesWayToAnEarlierDeadline) {
  options.node_count = 12;
  options.node.deadline = 40s;
  options.world.disk.bytes_per_second = 200'000;
  start_cluster();
  store_pages(kNode0, {first_page, 3500}, 1);
  run_for(1s);
  wire::DetachRequestT request{.deadline_seconds = 200};
  for (size_t index = 3; index < 11; ++index) {
    request.nodes.push_back(to_node_id(index));
  }
  Future<wire::DetachReplyT> large_detach = cluster_operator->detach(request);
  ASSERT_TRUE(wait_for_probe("control.detach_reduces_dirty_pages"));
  expect_detached(cluster_operator->detach({.nodes = {NodeId{11}}, .deadline_seconds = 30}));
  EXPECT_GT(get_probe_count("control.admission_yields"), 0);
  expect_detached(std::move(large_detach));
  expect_pages(kNode1, {first_page, 3500}, 1);
}

TEST_F(DetachExecution, SilentReaderDelaysADetachOnlyUntilItsLeaseEnds) {
  options.node_count = 6;
  const NodeId reader{5};
  battery_nodes = {reader};
  start_cluster();
  store(kNode4, first_page, 1);
  EXPECT_EQ(load(reader, first_page), 1);
  for (const NodeId node : {kNode0, kNode1, kNode2, kNode3, kNode4}) {
    get_fabric().block(reader, node);
    get_fabric().block(node, reader);
  }
  expect_detached(cluster_operator->detach({.nodes = {kNode4}, .deadline_seconds = 10}));
  EXPECT_EQ(get_probe_count("control.reader_dropped"), 1);
  store(kNode1, first_page, 2);
}

TEST_F(DetachExecution, NewLeaderWaitsForTheDiskSpaceOfItsSilentPredecessor) {
  start_cluster();
  store_pages(kNode1, {first_page, 1024}, 1);
  expect_completed(start_cut());
  cluster->pause(kNode0);
  ASSERT_TRUE(wait_for_probe("control.election"));
  cluster_operator->set_entry_node(kNode2);
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {kNode4}});
  run_for(5s);
  EXPECT_FALSE(detach.is_ready());
  cluster->resume(kNode0);
  expect_detached(std::move(detach));
}

TEST_F(DetachExecution, FreezeDoesNotWaitForARebuild) {
  options.node_count = 8;
  options.node.deadline = 200s;
  options.world.disk.bytes_per_second = 300'000;
  start_cluster();
  store_pages(kNode0, {first_page, 4096}, 1);
  expect_completed(start_cut());
  cluster->cut_all_power();
  cluster->get_machine(NodeId{7}).disk.wipe();
  cluster->start_all();
  ASSERT_TRUE(cluster->wait_until_running());
  store(kNode1, first_page, 2);
  const wire::CutReplyT reply = *cluster->run(start_cut(wire::CutKind::kFreeze), 5s);
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted);
  EXPECT_EQ(reply.redundancy, 1);
  EXPECT_GT(get_probe_count("control.freeze_waits_for_rebuild"), 0);
  run_for(60s);
  EXPECT_EQ(wait_for(start_cut(wire::CutKind::kFreeze)).redundancy, 2);
}

/// Task 0 yields whenever it is asked to during the first second of a step. Task 1 meanwhile waits for it.
Future<wire::StepResult> yield_before_barrier(SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine,
                                              PageIndex counter_page) {
  while (task.get_index() == 0) {
    if (task.should_yield()) {
      co_return wire::StepResult::kYield;
    }
    co_await sleep_for(machine.clock, 10ms);
    const ClientThread thread{process.get_client()};
    const uint64_t count = co_await machine.mapping.fetch_add(thread, counter_page * kPageSize, 1);
    if (count % 100 == 99) {
      break;
    }
  }
  co_await task.wait_at_barrier();
  co_return task.get_step_index() == 2 ? wire::StepResult::kDone : wire::StepResult::kNext;
}

TEST_F(JobExecution, OneTaskYieldsWhileAnotherWaitsInACollective) {
  step = [this](auto& process, auto& task, auto& machine) {
    return yield_before_barrier(process, task, machine, first_page);
  };
  start_cluster();
  run_job({kNode1, kNode2});
  run_for(200ms);
  expect_completed(start_cut());
  EXPECT_GT(get_probe_count("jobs.yield_deferred"), 0);
  cycle_power();
  EXPECT_EQ(wait_for_job(), wire::JobState::kDone);
  EXPECT_EQ(load(kNode0, first_page), 300);
}

Future<wire::StepResult> fail_once(SimulatedProcess& /*process*/, SimulatedTask& task, SimulatedMachine& machine,
                                   bool& has_failed) {
  co_await sleep_for(machine.clock, 300ms);
  if (task.get_step_index() == 10 && !std::exchange(has_failed, true)) {
    co_return make_error(ErrorCode::kSystem, "the task crashed");
  }
  co_return task.get_step_index() == 12 ? wire::StepResult::kDone : wire::StepResult::kNext;
}

TEST_F(JobExecution, PeriodicCheckpointsFollowATasksCrash) {
  bool has_failed = false;
  options.node.checkpoint_interval = 1s;
  step = [&](auto& process, auto& task, auto& machine) { return fail_once(process, task, machine, has_failed); };
  start_cluster();
  run_job({kNode1});
  ASSERT_EQ(wait_for_job(), wire::JobState::kFailed);
  run_for(10s);
  const wire::ListCutsReplyT list = call<wire::ListCutsReplyT>(wire::ListCutsRequestT{});
  const wire::CutSummaryT& oldest = *list.cuts.at(0);
  ASSERT_EQ(oldest.jobs.at(0)->state, wire::JobState::kRunning);
  EXPECT_GE(oldest.jobs.at(0)->step_index, 6);
  wait_for(cluster_operator->restore({.cut = oldest.id}));
  EXPECT_EQ(wait_for_job(), wire::JobState::kDone);
}

}  // namespace
}  // namespace floe::sim
