// Faults that coincide with an alarm. The freeze must complete with every write, long before the node timeout.
#include <gmock/gmock.h>

#include "sim/outage_fixture.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

struct Victims {
  size_t node_count;
  std::vector<NodeId> nodes;
};

/// The other parameters: whether the victims hang instead of dying, and how many milliseconds after the alarm.
class SilentAtAlarmTest : public OutageTest, public testing::WithParamInterface<std::tuple<Victims, bool, int>> {};
INSTANTIATE_TEST_SUITE_P(, SilentAtAlarmTest,
                         testing::Combine(testing::Values(Victims{3, {kNode0}}, Victims{3, {kNode1}},
                                                          Victims{8, {NodeId{7}}}, Victims{8, {kNode0}},
                                                          Victims{8, {kNode0, kNode1}}),
                                          testing::Bool(), testing::Values(0, 2, 12)));

TEST_P(SilentAtAlarmTest, FreezeCompletes) {
  const auto& [victims, is_hang, delay_milliseconds] = GetParam();
  options.node_count = victims.node_count;
  start_with_unsaved_writes(victims.nodes);
  Future<wire::CutReplyT> freeze = raise_alarm();
  run_for(1ms * delay_milliseconds);
  for (const NodeId victim : victims.nodes) {
    is_hang ? cluster->pause(victim) : cluster->cut_power(victim);
  }
  expect_frozen(std::move(freeze));
  expect_restored(victims.nodes);
}

/// The parameters: the second victim, and how many milliseconds after the start of the first drop it hangs.
class StaggeredLossTest : public OutageTest, public testing::WithParamInterface<std::tuple<NodeId, int>> {};
INSTANTIATE_TEST_SUITE_P(, StaggeredLossTest,
                         testing::Combine(testing::Values(kNode0, NodeId{6}), testing::Values(0, 1, 5, 20, 40)));

TEST_P(StaggeredLossTest, SecondNodeFallsSilentDuringTheDrop) {
  const auto [victim, delay_milliseconds] = GetParam();
  options.node.node_timeout = 10min;
  start_with_unsaved_writes({NodeId{7}, victim});
  cluster->cut_power(NodeId{7});
  Future<wire::CutReplyT> freeze = raise_alarm();
  ASSERT_TRUE(wait_until([this] { return !cluster->get_record().dropping_nodes.empty(); }));
  run_for(1ms * delay_milliseconds);
  cluster->pause(victim);
  run_for(kNodeTimeout / 2);
  ASSERT_TRUE(freeze.is_ready());
  expect_completed(std::move(freeze));
  expect_restored({NodeId{7}, victim});
}

TEST_F(OutageTest, EighthOfTheNodesDiesWithTheLeader) {
  options.node_count = 32;
  start_with_unsaved_writes({});
  expect_completed(start_cut());
  cluster_operator->set_entry_node(NodeId{30});
  store(NodeId{30}, first_page + 100, 3);
  for (const NodeId victim : {kNode0, kNode1, kNode2, kNode3}) {
    cluster->cut_power(victim);
  }
  expect_frozen(raise_alarm());
  expect_restored({});
  EXPECT_EQ(load(kWriter, first_page + 100), 3);
}

TEST_F(OutageTest, DeadNodeThatHasWrittenBackStillFailsTheFreeze) {
  start_with_unsaved_writes({});
  store(kNode3, first_page + 100, 3);
  wait_for(get_space(kNode3).get_writeback().flush_all());
  cluster->cut_power(kNode3);
  EXPECT_EQ(wait_for(raise_alarm()).outcome, wire::CutOutcome::kFailed);
  EXPECT_TRUE(contains_node(list_participants(cluster->get_record()), kNode3));
}

TEST_F(OutageTest, FlushDoesNotWaitForTheDrop) {
  start_with_unsaved_writes({kNode3});
  cluster->cut_power(kNode3);
  Future<wire::CutReplyT> freeze = raise_alarm();
  ASSERT_TRUE(wait_until([&] { return get_space(kWriter).get_dirty_budget().get_used() == 0; }));
  EXPECT_TRUE(contains_node(list_participants(cluster->get_record()), kNode3));
  expect_frozen(std::move(freeze));
}

constexpr uint64_t kCountedStepCount = 40;

/// Counts the steps of each task in a page of its own, which shows a step that is skipped or repeated.
Future<wire::StepResult> count_step(SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine,
                                    PageIndex first_page) {
  const ClientThread thread{process.get_client(), 1};
  const uint64_t count = co_await machine.mapping.fetch_add(thread, (first_page + task.get_index()) * kPageSize, 1);
  EXPECT_EQ(count, task.get_step_index());
  co_await sleep_for(machine.clock, 50ms);
  if (task.get_index() == 0) {
    process.print(fmt::format("{}\n", count));
  }
  co_return count + 1 < kCountedStepCount ? wire::StepResult::kNext : wire::StepResult::kDone;
}

/// The parameters: the number of hosts, and how many milliseconds after the alarm the home falls silent.
class JobHomeOutageTest : public OutageTest, public testing::WithParamInterface<std::tuple<size_t, int>> {};
INSTANTIATE_TEST_SUITE_P(, JobHomeOutageTest, testing::Combine(testing::Values(1, 3), testing::Range(0, 60, 12)));

TEST_P(JobHomeOutageTest, JobIsSavedAtABoundaryWithItsOutput) {
  const auto [host_count, delay_milliseconds] = GetParam();
  step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
    return count_step(process, task, machine, first_page + 100);
  };
  start_with_unsaved_writes({});
  const NodeId home = get_space(kNode0).get_homes().get_job_home("job");
  ASSERT_NE(home, kWriter);
  std::vector<NodeId> hosts = subtract_nodes(list_participants(cluster->get_record()), {home});
  hosts.resize(host_count);
  run_job(hosts);
  run_for(1s);

  Future<wire::CutReplyT> freeze = raise_alarm();
  run_for(1ms * delay_milliseconds);
  cluster->pause(home);
  expect_frozen(std::move(freeze));
  cluster->resume(home);
  run_for(1s);
  expect_restored({});
  ASSERT_EQ(wait_for_job(), wire::JobState::kDone);
  std::string output;
  const auto reply = call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job", .include_output = true});
  for (const auto& chunk : reply.output) {
    output += chunk->text;
  }
  EXPECT_EQ(output, fmt::format("{}\n", fmt::join(std::views::iota(uint64_t{0}, kCountedStepCount), "\n")));
}

class LaptopOutageTest : public OutageTest {
 protected:
  LaptopOutageTest() {
    options.node_count = 35;
    for (size_t index = 5; index < options.node_count; ++index) {
      battery_nodes.push_back(to_node_id(index));
    }
  }
};

TEST_F(LaptopOutageTest, ThirtyReadersLoseTheirNetwork) {
  start_with_unsaved_writes({});
  for (const NodeId laptop : battery_nodes) {
    load(laptop, first_page);
    get_fabric().isolate(laptop);
  }
  start_store(kNode3, first_page, 2).detach();
  run_for(100ms);
  EXPECT_EQ(expect_frozen(raise_alarm()).redundancy, 2);
  expect_restored({});
}

TEST_F(LaptopOutageTest, ReaderFallsSilentDuringTheFlush) {
  start_with_unsaved_writes({});
  Future<wire::CutReplyT> freeze = raise_alarm();
  ASSERT_TRUE(wait_until([&] { return get_stop_level(battery_nodes.back()) == StopLevel::kWritesStopped; }));
  get_fabric().isolate(battery_nodes.back());
  expect_frozen(std::move(freeze));
  EXPECT_EQ(get_probe_count("control.freeze_restarted_without_node"), 1);
}

TEST_F(LaptopOutageTest, LaptopThatWroteTwoSecondsAgoFallsSilentWithTheLeader) {
  start_with_unsaved_writes({});
  const PageRun run{first_page + 100, 300};
  store_pages(battery_nodes.front(), run, 3);
  run_for(2s);
  EXPECT_EQ(get_space(battery_nodes.front()).get_owned_count(), 0);
  cluster->cut_power(battery_nodes.front());
  cluster->cut_power(kNode0);
  expect_frozen(raise_alarm());
  expect_restored({});
  expect_pages(kWriter, run, 3);
}

TEST_F(LaptopOutageTest, LaptopWhoseGrantHasNotArrivedIsNotDropped) {
  start_with_unsaved_writes({});
  const NodeId laptop = battery_nodes.front();
  const PageIndex page = find_page(kNode1) + 100;
  store(laptop, page, 3);
  get_fabric().block(laptop, kNode3);
  start_store(kNode3, page, 4).detach();
  run_for(3s);
  ASSERT_EQ(get_space(laptop).get_owned_count(), 0);
  cluster->cut_power(laptop);
  EXPECT_EQ(wait_for(raise_alarm()).outcome, wire::CutOutcome::kFailed);
}

TEST_F(OutageTest, LaptopReturnsThePagesThatItAdoptedAsAHome) {
  options.node_count = 4;
  battery_nodes = {kNode3};
  start_with_unsaved_writes({});
  for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
    store_pages(kNode1, get_unsaved_run(chunk), 2);
  }
  expect_detached(cluster_operator->detach({.nodes = {kNode1}}));
  ASSERT_GT(get_space(kNode3).get_owned_count(), 0);
  cluster_operator->join(false, false);
  run_for(10s);
  ASSERT_FALSE(contains_node(cluster->get_record().homes, kNode3));
  cluster->cut_power(kNode3);
  expect_frozen(raise_alarm());
  expect_restored({});
}

class RebootTest : public OutageTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(SecondsBeforeTheAlarm, RebootTest, testing::Values(0, 3, 20));

TEST_P(RebootTest, ThreeIdleNodesKeepTheirFragments) {
  const std::vector<NodeId> victims = {NodeId{5}, NodeId{6}, NodeId{7}};
  start_with_unsaved_writes(victims);
  for (const NodeId victim : victims) {
    cluster->cut_power(victim);
    cluster->start(victim);
  }
  run_for(1s * GetParam());
  EXPECT_EQ(expect_frozen(raise_alarm()).redundancy, 2);
  expect_restored(victims);
}

TEST_F(OutageTest, OldDiskIsNotReadmitted) {
  start_with_unsaved_writes({});
  const SimulatedDisk::Snapshot old_disk = cluster->get_machine(kNode3).disk.take_snapshot();
  expect_completed(start_cut());
  cluster->cut_power(kNode3);
  cluster->get_machine(kNode3).disk.restore_snapshot(old_disk);
  cluster->start(kNode3);
  EXPECT_EQ(expect_frozen(raise_alarm()).redundancy, 1);
  EXPECT_EQ(get_probe_count("control.restarted_node_readmitted"), 0);
}

class HungDiskTest : public OutageTest, public testing::WithParamInterface<Victims> {};
INSTANTIATE_TEST_SUITE_P(, HungDiskTest,
                         testing::Values(Victims{4, {kNode0}}, Victims{8, {kNode2}}, Victims{8, {kNode3, kNode4}},
                                         Victims{16, {kNode3}}));

TEST_P(HungDiskTest, FreezeCompletes) {
  options.node_count = GetParam().node_count;
  options.world.disk.bytes_per_second = 3'000'000;
  start_with_unsaved_writes({});
  for (const NodeId victim : GetParam().nodes) {
    cluster->get_machine(victim).disk.get_options().sync_latency = 1h;
  }
  EXPECT_EQ(expect_frozen(raise_alarm()).redundancy, 2);
  set_sync_latency(8ms);
  expect_restored({});
}

TEST(ControllerChoiceTest, ControllersAreSpreadOverTheRacks) {
  ClusterRecord record;
  for (size_t index = 0; index < 12; ++index) {
    find_or_add_member(record, to_node_id(index)).rack = fmt::format("rack{}", index / 4);
  }
  EXPECT_THAT(choose_controllers(record, list_attached_nodes(record)),
              testing::ElementsAre(kNode0, kNode1, kNode4, NodeId{5}, NodeId{8}));
}

}  // namespace
}  // namespace floe::sim
