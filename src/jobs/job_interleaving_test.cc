// Runs a model through random cuts, restores, hand-overs, moves and pauses, and requires the uninterrupted result.
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "base/probe.h"
#include "jobs/test_cluster.h"

namespace floe {
namespace {

using wire::JobAction;
using wire::JobState;
using wire::StepResult;

constexpr uint64_t kStepCount = 12;
constexpr uint64_t kPhaseCount = 4;

/// What one task keeps in the space.
struct TaskMemory {
  /// The phases that it has completed, over all steps.
  uint64_t phase_count = 0;
  double value = 0;

  bool operator==(const TaskMemory&) const = default;
};

/// A task that repeats or skips a step fails. Its phases spin on a neighbour, reduce, and leave a line unterminated.
class Model {
 public:
  Model(TestCluster& cluster, uint32_t task_count, uint64_t seed, bool has_neighbors)
      : memory(task_count), cluster_(cluster), random_(seed), has_neighbors_(has_neighbors) {
    cluster.set_program([this](sim::SimulatedProcess& process) { return run_program(process, *this); });
  }

  std::vector<TaskMemory> memory;

 private:
  /// Every third task is done early.
  static uint64_t get_step_count(uint32_t task_index) { return task_index % 3 == 1 ? kStepCount / 2 : kStepCount; }

  Future<> sleep_randomly() {
    return sleep_for(cluster_.world.scheduler,
                     std::chrono::microseconds(random_() % (random_() % 8 == 0 ? 30'000 : 500)));
  }

  static Future<int> run_program(sim::SimulatedProcess& process, Model& model) {
    co_await model.sleep_randomly();
    const sim::StepFunction step = [&model](sim::SimulatedProcess& step_process, sim::SimulatedTask& task) {
      return run_step(step_process, task, model);
    };
    const auto index = static_cast<uint32_t>(process.get_number(kTaskIndexVariable));
    sim::TaskOptions options;
    if (model.has_neighbors_) {
      options.neighbors.emplace(1, index / 2);
      options.cut_callback = [&model](sim::SimulatedProcess&, sim::SimulatedTask& task) {
        for (uint32_t other = 0; other < task.get_count(); ++other) {
          EXPECT_EQ(model.memory[other].phase_count,
                    std::min(task.get_step_index(), get_step_count(other)) * kPhaseCount);
        }
        return model.sleep_randomly();
      };
    }
    co_await sim::run_task(process, step, options);
    co_await model.sleep_randomly();
    if (model.memory[index].phase_count != get_step_count(index) * kPhaseCount) {
      co_return 3;  // The task has moved or is paused, so the status must be ignored.
    }
    process.print(fmt::format("task {} ended with {:a}\n", index, model.memory[index].value));
    co_return 0;
  }

  static Future<StepResult> run_step(sim::SimulatedProcess& process, sim::SimulatedTask& task, Model& model) {
    const uint32_t index = task.get_index();
    const uint64_t step = task.get_step_index();
    TaskMemory& own = model.memory[index];
    if (own.phase_count / kPhaseCount != step ||
        model.memory[index / 2].phase_count / kPhaseCount < std::min(step, get_step_count(index / 2))) {
      co_return StepResult::kFailed;
    }
    for (uint64_t phase = own.phase_count % kPhaseCount; phase < kPhaseCount; ++phase, ++own.phase_count) {
      co_await model.sleep_randomly();
      if (task.should_yield() || model.random_() % 50 == 0) {
        co_return StepResult::kYield;
      }
      if (phase == 0) {
        process.print(fmt::format("step {:02} ", step));
      } else if (phase == 1 && step % 3 == 0) {
        while (model.memory[0].phase_count < own.phase_count) {
          co_await sleep_for(model.cluster_.world.scheduler, 2ms);
        }
      } else if (phase == 1 && step % 3 == 1 && model.has_neighbors_) {
        co_await task.wait_for_neighbors();
      } else if (phase == 2 && step % (model.has_neighbors_ ? 5 : 2) == 0) {
        const std::vector<double> terms(1, own.value + 1.0 / static_cast<double>(index + step + 3));
        const std::vector<double> sum = co_await task.reduce_values(terms, wire::CollectiveKind::kSum);
        own.value = sum.at(0) / (index + 7);
      } else if (phase == 3) {
        process.print(fmt::format("of task {}\n", index));
      }
    }
    co_return step + 1 == get_step_count(index) ? StepResult::kDone : StepResult::kNext;
  }

  TestCluster& cluster_;
  Random random_;
  bool has_neighbors_;
};

class FaultDriver {
 public:
  FaultDriver(TestCluster& cluster, Model& model) : cluster_(cluster), model_(model), random_(cluster.world.random) {}

  void run_random_action() {
    cluster_.world.scheduler.run_for(std::chrono::microseconds(random_() % 40'000));
    switch (random_() % 7) {
      case 0:
      case 1:
        take_cut();
        break;
      case 2:
        restore_cut();
        break;
      case 3:
        move_home();
        break;
      case 4:
        change_hosts();
        break;
      case 5:
        start_pause();
        break;
      default:
        finish_pause();
    }
  }

  void finish_pause() {
    if (pause_) {
      std::ignore = cluster_.wait_for(*std::exchange(pause_, {}));  // It fails if the job is done first.
    }
    if (cluster_.get_summary().state == JobState::kPaused) {
      EXPECT_EQ(cluster_.get_process_count(), 0);
      EXPECT_TRUE(cluster_.wait_for(cluster_.control_job(JobAction::kResume)));
    }
  }

 private:
  void start_pause() {
    if (!pause_) {
      pause_ = cluster_.control_job(JobAction::kPause);
    }
  }

  void take_cut() {
    // A freeze may lock before it holds.
    if (random_() % 2 == 0) {
      cluster_.lock_jobs();
    }
    if (cluster_.hold_jobs(random_() % 4 == 0 ? 15ms : 1min)) {
      const std::vector<TaskMemory> memory = model_.memory;
      if (random_() % 3 == 0) {
        change_hosts();
      }
      if (random_() % 3 == 0) {
        move_home();
      }
      cluster_.world.scheduler.run_for(std::chrono::milliseconds(random_() % 300));
      EXPECT_EQ(model_.memory, memory) << "a task ran while its job was held";
      cut_.emplace(cluster_.get_home_service().capture_jobs().snapshot, memory);
    }
    cluster_.release_jobs();
    cluster_.unlock_jobs();
  }

  void restore_cut() {
    if (cut_) {
      pause_.reset();
      cluster_.home = draw_node();
      draw_hosts();
      model_.memory = cut_->second;
      ASSERT_TRUE(cluster_.restore_jobs(cut_->first, random_() % 4 == 0));
    }
  }

  void move_home() { ASSERT_TRUE(cluster_.move_home(draw_node())); }

  void change_hosts() {
    draw_hosts();
    JobService& home = cluster_.get_home_service();
    home.request_rebalance();
    for (int poll_count = 0;
         !std::ranges::includes(cluster_.task_hosts, cluster_.locations.at(TestCluster::kJobName).hosts);
         ++poll_count) {
      ASSERT_LT(poll_count, 6000);
      ASSERT_TRUE(cluster_.wait_for(sleep_for(cluster_.world.scheduler, 100ms)));
      home.request_rebalance();
    }
    for (const NodeId node : cluster_.world.get_node_ids()) {
      if (!std::ranges::binary_search(cluster_.task_hosts, node)) {
        EXPECT_EQ(cluster_.nodes[to_index(node)].service->get_task_count(), 0);
        EXPECT_EQ(cluster_.nodes[to_index(node)].launcher.get_process_count(), 0);
      }
    }
  }

  NodeId draw_node() { return to_node_id(random_() % cluster_.nodes.size()); }

  void draw_hosts() {
    const NodeId kept = draw_node();
    const uint64_t drop_period = random_() % 2 == 0 ? 2 : 16;
    cluster_.task_hosts = cluster_.world.get_node_ids();
    std::erase_if(cluster_.task_hosts, [&](NodeId node) { return node != kept && random_() % drop_period == 0; });
  }

  TestCluster& cluster_;
  Model& model_;
  Random& random_;
  std::optional<std::pair<Buffer, std::vector<TaskMemory>>> cut_;
  std::optional<Future<wire::JobSummaryT>> pause_;
};

/// Returns the sorted lines of the output, after checking that a barrier kept them in the order of their steps.
std::vector<std::string> run_model(size_t node_count, uint32_t task_count, uint64_t seed, int action_count,
                                   bool has_neighbors) {
  TestCluster cluster(node_count, {.seed = seed, .network = {.long_delay_probability = 0.05, .long_delay = 30ms}});
  for (TestCluster::Node& node : cluster.nodes) {
    node.launcher.set_output_delayed(cluster.world.random() % 2 == 0);
  }
  Model model(cluster, task_count, seed, has_neighbors);
  EXPECT_TRUE(cluster.run_job(task_count));
  FaultDriver driver(cluster, model);
  for (int action = 0; action < action_count && !testing::Test::HasFailure(); ++action) {
    driver.run_random_action();
  }
  driver.finish_pause();
  const wire::JobSummaryT summary = cluster.wait_for_job();
  EXPECT_EQ(summary.state, JobState::kDone) << summary.reason << " in step " << summary.step_index;
  EXPECT_EQ(cluster.get_process_count(), 0);

  std::vector<std::string> lines = absl::StrSplit(cluster.read_output(), '\n', absl::SkipEmpty());
  auto step_lines = std::views::filter(lines, [](const std::string& line) { return line.starts_with("step"); });
  std::vector<std::string> steps;
  for (const std::string& line : step_lines) {
    steps.push_back(line.substr(0, line.find(" of")));
  }
  EXPECT_TRUE(has_neighbors || std::ranges::is_sorted(steps));
  std::ranges::sort(lines);
  return lines;
}

void check_seeds(size_t max_node_count, uint32_t task_count, uint64_t seed_count, bool has_neighbors = false) {
  const std::vector<std::string> expected = run_model(1, task_count, 1, 0, has_neighbors);
  ASSERT_GT(expected.size(), task_count * kStepCount / 2);
  for (uint64_t seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_EQ(run_model(max_node_count - seed % 5, task_count, seed, 40, has_neighbors), expected);
  }
}

TEST(JobInterleavingTest, FlatBarrierGivesTheUninterruptedResult) {
  check_seeds(5, 2, 200);
  check_seeds(5, 7, 400);
  check_seeds(11, 11, 60);  // Too many hosts for a CollectiveExchange.
  for (const char* probe : {"jobs.stopped_at_yield", "jobs.yield_withdrawn", "jobs.report_redirected",
                            "jobs.arrival_redirected", "jobs.hand_over_awaited_assignment"}) {
    EXPECT_GT(get_probe_counts().at(probe), 0) << probe;
  }
}

TEST(JobInterleavingTest, TreeBarrierGivesTheUninterruptedResult) { check_seeds(48, 61, 30); }

TEST(JobInterleavingTest, NeighborsGiveTheUninterruptedResult) {
  check_seeds(5, 7, 400, true);
  check_seeds(48, 61, 20, true);
  for (const char* probe :
       {"jobs.stop_waits_for_drift", "jobs.stopped_at_different_steps", "jobs.signal_delay_expired"}) {
    EXPECT_GT(get_probe_counts().at(probe), 0) << probe;
  }
}

}  // namespace
}  // namespace floe
