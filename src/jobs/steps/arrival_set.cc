#include "jobs/steps/arrival_set.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace floe {
namespace {

std::string describe_collective(wire::CollectiveSignature signature) {
  switch (signature.kind()) {
    case wire::CollectiveKind::kSum:
      return fmt::format("floe_allreduce(count={}, FLOE_SUM)", signature.count());
    case wire::CollectiveKind::kMin:
      return fmt::format("floe_allreduce(count={}, FLOE_MIN)", signature.count());
    case wire::CollectiveKind::kMax:
      return fmt::format("floe_allreduce(count={}, FLOE_MAX)", signature.count());
    case wire::CollectiveKind::kSetNeighbors:
      return "floe_set_neighbors";
    default:
      return "floe_barrier";
  }
}

}  // namespace

void ArrivalSet::add_finished_task(uint32_t task_index) {
  const auto task = static_cast<int32_t>(task_index);
  finished_task_ = has_finished_task() ? std::min(finished_task_, task) : task;
}

void ArrivalSet::add_collective_task(uint32_t task_index, wire::CollectiveSignature signature,
                                     std::vector<double> values) {
  add_signature(static_cast<int32_t>(task_index), signature);
  add_block({0, task_index}, std::move(values));
}

void ArrivalSet::add_move_targets(std::span<const NodeId> targets) {
  move_targets_.insert(move_targets_.end(), targets.begin(), targets.end());
}

void ArrivalSet::add_neighbors(uint32_t task_index, std::span<const uint32_t> neighbors) {
  for (const uint32_t neighbor : neighbors) {
    neighbor_pairs_.emplace_back(task_index, neighbor);
  }
}

std::vector<NodeId> ArrivalSet::take_move_targets() {
  std::ranges::sort(move_targets_);
  return std::exchange(move_targets_, {});
}

void ArrivalSet::add_arrival(wire::BarrierArrivalT arrival) {
  add_move_targets(arrival.move_targets);
  neighbor_pairs_.insert(neighbor_pairs_.end(), arrival.neighbor_pairs.begin(), arrival.neighbor_pairs.end());
  if (mismatch_.empty()) {
    mismatch_ = std::move(arrival.mismatch);
  }
  if (arrival.finished_task >= 0) {
    add_finished_task(static_cast<uint32_t>(arrival.finished_task));
  }
  if (arrival.collective_task >= 0) {
    add_signature(arrival.collective_task, arrival.signature);
  }
  for (const auto& partial : arrival.partials) {
    add_block({partial->level, partial->first_task}, std::move(partial->values));
  }
}

void ArrivalSet::add_signature(int32_t task_index, wire::CollectiveSignature signature) {
  if (has_collective_task() && signature.step_index() != signature_.step_index()) {
    // The task in the later step has ended the earlier one without its collective.
    if (signature.step_index() < signature_.step_index()) {
      std::swap(task_index, collective_task_);
      signature_ = signature;
    }
    return add_finished_task(static_cast<uint32_t>(task_index));
  }
  if (has_collective_task() && signature != signature_ && mismatch_.empty()) {
    mismatch_ = fmt::format("task {} called {}, but task {} called {}", collective_task_,
                            describe_collective(signature_), task_index, describe_collective(signature));
  }
  if (!has_collective_task() || task_index < collective_task_) {
    collective_task_ = task_index;
    signature_ = signature;
  }
}

void ArrivalSet::add_block(ReductionTree::Block block, std::vector<double> values) {
  if (!values.empty() && mismatch_.empty() && !reduction_.add_block(signature_.kind(), block, std::move(values))) {
    mismatch_ = "tasks sent different numbers of values to one reduction";
  }
}

std::string ArrivalSet::describe_mismatch() const {
  if (has_finished_task() && is_setting_neighbors()) {
    return fmt::format("task {} called floe_set_neighbors, but task {} did not", collective_task_, finished_task_);
  }
  if (mismatch_.empty() && has_finished_task() && has_collective_task()) {
    return fmt::format("task {} ended its step while task {} waits in {}", finished_task_, collective_task_,
                       describe_collective(signature_));
  }
  return mismatch_;
}

wire::BarrierArrivalT ArrivalSet::take_arrival() && {
  wire::BarrierArrivalT arrival;
  arrival.finished_task = finished_task_;
  arrival.collective_task = collective_task_;
  arrival.signature = signature_;
  arrival.mismatch = std::move(mismatch_);
  arrival.move_targets = std::move(move_targets_);
  arrival.neighbor_pairs = std::move(neighbor_pairs_);
  for (auto& [block, values] : std::move(reduction_).take_blocks()) {
    arrival.partials.push_back(std::make_unique<wire::PartialReductionT>(
        wire::PartialReductionT{.first_task = block.second, .level = block.first, .values = std::move(values)}));
  }
  return arrival;
}

std::vector<double> ArrivalSet::take_reduction() && { return std::move(reduction_).take_result(signature_.kind()); }

std::vector<NodeId> select_move_targets(std::span<const NodeId> targets, NodeId first, NodeId last) {
  const auto begin = std::ranges::lower_bound(targets, first);
  return {begin, std::upper_bound(begin, targets.end(), last)};
}

}  // namespace floe
