#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "solvers.h"

namespace floe::bench {

/// One rank's part of a five-point stencil with a two-dimensional decomposition and several halo exchanges in a step.
/// Every tenth step ends with a reduction, as for a convergence test. The clock is private, so rank 0 must not move.
class BlockStencil {
 public:
  /// `count` values, `stride` apart.
  struct Edge {
    size_t offset;
    size_t count;
    size_t stride;
  };
  struct Halo {
    uint32_t rank;
    Edge own_edge;
    Edge neighbor_edge;
  };
  /// Makes each `neighbor_edge` current. `is_first` is true for the first exchange of a step.
  using Exchange = std::function<void(std::span<const Halo> halos, bool is_first)>;

  /// Parses `array|tiles SIZE COLUMN_COUNT EXCHANGE_COUNT STEP_COUNT`, and throws std::invalid_argument otherwise.
  /// `array` is one row-major array. With `tiles` each block is contiguous, and has copies of its two outer columns.
  BlockStencil(std::span<char*> arguments, uint32_t rank, uint32_t rank_count);

  size_t get_value_count() const { return 2 * get_level_size(); }
  std::vector<Halo> list_halos(size_t level) const;
  /// As Solver::run_step.
  bool run_step(Communicator& communicator, const Exchange& exchange, double* values, uint64_t step_index);

 private:
  enum Side : uint8_t { kSouth, kNorth, kWest, kEast };

  size_t get_level_size() const { return size_ * size_ + (is_tiled_ ? 2 * column_count_ * size_ : 0); }
  size_t get_row_offset(size_t level, uint32_t rank, size_t row) const;
  Edge get_edge(size_t level, uint32_t rank, Side side) const;
  /// At the border of the grid, a block is its own neighbour.
  Halo get_halo(size_t level, Side side) const;
  void run_sweep(double* values, size_t level) const;
  double compute_checksum(const double* values, size_t level) const;

  bool is_tiled_ = false;
  size_t size_ = 0;
  uint32_t rank_;
  uint32_t rank_count_;
  uint32_t column_count_ = 0;
  size_t width_ = 0;
  size_t height_ = 0;
  uint64_t exchange_count_ = 0;
  uint64_t step_count_ = 0;
  std::chrono::steady_clock::time_point start_time_;
};

}  // namespace floe::bench
