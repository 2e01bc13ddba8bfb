// Tasks that move in whole clusters: for a detach, and to balance the load.
#include "base/async_mutex.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

/// Each task checks and rewrites one band of pages in every step, and checks another that it wrote in step 0. It then
/// computes on its machine's only core. The parameter is whether the job has neighbours.
class TaskMoveTest : public ScriptedCluster, public testing::WithParamInterface<bool> {
 protected:
  static constexpr uint64_t kLinkRate = 340'000'000;

  TaskMoveTest() {
    options.world.network.min_delay = 1250us;
    options.world.network.bytes_per_second = kLinkRate;
    options.node.deadline = 4min;
    has_ring_neighbors = GetParam();
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      return run_band_step(process, *this, task, machine);
    };
  }

  void start_job(size_t node_count, uint32_t task_count) {
    options.node_count = node_count;
    start_cluster(2 * band_page_count * task_count);
    call<wire::JobSummaryT>(wire::RunJobRequestT{
        .name = "job", .task_count = task_count, .program = "/step", .arguments = {"/step"}, .working_directory = "/"});
    time_steps(3);
  }

  /// Runs until the slowest task has ended `count` more steps.
  Duration time_steps(uint64_t count) {
    const TimePoint start_time = last_step_end_time_;
    const uint64_t end_count = step_count_ + count;
    EXPECT_TRUE(wait_until([&] { return step_count_ >= end_count; }));
    return last_step_end_time_ - start_time;
  }
  /// Returns a new node, to which tasks are to move at the end of the current step.
  NodeId join_during_long_step() {
    get_compute_time = [](NodeId /*node*/) { return 1s; };
    start_job(5, 30);
    expect_completed(start_cut());
    run_for(500ms);
    const NodeId node = cluster_operator->join(false, false);
    run_for(3s);
    EXPECT_EQ(get_task_count(node), 0);
    EXPECT_NE(get_space(kNode0).get_homes().get_job_home("job"), node);
    return node;
  }
  uint32_t get_task_count(NodeId node) { return cluster->find_participant(node)->get_jobs().get_task_count(); }

  std::vector<NodeId> list_task_nodes() {
    std::vector<NodeId> nodes;
    for (const auto& task : call<wire::ListTasksReplyT>(wire::ListTasksRequestT{.name = "job"}).tasks) {
      nodes.push_back(task->node);
    }
    return nodes;
  }
  void expect_moves_only_from(NodeId node, const std::vector<NodeId>& old_nodes) {
    const std::vector<NodeId> nodes = list_task_nodes();
    for (size_t index = 0; index < nodes.size(); ++index) {
      EXPECT_EQ(nodes[index] != old_nodes[index], old_nodes[index] == node) << "task " << index;
    }
  }

  Duration longest_step_time{};
  uint64_t band_page_count = 4;
  std::function<Duration(NodeId)> get_compute_time = [](NodeId /*node*/) { return 20ms; };

 private:
  static Future<wire::StepResult> run_band_step(SimulatedProcess& process, TaskMoveTest& test, SimulatedTask& task,
                                                SimulatedMachine& machine) {
    const ClientThread thread{process.get_client(), 0};
    const uint64_t step_index = task.get_step_index();
    const PageRun band{test.first_page + task.get_index() * test.band_page_count, test.band_page_count};
    for (const PageIndex page : band.get_pages()) {
      const uint64_t constant_offset = (page + task.get_count() * band.count) * kPageSize;
      if (step_index == 0) {
        co_await machine.mapping.store(thread, constant_offset, page + 1);
      } else {
        const uint64_t constant = co_await machine.mapping.load(thread, constant_offset);
        const uint64_t value = co_await machine.mapping.load(thread, page * kPageSize);
        FLOE_CHECK(constant == page + 1 && value == step_index, "page {} in step {}", page, step_index);
      }
      co_await machine.mapping.store(thread, page * kPageSize, step_index + 1);
    }
    const AsyncMutex::Lock core = co_await test.cores_[machine.id].lock();
    task.record_compute_start();
    co_await sleep_for(machine.clock, test.get_compute_time(machine.id));
    if (++test.ended_task_counts_[step_index] == task.get_count()) {
      ++test.step_count_;
      const TimePoint now = test.cluster->get_scheduler().now();
      test.longest_step_time = std::max(test.longest_step_time, now - std::exchange(test.last_step_end_time_, now));
    }
    co_return wire::StepResult::kNext;
  }

  std::map<NodeId, AsyncMutex> cores_;
  std::map<uint64_t, uint32_t> ended_task_counts_;
  uint64_t step_count_ = 0;
  TimePoint last_step_end_time_;
};

Future<wire::StepResult> write_pages(SimulatedProcess& process, SimulatedMachine& machine, PageRun pages,
                                     uint64_t value) {
  const ClientThread thread{process.get_client(), 0};
  for (const PageIndex page : pages.get_pages()) {
    co_await machine.mapping.store(thread, page * kPageSize, value);
  }
  co_await sleep_for(machine.clock, 200ms);
  co_return wire::StepResult::kNext;
}

Future<wire::StepResult> read_pages(SimulatedProcess& process, SimulatedMachine& machine, PageRun pages) {
  const ClientThread thread{process.get_client(), 0};
  for (const PageIndex page : pages.get_pages()) {
    co_await machine.mapping.load(thread, page * kPageSize);
  }
  co_await sleep_for(machine.clock, 200ms);
  co_return wire::StepResult::kNext;
}

TEST_P(TaskMoveTest, PagesOfALeavingNodeGoFromMemoryToMemory) {
  band_page_count = 4096;
  start_job(8, 16);
  const uint64_t initial_byte_count = cluster->get_machine(kNode3).network.get_sent().byte_count;
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {kNode3}});
  longest_step_time = 0s;
  time_steps(6);
  expect_detached(std::move(detach));
  time_steps(2);

  const uint64_t moved_byte_count = 4 * band_page_count * kPageSize;
  fmt::print("longest step {:.3f} s; the link needs {:.3f} s\n", to_seconds(longest_step_time),
             static_cast<double>(moved_byte_count) / kLinkRate);
  EXPECT_LT(cluster->get_machine(kNode3).network.get_sent().byte_count - initial_byte_count, moved_byte_count * 5 / 4);
  for (const NodeId node : {kNode2, kNode4}) {
    EXPECT_EQ(get_task_count(node), 3);
    EXPECT_NEAR(get_space(node).get_owned_count(), 6 * band_page_count, band_page_count / 4.0);
  }
}

TEST_P(TaskMoveTest, FreezeDuringAStreamSavesEveryPage) {
  band_page_count = 2048;
  start_job(5, 10);
  cluster_operator->detach({.nodes = {kNode3}}).detach();
  ASSERT_TRUE(wait_for_probe("coherence.task_pages_streamed", 24));
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cycle_power();
  time_steps(3);
}

TEST_P(TaskMoveTest, AlarmDuringALongStreamFindsTheJobAtABoundary) {
  band_page_count = 6400;
  options.node.deadline = 10s;
  options.world.network.bytes_per_second = 10'000'000;
  options.world.disk.bytes_per_second = 4'000'000;
  start_job(8, 2);
  expect_completed(start_cut());
  time_steps(6);
  wire::DetachRequestT request{.nodes = list_participants(cluster->get_record()), .deadline_seconds = 200};
  std::erase_if(request.nodes, [this](NodeId node) { return get_task_count(node) == 0; });
  cluster_operator->detach(request).detach();
  ASSERT_TRUE(wait_for_probe("coherence.task_pages_streamed"));
  run_for(1s);
  const wire::CutReplyT reply = wait_for(start_cut(wire::CutKind::kFreeze, true));
  ASSERT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  ASSERT_TRUE(reply.interrupted_jobs.empty());
  cycle_power();
  time_steps(2);
}

TEST_P(TaskMoveTest, TaskStartsOnceAlthoughItsJobGetsANewHomeMeanwhile) {
  std::map<NodeId, uint64_t> step_count_by_node;
  step = [&](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    ++step_count_by_node[machine.id];
    return sleep_through_step(machine, 50ms);
  };
  start_cluster();
  run_job({kNode3});
  run_for(1s);
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    start_time_by_node[node] = 1s;
  }
  expect_detached(cluster_operator->detach({.nodes = {kNode3}}));
  ASSERT_TRUE(wait_until([&] { return step_count_by_node.size() == 2; }));
  EXPECT_EQ(process_start_count, 2);
}

TEST_P(TaskMoveTest, CleanPagesOfAStreamDoNotDelayADetachPastItsDeadline) {
  constexpr NodeId kLaptop{6};
  constexpr uint64_t kPageCount = 30'000;
  constexpr uint64_t kHotPageCount = 4000;
  options.node_count = 7;
  options.node.deadline = 20s;
  options.world.network.bytes_per_second = 10'000'000;
  options.world.disk.bytes_per_second = 4'000'000;
  battery_nodes = {kLaptop};
  uint64_t step_count = 0;
  step = [&](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
    step_count = task.get_step_index();
    const uint64_t count = step_count == 0 ? kPageCount : kHotPageCount;
    return write_pages(process, machine, {first_page + kPageCount - count, count}, step_count + 1);
  };
  start_cluster(kPageCount);
  run_job({kLaptop});
  ASSERT_TRUE(wait_until([&] { return step_count >= 2; }));
  expect_completed(start_cut());
  const uint64_t checkpoint_step_count = step_count;
  ASSERT_TRUE(wait_until([&] { return step_count >= checkpoint_step_count + 5; }));

  expect_detached(cluster_operator->detach({.nodes = {kLaptop}, .deadline_seconds = 6}));
  const uint64_t detach_step_count = step_count;
  EXPECT_TRUE(wait_until([&] { return step_count >= detach_step_count + 2; }));
  EXPECT_EQ(load(kNode0, first_page + kPageCount - kHotPageCount - 1), 1);
}

TEST_P(TaskMoveTest, AlarmAfterADetachThatCutAStreamShortFindsTheJobAtABoundary) {
  constexpr NodeId kLaptop{6};
  constexpr uint64_t kPageCount = 40'000;  // They take 16 s on a link.
  options.node_count = 7;
  options.node.deadline = 10s;
  options.world.network.bytes_per_second = 10'000'000;
  battery_nodes = {kLaptop};
  uint64_t step_count = 0;
  step = [&](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
    step_count = task.get_step_index();
    const PageRun pages{first_page, kPageCount};
    return step_count == 0 ? write_pages(process, machine, pages, 1) : read_pages(process, machine, pages);
  };
  start_cluster(kPageCount);
  run_job({kLaptop});
  ASSERT_TRUE(wait_until([&] { return step_count >= 2; }));
  expect_completed(start_cut());
  run_for(2s);

  expect_detached(cluster_operator->detach({.nodes = {kLaptop}, .deadline_seconds = 6}));
  const wire::CutReplyT reply = wait_for(start_cut(wire::CutKind::kFreeze, true));
  ASSERT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  EXPECT_TRUE(reply.interrupted_jobs.empty());
  wait_for(cluster_operator->thaw());
  const uint64_t thaw_step_count = step_count;
  EXPECT_TRUE(wait_until([&] { return step_count >= thaw_step_count + 2; }));
}

TEST_P(TaskMoveTest, FreezeCompletesIfADestinationDiesBeforeTheMove) {
  const NodeId destination = join_during_long_step();
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(destination);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  cycle_power();
  time_steps(1);
}

TEST_P(TaskMoveTest, SilentDestinationGetsTasksOnceItAnswers) {
  const NodeId destination = join_during_long_step();
  cluster->pause(destination);
  run_for(10s);
  cluster->resume(destination);
  time_steps(3);
  EXPECT_EQ(get_task_count(destination), 5);
}

TEST_P(TaskMoveTest, SlowNodeKeepsFewerTasksAcrossADetachAndAPowerCut) {
  get_compute_time = [](NodeId node) { return node == kNode2 ? 4ms : 2ms; };
  start_job(5, 40);
  const Duration unbalanced_time = time_steps(20);
  run_for(4s);
  time_steps(1);
  fmt::print("balanced steps take {:.2f} of the time\n", to_seconds(time_steps(20)) / to_seconds(unbalanced_time));
  EXPECT_EQ(get_task_count(kNode2), 4);
  const uint64_t move_count = get_probe_count("jobs.moved_for_balance");
  run_for(20s);
  EXPECT_EQ(get_probe_count("jobs.moved_for_balance"), move_count);

  expect_detached(cluster_operator->detach({.nodes = {kNode4}}));
  EXPECT_LE(get_task_count(kNode2), 6);
  expect_completed(start_cut());
  cycle_power();
  time_steps(3);
  EXPECT_LE(get_task_count(kNode2), 6);
}

TEST_P(TaskMoveTest, OnlyTheTasksOfALostOrLeavingHostMove) {
  start_job(8, 22);
  std::vector<NodeId> old_nodes = list_task_nodes();
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode1);
  wait_for(cluster_operator->restore({.absent_nodes = {kNode1}}));
  time_steps(5);
  expect_moves_only_from(kNode1, old_nodes);

  old_nodes = list_task_nodes();
  expect_detached(cluster_operator->detach({.nodes = {kNode3}}));
  time_steps(5);
  expect_moves_only_from(kNode3, old_nodes);
  EXPECT_EQ(get_probe_count("jobs.moved_for_balance"), 0);
}

TEST_P(TaskMoveTest, StepsDuringACheckpointDoNotEnterTheEstimates) {
  band_page_count = 32;
  options.world.disk.bytes_per_second = 200'000;
  bool is_saving = false;
  get_compute_time = [&](NodeId node) { return is_saving && node == kNode2 ? 50ms : 10ms; };
  start_job(5, 20);
  time_steps(30);
  is_saving = true;
  const TimePoint start_time = cluster->get_scheduler().now();
  expect_completed(start_cut());
  is_saving = false;
  ASSERT_GT(cluster->get_scheduler().now() - start_time, 4s);
  time_steps(60);
  EXPECT_EQ(get_probe_count("jobs.moved_for_balance"), 0);
  EXPECT_GT(get_probe_count("jobs.disturbed_window_discarded"), 0);

  get_compute_time = [](NodeId node) { return node == kNode2 ? 50ms : 10ms; };
  EXPECT_TRUE(wait_for_probe("jobs.moved_for_balance"));
}

TEST_P(TaskMoveTest, SixtyFourNoisyMachinesSettle) {
  Random random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.
  std::array<double, 64> slowness{};
  std::ranges::generate(slowness, [&] { return std::uniform_real_distribution(1.0, 3.0)(random); });
  get_compute_time = [&](NodeId node) {
    return from_seconds(0.002 * slowness.at(to_index(node)) * std::lognormal_distribution(0.0, 0.2)(random));
  };
  start_job(64, 512);
  const Duration unbalanced_time = time_steps(10);
  run_for(4s);
  time_steps(1);
  fmt::print("balanced steps take {:.2f} of the time\n", to_seconds(time_steps(10)) / to_seconds(unbalanced_time));
  run_for(4s);
  EXPECT_LE(get_probe_count("jobs.moved_for_balance"), 3);
  const auto [fastest, slowest] = std::ranges::minmax_element(slowness);
  EXPECT_GE(get_task_count(to_node_id(fastest - slowness.begin())),
            2 * get_task_count(to_node_id(slowest - slowness.begin())));
}

INSTANTIATE_TEST_SUITE_P(BarrierAndNeighbors, TaskMoveTest, testing::Bool());

}  // namespace
}  // namespace floe::sim
