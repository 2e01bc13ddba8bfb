// After a restore, a task of a lost node runs elsewhere, and its pages belong to their homes.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

/// Two tasks have adjacent blocks of two time levels. A step reads one level and writes the other, row by row.
class MovedTaskRestore : public ScriptedCluster {
 protected:
  static constexpr uint64_t kLevelPageCount = 24 * kChunkPageCount;
  static constexpr Duration kRoundTripTime = 3ms;

  struct StepTimes {
    TimePoint start_time;
    TimePoint end_time;
  };

  /// Runs the tasks on nodes 1 and 4, and restores a cut without `lost_nodes`.
  void restore_without(const std::vector<NodeId>& lost_nodes) {
    options.node_count = 8;
    options.world.network.min_delay = kRoundTripTime / 2;
    options.world.disk.bytes_per_second = 150'000'000;
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      return run_step(process, task, machine, *this);
    };
    start_cluster(4 * kLevelPageCount);
    run_job({kNode1, kNode4});
    ASSERT_TRUE(wait_until([this] { return steps_by_task[0].size() >= 2 && steps_by_task[1].size() >= 2; }));
    expect_completed(start_cut(wire::CutKind::kFreeze));
    cluster->get_cut_oracle().record_node_loss();
    for (const NodeId node : lost_nodes) {
      cluster->cut_power(node);
    }
    steps_by_task = {};
    wait_for(cluster_operator->restore({.absent_nodes = lost_nodes}));
  }

  /// Returns the time of the first two steps of the task after the restore, which touch all its pages.
  int64_t count_round_trips(uint32_t task_index) {
    const std::vector<StepTimes>& steps = steps_by_task.at(task_index);
    EXPECT_TRUE(wait_until([&] { return steps.size() >= 2; }));
    const int64_t round_trip_count =
        (steps.at(0).end_time - steps.at(0).start_time + steps.at(1).end_time - steps.at(1).start_time) /
        kRoundTripTime;
    RecordProperty(fmt::format("round_trip_count_{}", task_index), static_cast<int>(round_trip_count));
    return round_trip_count;
  }

  /// Each step first reads all of its source level, and then writes scattered pages of it, as for ghost cells.
  bool has_ghost_cells = false;
  std::array<std::vector<StepTimes>, 2> steps_by_task;

 private:
  static Future<wire::StepResult> run_step(SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine,
                                           MovedTaskRestore& test) {
    const ClientThread thread{process.get_client(), 1};
    const uint64_t step_index = task.get_step_index();
    const PageIndex source = test.first_page + (2 * task.get_index() + step_index % 2) * kLevelPageCount;
    const PageIndex target = test.first_page + (2 * task.get_index() + (step_index + 1) % 2) * kLevelPageCount;
    const TimePoint start_time = test.cluster->get_scheduler().now();
    for (uint64_t offset = 0; test.has_ghost_cells && offset < kLevelPageCount; ++offset) {
      co_await machine.mapping.load(thread, (source + offset) * kPageSize);
    }
    for (uint64_t index = 0; test.has_ghost_cells && index * 11 / 4 < kLevelPageCount; ++index) {
      co_await machine.mapping.store(thread, (source + index * 11 / 4) * kPageSize, step_index);
    }
    for (uint64_t index = 0; index < kLevelPageCount; ++index) {
      // Each row has 8 fields of 32 pages, which are accessed together.
      const uint64_t offset = index / 256 * 256 + index * 3 % 8 * 32 + index % 256 / 8;
      const uint64_t value = co_await machine.mapping.load(thread, (source + offset) * kPageSize);
      EXPECT_EQ(value, step_index);
      co_await machine.mapping.store(thread, (target + offset) * kPageSize, step_index + 1);
    }
    test.steps_by_task.at(task.get_index()).push_back({start_time, test.cluster->get_scheduler().now()});
    co_return co_await sleep_through_step(machine, 1s);
  }
};

TEST_F(MovedTaskRestore, PagesFollowTheTaskInBulk) {
  restore_without({kNode4});
  EXPECT_LT(count_round_trips(1), 2 * count_round_trips(0));
}

TEST_F(MovedTaskRestore, ReadCopiesBecomeOwnedInBulkAtTheFirstScatteredWrites) {
  has_ghost_cells = true;
  restore_without({kNode4});
  EXPECT_LT(count_round_trips(1), 2 * count_round_trips(0));
}

// The requests of the lower task pass the end of its block, before the upper one has used that.
TEST_F(MovedTaskRestore, TwoMovedTasksKeepTheirOwnBlocks) {
  restore_without({kNode1, kNode4});
  EXPECT_LT(count_round_trips(1), 2 * count_round_trips(0));
  EXPECT_GT(get_probe_count("coherence.used_pages_kept"), 0);
}

}  // namespace
}  // namespace floe::sim
