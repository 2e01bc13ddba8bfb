#pragma once

#include <array>

#include "ocean/baroclinic/block.h"
#include "ocean/model/snapshot.h"

namespace floe::ocean {

/// The sum, modulo 2^64 in each word, of the SHA-256 of the position and the state of each column of cells. So it does
/// not depend on the layout.
struct ColumnHashSum {
  std::array<uint64_t, 4> words{};

  void add_sum(const ColumnHashSum& other);
  /// Returns the SHA-256 of the words, in hexadecimal.
  std::string compute_digest() const;
};

/// What the output needs of one block, in memory that it does not own: its ColumnHashSum, and samples. The sample of a
/// cell of the relief is the model's cell in its north-eastern corner, whose faces lie on those of the relief's cell.
class BlockSummary {
 public:
  /// For any block within `max_extent`. A multiple of the page size.
  static size_t get_byte_count(const Discretization& discretization, int refinement, const BlockExtent& max_extent);
  /// Returns a snapshot of the full size, with zeros.
  static Snapshot make_snapshot(const Discretization& discretization, const Grid& relief_grid, uint64_t step_count);

  /// `memory` has `get_byte_count` bytes.
  BlockSummary(const Discretization& discretization, int refinement, const BlockExtent& extent, void* memory);

  /// Adds `row` of the state after `step_count` steps, after the rows before it. Fails if that state is not finite.
  Result<> add_row(const Block& block, uint64_t step_count, int row) const;

  // These two need all rows.
  const ColumnHashSum& get_hash_sum() const { return hash_sums_.back(); }
  /// Leaves the eastward transport in the place of the streamfunction, for `integrate_streamfunction`.
  void copy_samples(Snapshot& snapshot) const;

 private:
  /// The samples of the block's cells whose indices in the grid are `offset` more than a multiple of `spacing`.
  struct Lattice {
    Lattice(const BlockExtent& extent, int cell_spacing, int cell_offset, int values_per_cell);

    size_t get_value_count() const {
      return static_cast<size_t>(indices.row_count) * indices.column_count * value_count;
    }
    /// Returns null if the cell of the grid is no sample.
    double* find_sample(int column, int row) const;
    /// Calls `visit(column, row, values)` with the indices of each sample among those of the whole grid.
    void visit_samples(auto visit) const;

    int spacing;
    int offset;
    int value_count;
    BlockExtent indices;
    double* values = nullptr;
  };

  /// That of each row includes the rows before it, so that adding a row may be repeated.
  std::span<ColumnHashSum> hash_sums_;
  Lattice surface_;
  Lattice volume_;
};

/// Completes a snapshot that has the samples of every block.
void integrate_streamfunction(Snapshot& snapshot);

}  // namespace floe::ocean
