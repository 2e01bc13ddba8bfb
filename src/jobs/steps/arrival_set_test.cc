#include "jobs/steps/arrival_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <optional>
#include <span>

#include "env/random.h"

namespace floe {
namespace {

/// The documented order: split at the largest power of two. An absent term is a task that is done.
std::optional<double> sum_pairwise(std::span<const std::optional<double>> terms) {
  if (terms.size() == 1) {
    return terms[0];
  }
  const size_t split = std::bit_floor(terms.size() - 1);
  const std::optional<double> left = sum_pairwise(terms.first(split));
  const std::optional<double> right = sum_pairwise(terms.subspan(split));
  return left && right ? *left + *right : (left ? left : right);
}

TEST(ArrivalSetTest, SumDependsOnlyOnTaskIndexes) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    std::vector<std::optional<double>> terms(1 + random() % 70);
    std::vector<uint32_t> order(terms.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    std::vector<ArrivalSet> hosts(1 + random() % 6);
    for (const uint32_t task : order) {
      if (task == order.front() || random() % 5 != 0) {
        terms[task] = std::ldexp(std::uniform_real_distribution(-1.0, 1.0)(random), static_cast<int>(random() % 40));
        hosts[random() % hosts.size()].add_collective_task(task, {1, wire::CollectiveKind::kSum, 0}, {*terms[task]});
      }
    }
    ArrivalSet root;
    for (ArrivalSet& host : hosts) {
      root.add_arrival(std::move(host).take_arrival());
    }
    EXPECT_EQ(std::move(root).take_reduction(), std::vector{*sum_pairwise(terms)}) << "seed " << seed;
  }
}

TEST(ArrivalSetTest, MinimumAndMaximumPropagateNan) {
  for (const wire::CollectiveKind kind : {wire::CollectiveKind::kMin, wire::CollectiveKind::kMax}) {
    ArrivalSet arrivals;
    arrivals.add_collective_task(0, {3, kind, 0}, {1, NAN, 0});
    arrivals.add_collective_task(1, {3, kind, 0}, {2, 0, NAN});
    const std::vector<double> result = std::move(arrivals).take_reduction();
    EXPECT_EQ(result.at(0), kind == wire::CollectiveKind::kMin ? 1 : 2);
    EXPECT_TRUE(std::isnan(result.at(1)) && std::isnan(result.at(2)));
  }
}

TEST(ArrivalSetTest, ContiguousTasksLeaveTheirHostAsFewBlocks) {
  ArrivalSet arrivals;
  for (uint32_t task = 60; task < 130; ++task) {
    arrivals.add_collective_task(task, {1, wire::CollectiveKind::kSum, 0}, {1});
  }
  EXPECT_EQ(std::move(arrivals).take_arrival().partials.size(), 3);
}

}  // namespace
}  // namespace floe
