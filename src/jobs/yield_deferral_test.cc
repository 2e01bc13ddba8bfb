// A long step that polls floe_should_yield can be stopped although its tasks wait for each other.
#include <gmock/gmock.h>

#include "jobs/test_cluster.h"

namespace floe {
namespace {

using sim::SimulatedProcess;
using sim::SimulatedTask;
using wire::StepResult;

enum class Wait : uint8_t { kAllreduce, kNeighborBarrier, kExchange, kExchangePerSide };

/// The parameters are the number of hosts, and the call that ends each iteration of the step.
class YieldDeferralTest : public testing::TestWithParam<std::tuple<size_t, Wait>> {
 protected:
  static constexpr uint32_t kTaskCount = 4;
  static constexpr Duration kRowTime = 5ms;
  static constexpr int kMaxRowCount = 100;

  struct Progress {
    int iteration = 0;
    int row = 0;
  };

  void start_job() {
    cluster_.set_program([this](SimulatedProcess& process) {
      sim::TaskOptions options;
      if (std::get<Wait>(GetParam()) == Wait::kNeighborBarrier) {
        options.neighbors.emplace().push_back((process.get_number(kTaskIndexVariable) + 1) % kTaskCount);
      }
      const auto step = [this](SimulatedProcess& self, SimulatedTask& task) { return run_step(self, task, *this); };
      return sim::run_task(process, step, options);
    });
    ASSERT_TRUE(cluster_.run_job(kTaskCount));
  }

  TestCluster cluster_{std::get<size_t>(GetParam())};
  sim::Scheduler& clock_ = cluster_.world.scheduler;
  std::vector<int> row_counts_{1, kMaxRowCount, 1, 60};
  bool polls_between_exchanges_ = false;
  std::vector<Progress> progress_ = std::vector<Progress>(kTaskCount);

 private:
  static Future<StepResult> run_step(SimulatedProcess& /*process*/, SimulatedTask& task, YieldDeferralTest& test) {
    for (Progress& progress = test.progress_[task.get_index()];; ++progress.iteration, progress.row = 0) {
      for (; progress.row < test.row_counts_[task.get_index()]; ++progress.row) {
        if (task.should_yield()) {
          co_return StepResult::kYield;
        }
        co_await sleep_for(test.clock_, kRowTime);
      }
      if (std::get<Wait>(GetParam()) == Wait::kAllreduce) {
        co_await task.wait_at_barrier();
      } else if (std::get<Wait>(GetParam()) == Wait::kNeighborBarrier) {
        co_await task.wait_for_neighbors();
      } else if (std::get<Wait>(GetParam()) == Wait::kExchangePerSide) {
        for (uint32_t peer = 0; peer < kTaskCount; ++peer) {
          if (peer + 1 == task.get_index() || peer == task.get_index() + 1) {
            int received_iteration = -1;
            const Transfer send{.task_index = peer, .address = &progress.iteration, .size = sizeof(int), .count = 1};
            const Transfer receive{.task_index = peer, .address = &received_iteration, .size = sizeof(int), .count = 1};
            Future<> exchange = task.exchange(std::span(&send, 1), std::span(&receive, 1));
            co_await std::move(exchange);
            std::ignore = test.polls_between_exchanges_ && task.should_yield();
          }
        }
      } else {
        int received_iteration = -1;
        const Transfer send{.task_index = (task.get_index() + 1) % kTaskCount,
                            .address = &progress.iteration,
                            .size = sizeof(int),
                            .count = 1};
        const Transfer receive{.task_index = (task.get_index() + kTaskCount - 1) % kTaskCount,
                               .address = &received_iteration,
                               .size = sizeof(int),
                               .count = 1};
        Future<> exchange = task.exchange(std::span(&send, 1), std::span(&receive, 1));
        co_await std::move(exchange);
        EXPECT_EQ(received_iteration, progress.iteration);
      }
    }
  }
};

TEST_P(YieldDeferralTest, JobStopsWithinAFewIterationsAndStaysStopped) {
  start_job();
  for (int stop_index = 0; stop_index < 20; ++stop_index) {
    clock_.run_for(2s + stop_index * 37ms);
    const int first_iteration = progress_[1].iteration;
    ASSERT_TRUE(cluster_.hold_jobs(kTaskCount * kMaxRowCount * kRowTime + 2s)) << "stop " << stop_index;
    const std::vector<Progress> stopped_progress = progress_;
    clock_.run_for(5s);
    for (uint32_t index = 0; index < kTaskCount; ++index) {
      EXPECT_EQ(progress_[index].iteration, stopped_progress[index].iteration);
      EXPECT_EQ(progress_[index].row, stopped_progress[index].row);
    }
    cluster_.release_jobs();
    clock_.run_for(2s);
    EXPECT_GT(progress_[1].iteration, first_iteration);
  }
}

/// Task 0 polls and makes no call. The others exchange with themselves for 3 s, and do not poll.
Future<StepResult> poll_or_exchange(SimulatedProcess& /*process*/, SimulatedTask& task, Clock& clock) {
  for (int iteration = 0; task.get_index() == 0 || iteration < 30; ++iteration) {
    if (task.get_index() > 0) {
      Future<> exchange = task.exchange({}, {});
      co_await std::move(exchange);
    } else if (task.should_yield()) {
      co_return StepResult::kYield;
    }
    co_await sleep_for(clock, 100ms);
  }
  co_return StepResult::kNext;
}

TEST(YieldDeferral, EndsIfTheYieldedTaskNeverMakesTheCall) {
  TestCluster cluster(2);
  cluster.set_step_function([&](SimulatedProcess& process, SimulatedTask& task) {
    return poll_or_exchange(process, task, cluster.world.scheduler);
  });
  ASSERT_TRUE(cluster.run_job(2));
  cluster.world.scheduler.run_for(1s);
  EXPECT_TRUE(cluster.hold_jobs(10s));
}

INSTANTIATE_TEST_SUITE_P(, YieldDeferralTest,
                         testing::Combine(testing::Values(1, 2, 4),
                                          testing::Values(Wait::kAllreduce, Wait::kNeighborBarrier, Wait::kExchange,
                                                          Wait::kExchangePerSide)));

/// The tasks at the ends of a chain make half as many exchanges as the others.
class UnequalCallCountTest : public YieldDeferralTest {
 protected:
  Duration measure_longest_stop() {
    row_counts_ = {1, 4, 1, 2};
    start_job();
    Duration longest_stop_time{};
    for (int stop_index = 0; stop_index < 20; ++stop_index) {
      clock_.run_for(2s + stop_index * 37ms);
      const auto start_time = clock_.now();
      EXPECT_TRUE(cluster_.hold_jobs(60s));
      longest_stop_time = std::max(longest_stop_time, clock_.now() - start_time);
      cluster_.release_jobs();
    }
    return longest_stop_time;
  }
};

TEST_P(UnequalCallCountTest, JobStopsBeforeTheDeferralTimesOut) { EXPECT_LT(measure_longest_stop(), 2s); }

INSTANTIATE_TEST_SUITE_P(Chain, UnequalCallCountTest,
                         testing::Combine(testing::Values(1, 2, 4), testing::Values(Wait::kExchangePerSide)));

using UnequalPollCountTest = UnequalCallCountTest;

TEST_P(UnequalPollCountTest, DeferralEndsOnceAllTasksAreBlocked) {
  polls_between_exchanges_ = true;
  EXPECT_LT(measure_longest_stop(), 5s);
}

INSTANTIATE_TEST_SUITE_P(Chain, UnequalPollCountTest, testing::Values(std::tuple(size_t{4}, Wait::kExchangePerSide)));

}  // namespace
}  // namespace floe
