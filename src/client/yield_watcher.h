#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>

#include "client/node_connection.h"

namespace floe {

/// Mirrors the node's yield flag in this process. A thread long-polls it from the first `get_flag` on, so a task that
/// never asks pays nothing. The thread has its own connection, so that it never relays the reply to a step.
class YieldWatcher {
 public:
  /// Constant after this call until `stop_watching`.
  void set_token(uint64_t token) { token_ = token; }

  const std::atomic<bool>& get_flag() {
    if (!is_started_.load(std::memory_order_relaxed)) {
      start_watching();
    }
    return should_yield_;
  }

  void stop_watching();

 private:
  /// If this fails the flag stays clear, and the job stops at step boundaries only.
  void start_watching();
  void poll_flag();

  uint64_t token_ = 0;
  std::atomic<bool> is_started_ = false;
  std::atomic<bool> should_yield_ = false;
  std::mutex mutex_;  ///< Guards the members below.
  std::unique_ptr<NodeConnection> connection_;
  std::thread thread_;
};

}  // namespace floe
