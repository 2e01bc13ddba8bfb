#pragma once

#include <asio/signal_set.hpp>
#include <optional>

#include "linux/event_loop.h"

namespace floe::cli {

/// Returns the time from SIGTERM until SIGKILL if this process is in a systemd scope, such as a login session, and
/// otherwise kForever. A service extends its timeout, but a scope cannot.
Duration find_kill_timeout();

/// Watches for SIGTERM, and for the SIGHUP that accompanies it when a login session ends.
class ExitSignals {
 public:
  /// `on_exit` is called for the first SIGTERM, and again if a SIGHUP then shows that `kill_timeout` is limited.
  ExitSignals(EventLoop& loop, Function<void(Duration kill_timeout)> on_exit);

 private:
  void wait_for_signal();
  void handle_signal(int signal_number);

  Clock& clock_;
  asio::signal_set signals_;
  Function<void(Duration kill_timeout)> on_exit_;
  std::optional<TimePoint> termination_time_;
  std::optional<TimePoint> hangup_time_;
  std::optional<Duration> kill_timeout_;
};

}  // namespace floe::cli
