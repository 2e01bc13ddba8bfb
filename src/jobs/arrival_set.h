#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <string>
#include <vector>

#include "wire/job_protocol.fbs.h"

namespace floe {

/// What the tasks of one subtree of the barrier tree brought to one round.
///
/// Reductions follow one binary tree over task indexes: two blocks of 2^k tasks combine only if they are siblings in
/// it. The result is therefore bit-identical for every placement and order of arrival, and contiguous tasks combine
/// into a logarithmic number of blocks before they leave their node.
class ArrivalSet {
 public:
  /// Adds a task that has ended its step.
  void add_finished_task(uint32_t task_index);
  /// Adds a task that waits in a collective.
  void add_collective_task(uint32_t task_index, wire::CollectiveSignature signature, std::vector<double> values);
  void add_move_targets(std::span<const NodeId> targets);
  /// Adds a subtree.
  void add_arrival(wire::BarrierArrivalT arrival);

  bool has_finished_task() const { return finished_task_ != kNoTask; }
  bool has_collective_task() const { return collective_task_ != kNoTask; }
  /// Returns why the tasks cannot be released together, or an empty string.
  std::string describe_mismatch() const;

  /// Returns the move targets in ascending order.
  std::vector<NodeId> take_move_targets();
  /// Returns the message for the parent, without its job and round.
  wire::BarrierArrivalT take_arrival() &&;
  /// At the root: returns the reduction over all the tasks that took part.
  std::vector<double> take_reduction() &&;

 private:
  static constexpr int32_t kNoTask = -1;
  /// The level and the first task of a block.
  using Block = std::pair<uint8_t, uint32_t>;

  void add_signature(int32_t task_index, wire::CollectiveSignature signature);
  void add_block(Block block, std::vector<double> values);

  int32_t finished_task_ = kNoTask;
  int32_t collective_task_ = kNoTask;
  wire::CollectiveSignature signature_;
  absl::btree_map<Block, std::vector<double>> blocks_;
  std::string mismatch_;
  std::vector<NodeId> move_targets_;
};

/// Returns those of the ascending `targets` that are from `first` to `last`, inclusive.
std::vector<NodeId> select_move_targets(std::span<const NodeId> targets, NodeId first, NodeId last);

}  // namespace floe
