#include "mpi/helper_programs.h"

#include <absl/strings/numbers.h>
#include <sys/prctl.h>

#include <csignal>

#include "client/tasks/task_runner.h"
#include "client/tasks/termination_filter.h"
#include "mpi/agent.h"
#include "mpi/output_filters.h"
#include "wire/task_protocol.h"

namespace floe::mpi {
namespace {

/// `arguments` are as described at kRankAgentName.
int run_agent(std::span<char*> arguments) {
  constexpr size_t kOptionCount = 7;
  AgentOptions options;
  if (arguments.size() <= kOptionCount || !absl::SimpleAtoi(arguments[2], &options.state_size) ||
      !absl::SimpleAtoi(arguments[3], &options.save_signal) ||
      !absl::SimpleAtob(arguments[5], &options.replaces_processes)) {
    fmt::print(stderr, "floe: only a node starts {}\n", kRankAgentName);
    return EXIT_FAILURE;
  }
  options.launcher = arguments[1];
  options.save_check = arguments[4];
  options.program = arguments[6];
  options.arguments.assign(arguments.begin() + kOptionCount, arguments.end());
  ::prctl(PR_SET_NAME, kRankAgentName);
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);  // So that `kill_descendants` finds orphans.
  install_initial_termination_filter();
  if (options.save_signal == SIGTERM || options.save_signal == SIGHUP) {
    ::unsetenv(kExitMarkerVariable);  // In the rank, the handler of libfloe would pass for that of the model.
  }
  disable_task_polling();

  floe_client* client = nullptr;
  uint32_t rank = 0;
  uint32_t rank_count = 0;
  floe_status status = floe_connect(nullptr, &client);
  if (status == FLOE_OK) {
    status = floe_get_task_identity(client, &rank, &rank_count);
  }
  static Agent* agent = nullptr;  // Never destroyed, since its thread may be waiting for a page.
  if (status == FLOE_OK) {
    agent = new Agent(client, rank, rank_count, std::move(options));
    floe_set_cut_callback(
        client, [](const floe_task* /*task*/, void* /*data*/) { agent->handle_stop(); }, nullptr);
    status = floe_run_task(
        client, [](const floe_task* task, void* /*data*/) { return agent->run_step(*task); }, nullptr);
  }
  if (status == FLOE_STOPPED) {
    kill_all_but_filters(agent != nullptr ? agent->get_closed_pipes() : PipeNames());  // The node waits for those.
  } else if (status != FLOE_OK) {
    fmt::print(stderr, "floe: {}\n", floe_get_last_error());
    kill_descendants();
  }
  return status == FLOE_OK || status == FLOE_STOPPED ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace

std::optional<int> run_helper_program(std::span<char*> arguments) {
  const std::string name = arguments.empty() ? "" : std::filesystem::path(arguments.front()).filename();
  if (name == kRankAgentName) {
    return run_agent(arguments);
  }
  if (name == kProxyName) {
    return run_proxy(arguments);
  }
  return name == kShellName ? std::optional(run_shell(arguments)) : std::nullopt;
}

}  // namespace floe::mpi
