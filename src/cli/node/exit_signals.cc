#include "cli/node/exit_signals.h"

#include <csignal>
#include <fstream>
#include <string>

namespace floe::cli {
namespace {

/// systemd's DefaultTimeoutStopSec.
constexpr Duration kScopeKillTimeout = 90s;
/// The two signals of a session's end may be delivered in either order.
constexpr Duration kMaxSignalGap = 1s;

}  // namespace

Duration find_kill_timeout() {
  std::ifstream file("/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (line.ends_with(".scope")) {
      return kScopeKillTimeout;
    }
  }
  return kForever;
}

ExitSignals::ExitSignals(EventLoop& loop, Function<void(Duration kill_timeout)> on_exit)
    : clock_(loop), signals_(loop.get_context(), SIGTERM, SIGHUP), on_exit_(std::move(on_exit)) {
  wait_for_signal();
}

void ExitSignals::wait_for_signal() {
  signals_.async_wait([this](const std::error_code& error, int signal_number) {
    if (!error) {
      handle_signal(signal_number);
      wait_for_signal();
    }
  });
}

void ExitSignals::handle_signal(int signal_number) {
  (signal_number == SIGTERM ? termination_time_ : hangup_time_) = clock_.now();
  if (!termination_time_) {
    return;
  }
  const bool has_session_ended = hangup_time_ && std::chrono::abs(*hangup_time_ - *termination_time_) < kMaxSignalGap;
  if (const Duration timeout = has_session_ended ? kScopeKillTimeout : kForever;
      !kill_timeout_ || timeout < *kill_timeout_) {
    kill_timeout_ = timeout;
    on_exit_(timeout);
  }
}

}  // namespace floe::cli
