#include "jobs/arrival_set.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace floe {
namespace {

/// A block of this level holds every task index.
constexpr uint8_t kRootLevel = 31;

std::string describe_collective(wire::CollectiveSignature signature) {
  switch (signature.kind()) {
    case wire::CollectiveKind::kSum:
      return fmt::format("floe_allreduce(count={}, FLOE_SUM)", signature.count());
    case wire::CollectiveKind::kMin:
      return fmt::format("floe_allreduce(count={}, FLOE_MIN)", signature.count());
    case wire::CollectiveKind::kMax:
      return fmt::format("floe_allreduce(count={}, FLOE_MAX)", signature.count());
    default:
      return "floe_barrier";
  }
}

/// A NaN operand gives NaN for every kind.
double combine_values(wire::CollectiveKind kind, double left, double right) {
  if (kind == wire::CollectiveKind::kSum) {
    return left + right;
  }
  const bool is_right_chosen = kind == wire::CollectiveKind::kMin ? right < left : right > left;
  return is_right_chosen || std::isnan(right) ? right : left;
}

/// Returns the first task of the parent of the block of `level` that starts at `first_task`.
uint32_t get_parent_start(uint8_t level, uint32_t first_task) { return first_task & ~(uint32_t{1} << level); }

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

std::vector<NodeId> ArrivalSet::take_move_targets() {
  std::ranges::sort(move_targets_);
  return std::exchange(move_targets_, {});
}

void ArrivalSet::add_arrival(wire::BarrierArrivalT arrival) {
  add_move_targets(arrival.move_targets);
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
  if (has_collective_task() && signature != signature_ && mismatch_.empty()) {
    mismatch_ = fmt::format("task {} called {}, but task {} called {}", collective_task_,
                            describe_collective(signature_), task_index, describe_collective(signature));
  }
  if (!has_collective_task() || task_index < collective_task_) {
    collective_task_ = task_index;
    signature_ = signature;
  }
}

void ArrivalSet::add_block(Block block, std::vector<double> values) {
  if (values.empty() || !mismatch_.empty()) {
    return;
  }
  for (auto& [level, first_task] = block; level < kRootLevel; first_task = get_parent_start(level++, first_task)) {
    auto sibling = blocks_.extract({level, first_task ^ (uint32_t{1} << level)});
    if (!sibling) {
      break;
    }
    const std::vector<double>& other = sibling.mapped();
    if (other.size() != values.size()) {
      mismatch_ = fmt::format("tasks sent {} and {} values to one reduction", other.size(), values.size());
      return;
    }
    const bool is_left = first_task < sibling.key().second;
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = is_left ? combine_values(signature_.kind(), values[index], other[index])
                              : combine_values(signature_.kind(), other[index], values[index]);
    }
  }
  blocks_.emplace(block, std::move(values));
}

std::string ArrivalSet::describe_mismatch() const {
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
  for (auto& [block, values] : blocks_) {
    arrival.partials.push_back(std::make_unique<wire::PartialReductionT>(
        wire::PartialReductionT{.first_task = block.second, .level = block.first, .values = std::move(values)}));
  }
  return arrival;
}

std::vector<double> ArrivalSet::take_reduction() && {
  // The sibling of a block of the lowest level holds only tasks that are done or do not exist.
  while (blocks_.size() > 1 && blocks_.begin()->first.first < kRootLevel) {
    auto lowest = blocks_.extract(blocks_.begin());
    const auto [level, first_task] = lowest.key();
    add_block({level + 1, get_parent_start(level, first_task)}, std::move(lowest.mapped()));
  }
  return blocks_.empty() ? std::vector<double>() : std::move(blocks_.begin()->second);
}

std::vector<NodeId> select_move_targets(std::span<const NodeId> targets, NodeId first, NodeId last) {
  const auto begin = std::ranges::lower_bound(targets, first);
  return {begin, std::upper_bound(begin, targets.end(), last)};
}

}  // namespace floe
