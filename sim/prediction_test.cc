// Barrier prediction in whole clusters: what a stencil's step costs, and what the barrier waits for.
#include "sim/scripted_cluster.h"
#include "wire/coherence.fbs.h"
#include "wire/job_protocol.fbs.h"

namespace floe::sim {
namespace {

class PredictionTest : public ScriptedCluster {
 protected:
  struct MessageCounts {
    double mean = 0;
    double max = 0;
  };

  /// Runs a ring of tasks, one on each node, that read their neighbours' pages of one buffer and write their own of the
  /// other. Returns once the pattern is learned.
  void start_stencil(uint32_t node_count) {
    options.node_count = node_count;
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      return (has_false_sharing     ? run_unaligned_step
              : has_migrating_pages ? run_migrating_step
                                    : run_stencil_step)(*this, {process.get_client(), 0}, task, machine);
    };
    start_cluster();
    run_job(cluster->get_world().get_node_ids());
    run_steps(warm_up_step_count);
  }

  void run_steps(uint64_t count) {
    const uint64_t end_index = step_index + count;
    ASSERT_TRUE(wait_until([&] { return step_index >= end_index; }));
  }

  NodeId find_job_home() {
    NodeId home = NodeId::kNone;
    get_fabric().set_observer([&home](NodeId sender, NodeId /*receiver*/, Lane /*lane*/, const Packet& packet) {
      home = wire::read_envelope(packet)->type == wire::get_type_id<wire::BarrierReleaseT>() ? sender : home;
    });
    run_steps(2);
    get_fabric().set_observer(nullptr);
    return home;
  }

  /// Returns the messages that a node sends in a step, heartbeats included.
  MessageCounts count_messages(uint32_t node_count) {
    constexpr uint64_t kStepCount = 40;
    start_stencil(node_count);
    std::map<NodeId, uint64_t> initial_counts;
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      initial_counts[node] = cluster->get_machine(node).network.get_sent().message_count;
    }
    run_steps(kStepCount);
    MessageCounts counts;
    for (const auto& [node, initial_count] : initial_counts) {
      const uint64_t count = cluster->get_machine(node).network.get_sent().message_count - initial_count;
      counts.mean += static_cast<double>(count) / kStepCount / node_count;
      counts.max = std::max(counts.max, static_cast<double>(count) / kStepCount);
    }
    fmt::print("{} nodes: mean {:.2f}, max {:.2f} messages a node a step\n", node_count, counts.mean, counts.max);
    return counts;
  }

  std::map<wire::TypeId, int> count_messages_by_type(uint64_t step_count) {
    std::map<wire::TypeId, int> counts;
    get_fabric().set_observer([&](NodeId /*sender*/, NodeId /*receiver*/, Lane /*lane*/, const Packet& packet) {
      ++counts[wire::read_envelope(packet)->type];
    });
    run_steps(step_count);
    get_fabric().set_observer(nullptr);
    return counts;
  }

  uint64_t collective_period = UINT64_MAX;
  /// Whether neighbours both write the page between their bands, in either order.
  bool has_false_sharing = false;
  /// Whether the tasks take turns to update each of some scattered pages.
  bool has_migrating_pages = false;
  /// Each follows a barrier, and has a halo in other pages.
  uint64_t substep_count = 0;
  uint64_t warm_up_step_count = 10;
  uint64_t step_index = 0;  ///< The highest that a task has started.

 private:
  /// A band is the second half of a page, 7 pages, and the first half of the page that begins the next band.
  static Future<wire::StepResult> run_unaligned_step(PredictionTest& test, ClientThread thread, SimulatedTask& task,
                                                     SimulatedMachine& machine) {
    const uint64_t index = task.get_step_index();
    const auto get_offset = [&](uint64_t buffer_step, int half_page) {
      return (test.first_page + 256 * (buffer_step % 2) + 8 * (uint64_t{task.get_index()} + 1)) * kPageSize +
             half_page * (kPageSize / 2);
    };
    test.step_index = std::max(test.step_index, index);
    for (int half_page = -2; half_page <= 19; ++half_page) {
      if (half_page >= 1 && half_page <= 16) {
        co_await machine.mapping.store(thread, get_offset(index + 1, half_page), index + 1);
      } else if (index > 0 && task.get_index() != (half_page < 1 ? 0 : task.get_count() - 1)) {
        const uint64_t value = co_await machine.mapping.load(thread, get_offset(index, half_page));
        EXPECT_EQ(value, index);
      }
      if (half_page == 0) {
        co_await sleep_for(machine.clock, std::chrono::microseconds(machine.random() % 5000));
      }
    }
    co_return wire::StepResult::kNext;
  }

  static Future<wire::StepResult> run_migrating_step(PredictionTest& test, ClientThread thread, SimulatedTask& task,
                                                     SimulatedMachine& machine) {
    const uint64_t index = task.get_step_index();
    test.step_index = std::max(test.step_index, index);
    for (const uint64_t page : {0, 70, 20, 150, 40, 110, 90, 180}) {
      const uint64_t offset =
          (test.first_page + page + 3 * ((task.get_index() + index) % task.get_count())) * kPageSize;
      const uint64_t value = co_await machine.mapping.load(thread, offset);
      EXPECT_TRUE(index == 0 || value == index);
      co_await machine.mapping.store(thread, offset, index + 1);
    }
    co_await sleep_for(machine.clock, 1ms);
    co_return wire::StepResult::kNext;
  }

  static Future<wire::StepResult> run_stencil_step(PredictionTest& test, ClientThread thread, SimulatedTask& task,
                                                   SimulatedMachine& machine) {
    // The pages are apart, so that no fault takes a second one.
    const auto get_offset = [&](uint64_t task_index, uint64_t buffer_step) {
      return (test.first_page + 4 * (task_index % task.get_count()) + 2 * (buffer_step % 2)) * kPageSize;
    };
    const uint64_t index = task.get_step_index();
    test.step_index = std::max(test.step_index, index);
    co_await machine.mapping.store(thread, get_offset(task.get_index(), index + 1), index + 1);
    for (const uint32_t distance : {1U, task.get_count() - 1}) {
      const uint64_t offset = get_offset(task.get_index() + distance, index);
      const uint64_t value = index == 0 ? 0 : co_await machine.mapping.load(thread, offset);
      EXPECT_EQ(value, index);
    }
    for (uint64_t substep = 0; substep < test.substep_count; ++substep) {
      co_await task.wait_at_barrier();
      const uint64_t count = index * test.substep_count + substep;
      co_await machine.mapping.store(thread, get_offset(task.get_index(), count + 1) + 256 * kPageSize, count + 1);
      const uint64_t offset = get_offset(task.get_index() + 1, count) + 256 * kPageSize;
      const uint64_t value = count == 0 ? 0 : co_await machine.mapping.load(thread, offset);
      EXPECT_EQ(value, count);
    }
    co_await sleep_for(machine.clock, 1ms);
    if ((index + 1) % test.collective_period == 0) {
      co_await task.wait_at_barrier();
    }
    co_return wire::StepResult::kNext;
  }
};

// One message to each neighbour, an arrival and a release.
constexpr double kMaxMeanMessageCount = 4.2;

TEST_F(PredictionTest, FlatBarrierNeedsFourMessagesANode) { EXPECT_LT(count_messages(8).mean, kMaxMeanMessageCount); }

TEST_F(PredictionTest, TreeBarrierNeedsFourMessagesANode) { EXPECT_LT(count_messages(40).mean, kMaxMeanMessageCount); }

TEST_F(PredictionTest, NeighborsNeedTwoMessagesANode) {
  has_ring_neighbors = true;
  warm_up_step_count = 500;  // Until the step window is open.
  EXPECT_LT(count_messages(8).mean, 2.2);
}

TEST_F(PredictionTest, OccasionalCollectiveCostsOnlyItsOwnMessages) {
  has_ring_neighbors = true;
  warm_up_step_count = 500;
  collective_period = 5;
  EXPECT_LT(count_messages(8).mean, 2.2 + 2.0 / 5);
}

TEST_F(PredictionTest, FewHostsExchangeCollectivesBesideTheirMoves) {
  collective_period = 1;
  EXPECT_LT(count_messages(4).mean, kMaxMeanMessageCount + 3);
  EXPECT_EQ(get_probe_count("jobs.move_timeout"), 0);
}

TEST_F(PredictionTest, PageWithTwoWritersIsPushedByWhicheverWroteLast) {
  has_ring_neighbors = has_false_sharing = true;
  warm_up_step_count = 100;
  start_stencil(4);
  std::map<wire::TypeId, int> counts = count_messages_by_type(200);
  EXPECT_EQ(counts[wire::get_type_id<wire::ReadRequestT>()], 0);
  // A push that crosses the reader's OwnershipRequest is invalidated.
  EXPECT_LT(counts[wire::get_type_id<wire::InvalidateT>()], counts[wire::get_type_id<wire::OwnershipGrantT>()] / 10);
}

TEST_F(PredictionTest, StepWithManySubstepsNeedsNoRequest) {
  substep_count = 37;
  warm_up_step_count = 16;
  start_stencil(3);
  std::map<wire::TypeId, int> counts = count_messages_by_type(12);
  EXPECT_EQ(counts[wire::get_type_id<wire::ReadRequestT>()], 0);
  EXPECT_EQ(counts[wire::get_type_id<wire::InvalidateT>()], 0);
}

TEST_F(PredictionTest, OwnershipOfMigratingPagesIsRequestedTogether) {
  has_migrating_pages = true;
  warm_up_step_count = 12;
  start_stencil(3);
  // Of 8 pages a step, each task faults on only the first.
  EXPECT_LE(count_messages_by_type(30)[wire::get_type_id<wire::ReadRequestT>()], 2 * 3 * 30);
  EXPECT_GE(get_probe_count("coherence.predicted_transfer"), 6 * 3 * 30);
}

TEST_F(PredictionTest, RoundStartsWithoutMovesThatAreHeldUp) {
  start_stencil(8);
  // The barrier does not use a link between two hosts, unless one of them is the job's home.
  const bool is_home_low = find_job_home() <= kNode1;
  get_fabric().block(is_home_low ? kNode2 : kNode0, is_home_low ? kNode3 : kNode1);
  EXPECT_TRUE(wait_for_probe("jobs.move_timeout"));
  get_fabric().heal();
  run_steps(20);
}

// Too slow for every run: --gtest_also_run_disabled_tests.
TEST_F(PredictionTest, DISABLED_ThousandNodesNeedFourMessagesANode) {
  EXPECT_LT(count_messages(1000).mean, kMaxMeanMessageCount);
}

}  // namespace
}  // namespace floe::sim
