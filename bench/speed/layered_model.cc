#include "layered_model.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdio>
#include <map>
#include <stdexcept>
#include <string>

namespace floe::bench {

LayeredModel::LayeredModel(std::span<char* const> arguments, Layout layout, uint32_t rank, uint32_t rank_count)
    : layout_(layout), rank_(rank), rank_count_(rank_count) {
  parse_arguments(arguments);
  first_row_ = row_count_ * rank / rank_count;
  end_row_ = row_count_ * (rank + 1) / rank_count;
  surface_.first_plane = 2 * volume_.get_plane_count();
  list_halos(volume_);
  list_halos(surface_);
}

void LayeredModel::parse_arguments(std::span<char* const> arguments) {
  const std::map<std::string, size_t*> counts{{"columns", &column_count_},
                                              {"rows", &row_count_},
                                              {"levels", &volume_.level_count},
                                              {"fields", &volume_.field_count},
                                              {"substeps", &substep_count_},
                                              {"surface_fields", &surface_.field_count},
                                              {"sums", &sum_count_},
                                              {"physics", &physics_count_},
                                              {"warmup", &warmup_step_count_},
                                              {"steps", &step_count_}};
  for (const std::string argument : arguments) {
    const size_t separator = argument.find('=');
    const auto count = counts.find(argument.substr(0, separator));
    if (separator == std::string::npos || count == counts.end()) {
      throw std::invalid_argument("unknown argument " + argument);
    }
    *count->second = std::stoul(argument.substr(separator + 1));
  }
  if (row_count_ < rank_count_ || column_count_ < 3 || step_count_ == 0) {
    throw std::invalid_argument("it needs a row for each rank, 3 columns and 1 step");
  }
}

std::vector<uint32_t> LayeredModel::list_neighbors() const {
  std::vector<uint32_t> ranks;
  if (rank_ > 0) {
    ranks.push_back(rank_ - 1);
  }
  if (rank_ + 1 < rank_count_) {
    ranks.push_back(rank_ + 1);
  }
  return ranks;
}

void LayeredModel::list_halos(Stack& stack) const {
  for (size_t time_level = 0; time_level < 2; ++time_level) {
    for (const uint32_t neighbor : list_neighbors()) {
      LayeredHalo& halo = stack.halos_by_time_level[time_level].emplace_back(LayeredHalo{neighbor, column_count_});
      for (size_t index = 0; index < stack.get_plane_count(); ++index) {
        const size_t plane = stack.first_plane + time_level * stack.get_plane_count() + index;
        halo.sent_indexes.push_back(get_row_index(plane, neighbor < rank_ ? first_row_ : end_row_ - 1));
        halo.received_indexes.push_back(get_row_index(plane, neighbor < rank_ ? first_row_ - 1 : end_row_));
      }
    }
  }
}

size_t LayeredModel::get_plane_length() const {
  const size_t max_band_row_count = (row_count_ + rank_count_ - 1) / rank_count_;
  return column_count_ * (layout_ == Layout::kSharedArrays ? row_count_ : max_band_row_count + 2);
}

size_t LayeredModel::get_block_length() const {
  constexpr size_t kPageLength = 4096 / sizeof(double);
  return (get_plane_count() * get_plane_length() / kPageLength + 1) * kPageLength;
}

size_t LayeredModel::get_value_count() const {
  return get_block_length() * (layout_ == Layout::kBlocks ? rank_count_ : 1);
}

size_t LayeredModel::get_row_index(size_t plane, size_t row) const {
  return (layout_ == Layout::kBlocks ? rank_ * get_block_length() : 0) + plane * get_plane_length() +
         (layout_ == Layout::kSharedArrays ? row : row + 1 - first_row_) * column_count_;
}

void LayeredModel::initialize_values(double* values) const {
  for (size_t plane = 0; plane < get_plane_count(); ++plane) {
    for (size_t row = first_row_; row < end_row_; ++row) {
      for (size_t column = 0; column < column_count_; ++column) {
        values[get_row_index(plane, row) + column] = static_cast<double>((31 * plane + 17 * row + column) % 97) / 97;
      }
    }
  }
}

void LayeredModel::apply_physics(std::span<double> values) const {
  for (size_t count = 0; count < physics_count_; ++count) {
    for (double& value : values) {
      value /= std::sqrt(1 + 1e-6 * value);
    }
  }
}

// Diffusion, and advection along the rows by the first field. A border takes its own value for the missing neighbour.
void LayeredModel::advance_stack(const Stack& stack, size_t time_level, double* values) const {
  const size_t old_plane = stack.first_plane + time_level * stack.get_plane_count();
  const size_t new_plane = stack.first_plane + (1 - time_level) * stack.get_plane_count();
  for (size_t index = 0; index < stack.get_plane_count(); ++index) {
    const size_t level = index % stack.level_count;
    for (size_t row = first_row_; row < end_row_; ++row) {
      const double* const old_row = values + get_row_index(old_plane + index, row);
      const double* const speeds = values + get_row_index(old_plane + level, row);
      const double* const previous_row = old_row - (row > 0 ? column_count_ : 0);
      const double* const next_row = old_row + (row + 1 < row_count_ ? column_count_ : 0);
      const double* const upper_row = old_row - (level > 0 ? get_plane_length() : 0);
      const double* const lower_row = old_row + (level + 1 < stack.level_count ? get_plane_length() : 0);
      double* const new_row = values + get_row_index(new_plane + index, row);
#pragma omp simd
      for (size_t column = 1; column < column_count_ - 1; ++column) {
        const double sum = old_row[column - 1] + old_row[column + 1] + previous_row[column] + next_row[column] +
                           upper_row[column] + lower_row[column];
        new_row[column] =
            0.25 * old_row[column] + 0.125 * sum + 0.03 * speeds[column] * (old_row[column - 1] - old_row[column + 1]);
      }
      if (&stack == &volume_ && row * 4 / row_count_ == 1) {
        apply_physics(std::span(new_row + 1, column_count_ - 2));
      }
    }
  }
}

bool LayeredModel::run_step(LayeredTransport& transport, double* values, uint64_t step_index) {
  if (step_index == 0) {
    initialize_values(values);
    transport.exchange_halos(volume_.halos_by_time_level[0], values, true);
    transport.exchange_halos(surface_.halos_by_time_level[0], values, true);
    return true;
  }
  const uint64_t time_index = step_index - 1;
  if (time_index == warmup_step_count_ + step_count_) {
    print_result(transport, values);
    return false;
  }
  if (time_index == warmup_step_count_) {
    start_time_ = std::chrono::steady_clock::now();
  }
  if (volume_.get_plane_count() > 0) {
    advance_stack(volume_, time_index % 2, values);
    transport.exchange_halos(volume_.halos_by_time_level[1 - time_index % 2], values, substep_count_ == 0);
  }
  for (size_t substep = 0; substep < substep_count_; ++substep) {
    const size_t time_level = (time_index * substep_count_ + substep) % 2;
    advance_stack(surface_, time_level, values);
    for (size_t count = 0; count < sum_count_; ++count) {
      transport.sum_value(values[get_row_index(surface_.first_plane, first_row_)]);
    }
    transport.exchange_halos(surface_.halos_by_time_level[1 - time_level], values,
                             sum_count_ > 0 || substep + 1 == substep_count_);
  }
  return true;
}

// The checksum is a sum of integers, so it does not depend on the order of the additions.
void LayeredModel::print_result(LayeredTransport& transport, const double* values) const {
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time_;
  uint64_t checksum = 0;
  for (size_t plane = 0; plane < get_plane_count(); ++plane) {
    for (size_t index = get_row_index(plane, first_row_); index < get_row_index(plane, end_row_); ++index) {
      checksum += std::bit_cast<uint64_t>(values[index]) % 8191;
    }
  }
  const double result = transport.sum_value(static_cast<double>(checksum));
  if (rank_ == 0) {
    std::printf("result=%.17g steps_per_second=%.6g\n", result, static_cast<double>(step_count_) / duration.count());
    std::fflush(stdout);
  }
}

}  // namespace floe::bench
