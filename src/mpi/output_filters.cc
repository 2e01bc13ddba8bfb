#include "mpi/output_filters.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/file_descriptor.h"
#include "ipc/process_tree.h"
#include "ipc/rank_control.h"
#include "mpi/preload.h"
#include "mpi/process_files.h"

namespace floe::mpi {
namespace {

constexpr Duration kFilterPollInterval = 1ms;

/// mpirun and its helpers, which have pipes too, get no RankControl.
bool is_of_rank(pid_t process_id) {
  return absl::StrContains(read_process_file(process_id, "environ"), ipc::kRankControlVariable);
}

bool is_model(pid_t process_id) {
  const std::string maps = read_process_file(process_id, "maps");
  return absl::StrContains(maps, "/libmpi") || absl::StrContains(maps, "/libfloe.so");
}

/// Sorts `process_id` and its descendants into `filters` and `others`. Returns whether the model is among them.
bool classify_processes(pid_t process_id, bool is_below_model, const PipeNames& closed_pipes,
                        std::vector<pid_t>& filters, std::vector<pid_t>& others) {
  const bool is_model_or_below = is_below_model || is_model(process_id);
  bool has_model = is_model_or_below;
  ipc::visit_children(process_id, [&](pid_t child_id) {
    has_model |= classify_processes(child_id, is_model_or_below, closed_pipes, filters, others);
  });
  const std::string input = read_process_link(process_id, "fd/0");
  const bool is_filter =
      !has_model && input.starts_with("pipe:") && !closed_pipes.contains(input) && is_of_rank(process_id);
  (is_filter ? filters : others).push_back(process_id);
  return has_model;
}

/// Each list has children before their parents.
std::pair<std::vector<pid_t>, std::vector<pid_t>> list_filters_and_others(const PipeNames& closed_pipes) {
  std::pair<std::vector<pid_t>, std::vector<pid_t>> lists;
  ipc::visit_children(::getpid(), [&](pid_t child_id) {
    classify_processes(child_id, false, closed_pipes, lists.first, lists.second);
  });
  return lists;
}

bool is_filter_idle(pid_t process_id) {
  const SystemCall call = read_system_call(process_id);
  return ((call.number == SYS_read || call.number == SYS_splice) && call.first_argument == STDIN_FILENO) ||
         call.number == SYS_wait4;
}

bool is_filter_unbuffered(pid_t process_id) {
  const std::filesystem::path program = read_process_link(process_id, "exe");
  return program.filename() == "cat" || program.filename() == "tee" || is_shell_program(program) ||
         (std::ranges::count(kLineFilterNames, program.filename().native()) > 0 &&
          absl::StrContains(read_process_file(process_id, "maps"), "/libfloe.preload.so"));
}

}  // namespace

PipeNames list_closed_pipes() {
  PipeNames closed_pipes;
  auto [processes, others] = list_filters_and_others({});
  processes.insert(processes.end(), others.begin(), others.end());  // A child of the model may outlive it.
  for (const pid_t process_id : processes) {
    if (!read_process_link(process_id, "fd/0").native().starts_with("pipe:")) {
      continue;
    }
    const FileDescriptor input(
        ::open(fmt::format("/proc/{}/fd/0", process_id).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (pollfd request{.fd = input.get()}; ::poll(&request, 1, 0) > 0 && (request.revents & POLLHUP) != 0) {
      closed_pipes.insert(read_process_link(::getpid(), fmt::format("fd/{}", input.get())));
    }
  }
  return closed_pipes;
}

FilterState wait_for_idle_filters(const PipeNames& closed_pipes, Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  std::vector<pid_t> filters = list_filters_and_others(closed_pipes).first;
  // During one pass a line may move to a filter that has been examined, and in each further pass to the next.
  for (size_t idle_pass_count = 0; idle_pass_count < filters.size() && std::chrono::steady_clock::now() < deadline;
       filters = list_filters_and_others(closed_pipes).first) {
    idle_pass_count = std::ranges::all_of(filters, is_filter_idle) ? idle_pass_count + 1 : 0;
    std::this_thread::sleep_for(kFilterPollInterval);
  }
  FilterState state;
  for (const pid_t process_id : filters) {
    if (is_filter_idle(process_id) && is_filter_unbuffered(process_id)) {
      std::ranges::move(list_open_paths(process_id), std::back_inserter(state.flushed_paths));
    } else {
      state.has_unflushed_filter = true;
    }
  }
  return state;
}

void kill_all_but_filters(const PipeNames& closed_pipes) {
  ipc::signal_descendants(::getpid(), SIGSTOP);  // So that none reports the end of another.
  const auto [filters, others] = list_filters_and_others(closed_pipes);
  for (const pid_t process_id : filters) {  // First, since the kernel hangs up a stopped group that is orphaned.
    ::kill(process_id, SIGCONT);
  }
  for (const pid_t process_id : others) {
    ::kill(process_id, SIGKILL);
  }
}

bool wait_for_filter_exits(const PipeNames& closed_pipes, Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (!list_filters_and_others(closed_pipes).first.empty()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(kFilterPollInterval);
  }
  return true;
}

}  // namespace floe::mpi
