// Runs the solvers and floe-ocean's model over plain TCP, with a thread for each rank. Start one on each machine:
//
//   tcp_peer --hosts a,b,c --host-index 1 --ranks-per-host 2 jacobi 4096 1000
#include <CLI/CLI.hpp>
#include <cstdio>
#include <cstdlib>
#include <thread>

#include "ocean_peer.h"
#include "tcp_communicator.h"

namespace floe::bench {
namespace {

void run_rank(const TcpLayout& layout, uint32_t rank, bool is_polling, std::span<char*> arguments) try {
  TcpCommunicator communicator(layout, rank, is_polling);
  if (arguments.front() == std::string_view("ocean")) {
    run_ocean(communicator, arguments.subspan(1));
  } else {
    run_solver(communicator, arguments);
  }
} catch (const std::exception& exception) {
  std::fprintf(stderr, "tcp_peer: rank %u: %s\n", rank, exception.what());
  std::_Exit(1);  // The other threads may be waiting for this one.
}

int run_program(std::span<char*> arguments) {
  CLI::App app("One machine's ranks of a benchmark over plain TCP. Rank 0 prints the result.", "tcp_peer");
  TcpLayout layout;
  uint32_t host_index = 0;
  bool is_polling = false;
  std::vector<std::string> benchmark;
  app.add_option("--hosts", layout.hosts, "All machines, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  app.add_option("--host-index", host_index, "This machine's index in --hosts")->required();
  app.add_option("--ranks-per-host", layout.ranks_per_host)->check(CLI::Range(1, 1024))->capture_default_str();
  app.add_option("--first-port", layout.first_port, "Rank R listens on this port + R")->capture_default_str();
  app.add_flag("--poll", is_polling, "Spin while waiting for a halo, which needs a core for each rank");
  app.add_option("benchmark", benchmark,
                 "jacobi|cg SIZE ITERATION_COUNT, or ocean RELIEF WINDS STEP_COUNT [REFINEMENT]")
      ->required();
  app.positionals_at_end();
  CLI11_PARSE(app, static_cast<int>(arguments.size()), arguments.data());
  if (host_index >= layout.hosts.size()) {
    return app.exit(CLI::ValidationError("--host-index", "must be less than the number of --hosts"));
  }
  std::vector<std::jthread> threads;
  threads.reserve(layout.ranks_per_host);
  for (uint32_t index = 0; index < layout.ranks_per_host; ++index) {
    threads.emplace_back(run_rank, layout, host_index * layout.ranks_per_host + index, is_polling,
                         arguments.last(benchmark.size()));
  }
  return 0;
}

}  // namespace
}  // namespace floe::bench

int main(int argc, char** argv) { return floe::bench::run_program(std::span(argv, argc)); }
