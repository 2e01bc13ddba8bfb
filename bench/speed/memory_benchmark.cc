// A job of two tasks on two nodes: memory_benchmark ARRAY_MEBIBYTES [PATTERN...]. For each pattern, task 0 fills an
// array with its indices, and task 1 then accesses it in that pattern and checks every word that it reads.
#include <algorithm>
#include <cstdio>
#include <floe/floe.hpp>
#include <future>
#include <numeric>
#include <random>

namespace {

using Words = std::span<uint64_t>;

constexpr size_t kPageWordCount = 4096 / sizeof(uint64_t);
constexpr size_t kMaxMissCount = 5000;
constexpr size_t kStridePageCount = 5;
constexpr size_t kThreadCount = 4;

template <typename Action>
double measure_seconds(Action action) {
  const auto start_time = std::chrono::steady_clock::now();
  action();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

template <typename Action>
void print_rate(const char* name, size_t word_count, Action action) {
  const double seconds = measure_seconds(action);
  std::printf("%s_gb_per_second=%.3f\n", name, static_cast<double>(word_count * sizeof(uint64_t)) / seconds / 1e9);
}

void check_words(Words words, uint64_t first_value) {
  uint64_t difference = 0;
  for (size_t index = 0; index < words.size(); ++index) {
    difference |= words[index] ^ (first_value + index);
  }
  if (difference != 0) {
    throw std::runtime_error("a wrong value in the words from index " + std::to_string(first_value));
  }
}

void check_range(Words words, size_t first_index, size_t count) {
  check_words(words.subspan(first_index, count), first_index);
}

/// Times `access(index)` for the first word of distinct random pages.
template <typename Access>
void print_latencies(const char* name, Words words, Access access) {
  std::vector<size_t> pages(words.size() / kPageWordCount);
  std::iota(pages.begin(), pages.end(), 0);
  std::ranges::shuffle(pages, std::mt19937(std::random_device()()));
  std::vector<double> latencies;
  for (const size_t page : std::span(pages).first(std::min(kMaxMissCount, pages.size() / 8))) {
    latencies.push_back(1e6 * measure_seconds([&] { access(page * kPageWordCount); }));
  }
  std::ranges::sort(latencies);
  std::printf("%s_p50_us=%.1f %s_p99_us=%.1f\n", name, latencies[latencies.size() / 2], name,
              latencies[latencies.size() * 99 / 100]);
}

void read_at_random(const floe::Client& /*client*/, Words words) {
  print_latencies("miss", words, [&](size_t index) { check_range(words, index, 1); });
}

void write_at_random(const floe::Client& /*client*/, Words words) {
  print_latencies("write_miss", words, [&](size_t index) {
    uint64_t previous = std::atomic_ref(words[index]).exchange(0);
    check_words({&previous, 1}, index);
  });
}

void read_at_random_through_api(const floe::Client& client, Words words) {
  print_latencies("api_miss", words, [&](size_t index) {
    uint64_t value = 0;
    client.read(words.subspan(index, 1), Words(&value, 1));
    check_words({&value, 1}, index);
  });
}

void read_forward(const floe::Client& /*client*/, Words words) {
  print_rate("sequential_read", words.size(), [&] { check_words(words, 0); });
}

void read_backward(const floe::Client& /*client*/, Words words) {
  print_rate("backward_read", words.size(), [&] {
    for (size_t end = words.size(); end > 0; end -= kPageWordCount) {
      check_range(words, end - kPageWordCount, kPageWordCount);
    }
  });
}

void read_with_stride(const floe::Client& /*client*/, Words words) {
  print_rate("strided_read", words.size() / kStridePageCount, [&] {
    for (size_t index = 0; index < words.size(); index += kStridePageCount * kPageWordCount) {
      check_range(words, index, kPageWordCount);
    }
  });
}

void read_with_threads(const floe::Client& /*client*/, Words words) {
  print_rate("threaded_read", words.size(), [&] {
    const size_t count = words.size() / kThreadCount;
    std::vector<std::future<void>> threads;
    for (size_t index = 0; index < words.size(); index += count) {
      threads.push_back(std::async(std::launch::async, check_range, words, index, count));
    }
    std::ranges::for_each(threads, &std::future<void>::get);
  });
}

void read_through_api(const floe::Client& client, Words words) {
  std::vector<uint64_t> copy(words.size());
  print_rate("api_read", words.size(), [&] { client.read(words, Words(copy)); });
  check_words(copy, 0);
}

void write_forward(const floe::Client& /*client*/, Words words) {
  print_rate("sequential_write", words.size(), [&] { std::iota(words.begin(), words.end(), 1); });
  check_words(words, 1);
}

struct Pattern {
  std::string_view name;
  void (*access)(const floe::Client& client, Words words);
};

constexpr std::array<Pattern, 9> kPatterns{{{"miss", read_at_random},
                                            {"write-miss", write_at_random},
                                            {"api-miss", read_at_random_through_api},
                                            {"sequential", read_forward},
                                            {"backward", read_backward},
                                            {"strided", read_with_stride},
                                            {"threaded", read_with_threads},
                                            {"api", read_through_api},
                                            {"write", write_forward}}};

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count < 2) {
    throw std::invalid_argument("usage: memory_benchmark ARRAY_MEBIBYTES [PATTERN...]");
  }
  const size_t array_word_count = (std::stoull(arguments[1]) << 20) / sizeof(uint64_t);
  const std::vector<std::string_view> names(arguments + 2, arguments + argument_count);
  std::vector<Pattern> patterns(kPatterns.begin(), kPatterns.end());
  std::erase_if(patterns, [&](const Pattern& pattern) { return std::ranges::count(names, pattern.name) == 0; });

  const floe::Client client;
  const Words words = client.open_region<uint64_t>("memory", patterns.size() * array_word_count);
  const auto get_array = [&](size_t index) { return words.subspan(index * array_word_count, array_word_count); };
  client.run_task([&](const floe::Task& task) {
    const uint64_t step_index = task.get_step_index();
    if (step_index == 0 && task.get_index() == 0) {
      print_rate("first_touch", words.size(), [&] {
        for (size_t index = 0; index < patterns.size(); ++index) {
          const Words array = get_array(index);
          std::iota(array.begin(), array.end(), 0);
        }
      });
    } else if (step_index > 0 && task.get_index() == 1) {
      patterns[step_index - 1].access(client, get_array(step_index - 1));
    }
    return step_index < patterns.size() ? FLOE_STEP_NEXT : FLOE_STEP_DONE;
  });
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "memory_benchmark: %s\n", exception.what());
  return 1;
}
