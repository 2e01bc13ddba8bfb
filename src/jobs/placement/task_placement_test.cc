#include "jobs/placement/task_placement.h"

#include <gtest/gtest.h>

#include <random>

#include "jobs/placement/block_placement.h"
#include "jobs/record/job_record.h"

namespace floe {
namespace {

/// One digit for each node, and '-' for kNone.
std::vector<NodeId> parse_nodes(std::string_view digits) {
  std::vector<NodeId> nodes;
  for (const char digit : digits) {
    nodes.push_back(digit == '-' ? NodeId::kNone : to_node_id(digit - '0'));
  }
  return nodes;
}

/// The hosts without a task have just joined.
PlacementProblem make_problem(std::string_view current, std::string_view hosts) {
  PlacementProblem problem;
  for (const NodeId node : parse_nodes(current)) {
    problem.tasks.push_back({.node = node, .touched_page_count = 2, .written_page_count = 1});
  }
  for (const NodeId node : parse_nodes(hosts)) {
    problem.hosts.push_back(
        {.node = node, .has_joined = std::ranges::count(problem.tasks, node, &TaskLoad::node) == 0});
  }
  return problem;
}

std::vector<NodeId> compute_destinations(std::string_view current, std::string_view task_hosts,
                                         std::string_view default_hosts, std::string_view named_nodes = "") {
  return select_destinations(parse_nodes(current),
                             {parse_nodes(task_hosts), parse_nodes(default_hosts), parse_nodes(named_nodes)});
}

TEST(TaskPlacementTest, DestinationsAreNamedOrDefaultOrAnyTaskHosts) {
  EXPECT_EQ(compute_destinations("--", "0123", "012"), parse_nodes("012"));
  EXPECT_EQ(compute_destinations("--", "0123", "01", "32"), parse_nodes("23"));
  EXPECT_EQ(compute_destinations("2233", "012", "012", "23"), parse_nodes("2"));
  EXPECT_EQ(compute_destinations("0022", "012", "012", "23"), parse_nodes("02"));
  EXPECT_EQ(compute_destinations("0333", "01", "01", "23"), parse_nodes("01"));
  EXPECT_EQ(compute_destinations("00", "5", ""), parse_nodes("5"));
  EXPECT_EQ(compute_destinations("00", "", ""), parse_nodes(""));
}

TEST(TaskPlacementTest, NewJobGetsEvenContiguousBlocks) {
  EXPECT_EQ(spread_tasks(make_problem("-------", "012")), parse_nodes("0001122"));
  EXPECT_EQ(spread_tasks(make_problem("--", "0123")), parse_nodes("01"));
}

TEST(TaskPlacementTest, BlocksOfMpiRanksStayContiguousWhenNodesLeaveAndJoin) {
  const auto spread_ranks = [](std::string_view current, std::string_view hosts) {
    PlacementProblem problem = make_problem(current, hosts);
    problem.must_be_contiguous = true;
    return spread_tasks(problem);
  };
  EXPECT_EQ(spread_ranks("00112233", "023"), parse_nodes("00022233"));
  EXPECT_EQ(spread_ranks("0011223344", "0123"), parse_nodes("0011222333"));
  EXPECT_EQ(spread_ranks("0011223344", "1234"), parse_nodes("1112223344"));
  EXPECT_EQ(spread_ranks("000111", "012"), parse_nodes("001122"));
  EXPECT_EQ(spread_ranks("23", "0123"), parse_nodes("23"));
}

TEST(TaskPlacementTest, OnlyTheTasksOfLeavingNodesMove) {
  EXPECT_EQ(spread_tasks(make_problem("00112233", "023")), parse_nodes("00022233"));
  EXPECT_EQ(spread_tasks(make_problem("0011223344", "1234")), parse_nodes("1211223344"));
  EXPECT_EQ(spread_tasks(make_problem("001122", "234")), parse_nodes("334422"));
  EXPECT_EQ(spread_tasks(make_problem("0011", "23")), parse_nodes("2233"));
}

TEST(TaskPlacementTest, JoinedHostsTakeOnlyTheirShare) {
  EXPECT_EQ(spread_tasks(make_problem("000111", "012")), parse_nodes("002211"));
  EXPECT_EQ(spread_tasks(make_problem("23", "0123")), parse_nodes("23"));
  EXPECT_EQ(spread_tasks(make_problem("000222023333", "0123")), parse_nodes("000222111333"));
  PlacementProblem problem = make_problem("00001111", "012");
  problem.hosts[2].max_touched_page_count = 2;
  EXPECT_EQ(spread_tasks(problem), parse_nodes("00002111"));
  problem.hosts[2].has_joined = false;
  EXPECT_EQ(spread_tasks(problem), parse_nodes("00001111"));
}

TEST(TaskPlacementTest, DisplacedTasksGoToFreeMemory) {
  PlacementProblem problem = make_problem("00112233", "023");
  problem.hosts[0].max_touched_page_count = 4;
  problem.hosts[1].max_written_page_count = 2;
  EXPECT_EQ(spread_tasks(problem), parse_nodes("00332233"));
}

/// 950 tasks on 320 hosts of 3 slots, whose estimates have noise. The 10 free slots are on the last hosts.
PlacementProblem make_large_problem() {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.
  std::lognormal_distribution<double> draw_factor(0, 0.1);
  PlacementProblem problem;
  for (size_t host = 0; host < 320; ++host) {
    problem.hosts.push_back({.node = to_node_id(host), .slowness = draw_factor(random), .slot_count = 3});
    for (size_t count = host < 310 ? 3 : 2; count > 0; --count) {
      problem.tasks.push_back({.node = to_node_id(host), .work = draw_factor(random)});
    }
  }
  return problem;
}

TEST(TaskPlacementTest, LostTasksGoToDistantFreeSlots) {
  PlacementProblem problem = make_large_problem();
  problem.hosts.erase(problem.hosts.begin() + 100);
  problem.hosts.erase(problem.hosts.begin() + 20);
  const TaskPlacement placement = spread_tasks(problem);
  EXPECT_EQ(count_moved_tasks(problem, placement), 6);
  EXPECT_EQ(std::ranges::max(collect_loads(problem, placement), {}, &HostLoad::task_count).task_count, 3);
}

TEST(TaskPlacementTest, BalanceMovesTheTasksOfASlowHostToDistantFreeSlots) {
  PlacementProblem problem = make_large_problem();
  problem.hosts[20].slowness = 2.6;
  const TaskPlacement placement = balance_tasks(problem);
  EXPECT_EQ(std::ranges::count(placement, NodeId{20}), 0);
  EXPECT_LE(count_moved_tasks(problem, placement), 20);
}

TEST(TaskPlacementTest, BalanceKeepsAnEvenPlacementThatIsNotContiguous) {
  EXPECT_EQ(balance_tasks(make_problem("123111222333", "123")), parse_nodes("123111222333"));
}

TEST(TaskPlacementTest, AnyPlacementKeepsItsSurvivorsAndBalancesWithinTheLimits) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.
  std::lognormal_distribution<double> draw_factor(0, 0.5);
  for (int count = 0; count < 1000; ++count) {
    PlacementProblem problem = make_problem(std::string(1 + random() % 30, '0'), "0134");
    for (TaskLoad& task : std::span(problem.tasks).subspan(1)) {
      task = {to_node_id(random() % 6), draw_factor(random), 1 + random() % 4, 1};
    }
    for (HostCapacity& host : problem.hosts) {
      host = {host.node, draw_factor(random), 1 + random() % 4, random() % 2, 10 + random() % 30};
    }
    const TaskPlacement placement = spread_tasks(problem);
    for (size_t index = 0; index < placement.size(); ++index) {
      NodeId& node = problem.tasks[index].node;
      ASSERT_TRUE(placement[index] == node || problem.find_host(node) == problem.hosts.size()) << "problem " << count;
      node = placement[index];
      ASSERT_LT(problem.find_host(node), problem.hosts.size()) << "problem " << count;
    }
    if (std::ranges::is_sorted(placement)) {
      continue;
    }
    const TaskPlacement balanced_placement = balance_tasks(problem);
    ASSERT_LE(predict_step_time(problem, balanced_placement), predict_step_time(problem, placement));
    const std::vector<HostLoad> old_loads = collect_loads(problem, placement);
    const std::vector<HostLoad> loads = collect_loads(problem, balanced_placement);
    for (size_t host = 0; host < loads.size(); ++host) {
      ASSERT_FALSE(loads[host].exceeds_capacity(problem.hosts[host], old_loads[host])) << "problem " << count;
    }
  }
}

TEST(TaskPlacementTest, EstimatesOfSpeedOversubscribeNoHostWhileEachTaskHasASlot) {
  PlacementProblem problem = make_problem("0011223", "01345");
  for (HostCapacity& host : problem.hosts) {
    host.slot_count = 2;
    host.slowness = host.node == NodeId{0} ? 0.1 : 1;
  }
  const TaskPlacement placement = spread_tasks(problem);
  ASSERT_EQ(placement.size(), problem.tasks.size());
  for (const HostCapacity& host : problem.hosts) {
    EXPECT_LE(std::ranges::count(placement, host.node), 2);
  }
}

TEST(TaskPlacementTest, EstimatesOfSpeedCrowdAHostOnlyWithinValidPageLimits) {
  const auto count_tasks_of_fast_host = [](uint64_t task_page_count, uint64_t max_written_page_count) {
    PlacementProblem problem = make_problem("001233333333", "012");
    for (TaskLoad& task : problem.tasks) {
      task.touched_page_count = task_page_count;
    }
    for (HostCapacity& host : problem.hosts) {
      host = {host.node, host.node == NodeId{0} ? 0.1 : 1, 1, 0, 16, max_written_page_count};
    }
    return std::ranges::count(spread_tasks(problem), NodeId{0});
  };
  EXPECT_EQ(count_tasks_of_fast_host(2, 100), 8);
  EXPECT_EQ(count_tasks_of_fast_host(0, 100), 5);
  EXPECT_EQ(count_tasks_of_fast_host(2, 1), 5);
}

TEST(TaskPlacementTest, TasksAvoidOtherJobs) {
  for (const size_t slot_count : {1, 32}) {
    for (const char* current : {"-", "3"}) {
      PlacementProblem problem = make_problem(current, "012");
      for (HostCapacity& host : problem.hosts) {
        host.slot_count = slot_count;
        host.other_task_count = host.node == NodeId{1} ? 1 : 2;
      }
      EXPECT_EQ(spread_tasks(problem), parse_nodes("1"));
    }
  }
}

TEST(TaskPlacementTest, SharesFollowCoresAndSpeed) {
  PlacementProblem problem = make_problem("0132333", "012");
  problem.hosts[0].slowness = 2;
  problem.hosts[2].slot_count = 2;
  EXPECT_EQ(spread_tasks(problem), parse_nodes("0112222"));
}

TEST(TaskPlacementTest, BalanceSpreadsTheTasksThatExceedTheSlots) {
  PlacementProblem problem = make_problem("0000000011", "01");
  problem.hosts[0].slot_count = problem.hosts[1].slot_count = 4;
  EXPECT_EQ(balance_tasks(problem), parse_nodes("0000011111"));
}

TEST(TaskPlacementTest, BalanceShiftsOnlyTheBoundariesThatItMust) {
  PlacementProblem problem = make_problem("00112233", "0123");
  problem.tasks[0].work = 3;
  EXPECT_EQ(balance_tasks(problem), parse_nodes("01112233"));
}

TEST(TaskPlacementTest, BalanceKeepsToMemoryAndDirtyLimits) {
  PlacementProblem problem = make_problem("00001111", "01");
  problem.hosts[0].slowness = 7;
  EXPECT_EQ(balance_tasks(problem), parse_nodes("01111111"));
  problem.hosts[1].max_touched_page_count = 12;
  EXPECT_EQ(balance_tasks(problem), parse_nodes("00111111"));
  problem.hosts[1].max_written_page_count = 5;
  EXPECT_EQ(balance_tasks(problem), parse_nodes("00011111"));
  problem.hosts[1].max_written_page_count = 1;
  EXPECT_EQ(balance_tasks(problem), parse_nodes("00001111"));
}

TEST(TaskPlacementTest, TasksOfALeavingNodeArePlacedEvenBeyondTheLimits) {
  PlacementProblem problem = make_problem("001122", "01");
  problem.hosts[0].max_touched_page_count = problem.hosts[1].max_touched_page_count = 4;
  EXPECT_EQ(spread_tasks(problem), parse_nodes("001101"));
}

TEST(TaskPlacementTest, EveryNamedNodeGetsATask) {
  PlacementProblem problem = make_problem("---", "012");
  problem.hosts[0].slot_count = 32;
  problem.hosts[2].other_task_count = 5;
  EXPECT_EQ(spread_tasks(problem), parse_nodes("000"));
  problem.has_named_hosts = true;
  EXPECT_EQ(spread_tasks(problem), parse_nodes("012"));
  problem.tasks.resize(5);
  EXPECT_EQ(spread_tasks(problem), parse_nodes("00012"));
}

TEST(TaskPlacementTest, NewJobKeepsToTheTaskLimitOfANode) {
  PlacementProblem problem = make_problem(std::string(size_t{2} * kMaxTasksPerNode, '-'), "01");
  problem.hosts[0].slot_count = 32;
  EXPECT_EQ(std::ranges::count(spread_tasks(problem), NodeId{0}), kMaxTasksPerNode);
}

TEST(TaskPlacementTest, EveryUnevenTaskIsPlacedOnHostsWithSeveralSlots) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.
  std::lognormal_distribution<double> draw_factor(0, 0.5);
  for (int count = 0; count < 3000; ++count) {
    PlacementProblem problem = make_problem("0000011111222223333344444", "0124");
    for (TaskLoad& task : problem.tasks) {
      task.work = random() % 3 == 0 ? 0.01 : draw_factor(random);
    }
    for (HostCapacity& host : problem.hosts) {
      host.slot_count = 2 + random() % 3;
    }
    ASSERT_EQ(spread_tasks(problem).size(), problem.tasks.size()) << "problem " << count;
    ASSERT_EQ(balance_tasks(problem).size(), problem.tasks.size()) << "problem " << count;
  }
}

TEST(TaskPlacementTest, BalancedBlocksMatchAnExhaustiveSearch) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.
  std::lognormal_distribution<double> draw_factor;
  for (int count = 0; count < 300; ++count) {
    PlacementProblem problem = make_problem("000011112222", "012");
    for (TaskLoad& task : problem.tasks) {
      task.work = draw_factor(random);
    }
    for (HostCapacity& host : problem.hosts) {
      host.slowness = draw_factor(random);
    }
    const double time = predict_step_time(problem, balance_blocks(problem));
    for (size_t first = 0; first <= 12; ++first) {
      for (size_t second = 0; first + second <= 12; ++second) {
        const std::string other =
            std::string(first, '0') + std::string(second, '1') + std::string(12 - first - second, '2');
        ASSERT_LE(time, 1.011 * predict_step_time(problem, parse_nodes(other)));
      }
    }
  }
}

}  // namespace
}  // namespace floe
