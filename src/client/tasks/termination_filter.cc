#include "client/tasks/termination_filter.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdlib>

#include "client/files/output_filters.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

/// The node has this long to handle its own copy of the signal.
constexpr int kPollCount = 100;
constexpr int kPollPeriodMs = 10;

std::array<char, PATH_MAX> exit_marker_path{};
/// The process that has called floe_run_task, if this is that process or a fork of it.
pid_t task_process_id = -1;

/// A task must still be able to end its other processes. A wrapper script only forwards the shutdown's signal.
bool is_sent_by_task(pid_t sender) {
  return sender == ::getpid() || sender == task_process_id ||
         (::getpid() != task_process_id && sender > 0 && (sender == ::getppid() || ::getpgid(sender) == ::getpgrp()));
}

void handle_termination(int signal_number, siginfo_t* information, void* /*context*/) {
  // A program that has replaced this handler may still call it, or reinstall it, without `information`.
  struct sigaction action {};
  if (::sigaction(signal_number, nullptr, &action) != 0 || action.sa_sigaction != handle_termination) {
    return;
  }
  const pid_t sender = (action.sa_flags & SA_SIGINFO) != 0 ? information->si_pid : 0;
  const int saved_errno = errno;
  for (int count = 0; !is_sent_by_task(sender) && count < kPollCount; ++count) {
    if (::access(exit_marker_path.data(), F_OK) == 0) {
      std::signal(SIGPIPE, SIG_IGN);  // The same signal has ended any filter of the output, as in `program | tee log`.
      bypass_exited_output_filters();
      errno = saved_errno;
      return;
    }
    ::poll(nullptr, 0, kPollPeriodMs);
  }
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

void install_initial_termination_filter() {
  const char* marker_path = std::getenv(kExitMarkerVariable);
  if (marker_path == nullptr) {
    return;
  }
  fmt::format_to_n(exit_marker_path.data(), exit_marker_path.size() - 1, "{}", marker_path);
  open_node_output_pipes();
  for (const int signal_number : {SIGTERM, SIGHUP}) {
    struct sigaction action {};
    if (::sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler == SIG_DFL) {
      action.sa_sigaction = handle_termination;
      action.sa_flags = SA_SIGINFO | SA_RESTART;
      ::sigaddset(&action.sa_mask, SIGTERM);
      ::sigaddset(&action.sa_mask, SIGHUP);
      ::sigaction(signal_number, &action, nullptr);
    }
  }
}

void install_termination_filter() {
  task_process_id = ::getpid();
  install_initial_termination_filter();
}

}  // namespace floe
