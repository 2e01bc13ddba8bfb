#include "sync/reduction_tree.h"

#include <cmath>
#include <limits>

namespace floe {
namespace {

/// A block of this level holds every task index.
constexpr uint8_t kRootLevel = 31;

/// A NaN operand gives NaN for every kind.
double combine_values(wire::CollectiveKind kind, double left, double right) {
  if (kind == wire::CollectiveKind::kSum) {
    // The sum of two NaNs has the bits of either, since the compiler may swap the operands.
    const double sum = left + right;
    return std::isnan(sum) ? std::numeric_limits<double>::quiet_NaN() : sum;
  }
  const bool is_right_chosen = kind == wire::CollectiveKind::kMin ? right < left : right > left;
  return is_right_chosen || std::isnan(right) ? right : left;
}

/// Returns the first task of the parent of the block of `level` that starts at `first_task`.
uint32_t get_parent_start(uint8_t level, uint32_t first_task) { return first_task & ~(uint32_t{1} << level); }

}  // namespace

bool ReductionTree::add_block(wire::CollectiveKind kind, Block block, std::vector<double> values) {
  if (!blocks_.empty() && blocks_.begin()->second.size() != values.size()) {
    return false;
  }
  for (auto& [level, first_task] = block; level < kRootLevel; first_task = get_parent_start(level++, first_task)) {
    auto sibling = blocks_.extract({level, first_task ^ (uint32_t{1} << level)});
    if (!sibling) {
      break;
    }
    const std::vector<double>& other = sibling.mapped();
    const bool is_left = first_task < sibling.key().second;
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = is_left ? combine_values(kind, values[index], other[index])
                              : combine_values(kind, other[index], values[index]);
    }
  }
  blocks_.emplace(block, std::move(values));
  return true;
}

std::vector<double> ReductionTree::take_result(wire::CollectiveKind kind) && {
  // The sibling of a block of the lowest level holds only tasks that are done or do not exist.
  while (blocks_.size() > 1 && blocks_.begin()->first.first < kRootLevel) {
    auto lowest = blocks_.extract(blocks_.begin());
    const auto [level, first_task] = lowest.key();
    add_block(kind, {level + 1, get_parent_start(level, first_task)}, std::move(lowest.mapped()));
  }
  return blocks_.empty() ? std::vector<double>() : std::move(blocks_.begin()->second);
}

}  // namespace floe
