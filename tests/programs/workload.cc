// floe-workload: the client that end-to-end tests and benchmarks run, as a plain client or as the tasks of a job.
// It prints one JSON object. Exit codes: 0 success, 1 a failed call or check. SIGTERM ends a plain client's loop.
#include <fcntl.h>
#include <floe/floe.h>
#include <sys/mman.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstring>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>
#include <utility>

#include "base/check.h"
#include "write_sequence.h"

namespace floe::workload {
namespace {

using Json = nlohmann::ordered_json;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

struct Options {
  std::string mode;
  std::string region = "workload";
  uint64_t size = 0;
  uint64_t first_page = 0;
  uint64_t page_count = 0;
  uint64_t slice_count = 1;
  uint64_t seed = 1;
  Pattern pattern = Pattern::kSequential;
  bool uses_calls = false;
  int timeout_ms = -1;
  uint64_t count = UINT64_MAX;
  double seconds = 1e9;
  double rate = 0;
  std::string progress_file;
  std::string turn_file;
  uint64_t turn_index = 0;
  uint64_t turn_count = 1;
  uint64_t step_count = 0;
  double step_seconds = 0;
  bool yields = false;
};

struct PageRange {
  uint64_t first;
  uint64_t count;
};

/// A failed call of the C API.
struct CallError {
  floe_status status;
  std::string message;
};

volatile std::sig_atomic_t is_stop_requested = 0;

void require_ok(floe_status status) {
  if (status != FLOE_OK) {
    throw CallError{status, floe_get_last_error()};
  }
}

double get_seconds_since(Clock::time_point start) { return Seconds(Clock::now() - start).count(); }

/// Maps one 64-bit counter that other processes can read, also after this one was killed.
uint64_t* map_counter_file(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  FLOE_CHECK(descriptor >= 0 && ftruncate(descriptor, sizeof(uint64_t)) == 0, "cannot create {}", path);
  void* address = mmap(nullptr, sizeof(uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  FLOE_CHECK(address != MAP_FAILED, "cannot map {}", path);
  close(descriptor);
  return static_cast<uint64_t*>(address);
}

class Workload {
 public:
  explicit Workload(Options options) : options_(std::move(options)) {}

  /// Fills in `report`, and returns whether every call and check succeeded.
  bool run(Json& report) {
    try {
      require_ok(floe_connect(nullptr, &client_));
      require_ok(floe_open_region(client_, options_.region.c_str(), options_.size, &region_));
      report["generation"] = floe_get_generation(client_);
      report["address"] = reinterpret_cast<uintptr_t>(region_.address);
      const Clock::time_point start = Clock::now();
      run_mode(report);
      report["seconds"] = get_seconds_since(start);
    } catch (const CallError& error) {
      report["status"] = error.status;
      report["error"] = error.message;
    }
    report["count"] = operation_count_;
    report["max_latency_seconds"] = max_latency_seconds_;
    report["stall_histogram"] = stall_count_by_milliseconds_;
    return !report.contains("error") && report.value("bad_page_count", 0) == 0;
  }

 private:
  void run_mode(Json& report) {
    if (options_.step_count > 0) {
      if (const floe_status status = floe_run_task(client_, &run_step, this); status != FLOE_STOPPED) {
        require_ok(status);
      }
    } else if (options_.mode == "fill") {
      fill_range(get_slice(0, 1));
    } else if (options_.mode == "verify") {
      verify_slices(report);
    } else if (options_.mode == "read-counter") {
      report["value"] = read_page(options_.first_page)[0];
    } else if (options_.mode == "checkpoint") {
      uint64_t cut = 0;
      require_ok(floe_checkpoint(client_, &cut));
      report["cut"] = cut;
    } else if (options_.mode == "delete") {
      require_ok(floe_delete_region(client_, options_.region.c_str()));
    } else if (options_.mode != "open") {
      run_operations(get_slice(0, 1), 0);
    }
  }

  static floe_step_result run_step(const floe_task* task, void* user_data) {
    auto& self = *static_cast<Workload*>(user_data);
    try {
      return self.run_step(*task);
    } catch (const CallError& error) {
      std::cerr << error.message << '\n';
      return FLOE_STEP_FAILED;
    }
  }

  floe_step_result run_step(const floe_task& task) {
    // The delay precedes every write, so that a step that yields has no progress to save.
    for (const Clock::time_point start = Clock::now(); get_seconds_since(start) < options_.step_seconds;) {
      if (options_.yields && floe_should_yield(&task) != 0) {
        return FLOE_STEP_YIELD;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    const PageRange slice = get_slice(task.task_index, task.task_count);
    if (options_.mode == "fill") {
      fill_range(slice);
    } else {
      run_operations(slice, task.step_index * options_.count);
    }
    return task.step_index + 1 < options_.step_count ? FLOE_STEP_NEXT : FLOE_STEP_DONE;
  }

  PageRange get_slice(uint64_t index, uint64_t slice_count) const {
    const uint64_t total =
        options_.page_count > 0 ? options_.page_count : region_.size / kPageBytes - options_.first_page;
    const uint64_t begin = total * index / slice_count;
    return {options_.first_page + begin, total * (index + 1) / slice_count - begin};
  }

  uint64_t* get_address(uint64_t page_index) const {
    return static_cast<uint64_t*>(region_.address) + page_index * kPageWordCount;
  }

  Page read_page(uint64_t page_index) const {
    Page page;
    if (options_.uses_calls) {
      require_ok(floe_read(client_, get_address(page_index), page.data(), kPageBytes, options_.timeout_ms));
    } else {
      std::memcpy(page.data(), get_address(page_index), kPageBytes);
    }
    return page;
  }

  void write_page(uint64_t page_index, uint64_t version) const {
    const Page page = make_page(options_.seed, page_index, version);
    if (options_.uses_calls) {
      require_ok(floe_write(client_, get_address(page_index), page.data(), kPageBytes, options_.timeout_ms));
      return;
    }
    volatile uint64_t* destination = get_address(page_index);  // Ascending stores: a cut splits a page at one word.
    for (uint64_t i = 0; i < kPageWordCount; ++i) {
      destination[i] = page[i];
    }
  }

  void fill_range(PageRange range) {
    for (uint64_t i = 0; i < range.count; ++i, ++operation_count_) {
      write_page(range.first + i, 0);
    }
  }

  /// Runs the writes or increments that follow `last_version`, until a limit of the options or SIGTERM.
  void run_operations(PageRange range, uint64_t last_version) {
    const WriteSequence sequence(options_.pattern, options_.seed, range.first, range.count);
    const bool is_increment = options_.mode == "increment";
    const Clock::time_point start = Clock::now();
    for (uint64_t i = 1; i <= options_.count && is_stop_requested == 0; ++i) {
      if (options_.rate > 0) {
        std::this_thread::sleep_until(start + Seconds(static_cast<double>(i) / options_.rate));
      }
      if (!wait_for_turn()) {
        break;
      }
      const double start_seconds = get_seconds_since(start);
      if (start_seconds >= options_.seconds) {
        break;
      }
      if (is_increment) {
        std::atomic_ref(*get_address(options_.first_page)).fetch_add(1);
      } else {
        write_page(sequence.get_page_index(last_version + i), last_version + i);
      }
      std::atomic_ref(*progress_).store(++operation_count_);
      if (turn_ != nullptr) {
        std::atomic_ref(*turn_).fetch_add(1);
      }
      record_latency(get_seconds_since(start) - start_seconds);
    }
  }

  void record_latency(double seconds) {
    max_latency_seconds_ = std::max(max_latency_seconds_, seconds);
    if (const auto milliseconds = static_cast<uint64_t>(seconds * 1000); milliseconds > 0) {
      ++stall_count_by_milliseconds_[milliseconds];
    }
  }

  /// Returns false if SIGTERM comes first.
  bool wait_for_turn() const {
    while (turn_ != nullptr && std::atomic_ref(*turn_).load() % options_.turn_count != options_.turn_index) {
      if (is_stop_requested != 0) {
        return false;
      }
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
    return true;
  }

  /// Checks that each slice is the state after a prefix of its write sequence, and reports the prefix lengths.
  void verify_slices(Json& report) const {
    report["versions"] = Json::array();
    for (const char* key : {"filled_page_count", "zero_page_count", "torn_page_count", "bad_page_count"}) {
      report[key] = 0;
    }
    for (uint64_t i = 0; i < options_.slice_count; ++i) {
      verify_slice(get_slice(i, options_.slice_count), report);
    }
  }

  void verify_slice(PageRange range, Json& report) const {
    const auto count_page = [&report](const char* key) { report[key] = report[key].get<uint64_t>() + 1; };
    std::vector<uint64_t> versions(range.count);
    std::vector<uint64_t> mismatches;
    for (uint64_t i = 0; i < range.count; ++i) {
      const Page page = read_page(range.first + i);
      versions[i] = page[0];
      if (page == Page{}) {
        count_page("zero_page_count");
      } else if (page != make_page(options_.seed, range.first + i, page[0])) {
        mismatches.push_back(i);
      } else if (page[0] == 0) {
        count_page("filled_page_count");
      }
    }
    const uint64_t last_version = std::min(std::ranges::max(versions), kMaxVersion);
    const WriteSequence sequence(options_.pattern, options_.seed, range.first, range.count);
    std::vector<uint64_t> expected_versions(range.count);
    uint64_t overwritten_version = 0;
    for (uint64_t version = 1; version <= last_version; ++version) {
      overwritten_version = std::exchange(expected_versions[sequence.get_page_index(version) - range.first], version);
    }
    for (const uint64_t i : mismatches) {
      const bool is_last_write = last_version > 0 && versions[i] == last_version;
      count_page(is_last_write && is_torn(range.first + i, overwritten_version) ? "torn_page_count" : "bad_page_count");
    }
    for (uint64_t i = 0; i < range.count; ++i) {
      if (versions[i] != expected_versions[i]) {
        count_page("bad_page_count");
      }
    }
    report["versions"].push_back(last_version);
  }

  /// Whether the page holds the first words of its version, and then those of `old_version` or of a zero page.
  bool is_torn(uint64_t page_index, uint64_t old_version) const {
    const Page page = read_page(page_index);
    const auto split = std::ranges::mismatch(page, make_page(options_.seed, page_index, page[0])).in1;
    const auto has_suffix_of = [&](const Page& old) {
      return std::equal(split, page.end(), old.begin() + (split - page.begin()));
    };
    return has_suffix_of(make_page(options_.seed, page_index, old_version)) || (old_version == 0 && has_suffix_of({}));
  }

  static constexpr uint64_t kMaxVersion = uint64_t{1} << 30;  ///< Bounds the replay for a corrupt version word.

  Options options_;
  floe_client* client_ = nullptr;
  floe_region region_{};
  uint64_t operation_count_ = 0;
  double max_latency_seconds_ = 0;
  std::map<uint64_t, uint64_t> stall_count_by_milliseconds_;
  uint64_t* progress_ = options_.progress_file.empty() ? &operation_count_ : map_counter_file(options_.progress_file);
  uint64_t* turn_ = options_.turn_file.empty() ? nullptr : map_counter_file(options_.turn_file);
};

void add_options(CLI::App& app, Options& options) {
  const std::map<std::string, Pattern> patterns = {
      {"sequential", Pattern::kSequential}, {"uniform", Pattern::kUniform}, {"zipf", Pattern::kZipf}};
  app.add_option("mode", options.mode,
                 "fill: write version 0 of each page. dirty: write versions 1, 2, ... to the pages that --pattern "
                 "selects. verify: check that the pages are exactly the state after a prefix of those writes. "
                 "increment, read-counter: the first word of --first-page. open, delete, checkpoint: that one call")
      ->required()
      ->check(CLI::IsMember({"fill", "dirty", "verify", "increment", "read-counter", "open", "delete", "checkpoint"}));
  app.add_option("--region", options.region, "The region's name");
  app.add_option("--size", options.size, "Creates the region with this size")->transform(CLI::AsSizeValue(true));
  app.add_option("--first-page", options.first_page, "The start of the range");
  app.add_option("--page-count", options.page_count, "The length of the range (default: to the region's end)");
  app.add_option("--slices", options.slice_count, "verify: the task count of the job that wrote the range");
  app.add_option("--seed", options.seed, "Selects the contents and the write sequence");
  app.add_option("--pattern", options.pattern, "The choice of pages")->transform(CLI::CheckedTransformer(patterns));
  app.add_flag("--calls", options.uses_calls, "Use floe_read and floe_write instead of loads and stores");
  app.add_option("--timeout-ms", options.timeout_ms, "The timeout of each such call");
  app.add_option("--count", options.count, "The number of writes or increments; in a job, per task and step");
  app.add_option("--seconds", options.seconds, "Stop writing or incrementing after this duration");
  app.add_option("--rate", options.rate, "The maximum number of writes or increments per second");
  app.add_option("--progress-file", options.progress_file, "Holds the number of acknowledged operations, as a uint64");
  app.add_option("--turn-file", options.turn_file, "Orders the writes of several processes outside the space");
  app.add_option("--turn-index", options.turn_index, "This process's position in that round-robin order");
  app.add_option("--turn-count", options.turn_count, "The number of processes in it");
  app.add_option("--steps", options.step_count, "Run as a task for this many steps, on its slice of the range");
  app.add_option("--step-seconds", options.step_seconds, "The delay at the start of each step");
  app.add_flag("--yields", options.yields, "Poll floe_should_yield during that delay");
}

}  // namespace
}  // namespace floe::workload

int main(int argument_count, char** arguments) {
  using namespace floe::workload;
  CLI::App app("A self-checking workload for Floe's tests and benchmarks");
  Options options;
  add_options(app, options);
  CLI11_PARSE(app, argument_count, arguments);
  if (options.step_count == 0) {
    std::signal(SIGTERM, [](int) { is_stop_requested = 1; });
  }
  Json report = Json::object();
  const bool is_ok = Workload(options).run(report);
  std::cout << report << '\n';
  return is_ok ? 0 : 1;
}
