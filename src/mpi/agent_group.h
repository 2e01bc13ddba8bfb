#pragma once

#include <span>
#include <string>
#include <vector>

#include "floe/floe.h"

namespace floe::mpi {

/// The collectives of a job's agents, inside a step. If one fails, the job has ended or the node is gone, and the
/// process exits.
class AgentGroup {
 public:
  explicit AgentGroup(const floe_task& task) : task_(task) {}

  uint32_t get_rank() const { return task_.task_index; }
  uint32_t get_rank_count() const { return task_.task_count; }

  /// Replaces each value with its maximum over all agents.
  void reduce_to_maximum(std::span<double> values) const;
  /// Returns the `values` of all agents, by rank. Each has the same number, and they are below 2^53.
  std::vector<uint64_t> gather_values(std::initializer_list<uint64_t> values) const;
  /// Returns the `text` of the agent with the lowest `order` among those whose `text` is not empty, or "". Ties go to
  /// the lowest rank. `order` is below 2^38.
  std::string select_text(const std::string& text, uint64_t order = 0, uint32_t* rank = nullptr) const;

 private:
  floe_task task_;
};

}  // namespace floe::mpi
