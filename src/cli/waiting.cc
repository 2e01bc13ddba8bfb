#include "cli/waiting.h"

#include <atomic>
#include <csignal>
#include <cstring>

namespace floe::cli {
namespace {

std::atomic<int> caught_signal = 0;

}  // namespace

void catch_interrupts() {
  std::signal(SIGPIPE, SIG_IGN);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    ::sigaction(number, nullptr, &action);
    if (number != SIGHUP || action.sa_handler != SIG_IGN) {
      // Without SA_RESTART, so that a write to a full pipe is interrupted too.
      action = {};
      action.sa_handler = [](int caught) { caught_signal = caught; };
      ::sigaction(number, &action, nullptr);
    }
  }
}

Result<> check_interrupt() {
  if (const int number = caught_signal; number != 0) {
    return make_error(ErrorCode::kSystem, "interrupted by SIG{}", ::sigabbrev_np(number));
  }
  return Ok{};
}

void clear_interrupt() { caught_signal = 0; }

Result<> sleep_for(Duration duration) {
  const TimePoint end = get_time() + duration;
  while (check_interrupt() && get_time() < end) {
    std::this_thread::sleep_for(std::min(kPollInterval, end - get_time()));
  }
  return check_interrupt();
}

}  // namespace floe::cli
