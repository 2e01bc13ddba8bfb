// A job of two tasks on two nodes. Task 0 fills two arrays, and task 1 reads one at random and the other in order.
#include <algorithm>
#include <cstdio>
#include <floe/floe.hpp>
#include <numeric>
#include <random>

namespace {

constexpr size_t kPageWordCount = 4096 / sizeof(uint64_t);
constexpr size_t kArrayWordCount = (size_t{256} << 20) / sizeof(uint64_t);
constexpr size_t kMissCount = 5000;

template <typename Action>
double measure_seconds(Action action) {
  const auto start_time = std::chrono::steady_clock::now();
  action();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

void check_value(uint64_t value, uint64_t expected) {
  if (value != expected) {
    throw std::runtime_error("read " + std::to_string(value) + " instead of " + std::to_string(expected));
  }
}

void measure_first_touch(std::span<uint64_t> words) {
  const double seconds = measure_seconds([&] { std::iota(words.begin(), words.end(), 0); });
  std::printf("first_touch_gb_per_second=%.2f\n", static_cast<double>(words.size_bytes()) / seconds / 1e9);
}

void measure_random_reads(std::span<const uint64_t> words) {
  std::vector<size_t> pages(words.size() / kPageWordCount);
  std::iota(pages.begin(), pages.end(), 0);
  std::ranges::shuffle(pages, std::mt19937(std::random_device()()));
  std::vector<double> latencies;
  for (const size_t page : std::span(pages).first(kMissCount)) {
    const size_t index = page * kPageWordCount;
    latencies.push_back(1e6 * measure_seconds([&] { check_value(words[index], index); }));
  }
  std::ranges::sort(latencies);
  std::printf("miss_p50_us=%.0f miss_p99_us=%.0f\n", latencies[kMissCount / 2], latencies[kMissCount * 99 / 100]);
}

void measure_sequential_read(std::span<const uint64_t> words, uint64_t first_value) {
  const uint64_t expected = words.size() * first_value + words.size() * (words.size() - 1) / 2;
  const double seconds =
      measure_seconds([&] { check_value(std::accumulate(words.begin(), words.end(), uint64_t{0}), expected); });
  std::printf("sequential_read_gb_per_second=%.2f\n", static_cast<double>(words.size_bytes()) / seconds / 1e9);
}

}  // namespace

int main() try {
  const floe::Client client;
  const std::span<uint64_t> words = client.open_region<uint64_t>("memory", 2 * kArrayWordCount);
  client.run_task([&](const floe::Task& task) {
    if (task.get_step_index() == 0 && task.get_index() == 0) {
      measure_first_touch(words);
    } else if (task.get_step_index() == 1 && task.get_index() == 1) {
      measure_random_reads(words.first(kArrayWordCount));
      measure_sequential_read(words.last(kArrayWordCount), kArrayWordCount);
    }
    return task.get_step_index() < 2 ? FLOE_STEP_NEXT : FLOE_STEP_DONE;
  });
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "memory_benchmark: %s\n", exception.what());
  return 1;
}
