// A job that checks its memory in every step, and runs until it is cancelled. Each task has a band of pages that it
// rewrites in every step, and one that it writes once and then only reads. The tasks form a ring, in which each also
// checks a word that the next one wrote in the previous step.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <ctime>
#include <floe/floe.hpp>

#include "base/pages.h"

namespace {

constexpr size_t kWordsPerPage = floe::kPageSize / sizeof(uint64_t);

struct Options {
  std::string region = "bands";
  size_t page_count = 256;
  clock_t cpu_microseconds = 0;
  uint32_t heavy_task_count = 0;
  bool prints_times = false;
};

void check_word(uint64_t actual, uint64_t expected) {
  if (actual != expected) {
    throw std::runtime_error(fmt::format("read {}, but expected {}", actual, expected));
  }
}

void update_bands(const Options& options, const floe::Task& task, std::span<uint64_t> words) {
  const uint64_t step_index = task.get_step_index();
  const size_t array_page_count = options.page_count * task.get_count();
  const size_t first_page = options.page_count * task.get_index();
  for (size_t page = first_page; page < first_page + options.page_count; ++page) {
    uint64_t& constant = words[(array_page_count + page) * kWordsPerPage];
    if (step_index == 0) {
      constant = ~page;
    } else {
      check_word(constant, ~page);
      check_word(words[page * kWordsPerPage + step_index % 2], page + step_index);
    }
    words[page * kWordsPerPage + (step_index + 1) % 2] = page + step_index + 1;
  }
  const size_t next_page = (first_page + options.page_count) % array_page_count;
  if (step_index > 0) {
    check_word(words[next_page * kWordsPerPage + step_index % 2], next_page + step_index);
  }
}

void run_bands(const Options& options) {
  const floe::Client client;
  std::span<uint64_t> words;
  client.run_task([&](const floe::Task& task) {
    if (words.empty()) {
      words = client.open_region<uint64_t>(options.region, 2 * options.page_count * task.get_count() * kWordsPerPage);
    }
    if (options.prints_times && task.get_index() == 0) {
      fmt::print("{}\n", std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count());
    }
    update_bands(options, task, words);
    const clock_t end_time =
        std::clock() + options.cpu_microseconds * (task.get_index() < options.heavy_task_count ? 8 : 1);
    while (std::clock() < end_time) {
    }
    return FLOE_STEP_NEXT;
  });
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("A job with uneven work that checks its memory in every step");
  app.add_option("--region", options.region, "The region's name");
  app.add_option("--pages", options.page_count, "The pages of each of a task's two bands");
  app.add_option("--cpu-microseconds", options.cpu_microseconds, "The CPU time that a task adds to each step");
  app.add_option("--heavy-tasks", options.heavy_task_count, "The first tasks that add 8 times as much");
  app.add_flag("--print-times", options.prints_times, "Task 0 prints CLOCK_MONOTONIC in each step");
  CLI11_PARSE(app, argc, argv);
  run_bands(options);
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "floe-bands: %s\n", exception.what());
  return 1;
}
