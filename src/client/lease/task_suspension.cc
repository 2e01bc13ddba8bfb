#include "client/lease/task_suspension.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>

#include "ipc/process_tree.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

constexpr int kPollIntervalMs = 20;

std::atomic<bool> is_suspension_enabled = false;
std::atomic<int> watched_socket = -1;
/// 0 if the node is in another PID namespace. Its task sweeper still kills this process when the node exits.
std::atomic<pid_t> watched_process_id = 0;
std::atomic<bool> are_descendants_stopped = false;

}  // namespace

void enable_task_suspension(int node_socket) {
  if (std::getenv(kTaskTokenVariable) != nullptr) {
    watched_socket = node_socket;
    is_suspension_enabled = true;
  }
}

void disable_task_suspension() {
  is_suspension_enabled = false;
  watched_socket = -1;
  watched_process_id = 0;
}

void watch_node_process() {
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (::getsockopt(watched_socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0) {
    watched_process_id = peer.pid;
  }
  watched_socket = -1;
}

[[gnu::no_sanitize_thread]] void suspend_task_until_renewal(const ipc::SharedLease& lease) {
  pollfd request{.fd = watched_socket, .events = POLLRDHUP};
  if (!is_suspension_enabled || lease.is_valid()) {
    return;
  }
  const int saved_errno = errno;
  const bool is_first_thread = !are_descendants_stopped.exchange(true);
  while (!lease.is_valid()) {
    if (is_first_thread) {
      ipc::signal_descendants(::getpid(), SIGSTOP);
    }
    const pid_t node_id = watched_process_id;
    if (::poll(&request, 1, kPollIntervalMs) == 1 || (node_id != 0 && ::kill(node_id, 0) != 0 && errno == ESRCH)) {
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
