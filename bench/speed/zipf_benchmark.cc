// zipf_benchmark api|plain PAGE_COUNT WRITE_FRACTION SOCKET...
//
// One client process for each socket reads and writes pages that it draws from a Zipf distribution, in a closed loop.
// Each page has one counter for each client. A write increments the client's own, and a read checks all of them against
// bounds that the clients keep in ordinary shared memory, so the nodes must run on this machine.
//
// Commands on standard input: "report" prints the figures of the operations that ended since the last report, as
// JSON, and "stop" ends the last client that is still running.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <csignal>
#include <floe/floe.hpp>
#include <iostream>
#include <numeric>
#include <random>

namespace {

constexpr size_t kPageWordCount = 4096 / sizeof(uint64_t);
constexpr double kZipfExponent = 0.99;
constexpr double kBucketsPerDoubling = 8;
/// Up to 2^40 ns.
constexpr size_t kBucketCount = 320;

struct Options {
  bool uses_api = false;
  size_t page_count = 0;
  double write_fraction = 0;
  std::vector<const char*> sockets;
};

/// The range that a counter is in: `completed` has been written or read, and nothing above `started` has been written.
struct Bounds {
  std::atomic<uint64_t> completed;
  std::atomic<uint64_t> started;
};

struct ClientState {
  std::atomic<bool> should_stop;
  std::array<std::atomic<uint64_t>, kBucketCount> latency_histogram;
};

/// Returns zero-filled elements that child processes share.
template <typename T>
std::span<T> map_shared(size_t count) {
  void* address = ::mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    throw std::system_error(errno, std::system_category(), "mmap");
  }
  return {static_cast<T*>(address), count};
}

/// The popular pages are scattered, in the same way for every client.
std::discrete_distribution<size_t> make_page_distribution(size_t page_count) {
  std::vector<double> weights(page_count);
  std::ranges::generate(weights, [rank = 0.0]() mutable { return std::pow(++rank, -kZipfExponent); });
  std::ranges::shuffle(weights, std::mt19937(page_count));
  return {weights.begin(), weights.end()};
}

class LoadClient {
 public:
  LoadClient(const Options& options, size_t index, std::span<Bounds> bounds)
      : options_(options),
        index_(index),
        bounds_(bounds),
        client_(options.sockets[index]),
        words_(client_.open_region<uint64_t>("zipf", options.page_count * kPageWordCount)) {}

  void run(ClientState& state) {
    std::mt19937_64 random(std::random_device{}());
    std::discrete_distribution<size_t> draw_page = make_page_distribution(options_.page_count);
    std::bernoulli_distribution draw_write(options_.write_fraction);
    while (!state.should_stop) {
      const size_t page = draw_page(random);
      const std::span<uint64_t> counters = words_.subspan(page * kPageWordCount, client_count_);
      const std::span<Bounds> bounds = bounds_.subspan(page * client_count_, client_count_);
      const double nanoseconds = draw_write(random) ? write(counters[index_], bounds[index_]) : read(counters, bounds);
      ++state.latency_histogram.at(static_cast<size_t>(kBucketsPerDoubling * std::log2(nanoseconds + 1)));
    }
  }

 private:
  template <typename Action>
  static double measure_nanoseconds(Action action) {
    const auto start_time = std::chrono::steady_clock::now();
    action();
    return std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - start_time).count();
  }

  double write(uint64_t& counter, Bounds& bounds) const {
    const uint64_t value = ++bounds.started;
    const double nanoseconds = measure_nanoseconds([&] {
      options_.uses_api ? client_.write(std::span(&counter, 1), std::span(&value, 1))
                        : std::atomic_ref(counter).store(value);
    });
    bounds.completed = value;
    return nanoseconds;
  }

  double read(std::span<uint64_t> counters, std::span<Bounds> bounds) {
    std::ranges::transform(bounds, minimums_.begin(), [](const Bounds& range) { return range.completed.load(); });
    const double nanoseconds = measure_nanoseconds([&] {
      if (options_.uses_api) {
        client_.read(counters, std::span(values_));
      } else {
        std::ranges::transform(counters, values_.begin(), [](uint64_t& word) { return std::atomic_ref(word).load(); });
      }
    });
    for (size_t writer = 0; writer < client_count_; ++writer) {
      if (values_[writer] < minimums_[writer] || values_[writer] > bounds[writer].started) {
        throw std::runtime_error("read " + std::to_string(values_[writer]) + " from a counter of client " +
                                 std::to_string(writer) + " that had reached " + std::to_string(minimums_[writer]));
      }
      if (values_[writer] > minimums_[writer]) {
        bounds[writer].completed.compare_exchange_strong(minimums_[writer], values_[writer]);
      }
    }
    return nanoseconds;
  }

  const Options& options_;
  const size_t index_;
  const size_t client_count_ = options_.sockets.size();
  const std::span<Bounds> bounds_;
  const floe::Client client_;
  const std::span<uint64_t> words_;
  std::vector<uint64_t> minimums_ = std::vector<uint64_t>(client_count_);
  std::vector<uint64_t> values_ = std::vector<uint64_t>(client_count_);
};

void print_report(std::span<ClientState> clients) {
  std::array<uint64_t, kBucketCount> histogram{};
  std::cout << R"({"operation_counts": [)";
  for (ClientState& client : clients) {
    uint64_t operation_count = 0;
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
      const uint64_t count = client.latency_histogram.at(bucket).exchange(0);
      histogram.at(bucket) += count;
      operation_count += count;
    }
    std::cout << (&client == clients.data() ? "" : ", ") << operation_count;
  }
  std::cout << "]";
  std::partial_sum(histogram.begin(), histogram.end(), histogram.begin());
  for (const auto& [name, fraction] : {std::pair("p50", 0.5), {"p99", 0.99}, {"p99.9", 0.999}, {"max", 1}}) {
    const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(histogram.back())));
    const auto bucket_end = static_cast<double>(std::ranges::lower_bound(histogram, rank) - histogram.begin() + 1);
    std::cout << ", \"" << name << "_us\": " << std::exp2(bucket_end / kBucketsPerDoubling) / 1e3;
  }
  std::cout << "}\n" << std::flush;
}

/// Stops the last of `processes`, and throws if it has failed.
void stop_client(std::vector<pid_t>& processes, std::span<ClientState> clients) {
  clients[processes.size() - 1].should_stop = true;
  int status = 0;
  if (::waitpid(processes.back(), &status, 0) < 0 || status != 0) {
    throw std::runtime_error("client " + std::to_string(processes.size() - 1) + " ended with wait status " +
                             std::to_string(status));
  }
  processes.pop_back();
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count < 5) {
    throw std::invalid_argument("usage: zipf_benchmark api|plain PAGE_COUNT WRITE_FRACTION SOCKET...");
  }
  const Options options{.uses_api = std::string_view(arguments[1]) == "api",
                        .page_count = std::stoull(arguments[2]),
                        .write_fraction = std::stod(arguments[3]),
                        .sockets = {arguments + 4, arguments + argument_count}};
  const std::span<ClientState> clients = map_shared<ClientState>(options.sockets.size());
  const std::span<Bounds> bounds = map_shared<Bounds>(options.page_count * clients.size());
  std::vector<pid_t> processes;
  for (size_t index = 0; index < clients.size(); ++index) {
    if (processes.emplace_back(::fork()) < 0) {
      throw std::system_error(errno, std::system_category(), "fork");
    }
    if (processes.back() == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      LoadClient(options, index, bounds).run(clients[index]);
      return 0;
    }
  }
  for (std::string command; !processes.empty() && std::cin >> command;) {
    command == "stop" ? stop_client(processes, clients) : print_report(clients.first(processes.size()));
  }
  while (!processes.empty()) {
    stop_client(processes, clients);
  }
  return 0;
} catch (const std::exception& exception) {
  std::cerr << "zipf_benchmark: " << exception.what() << "\n";
  return 1;
}
