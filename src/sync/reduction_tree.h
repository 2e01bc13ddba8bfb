#pragma once

#include <absl/container/btree_map.h>

#include <cfenv>
#include <vector>

#include "wire/tasks.fbs.h"

namespace floe {

/// For a reduction in a task, whose rounding mode, traps and flush-to-zero must not make it differ from a node's.
class DefaultFloatingPointScope {
 public:
  DefaultFloatingPointScope() {
    std::fegetenv(&environment_);
    std::fesetenv(FE_DFL_ENV);
  }
  DefaultFloatingPointScope(const DefaultFloatingPointScope&) = delete;
  DefaultFloatingPointScope& operator=(const DefaultFloatingPointScope&) = delete;
  ~DefaultFloatingPointScope() { std::fesetenv(&environment_); }

 private:
  std::fenv_t environment_{};
};

/// The partial results of one floe_allreduce.
///
/// Reductions follow one binary tree over task indexes: two blocks of 2^k tasks combine only if they are siblings in
/// it. The result is therefore bit-identical for every placement and order of arrival, and contiguous tasks combine
/// into a logarithmic number of blocks before they leave their node.
class ReductionTree {
 public:
  /// The level and the first task of a block.
  using Block = std::pair<uint8_t, uint32_t>;
  using Blocks = absl::btree_map<Block, std::vector<double>>;

  /// Returns false, and adds nothing, if earlier blocks have another number of values.
  bool add_block(wire::CollectiveKind kind, Block block, std::vector<double> values);

  const Blocks& get_blocks() const { return blocks_; }
  Blocks take_blocks() && { return std::move(blocks_); }
  /// Returns the reduction over all blocks.
  std::vector<double> take_result(wire::CollectiveKind kind) &&;

 private:
  Blocks blocks_;
};

}  // namespace floe
