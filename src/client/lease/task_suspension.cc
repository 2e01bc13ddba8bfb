#include "client/lease/task_suspension.h"

#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>

#include "ipc/process_tree.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

constexpr int kPollIntervalMs = 20;

std::atomic<int> watched_socket = -1;
std::atomic<bool> are_descendants_stopped = false;

}  // namespace

void enable_task_suspension(int node_socket) {
  if (std::getenv(kTaskTokenVariable) != nullptr) {
    watched_socket = node_socket;
  }
}

void disable_task_suspension() { watched_socket = -1; }

[[gnu::no_sanitize_thread]] void suspend_task_until_renewal(const ipc::SharedLease& lease) {
  pollfd request{.fd = watched_socket, .events = POLLRDHUP};
  if (request.fd < 0 || lease.is_valid()) {
    return;
  }
  const int saved_errno = errno;
  const bool is_first_thread = !are_descendants_stopped.exchange(true);
  while (!lease.is_valid()) {
    if (is_first_thread) {
      ipc::signal_descendants(::getpid(), SIGSTOP);
    }
    if (::poll(&request, 1, kPollIntervalMs) == 1) {
      ipc::signal_process_tree(::getpid(), SIGKILL);
    }
  }
  if (is_first_thread) {
    ipc::signal_descendants(::getpid(), SIGCONT);
    are_descendants_stopped = false;
  }
  errno = saved_errno;
}

}  // namespace floe
