#include "jobs/placement/throttle_relief.h"

#include <gmock/gmock.h>

#include "jobs/placement/host_load.h"
#include "jobs/placement/throttle_tracker.h"

namespace floe {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Hosts of 3 slots, whose limit holds 4 tasks of 100 pages.
class ThrottleReliefTest : public testing::Test {
 protected:
  void create_job(const TaskCounts& task_counts) {
    for (size_t host = 0; host < task_counts.size(); ++host) {
      problem.hosts.push_back({.node = to_node_id(host), .slot_count = 3, .max_written_page_count = 400});
      problem.tasks.insert(problem.tasks.end(), task_counts[host],
                           {.node = to_node_id(host), .touched_page_count = 100, .written_page_count = 100});
    }
  }
  void throttle_host(size_t host, uint64_t limit_count, double stall_fraction = 0.8) {
    problem.hosts[host].max_written_page_count = limit_count;
    stall_fractions_[to_node_id(host)] = stall_fraction;
  }
  TaskCounts count_tasks_after_relief() const {
    TaskCounts counts;
    for (const HostLoad& load : collect_loads(problem, move_throttled_tasks(problem, stall_fractions_))) {
      counts.push_back(load.task_count);
    }
    return counts;
  }

  PlacementProblem problem;

 private:
  std::map<NodeId, double> stall_fractions_;
};

TEST_F(ThrottleReliefTest, ChoosesTheFastestHostWithAFreeSlot) {
  create_job({3, 2, 2, 3, 2});
  throttle_host(0, 250);
  problem.hosts[1].slowness = 1.5;
  problem.hosts[2].slowness = 0.8;
  problem.hosts[3].slowness = 0.4;
  EXPECT_THAT(count_tasks_after_relief(), ElementsAre(2, 2, 3, 3, 2));
}

TEST_F(ThrottleReliefTest, LeavesAMarginOnBothHosts) {
  create_job({3, 2, 2, 2});
  throttle_host(0, 205);
  problem.hosts[1].slowness = 0.5;
  problem.hosts[1].max_written_page_count = 305;
  EXPECT_THAT(count_tasks_after_relief(), ElementsAre(1, 2, 3, 3));
}

TEST_F(ThrottleReliefTest, ScarceSlotsGoToTheHighestExcessAndNotToMargins) {
  create_job({3, 3, 3, 2, 2, 2});
  for (HostCapacity& host : problem.hosts) {
    host.max_touched_page_count = 300;
  }
  throttle_host(0, 290);
  throttle_host(1, 110);
  throttle_host(2, 205);
  EXPECT_THAT(count_tasks_after_relief(), ElementsAre(3, 1, 2, 3, 3, 3));
}

TEST_F(ThrottleReliefTest, SharesSlotsOnlyIfThatCostsLessThanTheStalls) {
  create_job({3, 3});
  throttle_host(0, 250, 0.1);
  EXPECT_THAT(count_tasks_after_relief(), ElementsAre(3, 3));
  throttle_host(0, 250, 0.8);
  EXPECT_THAT(count_tasks_after_relief(), ElementsAre(2, 4));
}

TEST_F(ThrottleReliefTest, TaskThatFitsNowhereDoesNotKeepTheOthers) {
  create_job({3, 1});
  problem.tasks[1].written_page_count = 350;
  throttle_host(0, 420);
  EXPECT_THAT(count_tasks_after_relief(), ElementsAre(1, 3));
}

TEST_F(ThrottleReliefTest, EmptiesHalfOfAThousandHosts) {
  TaskCounts task_counts(1000, 8);
  create_job(task_counts);
  for (size_t host = 0; host < task_counts.size(); ++host) {
    problem.hosts[host].slot_count = 16;
    problem.hosts[host].max_written_page_count = 2000;
    task_counts[host] = host % 2 * 16;
    if (host % 2 == 0) {
      throttle_host(host, 50);
    }
  }
  EXPECT_EQ(count_tasks_after_relief(), task_counts);
}

TEST_F(ThrottleReliefTest, NewJobLeavesSlotsFreeOnTheHostsWithTheLowestLimits) {
  create_job({3, 3, 2, 2});
  for (TaskLoad& task : problem.tasks) {
    task = {};
  }
  problem.hosts[0].limit_deficit = 0.5;
  problem.hosts[1].limit_deficit = 0.2;
  problem.hosts[2].limit_deficit = 0.3;
  const std::vector<HostLoad> loads = collect_loads(problem, spread_tasks(problem));
  EXPECT_EQ(loads[1].task_count + loads[3].task_count, 6);
}

class ThrottleTrackerTest : public testing::Test {
 protected:
  static constexpr NodeId kHost{1};

  /// Adds a reading of a host with 1,000 written pages after each of `count` periods of 4 s.
  void add_readings(int count, uint64_t limit_count, double stall_fraction) {
    for (int index = 0; index < count; ++index) {
      now += 4s;
      stall_seconds_ += 4 * stall_fraction;
      tracker.add_reading(kHost, {now, 1000, limit_count, stall_seconds_});
    }
  }

  ThrottleTracker tracker;
  TimePoint now;

 private:
  double stall_seconds_ = 0;
};

TEST_F(ThrottleTrackerTest, NeedsBothALastingExcessAndStalls) {
  add_readings(10, 1000, 1);
  add_readings(2, 500, 1);
  add_readings(1, 1000, 1);
  add_readings(10, 500, 0.01);
  EXPECT_THAT(tracker.get_stall_fractions(), IsEmpty());
  add_readings(3, 500, 0.5);
  add_readings(10, 500, 0);
  EXPECT_THAT(tracker.get_stall_fractions(), ElementsAre(testing::Pair(kHost, testing::DoubleNear(0.5, 0.01))));
  add_readings(1, 1000, 0);
  EXPECT_THAT(tracker.get_stall_fractions(), IsEmpty());
}

TEST_F(ThrottleTrackerTest, RetainsTheLimitTwiceAsLongAfterEachRelief) {
  for (const Duration lifetime : {10min, 20min, 40min}) {
    add_readings(3, 500, 1);
    tracker.record_relief(kHost, now);
    EXPECT_LT(tracker.get_page_limit(kHost, now + lifetime - 1s), 500);
    now += lifetime;
    EXPECT_EQ(tracker.get_page_limit(kHost, now), UINT64_MAX);
  }
}

}  // namespace
}  // namespace floe
