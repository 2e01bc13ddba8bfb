// A plain client that accesses one region under Zipf load and logs every operation. It connects again after a restore
// or the death of its node, and runs until it is killed.
//
// The region is an array of registers, and every write stores a tag that is unique in the whole history. Register
// `page * kSlotCount + slot` is for slot 0 the page's block, which floe_read and floe_write access, and otherwise a
// word at the end of the page, which loads, stores and exchanges access. On even pages the block fills the page.

#include <floe/floe.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <csetjmp>
#include <csignal>
#include <random>
#include <thread>
#include <vector>

#include "operation_log.h"

namespace campaign {
namespace {

constexpr uint32_t kWordsPerPage = 512;
constexpr uint32_t kSlotCount = 4;
constexpr int kSequenceBits = 40;
constexpr int kBurstLength = 16;
constexpr int kScanTimeoutMs = 2000;
constexpr double kZipfExponent = 0.99;

struct Options {
  std::string log_path;
  std::string region_name;
  std::string read_only_path;
  std::string access = "mixed";
  uint64_t recorder_id = 1;
  uint64_t seed = 1;
  uint32_t page_count = 256;
  uint16_t node = 0;
  double operation_rate = 1000;
  double checkpoint_rate = 0;
  bool is_scan_only = false;
};

sigjmp_buf bus_error_target;
volatile sig_atomic_t is_accessing = 0;

void handle_bus_error(int /*signal_number*/) {
  if (is_accessing == 0) {
    abort();
  }
  is_accessing = 0;
  siglongjmp(bus_error_target, 1);
}

uint8_t access_word(uint64_t* word, Operation& operation) {
  if (sigsetjmp(bus_error_target, 0) != 0) {
    return kStatusBusError;
  }
  is_accessing = 1;
  __atomic_signal_fence(__ATOMIC_SEQ_CST);
  if (operation.kind == Kind::kLoad) {
    operation.observed = __atomic_load_n(word, __ATOMIC_RELAXED);
  } else if (operation.kind == Kind::kStore) {
    __atomic_store_n(word, operation.written, __ATOMIC_RELAXED);
  } else {
    operation.observed = __atomic_exchange_n(word, operation.written, __ATOMIC_SEQ_CST);
  }
  __atomic_thread_fence(__ATOMIC_SEQ_CST);  // A store leaves the store buffer before its end time is read.
  is_accessing = 0;
  return FLOE_OK;
}

bool has_words(uint32_t page) { return page % 2 == 1; }

// Word 0 is the tag, and tag 0 gives a zero block. The other words identify the tag, the page and their own index.
std::vector<uint64_t> make_block(uint64_t tag, uint32_t page) {
  std::vector<uint64_t> block(has_words(page) ? kWordsPerPage - kSlotCount : kWordsPerPage);
  for (uint64_t index = 0; index < block.size(); ++index) {
    block[index] = tag * (2 * index * (page + 1) + 1);
  }
  return block;
}

std::discrete_distribution<uint32_t> make_zipf_distribution(uint32_t page_count) {
  std::vector<double> weights(page_count);
  for (uint32_t rank = 0; rank < page_count; ++rank) {
    weights[rank] = std::pow(rank + 1, -kZipfExponent);
  }
  std::shuffle(weights.begin(), weights.end(), std::mt19937_64(page_count));  // The same hot pages in every recorder.
  return {weights.begin(), weights.end()};
}

class Recorder {
 public:
  explicit Recorder(const Options& options)
      : options_(options),
        log_(options.log_path),
        random_(options.seed << 24 ^ options.recorder_id),
        page_distribution_(make_zipf_distribution(options.page_count)),
        last_tag_(options.recorder_id << kSequenceBits) {}

  // Connects and runs until the connection ends. Returns whether the initial scan read every register.
  bool run_connection() {
    if (floe_connect(nullptr, &client_) != FLOE_OK) {
      return false;
    }
    floe_region region{};
    const size_t size = size_t{options_.page_count} * kWordsPerPage * sizeof(uint64_t);
    is_connected_ = floe_open_region(client_, options_.region_name.c_str(), size, &region) == FLOE_OK;
    words_ = static_cast<uint64_t*>(region.address);
    const bool is_scan_complete = is_connected_ && scan_registers();
    while (is_connected_ && !options_.is_scan_only) {
      run_burst();
    }
    floe_disconnect(client_);
    return is_scan_complete;
  }

 private:
  // Every recorder scans before it writes, so the first scan of a generation observes the whole restored state.
  bool scan_registers() {
    for (uint32_t page = 0; page < options_.page_count; ++page) {
      bool is_readable = run_operation(Kind::kRead, page, 0, kScanTimeoutMs);
      for (uint32_t slot = 1; is_readable && has_words(page) && slot < kSlotCount; ++slot) {
        is_readable = run_operation(Kind::kLoad, page, slot, -1);
      }
      if (!is_readable) {
        return false;
      }
    }
    return true;
  }

  void run_burst() {
    const double burst_seconds = kBurstLength / options_.operation_rate;
    const bool may_write = access(options_.read_only_path.c_str(), F_OK) != 0;
    for (int count = 0; count < kBurstLength && is_connected_; ++count) {
      run_random_operation(may_write && draw_boolean(0.4));
    }
    if (may_write && is_connected_ && draw_boolean(std::min(1.0, options_.checkpoint_rate * burst_seconds))) {
      run_operation(Kind::kCheckpoint, 0, 0, -1);
    }
    std::this_thread::sleep_for(std::chrono::duration<double>(burst_seconds));
  }

  void run_random_operation(bool is_write) {
    const uint32_t page = page_distribution_(random_);
    if (options_.access == "api" || (options_.access == "mixed" && draw_boolean(0.5))) {
      // The short timeouts expire while a transfer is in flight.
      constexpr std::array kTimeoutsMs = {0, 1, 5, 50, 500, 500, 500, 500};
      run_operation(is_write ? Kind::kWrite : Kind::kRead, page, 0, kTimeoutsMs[random_() % kTimeoutsMs.size()]);
      return;
    }
    const Kind write_kind = draw_boolean(0.5) ? Kind::kStore : Kind::kExchange;
    run_operation(is_write ? write_kind : Kind::kLoad, page | 1, 1 + random_() % (kSlotCount - 1), -1);
  }

  // Returns whether the operation succeeded.
  bool run_operation(Kind kind, uint32_t page, uint32_t slot, int timeout_ms) {
    const bool is_write = kind == Kind::kWrite || kind == Kind::kStore || kind == Kind::kExchange;
    Operation operation{.written = is_write ? ++last_tag_ : 0,
                        .generation = floe_get_generation(client_),
                        .key = page * kSlotCount + slot,
                        .timeout_ms = timeout_ms,
                        .node = options_.node,
                        .kind = kind};
    uint64_t* const page_words = words_ + size_t{page} * kWordsPerPage;
    log_.begin_operation(operation);
    if (kind == Kind::kCheckpoint) {
      operation.status = floe_checkpoint(client_, &operation.observed);
    } else if (slot == 0) {
      operation.status = access_block(page_words, page, operation);
    } else {
      operation.status = access_word(page_words + kWordsPerPage - slot, operation);
    }
    log_.end_operation(operation);
    is_connected_ =
        operation.status == FLOE_OK || operation.status == FLOE_UNAVAILABLE || operation.status == FLOE_OUTCOME_UNKNOWN;
    return operation.status == FLOE_OK;
  }

  uint8_t access_block(uint64_t* address, uint32_t page, Operation& operation) {
    std::vector<uint64_t> block = make_block(operation.written, page);
    const size_t size = block.size() * sizeof(uint64_t);
    if (operation.kind == Kind::kWrite) {
      return floe_write(client_, address, block.data(), size, operation.timeout_ms);
    }
    const floe_status status = floe_read(client_, address, block.data(), size, operation.timeout_ms);
    if (status != FLOE_OK) {
      return status;
    }
    operation.observed = block[0];
    return block == make_block(block[0], page) ? uint8_t{FLOE_OK} : kStatusTornBlock;
  }

  bool draw_boolean(double probability) { return std::bernoulli_distribution(probability)(random_); }

  const Options options_;
  OperationLog log_;
  std::mt19937_64 random_;
  std::discrete_distribution<uint32_t> page_distribution_;
  uint64_t last_tag_;
  floe_client* client_ = nullptr;
  uint64_t* words_ = nullptr;
  bool is_connected_ = false;
};

}  // namespace
}  // namespace campaign

int main(int argument_count, char** arguments) {
  campaign::Options options;
  CLI::App app("Accesses a region through $FLOE_SOCKET and logs every operation");
  app.add_option("--log", options.log_path, "The operation log")->required();
  app.add_option("--region", options.region_name, "The region, which is created if it is absent")->required();
  app.add_option("--id", options.recorder_id, "Unique in the history")->required()->check(CLI::Range(1, 1 << 22));
  app.add_option("--node", options.node, "The node id to log");
  app.add_option("--pages", options.page_count, "The region's page count, which must be even");
  app.add_option("--seed", options.seed);
  app.add_option("--access", options.access)->check(CLI::IsMember({"api", "plain", "mixed"}));
  app.add_option("--rate", options.operation_rate, "The limit on operations a second")->check(CLI::PositiveNumber);
  app.add_option("--checkpoint-rate", options.checkpoint_rate, "The mean number of floe_checkpoint calls a second");
  app.add_option("--read-only-if", options.read_only_path, "Write nothing while this file exists");
  app.add_flag("--scan-only", options.is_scan_only, "Read every register once; exit with 1 if one is unavailable");
  CLI11_PARSE(app, argument_count, arguments);

  struct sigaction action {};
  action.sa_handler = campaign::handle_bus_error;
  action.sa_flags = SA_NODEFER;  // The handler never returns, so SIGBUS would otherwise stay blocked.
  sigaction(SIGBUS, &action, nullptr);

  campaign::Recorder recorder(options);
  while (true) {
    const bool is_scan_complete = recorder.run_connection();
    if (options.is_scan_only) {
      return is_scan_complete ? 0 : 1;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}
