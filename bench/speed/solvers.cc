#include "solvers.h"

#include <array>
#include <bit>
#include <cmath>
#include <cstdio>
#include <stdexcept>

namespace floe::bench {
namespace {

/// Jacobi uses the first two fields as its time levels.
enum Field : uint8_t { kResidual, kDirection, kProduct, kSolution, kFieldCount };

/// Sets the inner columns of `output` to a weighted sum of each cell of `input` and its four neighbours.
void apply_stencil(const double* input, std::span<double> output, size_t row_length, double centre_weight,
                   double neighbour_weight) {
  for (size_t offset = 0; offset < output.size(); offset += row_length) {
    const double* centre = input + offset;
    const double* south = centre - row_length;
    const double* north = centre + row_length;
    double* result = &output[offset];
#pragma omp simd
    for (size_t i = 1; i < row_length - 1; ++i) {
      result[i] = centre_weight * centre[i] + neighbour_weight * (centre[i - 1] + centre[i + 1] + south[i] + north[i]);
    }
  }
}

/// Stands for physics that a model computes in only a part of its domain.
void apply_drag(std::span<double> values) {
  for (double& value : values) {
    value /= std::sqrt(1 + 1e-6 * value);
  }
}

double compute_dot_product(std::span<const double> left, std::span<const double> right) {
  double sum = 0;
#pragma omp simd reduction(+ : sum)
  for (size_t i = 0; i < left.size(); ++i) {
    sum += left[i] * right[i];
  }
  return sum;
}

void combine_vectors(std::span<double> target, double target_weight, std::span<const double> source, double weight) {
#pragma omp simd
  for (size_t i = 0; i < target.size(); ++i) {
    target[i] = target_weight * target[i] + weight * source[i];
  }
}

}  // namespace

Solver::Solver(std::span<char*> arguments) {
  const std::string method = arguments.size() == 3 ? arguments[0] : "";
  if (method != "jacobi" && method != "uneven" && method != "cg" && method != "allreduce") {
    throw std::invalid_argument("expected the arguments jacobi|uneven|cg|allreduce SIZE ITERATION_COUNT");
  }
  is_uneven_ = method == "uneven";
  is_jacobi_ = method == "jacobi" || is_uneven_;
  is_reduction_only_ = method == "allreduce";
  size_ = std::stoul(arguments[1]);
  iteration_count_ = std::stoul(arguments[2]);
}

// Each field has a row of zeros before it and after it.
size_t Solver::get_value_count() const { return (is_jacobi_ ? 2 : kFieldCount) * (size_ + 2) * size_; }

size_t Solver::get_first_row(const Communicator& communicator) const {
  return communicator.get_rank() * size_ / communicator.get_rank_count();
}

std::span<double> Solver::get_band(const Communicator& communicator, double* values, size_t field_index) const {
  const size_t first_row = get_first_row(communicator);
  const size_t end_row = (communicator.get_rank() + 1) * size_ / communicator.get_rank_count();
  return {values + (field_index * (size_ + 2) + first_row + 1) * size_, (end_row - first_row) * size_};
}

bool Solver::run_step(Communicator& communicator, double* values, uint64_t step_index) {
  if (step_index == 0) {
    for (size_t field_index = 0; field_index < (is_jacobi_ ? 2 : kFieldCount); ++field_index) {
      const std::span<double> band = get_band(communicator, values, field_index);
      const size_t first_index = get_first_row(communicator) * size_;
      for (size_t i = 0; i < band.size(); ++i) {
        const bool is_zero = field_index > kDirection || i % size_ == 0 || i % size_ == size_ - 1;
        band[i] = is_zero ? 0 : static_cast<double>((first_index + i) * 7919 % 1009);
      }
    }
    communicator.sum_values({});
    start_time_ = std::chrono::steady_clock::now();
  } else if (step_index > iteration_count_) {
    print_result(communicator, values);
  } else if (is_reduction_only_) {
    double value = 1;
    communicator.sum_values({&value, 1});
  } else if (is_jacobi_) {
    run_jacobi_iteration(communicator, values, step_index - 1);
  } else {
    run_conjugate_gradient_iteration(communicator, values);
  }
  return step_index <= iteration_count_;
}

void Solver::run_jacobi_iteration(Communicator& communicator, double* values, uint64_t iteration) const {
  const std::span<double> input = get_band(communicator, values, iteration % 2);
  communicator.exchange_halos(input, size_);
  const std::span<double> output = get_band(communicator, values, (iteration + 1) % 2);
  apply_stencil(input.data(), output, size_, 0.2, 0.2);
  for (size_t row = 0; is_uneven_ && row < output.size() / size_; ++row) {
    if ((get_first_row(communicator) + row) * 4 / size_ == 1) {
      apply_drag(output.subspan(row * size_, size_));
    }
  }
}

void Solver::run_conjugate_gradient_iteration(Communicator& communicator, double* values) const {
  const std::span<double> residual = get_band(communicator, values, kResidual);
  const std::span<double> direction = get_band(communicator, values, kDirection);
  const std::span<double> product = get_band(communicator, values, kProduct);
  communicator.exchange_halos(direction, size_);
  apply_stencil(direction.data(), product, size_, 4, -1);
  std::array sums{compute_dot_product(residual, residual), compute_dot_product(direction, product)};
  communicator.sum_values(sums);
  combine_vectors(get_band(communicator, values, kSolution), 1, direction, sums[0] / sums[1]);
  combine_vectors(residual, 1, product, -sums[0] / sums[1]);
  double squared_norm = compute_dot_product(residual, residual);
  communicator.sum_values({&squared_norm, 1});
  combine_vectors(direction, squared_norm / sums[0], residual, 1);
}

// Jacobi's result is an exact checksum. That of conjugate gradients depends on the order of the reductions.
void Solver::print_result(Communicator& communicator, double* values) const {
  communicator.sum_values({});  // Rank 0 may be many steps ahead of the slowest rank.
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time_;
  double result = 0;
  for (const double value : get_band(communicator, values, is_jacobi_ ? iteration_count_ % 2 : size_t{kSolution})) {
    result += is_jacobi_ ? static_cast<double>(std::bit_cast<uint64_t>(value) % 65521) : value * value;
  }
  communicator.sum_values({&result, 1});
  if (communicator.get_rank() == 0) {
    std::printf("result=%.17g steps_per_second=%.2f\n", result,
                static_cast<double>(iteration_count_) / elapsed.count());
  }
}

}  // namespace floe::bench
