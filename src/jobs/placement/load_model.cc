#include "jobs/placement/load_model.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace floe {
namespace {

constexpr double kMinCost = 1e-7;
/// Tasks that have a core for less than this fraction of their host's busy time mostly wait for pages or files.
constexpr double kMinCpuFraction = 0.1;

// The weights of the least-squares fit, relative to that of a moved task.
constexpr double kAdjacentTaskWeight = 0.05;
constexpr double kUnchangedHostWeight = 0.0005;

struct HostTimes {
  size_t task_count = 0;
  double total_compute_time = 0;
  double max_compute_time = 0;
  double total_cpu_time = 0;
  double busy_time = 0;
};

/// Weighted least squares for values of which only differences were observed. Each value is also weakly drawn to 0.
class DifferenceSystem {
 public:
  explicit DifferenceSystem(size_t value_count) : rows_(value_count) {}

  /// Observes that the value at `second` exceeds that at `first` by `difference`.
  void add_difference(size_t first, size_t second, double difference, double weight) {
    if (first != second) {
      rows_[second].add_term(first, difference, weight);
      rows_[first].add_term(second, -difference, weight);
    }
  }

  /// Successive over-relaxation. The differences between nearby hosts, which exchange tasks, converge first.
  std::vector<double> solve() const {
    constexpr int kIterationCount = 150;
    constexpr double kRelaxationFactor = 1.8;
    std::vector<double> values(rows_.size());
    for (int iteration = 0; iteration < kIterationCount; ++iteration) {
      for (size_t index = 0; index < rows_.size(); ++index) {
        double sum = rows_[index].weighted_difference;
        for (const auto& [other, weight] : rows_[index].weight_by_index) {
          sum += weight * values[other];
        }
        values[index] += kRelaxationFactor * (sum / rows_[index].total_weight - values[index]);
      }
    }
    return values;
  }

 private:
  struct Row {
    std::map<size_t, double> weight_by_index;
    double weighted_difference = 0;
    double total_weight = kUnchangedHostWeight;

    void add_term(size_t other, double difference, double weight) {
      weight_by_index[other] += weight;
      weighted_difference += weight * difference;
      total_weight += weight;
    }
  };

  std::vector<Row> rows_;
};

}  // namespace

std::vector<double> estimate_costs(const PlacementProblem& problem, std::span<const TaskSample> samples) {
  std::vector<HostTimes> hosts(problem.hosts.size());
  for (size_t index = 0; index < samples.size(); ++index) {
    HostTimes& times = hosts[problem.find_host(problem.tasks[index].node)];
    ++times.task_count;
    times.total_compute_time += samples[index].compute_time;
    times.max_compute_time = std::max(times.max_compute_time, samples[index].compute_time);
    times.total_cpu_time += samples[index].cpu_time;
    times.busy_time = std::max(times.busy_time, samples[index].host_busy_time);
  }
  std::vector<double> costs;
  for (size_t index = 0; index < samples.size(); ++index) {
    const size_t host_index = problem.find_host(problem.tasks[index].node);
    const HostCapacity& host = problem.hosts[host_index];
    const HostTimes& times = hosts[host_index];
    double cost = samples[index].compute_time;
    // On shared cores, a compute time includes the turns of other tasks, and a CPU time omits those of other programs.
    if (times.task_count + host.other_task_count > host.slot_count && times.total_compute_time > 0) {
      const auto slot_count = static_cast<double>(host.slot_count);
      const double busy_time = std::max({times.busy_time, times.max_compute_time, times.total_cpu_time / slot_count});
      const double fraction = times.total_cpu_time > kMinCpuFraction * slot_count * busy_time
                                  ? samples[index].cpu_time / times.total_cpu_time
                                  : samples[index].compute_time / times.total_compute_time;
      cost = fraction * busy_time * static_cast<double>(times.task_count) / host.get_sharing_factor(times.task_count);
    }
    costs.push_back(std::max(cost, kMinCost));
  }
  return costs;
}

PlacementProblem fit_load_model(PlacementProblem problem, const TaskPlacement& earlier_nodes,
                                std::span<const double> costs) {
  // The unknowns are the logarithms of the factors by which each host's `slowness` is wrong.
  DifferenceSystem system(problem.hosts.size());
  const double mean_cost = std::accumulate(costs.begin(), costs.end(), 0.0) / static_cast<double>(costs.size());
  size_t previous_host = 0;
  double previous_error = 0;
  for (size_t index = 0; index < costs.size(); ++index) {
    const size_t host = problem.find_host(problem.tasks[index].node);
    const double error = std::log(costs[index] / (problem.tasks[index].work * problem.hosts[host].slowness));
    // The time of a light task is mostly noise.
    const double weight = std::min(1.0, costs[index] / mean_cost);
    if (index > 0) {
      system.add_difference(previous_host, host, error - previous_error,
                            kAdjacentTaskWeight * std::min(weight, costs[index - 1] / mean_cost));
    }
    if (!earlier_nodes.empty() && problem.find_host(earlier_nodes[index]) < problem.hosts.size()) {
      system.add_difference(problem.find_host(earlier_nodes[index]), host, error, weight);
    }
    previous_host = host;
    previous_error = error;
  }

  // The geometric mean of `slowness` stays 1, which is therefore the best guess for a new host.
  std::vector<double> logarithms = system.solve();
  for (size_t host = 0; host < logarithms.size(); ++host) {
    logarithms[host] += std::log(problem.hosts[host].slowness);
  }
  const double mean =
      std::accumulate(logarithms.begin(), logarithms.end(), 0.0) / static_cast<double>(logarithms.size());
  for (size_t host = 0; host < logarithms.size(); ++host) {
    problem.hosts[host].slowness = std::exp(logarithms[host] - mean);
  }
  for (size_t index = 0; index < costs.size(); ++index) {
    problem.tasks[index].work = costs[index] / problem.hosts[problem.find_host(problem.tasks[index].node)].slowness;
  }
  return problem;
}

}  // namespace floe
