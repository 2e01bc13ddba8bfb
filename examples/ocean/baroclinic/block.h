#pragma once

#include <cstdint>
#include <span>

#include "ocean/baroclinic/block_layout.h"
#include "ocean/baroclinic/climatology.h"
#include "ocean/baroclinic/discretization.h"

namespace floe::ocean {

/// The lines that are constant during a run. A cell's u is on its eastern face, and its v on its northern one. A level
/// of a cell or a face is *wet* if its top is above that depth.
enum CoefficientLine : uint8_t {
  kDepth,
  kUDepth,
  kVDepth,
  kURootDepth,
  kVRootDepth,
  kUStress,  ///< Of the wind, divided by the density.
  kVStress,
  kCoefficientLineCount
};

/// The first lines of the state. As in StateRow, the depth-mean velocities are multiplied by the root of the depth.
enum SurfaceLine : uint8_t { kElevation, kScaledU, kScaledV, kSurfaceLineCount };
/// Each has a line for each level, which is zero where that is not wet.
enum VolumeField : uint8_t { kU, kV, kTemperature, kSalinity, kVolumeFieldCount };

/// One time level of a block's prognostic fields.
struct BlockState : Slabs {
  int level_count = 0;

  double* get_level(int row, VolumeField field, int level) const {
    return get_line(row, kSurfaceLineCount + field * level_count + level);
  }
};

/// Addresses one task's part of the model in memory that it does not own: the coefficients and two time levels, each on
/// pages of its own.
class Block {
 public:
  /// A multiple of the page size.
  static size_t get_byte_count(const BlockExtent& extent, int level_count);

  /// `memory` has `get_byte_count` bytes, initially zero.
  Block(const Discretization& discretization, const BlockExtent& extent, void* memory);

  const Discretization& get_discretization() const { return discretization_; }
  const BlockExtent& get_extent() const { return extent_; }
  const Slabs& get_coefficients() const { return coefficients_; }
  /// The state after `step_count` time steps. It shares memory with that after `step_count + 2`.
  BlockState get_state(uint64_t step_count) const;
  std::span<std::byte> get_state_pages(uint64_t step_count) const;

  /// Writes the coefficients of `row` of the block, and an ocean at rest with the climatology's tracers.
  void initialize_row(const Basin& basin, const Climatology& climatology, int row) const;

 private:
  void initialize_coefficients(const Basin& basin, int row) const;

  Discretization discretization_;
  std::vector<double> interface_depths_;
  BlockExtent extent_;
  Slabs coefficients_;
};

}  // namespace floe::ocean
