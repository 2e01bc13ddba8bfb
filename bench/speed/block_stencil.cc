#include "block_stencil.h"

#include <bit>
#include <cstdio>
#include <stdexcept>
#include <string>

namespace floe::bench {
namespace {

constexpr uint64_t kReductionPeriod = 10;

}  // namespace

BlockStencil::BlockStencil(std::span<char*> arguments, uint32_t rank, uint32_t rank_count)
    : rank_(rank), rank_count_(rank_count) {
  const std::string layout = arguments.size() == 5 ? arguments[0] : "";
  if (layout != "array" && layout != "tiles") {
    throw std::invalid_argument("expected the arguments array|tiles SIZE COLUMN_COUNT EXCHANGE_COUNT STEP_COUNT");
  }
  is_tiled_ = layout == "tiles";
  size_ = std::stoul(arguments[1]);
  column_count_ = std::stoul(arguments[2]);
  exchange_count_ = std::stoul(arguments[3]);
  step_count_ = std::stoul(arguments[4]);
  if (column_count_ == 0 || rank_count % column_count_ != 0 || size_ < 2 * size_t{rank_count}) {
    throw std::invalid_argument("COLUMN_COUNT must divide the number of ranks, and SIZE be at least twice that number");
  }
  width_ = size_ / column_count_;
  height_ = size_ / (rank_count / column_count_);
}

size_t BlockStencil::get_row_offset(size_t level, uint32_t rank, size_t row) const {
  return level * get_level_size() +
         (is_tiled_ ? rank * (width_ + 2) * height_ + row * width_
                    : (rank / column_count_ * height_ + row) * size_ + rank % column_count_ * width_);
}

BlockStencil::Edge BlockStencil::get_edge(size_t level, uint32_t rank, Side side) const {
  if (side == kSouth || side == kNorth) {
    return {get_row_offset(level, rank, side == kSouth ? 0 : height_ - 1), width_, 1};
  }
  if (is_tiled_) {
    return {get_row_offset(level, rank, height_) + (side == kWest ? 0 : height_), height_, 1};
  }
  return {get_row_offset(level, rank, 0) + (side == kWest ? 0 : width_ - 1), height_, size_};
}

BlockStencil::Halo BlockStencil::get_halo(size_t level, Side side) const {
  const uint32_t column = rank_ % column_count_;
  const bool has_neighbor[] = {rank_ >= column_count_, rank_ + column_count_ < rank_count_, column != 0,
                               column + 1 != column_count_};
  const uint32_t ranks[] = {rank_ - column_count_, rank_ + column_count_, rank_ - 1, rank_ + 1};
  const Edge own_edge = get_edge(level, rank_, side);
  return has_neighbor[side] ? Halo{ranks[side], own_edge, get_edge(level, ranks[side], static_cast<Side>(side ^ 1))}
                            : Halo{rank_, own_edge, own_edge};
}

std::vector<BlockStencil::Halo> BlockStencil::list_halos(size_t level) const {
  std::vector halos{get_halo(level, kSouth), get_halo(level, kNorth), get_halo(level, kWest), get_halo(level, kEast)};
  std::erase_if(halos, [this](const Halo& halo) { return halo.rank == rank_; });
  return halos;
}

void BlockStencil::run_sweep(double* values, size_t level) const {
  const Edge west = get_halo(level, kWest).neighbor_edge;
  const Edge east = get_halo(level, kEast).neighbor_edge;
  const Edge west_output = get_edge(1 - level, rank_, kWest);
  const Edge east_output = get_edge(1 - level, rank_, kEast);
  const size_t last = width_ - 1;
  for (size_t row = 0; row < height_; ++row) {
    const double* centre = values + get_row_offset(level, rank_, row);
    const double* south =
        values + (row == 0 ? get_halo(level, kSouth).neighbor_edge.offset : get_row_offset(level, rank_, row - 1));
    const double* north = values + (row + 1 == height_ ? get_halo(level, kNorth).neighbor_edge.offset
                                                       : get_row_offset(level, rank_, row + 1));
    double* result = values + get_row_offset(1 - level, rank_, row);
    const auto source = static_cast<double>((row + rank_) % 7);
    const auto relax_cell = [=](size_t i, double left, double right) {
      return source + 0.2 * (centre[i] + left + right + south[i] + north[i]);
    };
    result[0] = relax_cell(0, values[west.offset + row * west.stride], centre[1]);
#pragma omp simd
    for (size_t i = 1; i < last; ++i) {
      result[i] = relax_cell(i, centre[i - 1], centre[i + 1]);
    }
    result[last] = relax_cell(last, centre[last - 1], values[east.offset + row * east.stride]);
    values[west_output.offset + row * west_output.stride] = result[0];
    values[east_output.offset + row * east_output.stride] = result[last];
  }
}

double BlockStencil::compute_checksum(const double* values, size_t level) const {
  double checksum = 0;
  for (size_t row = 0; row < height_; ++row) {
    for (const double value : std::span(values + get_row_offset(level, rank_, row), width_)) {
      checksum += static_cast<double>(std::bit_cast<uint64_t>(value) % 65521);
    }
  }
  return checksum;
}

bool BlockStencil::run_step(Communicator& communicator, const Exchange& exchange, double* values, uint64_t step_index) {
  for (uint64_t index = 0; index < exchange_count_; ++index) {
    const size_t level = (step_index * exchange_count_ + index) % 2;
    exchange(list_halos(level), index == 0);
    run_sweep(values, level);
  }
  if (step_index % kReductionPeriod == 0) {
    double residual = 0;
    communicator.sum_values({&residual, 1});
  }
  // The first period, which includes the first touch, is not timed.
  if (step_index == kReductionPeriod) {
    start_time_ = std::chrono::steady_clock::now();
  }
  if (step_index < kReductionPeriod + step_count_) {
    return true;
  }
  communicator.sum_values({});
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time_;
  double checksum = compute_checksum(values, 0) + compute_checksum(values, 1);
  communicator.sum_values({&checksum, 1});
  if (rank_ == 0) {
    std::printf("result=%.17g steps_per_second=%.2f\n", checksum, static_cast<double>(step_count_) / elapsed.count());
  }
  return false;
}

}  // namespace floe::bench
