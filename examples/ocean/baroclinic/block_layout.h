#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "ocean/baroclinic/slabs.h"
#include "ocean/model/grid.h"

namespace floe::ocean {

/// The cells of one task. It is empty for a task that has none.
struct BlockExtent {
  int first_column = 0;
  int first_row = 0;
  int column_count = 0;
  int row_count = 0;
};

/// As floe_transfer: `count` pieces of `size` bytes, `stride` bytes apart.
struct HaloTransfer {
  uint32_t task_index = 0;
  double* address = nullptr;
  size_t size = 0;
  size_t count = 0;
  size_t stride = 0;
};

/// What fills the ghost cells of one block. The n-th send to a task matches that task's n-th receive from the sender.
struct HaloPlan {
  std::vector<HaloTransfer> sends;
  std::vector<HaloTransfer> receives;
};

/// The model's only communication.
class HaloExchanger {
 public:
  virtual ~HaloExchanger() = default;
  virtual Result<> exchange_halos(const HaloPlan& plan) = 0;
};

/// For the only block of a grid, which is its own eastern and western neighbour if the grid is periodic.
class LocalHaloExchanger : public HaloExchanger {
 public:
  Result<> exchange_halos(const HaloPlan& plan) override;
};

/// Divides a grid into rows and columns of blocks, so that the largest block with its ghost cells is smallest.
/// Consecutive tasks are adjacent in a row. The last tasks may have no block.
class BlockLayout {
 public:
  BlockLayout(const Grid& grid, uint32_t task_count);

  BlockExtent get_extent(uint32_t task_index) const;
  /// No block has more rows or columns.
  BlockExtent get_max_extent() const;
  uint32_t get_block_count() const { return block_column_count_ * block_row_count_; }
  /// Wider ghost cells would reach beyond an adjacent block.
  int get_max_ghost_width() const;
  /// `slabs` has the extent of the task's block.
  HaloPlan make_halo_plan(uint32_t task_index, const Slabs& slabs) const;

 private:
  /// Returns nothing beyond a wall.
  std::optional<uint32_t> find_neighbor(uint32_t task_index, int eastward_offset, int northward_offset) const;

  Grid grid_;
  int block_column_count_ = 1;
  int block_row_count_ = 1;
};

}  // namespace floe::ocean
