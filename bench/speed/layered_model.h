// The communication pattern of a split-explicit ocean model. Each step advances stacks of levels once, and then a few
// surface fields in many substeps. Every level is divided into bands of rows, so a halo has one piece for each level.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace floe::bench {

/// What a rank exchanges with one neighbour. Each piece has `piece_length` values, from an index of the rank's values.
struct LayeredHalo {
  uint32_t rank = 0;
  size_t piece_length = 0;
  std::vector<size_t> sent_indexes;
  std::vector<size_t> received_indexes;
};

class LayeredTransport {
 public:
  virtual ~LayeredTransport() = default;
  /// Makes the received pieces of `halos` readable. With `is_synchronized`, a sum has just been made or the step ends.
  virtual void exchange_halos(std::span<const LayeredHalo> halos, double* values, bool is_synchronized) = 0;
  virtual double sum_value(double value) = 0;
};

class LayeredModel {
 public:
  enum class Layout : uint8_t {
    kSharedArrays,  ///< All ranks use one array, and read their neighbours' rows in place.
    kBlocks,        ///< Each rank has a page-aligned block of one array, with ghost rows.
    kPrivate        ///< Each rank has an array of its own, with ghost rows.
  };

  /// `arguments` are NAME=COUNT for columns, rows, levels, fields, surface_fields, substeps, sums (1: one in each
  /// substep), physics (passes over the second quarter of the rows), warmup and steps. Throws std::invalid_argument.
  LayeredModel(std::span<char* const> arguments, Layout layout, uint32_t rank, uint32_t rank_count);

  size_t get_value_count() const;
  std::vector<uint32_t> list_neighbors() const;
  /// Returns false after the last step, in which rank 0 prints the result and the rate.
  bool run_step(LayeredTransport& transport, double* values, uint64_t step_index);

 private:
  /// Planes that are advanced together, in two time levels.
  struct Stack {
    size_t first_plane = 0;
    size_t field_count = 0;
    size_t level_count = 0;
    std::array<std::vector<LayeredHalo>, 2> halos_by_time_level;

    size_t get_plane_count() const { return field_count * level_count; }
  };

  void parse_arguments(std::span<char* const> arguments);
  void list_halos(Stack& stack) const;
  size_t get_plane_count() const { return 2 * (volume_.get_plane_count() + surface_.get_plane_count()); }
  size_t get_plane_length() const;
  size_t get_block_length() const;
  size_t get_row_index(size_t plane, size_t row) const;
  void initialize_values(double* values) const;
  void apply_physics(std::span<double> values) const;
  void advance_stack(const Stack& stack, size_t time_level, double* values) const;
  void print_result(LayeredTransport& transport, const double* values) const;

  Layout layout_;
  uint32_t rank_;
  uint32_t rank_count_;
  size_t column_count_ = 512;
  size_t row_count_ = 256;
  Stack volume_{.field_count = 10, .level_count = 30};
  Stack surface_{.field_count = 3, .level_count = 1};
  size_t substep_count_ = 50;
  size_t sum_count_ = 0;
  size_t physics_count_ = 0;
  size_t warmup_step_count_ = 10;
  size_t step_count_ = 100;
  size_t first_row_ = 0;
  size_t end_row_ = 0;
  std::chrono::steady_clock::time_point start_time_;
};

}  // namespace floe::bench
