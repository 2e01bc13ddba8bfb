// Which process of a rank gets the signal of --save-signal, and how.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

namespace floe::mpi {

struct SignalReceiver {
  pid_t process_id = 0;
  /// It tells a wrapper from the model that the wrapper has executed.
  std::filesystem::path program;

  bool operator==(const SignalReceiver&) const = default;
};

/// Returns the first of these that catches or blocks `signal_number`, among `root_id` and its descendants:
/// 1. The topmost processes that have loaded MPI. Their descendants never count.
/// 2. The topmost that are neither a shell nor a system program (one in /usr/bin).
/// 3. The topmost shells that have a trap for it, together with the system programs that are not known utilities, such
///    as gzip or timeout.
/// 4. With `accepts_any_shell`, a shell that may only catch it to exit.
///
/// MPICH itself catches SIGUSR1, so for that signal the wrappers of its process count too.
std::vector<SignalReceiver> find_signal_receivers(pid_t root_id, int signal_number, bool accepts_any_shell);

/// Whether programs commonly take a second `signal_number` as the order to exit at once.
bool is_escalating_signal(int signal_number);

/// Sends the signal at a moment at which it cannot make an observed file call fail with EINTR
/// (linux/files/call_filter.h). It waits for such a call to end, and interrupts one that blocks for 1 s, as on a FIFO.
/// It does not take the exit status of `child_id`.
void send_save_signal(pid_t process_id, int signal_number, pid_t child_id);

}  // namespace floe::mpi
