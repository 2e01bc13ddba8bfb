#pragma once

#include <span>
#include <string>
#include <vector>

#include "sync/reduction_tree.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

/// What the tasks of one subtree of the barrier tree brought to one round.
class ArrivalSet {
 public:
  /// Adds a task that has ended its step.
  void add_finished_task(uint32_t task_index);
  /// Adds a task that waits in a collective.
  void add_collective_task(uint32_t task_index, wire::CollectiveSignature signature, std::vector<double> values);
  void add_move_targets(std::span<const NodeId> targets);
  void add_neighbors(uint32_t task_index, std::span<const uint32_t> neighbors);
  /// Adds a subtree.
  void add_arrival(wire::BarrierArrivalT arrival);

  bool has_finished_task() const { return finished_task_ != kNoTask; }
  bool has_collective_task() const { return collective_task_ != kNoTask; }
  /// Requires `has_collective_task`.
  wire::CollectiveSignature get_signature() const { return signature_; }
  bool is_setting_neighbors() const {
    return has_collective_task() && signature_.kind() == wire::CollectiveKind::kSetNeighbors;
  }
  std::span<const wire::NeighborPair> get_neighbor_pairs() const { return neighbor_pairs_; }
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

  void add_signature(int32_t task_index, wire::CollectiveSignature signature);
  void add_block(ReductionTree::Block block, std::vector<double> values);

  int32_t finished_task_ = kNoTask;
  int32_t collective_task_ = kNoTask;
  wire::CollectiveSignature signature_;
  ReductionTree reduction_;
  std::string mismatch_;
  std::vector<NodeId> move_targets_;
  std::vector<wire::NeighborPair> neighbor_pairs_;
};

/// Returns those of the ascending `targets` that are from `first` to `last`, inclusive.
std::vector<NodeId> select_move_targets(std::span<const NodeId> targets, NodeId first, NodeId last);

}  // namespace floe
