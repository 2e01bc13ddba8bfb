#include "jobs/placement/load_balancer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "jobs/placement/block_placement.h"

namespace floe {
namespace {

/// A job on one-core hosts, of which the balancer sees only noisy times.
class LoadBalancerTest : public testing::Test {
 protected:
  void create_job(size_t host_count, size_t tasks_per_host) {
    for (size_t host = 0; host < host_count; ++host) {
      actual.hosts.push_back({.node = to_node_id(host)});
      actual.tasks.insert(actual.tasks.end(), tasks_per_host, {.node = to_node_id(host)});
    }
    estimated_ = actual;
  }

  /// Has 3 tasks of 2 GB on each of 100 hosts with 3 slots, but 2 on the last 12. Every tenth host is starved, up to
  /// `starved_count`.
  void create_large_job(size_t starved_count) {
    constexpr uint64_t kPageCount = 500'000;
    for (size_t host = 0; host < 100; ++host) {
      actual.hosts.push_back({.node = to_node_id(host), .slot_count = 3, .max_touched_page_count = 3 * kPageCount});
      actual.tasks.insert(actual.tasks.end(), host < 88 ? 3 : 2,
                          {.node = to_node_id(host), .touched_page_count = kPageCount});
    }
    estimated_ = actual;
    for (size_t index = 0; index < starved_count; ++index) {
      actual.hosts[10 * index + 5].slowness = 2.6 - 0.15 * static_cast<double>(index);
    }
    window_length_ = 5s;
    balancer_.record_move_time(40s);
  }

  void draw_host_speeds() {
    for (HostCapacity& host : actual.hosts) {
      host.slowness = std::uniform_real_distribution(1.0, 3.0)(random_);
    }
  }

  /// Returns the number of moves.
  size_t run_for(Duration duration) {
    size_t move_count = 0;
    while (duration > 0s) {
      const Duration length = window_length_.value_or(balancer_.get_window_length());
      duration -= length;
      if (const auto placement =
              balancer_.add_window(estimated_, measure_window(), length, std::exchange(unmeasured_time, 0s))) {
        ++move_count;
        for (size_t index = 0; index < placement->size(); ++index) {
          actual.tasks[index].node = estimated_.tasks[index].node = (*placement)[index];
        }
      }
    }
    fmt::print("{} moves, {:.3f} times the optimal step time\n", move_count, get_excess_factor());
    return move_count;
  }

  double get_excess_factor() const {
    return predict_step_time(actual, actual.get_current_placement()) /
           std::min(predict_step_time(actual, balance_blocks(actual)),
                    predict_step_time(actual, balance_tasks(actual)));
  }

  PlacementProblem actual;
  /// Precedes the next window.
  Duration unmeasured_time{};
  /// The standard deviation of the logarithm of a host's speed in a window.
  double host_noise = 0.03;
  /// The factor by which something that the balancer does not model prolongs a step.
  std::function<double()> get_hidden_factor = [] { return 1; };

 private:
  std::vector<TaskSample> measure_window() {
    PlacementProblem window = actual;
    for (HostCapacity& host : window.hosts) {
      host.slowness *= std::lognormal_distribution(0.0, host_noise)(random_);
    }
    std::vector<TaskSample> samples;
    const double step_time = get_hidden_factor() * predict_step_time(window, window.get_current_placement());
    for (const TaskLoad& task : window.tasks) {
      const double time =
          task.work * window.hosts[to_index(task.node)].slowness * std::lognormal_distribution(0.0, 0.05)(random_);
      samples.push_back({.compute_time = time, .cpu_time = time, .step_time = step_time});
    }
    return samples;
  }

  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the tests are repeatable.
  PlacementProblem estimated_;
  LoadBalancer balancer_;
  std::optional<Duration> window_length_;
};

TEST_F(LoadBalancerTest, NoiseAloneMovesNothing) {
  create_job(64, 8);
  host_noise = 0.25;
  EXPECT_EQ(run_for(10min), 0);
}

TEST_F(LoadBalancerTest, SettlesOnNoisyHostsOfDifferentSpeeds) {
  create_job(64, 8);
  draw_host_speeds();
  host_noise = 0.15;
  EXPECT_GT(get_excess_factor(), 1.4);
  EXPECT_LE(run_for(5s), 2);
  EXPECT_LE(run_for(1min), 2);
  EXPECT_LT(get_excess_factor(), 1.25);
  EXPECT_LE(run_for(10min), 1);
}

TEST_F(LoadBalancerTest, TellsHeavyTasksFromASlowHostAfterOneMove) {
  create_job(8, 8);
  for (TaskLoad& task : std::span(actual.tasks).first(16)) {
    task.work = 4;
  }
  EXPECT_LE(run_for(10s), 3);
  EXPECT_LT(get_excess_factor(), 1.1);
  EXPECT_EQ(run_for(10min), 0);
}

TEST_F(LoadBalancerTest, FollowsAHostThatSlowsDownAndRecovers) {
  create_job(8, 8);
  EXPECT_EQ(run_for(1min), 0);
  for (const double slowness : {2, 1}) {
    actual.hosts[3].slowness = slowness;
    EXPECT_LE(run_for(1min), 2);
    EXPECT_LT(get_excess_factor(), 1.05);
  }
}

TEST_F(LoadBalancerTest, EmptiesStarvedHostsInTheSecondWindowAfterALongStartUp) {
  create_large_job(3);
  unmeasured_time = 90s;
  EXPECT_EQ(run_for(10s), 1);
  EXPECT_EQ(predict_step_time(actual, actual.get_current_placement()), 1);
}

TEST_F(LoadBalancerTest, ModerateGainNeedNotRepayAllOfALongMove) {
  create_large_job(0);
  actual.hosts[5].slowness = 1.5;
  unmeasured_time = 25s;
  EXPECT_EQ(run_for(1min), 1);
  EXPECT_EQ(predict_step_time(actual, actual.get_current_placement()), 1);
}

TEST_F(LoadBalancerTest, LongStartUpDoesNotTurnNoiseIntoAMove) {
  create_large_job(0);
  host_noise = 0.1;
  unmeasured_time = 1h;
  EXPECT_EQ(run_for(1min), 0);
}

TEST_F(LoadBalancerTest, ScarceSlotsGoToTheSlowestHostsWhichAreNotSoonTriedAgain) {
  create_large_job(7);
  EXPECT_EQ(run_for(20min), 1);
  EXPECT_DOUBLE_EQ(predict_step_time(actual, actual.get_current_placement()), actual.hosts[45].slowness);
}

TEST_F(LoadBalancerTest, UndoesHarmfulMovesAndTriesThemEverMoreRarely) {
  create_job(4, 8);
  actual.hosts[0].slowness = 2;
  const TaskPlacement initial_placement = actual.get_current_placement();
  get_hidden_factor = [&] { return actual.get_current_placement() == initial_placement ? 1 : 3; };
  run_for(20min);
  EXPECT_LE(run_for(1h), 6);
  size_t harmed_window_count = 0;
  size_t window_count = 0;
  get_hidden_factor = [&, get_factor = get_hidden_factor] {
    ++window_count;
    harmed_window_count += get_factor() > 1 ? 1 : 0;
    return get_factor();
  };
  run_for(3h);
  EXPECT_LT(harmed_window_count, window_count / 100);
}

}  // namespace
}  // namespace floe
