#pragma once

#include <functional>
#include <future>
#include <string>

#include "cli/waiting.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

/// Shows the progress line of one outstanding request. If the request is slow, the line also names the conditions of
/// the cluster that can block it. Never blocks. For the main thread only.
class ActivityReporter {
 public:
  using StatusFuture = std::future<Result<wire::StatusReplyT>>;

  /// With an empty `activity`, nothing is shown and `request_status` is never called.
  ActivityReporter(std::string activity, std::function<StatusFuture()> request_status)
      : activity_(std::move(activity)), request_status_(std::move(request_status)) {}

  /// Call this periodically.
  void report_progress();

 private:
  /// Ends before the first progress line.
  static constexpr Duration kFirstStatusDelay = 700ms;
  static constexpr Duration kStatusInterval = 2s;

  void update_conditions();

  std::string activity_;
  std::function<StatusFuture()> request_status_;
  TimePoint start_time_ = get_time();
  TimePoint next_status_time_ = start_time_ + kFirstStatusDelay;
  StatusFuture pending_status_;
  std::string conditions_;
};

}  // namespace floe::cli
