#include "ocean/baroclinic/block_summary.h"

#include <bit>

#include "base/pages.h"
#include "ocean/baroclinic/columns.h"
#include "ocean/model/sha256.h"

namespace floe::ocean {
namespace {

/// Of each three-dimensional field of the output, which one task holds.
constexpr size_t kMaxVolumeSampleCount = 1 << 23;

/// The fields of a Snapshot, in the order of a sample's values.
constexpr std::array kSurfaceSamples{&Snapshot::depth, &Snapshot::elevation, &Snapshot::u, &Snapshot::v,
                                     &Snapshot::streamfunction};
constexpr std::array kVolumeSamples{&VolumeSnapshot::u, &VolumeSnapshot::v, &VolumeSnapshot::temperature,
                                    &VolumeSnapshot::salinity};

/// Returns how many of the indices below `end` are `offset` more than a multiple of `spacing`.
int count_samples(int end, int spacing, int offset) { return (end - offset + spacing - 1) / spacing; }

/// In cells of the relief.
int get_volume_spacing(const Discretization& discretization, int refinement) {
  const auto count_values = [&](int spacing) {
    return static_cast<size_t>(count_samples(discretization.grid.column_count / refinement, spacing, 0)) *
           count_samples(discretization.grid.row_count / refinement, spacing, 0) * discretization.level_count;
  };
  int spacing = 1;
  while (count_values(spacing) > kMaxVolumeSampleCount) {
    ++spacing;
  }
  return spacing;
}

}  // namespace

void ColumnHashSum::add_sum(const ColumnHashSum& other) {
  for (size_t index = 0; index < words.size(); ++index) {
    words[index] += other.words[index];
  }
}

std::string ColumnHashSum::compute_digest() const {
  return format_sha256(compute_sha256({std::as_bytes(std::span(words))}));
}

BlockSummary::Lattice::Lattice(const BlockExtent& extent, int cell_spacing, int cell_offset, int values_per_cell)
    : spacing(cell_spacing), offset(cell_offset), value_count(values_per_cell) {
  indices.first_column = count_samples(extent.first_column, spacing, offset);
  indices.first_row = count_samples(extent.first_row, spacing, offset);
  indices.column_count =
      count_samples(extent.first_column + extent.column_count, spacing, offset) - indices.first_column;
  indices.row_count = count_samples(extent.first_row + extent.row_count, spacing, offset) - indices.first_row;
}

double* BlockSummary::Lattice::find_sample(int column, int row) const {
  if (column % spacing != offset || row % spacing != offset) {
    return nullptr;
  }
  const size_t row_index = row / spacing - indices.first_row;
  return values + (row_index * indices.column_count + (column / spacing - indices.first_column)) * value_count;
}

void BlockSummary::Lattice::visit_samples(auto visit) const {
  const double* sample = values;
  for (int row = 0; row < indices.row_count; ++row) {
    for (int column = 0; column < indices.column_count; ++column, sample += value_count) {
      visit(indices.first_column + column, indices.first_row + row, sample);
    }
  }
}

// A block has the most samples if its first cell is one.
size_t BlockSummary::get_byte_count(const Discretization& discretization, int refinement,
                                    const BlockExtent& max_extent) {
  const BlockExtent extent{refinement - 1, refinement - 1, max_extent.column_count, max_extent.row_count};
  const BlockSummary summary(discretization, refinement, extent, nullptr);
  const size_t value_count = summary.surface_.get_value_count() + summary.volume_.get_value_count();
  return count_pages(extent.row_count * sizeof(ColumnHashSum) + value_count * sizeof(double)) * kPageSize;
}

Snapshot BlockSummary::make_snapshot(const Discretization& discretization, const Grid& relief_grid,
                                     uint64_t step_count) {
  Snapshot snapshot{relief_grid, step_count, discretization.time_step};
  for (const auto field : kSurfaceSamples) {
    (snapshot.*field).resize(relief_grid.get_cell_count());
  }
  const int refinement = discretization.grid.row_count / relief_grid.row_count;
  const int spacing = get_volume_spacing(discretization, refinement);
  VolumeSnapshot& volume = snapshot.volume.emplace();
  volume.interface_depths = discretization.list_interface_depths();
  volume.spacing = spacing;
  volume.column_count = count_samples(relief_grid.column_count, spacing, 0);
  volume.row_count = count_samples(relief_grid.row_count, spacing, 0);
  for (const auto field : kVolumeSamples) {
    (volume.*field).resize(volume.get_value_index(0, 0, discretization.level_count));
  }
  return snapshot;
}

BlockSummary::BlockSummary(const Discretization& discretization, int refinement, const BlockExtent& extent,
                           void* memory)
    : surface_(extent, refinement, refinement - 1, kSurfaceSamples.size()),
      volume_(extent, refinement * get_volume_spacing(discretization, refinement), refinement - 1,
              kVolumeFieldCount * discretization.level_count) {
  if (memory != nullptr) {
    hash_sums_ = {static_cast<ColumnHashSum*>(memory), static_cast<size_t>(extent.row_count)};
    surface_.values = reinterpret_cast<double*>(hash_sums_.data() + hash_sums_.size());
    volume_.values = surface_.values + surface_.get_value_count();
  }
}

Result<> BlockSummary::add_row(const Block& block, uint64_t step_count, int row) const {
  const BlockState state = block.get_state(step_count);
  const Slabs& coefficients = block.get_coefficients();
  const double cell_height = block.get_discretization().grid.latitude_spacing * kMetresPerDegree;
  ColumnHashSum sum = row == 0 ? ColumnHashSum() : hash_sums_[row - 1];
  std::vector<double> values(state.line_count);
  for (int column = 0; column < state.column_count; ++column) {
    for (int line = 0; line < state.line_count; ++line) {
      values[line] = state.get_line(row, line)[column];
    }
    FLOE_RETURN_IF_ERROR(check_finite({values}, step_count));
    const std::array position{block.get_extent().first_column + column, block.get_extent().first_row + row};
    sum.add_sum({std::bit_cast<decltype(sum.words)>(
        compute_sha256({std::as_bytes(std::span(position)), std::as_bytes(std::span(values))}))});
    if (double* sample = surface_.find_sample(position[0], position[1])) {
      const double u_root = coefficients.get_line(row, kURootDepth)[column];
      const double v_root = coefficients.get_line(row, kVRootDepth)[column];
      std::ranges::copy(std::array{coefficients.get_line(row, kDepth)[column], values[kElevation],
                                   divide_or_zero(values[kScaledU], u_root), divide_or_zero(values[kScaledV], v_root),
                                   values[kScaledU] * u_root * cell_height},
                        sample);
    }
    if (double* sample = volume_.find_sample(position[0], position[1])) {
      std::copy(values.begin() + kSurfaceLineCount, values.end(), sample);
    }
  }
  hash_sums_[row] = sum;
  return Ok{};
}

void BlockSummary::copy_samples(Snapshot& snapshot) const {
  surface_.visit_samples([&](int column, int row, const double* sample) {
    for (const auto field : kSurfaceSamples) {
      (snapshot.*field)[snapshot.grid.get_cell_index(column, row)] = *sample++;
    }
  });
  VolumeSnapshot& volume = *snapshot.volume;
  volume_.visit_samples([&](int column, int row, const double* sample) {
    for (const auto field : kVolumeSamples) {
      for (int level = 0; level < volume_.value_count / kVolumeFieldCount; ++level) {
        (volume.*field)[volume.get_value_index(column, row, level)] = *sample++;
      }
    }
  });
}

void integrate_streamfunction(Snapshot& snapshot) {
  std::vector<double>& values = snapshot.streamfunction;
  const auto column_count = static_cast<size_t>(snapshot.grid.column_count);
  for (size_t cell = 0; cell < values.size(); ++cell) {
    values[cell] = (cell < column_count ? 0 : values[cell - column_count]) - values[cell];
  }
}

}  // namespace floe::ocean
