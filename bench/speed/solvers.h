#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

namespace floe::bench {

/// What differs between a solver's Floe version and its MPI and TCP versions.
class Communicator {
 public:
  virtual ~Communicator() = default;

  virtual uint32_t get_rank() const = 0;
  virtual uint32_t get_rank_count() const = 0;
  /// Makes the row before `band` and the row after it current.
  virtual void exchange_halos(std::span<double> band, size_t row_length) = 0;
  virtual void sum_values(std::span<double> values) = 0;
};

/// Solves Poisson's equation on a square grid, with a band of rows for each rank. Rows are not padded, so neighbours
/// write to one page unless the size is a multiple of 512. The clock is private, so rank 0 must not move during a run.
class Solver {
 public:
  /// Parses `jacobi|uneven|cg|allreduce SIZE ITERATION_COUNT`, and throws std::invalid_argument otherwise. An iteration
  /// of `allreduce` only sums one value. `uneven` is Jacobi with more work in the second quarter of the rows.
  explicit Solver(std::span<char*> arguments);

  size_t get_value_count() const;
  /// `values` has `get_value_count` elements, initially zero. Steps run in order. Returns false after the last one, in
  /// which rank 0 prints the result and the rate.
  bool run_step(Communicator& communicator, double* values, uint64_t step_index);

 private:
  size_t get_first_row(const Communicator& communicator) const;
  std::span<double> get_band(const Communicator& communicator, double* values, size_t field_index) const;
  void run_jacobi_iteration(Communicator& communicator, double* values, uint64_t iteration) const;
  void run_conjugate_gradient_iteration(Communicator& communicator, double* values) const;
  void print_result(Communicator& communicator, double* values) const;

  bool is_jacobi_ = false;
  bool is_uneven_ = false;
  bool is_reduction_only_ = false;
  size_t size_ = 0;
  uint64_t iteration_count_ = 0;
  std::chrono::steady_clock::time_point start_time_;
};

}  // namespace floe::bench
