#include "patterns.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <stdexcept>
#include <string>

namespace floe::bench {
namespace {

constexpr size_t kPageValueCount = 512;

struct Range {
  size_t begin;
  size_t end;
};

Range get_task_range(const PatternStep& step, size_t count) {
  return {step.task_index * count / step.task_count, (step.task_index + 1) * count / step.task_count};
}

/// Returns one of two time levels of `count` values. A step reads level 0 and writes level 1.
uint64_t* get_level(const PatternStep& step, size_t level, size_t count) {
  return step.values + (step.step_index + level) % 2 * count;
}

uint64_t hash_value(uint64_t value) {
  value = (value + 1) * 0x9e3779b97f4a7c15;
  return value ^ (value >> 29);
}

constexpr size_t kFieldCount = 8;

size_t count_field_values(size_t size, size_t /*task_count*/) { return 2 * kFieldCount * (size + 2) * size * size; }

/// A 7-point stencil on each of several cubes, with a slab for each task.
void advance_fields(const PatternStep& step) {
  const size_t plane = step.size * step.size;
  const size_t field_size = (step.size + 2) * plane;
  const Range slab = get_task_range(step, step.size);
  for (size_t field = 0; field < kFieldCount; ++field) {
    const uint64_t* input = get_level(step, 0, kFieldCount * field_size) + field * field_size;
    uint64_t* output = get_level(step, 1, kFieldCount * field_size) + field * field_size;
    const size_t row = step.size;
    for (size_t i = (slab.begin + 1) * plane; i < (slab.end + 1) * plane; ++i) {
      output[i] = i + input[i] + input[i - 1] + input[i + 1] + input[i - row] + input[i + row] + input[i - plane] +
                  input[i + plane];
    }
  }
}

size_t count_matrix_values(size_t size, size_t /*task_count*/) { return 2 * size * size; }

/// Each task writes its rows from the same columns of the last step's matrix.
void transpose_matrix(const PatternStep& step) {
  constexpr size_t kTileWidth = 8;
  const uint64_t* input = get_level(step, 0, step.size * step.size);
  uint64_t* output = get_level(step, 1, step.size * step.size);
  const Range rows = get_task_range(step, step.size);
  for (size_t tile = 0; tile < step.size; tile += kTileWidth) {
    for (size_t row = rows.begin; row < rows.end; ++row) {
      for (size_t column = tile; column < std::min(tile + kTileWidth, step.size); ++column) {
        output[row * step.size + column] = 3 * input[column * step.size + row] + row;
      }
    }
  }
}

/// A five-point stencil whose bands move by some rows at intervals, as after load balancing.
void advance_moving_bands(const PatternStep& step) {
  constexpr uint64_t kPhaseStepCount = 25;
  const size_t row_count = step.size - 2;
  const size_t shift = hash_value(step.step_index / kPhaseStepCount) % 16;
  const uint64_t* input = get_level(step, 0, step.size * step.size);
  uint64_t* output = get_level(step, 1, step.size * step.size);
  const Range band = get_task_range(step, row_count);
  const size_t width = step.size;
  for (size_t index = band.begin; index < band.end; ++index) {
    const size_t first = ((index + shift) % row_count + 1) * width;
    for (size_t i = first; i < first + width; ++i) {
      output[i] = i + input[i] + input[i - 1] + input[i + 1] + input[i - width] + input[i + width];
    }
  }
}

// Each task has `size` particles, and an inbox of as many values for each time level.
size_t count_particle_values(size_t size, size_t task_count) { return task_count * 3 * size; }

/// Each task moves its particles, and appends a varying number of them to the inbox of a varying task. The receiver
/// clears its inbox, so those pages change their owner in each step.
void move_particles(const PatternStep& step) {
  const auto get_inbox = [&](size_t task_index, uint64_t step_index) {
    return step.values + (3 * (task_index % step.task_count) + 1 + step_index % 2) * step.size;
  };
  uint64_t* particles = step.values + 3 * step.task_index * step.size;
  uint64_t* inbox = get_inbox(step.task_index, step.step_index);
  for (size_t i = 0; i < step.size && inbox[i] != 0; ++i) {
    particles[i] += inbox[i];
    inbox[i] = 0;
  }
  std::transform(particles, particles + step.size, particles, hash_value);
  const size_t distance = hash_value(step.step_index) % 4 == 0 ? step.task_count - 1 : 1;
  const size_t leaving_count = step.size / 64 + particles[0] % (step.size / 64 + 1);
  std::transform(particles, particles + leaving_count, get_inbox(step.task_index + distance, step.step_index + 1),
                 [](uint64_t particle) { return particle | 1; });
}

size_t count_lock_values(size_t size, size_t /*task_count*/) { return kPageValueCount + size; }

/// Each task takes one spin lock several times, and adds to the `size` values that it guards.
void update_under_lock(const PatternStep& step) {
  constexpr int kAcquisitionCount = 4;
  const std::atomic_ref<uint64_t> lock(step.values[0]);
  for (int acquisition = 0; acquisition < kAcquisitionCount; ++acquisition) {
    while (lock.load(std::memory_order_relaxed) != 0 || lock.exchange(1, std::memory_order_acquire) != 0) {
    }
    for (size_t i = 0; i < step.size; ++i) {
      step.values[kPageValueCount + i] += step.task_index + i;
    }
    lock.store(0, std::memory_order_release);
  }
}

constexpr std::array<Pattern, 5> kPatterns{{{"fields", count_field_values, advance_fields},
                                            {"transpose", count_matrix_values, transpose_matrix},
                                            {"moving", count_matrix_values, advance_moving_bands},
                                            {"particles", count_particle_values, move_particles},
                                            {"lock", count_lock_values, update_under_lock}}};

}  // namespace

const Pattern& find_pattern(std::string_view name) {
  const auto* const found = std::ranges::find(kPatterns, name, &Pattern::name);
  if (found == kPatterns.end()) {
    throw std::invalid_argument("no pattern is named " + std::string(name));
  }
  return *found;
}

}  // namespace floe::bench
