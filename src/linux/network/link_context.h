#pragma once

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <string>

#include "linux/event_loop.h"
#include "linux/network/handshake_limiter.h"
#include "linux/network/link_throttle.h"
#include "linux/network/tls_connection.h"

namespace floe {

/// For all links of a node together, so the cost does not grow with the cluster.
inline constexpr Duration kPathProbeInterval = 4s;

/// Logs each distinct line at most once in a period, and a bounded number of lines in all.
class RateLimitedLog {
 public:
  explicit RateLimitedLog(spdlog::level::level_enum level) : level_(level) {}

  void write(TimePoint now, const std::string& line) {
    if (now >= period_end_) {
      period_end_ = now + kPeriod;
      lines_in_period_.clear();
    }
    if (lines_in_period_.size() < kMaxLinesInPeriod && lines_in_period_.insert(line).second) {
      spdlog::log(level_, "{}", line);
    }
  }

 private:
  static constexpr Duration kPeriod = 10s;
  static constexpr size_t kMaxLinesInPeriod = 16;

  spdlog::level::level_enum level_;
  TimePoint period_end_;
  absl::flat_hash_set<std::string> lines_in_period_;
};

/// What all links of a node share. Only the throttles and `loop.post` are for threads other than the event loop's.
struct LinkContext {
  /// Logs a failure. Unreachable peers have their own quota, so that they cannot hide a refused peer.
  void log_failure(const Error& error) {
    (error.code == ErrorCode::kInvalidArgument ? refusal_log : outage_log).write(loop.now(), error.message);
  }

  EventLoop& loop;
  NodeId self;
  uint64_t incarnation;
  std::string listening_address;
  /// Unspecified if the node listens on several addresses, so that the kernel chooses the one for each route.
  asio::ip::address source_address;
  TlsContext tls;
  LinkThrottle send_throttle;
  LinkThrottle receive_throttle;
  /// The address of this node on its last connection, for when `source_address` is unspecified.
  std::optional<asio::ip::address> connected_address{};
  /// The first segment of any control lane after this time is followed by a PathProbe.
  TimePoint next_probe_time = loop.now() + kPathProbeInterval;
  /// They are separate, so that no two nodes wait for each other's slots.
  HandshakeLimiter dial_limiter{loop};
  HandshakeLimiter accept_limiter{loop};
  /// Handshakes with this node wait for neither limiter. `leader_address` is its HOST:PORT, or empty.
  NodeId leader = NodeId::kNone;
  std::string leader_address{};
  RateLimitedLog refusal_log{spdlog::level::warn};
  RateLimitedLog outage_log{spdlog::level::info};
};

}  // namespace floe
