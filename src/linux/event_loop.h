#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <utility>

#include "env/clock.h"
#include "ipc/poller.h"
#include "linux/wakeup_priority.h"

namespace floe {

/// The node's event loop: the Executor and Clock of the thread that constructs it and calls `run`.
/// Other threads hand results to it with `post`; everything else is for its own thread.
class EventLoop : public Executor, public Clock {
 public:
  EventLoop() = default;
  ~EventLoop() override;

  asio::io_context& get_context() { return context_; }

  /// Lets `run` poll instead of sleeping while events are frequent and cores are spare.
  void set_polling_enabled(bool is_enabled) { is_polling_enabled_ = is_enabled; }

  void enable_wakeup_priority() { priority_.emplace(); }

  /// A task has notified the node. The events that follow are worth polling for.
  void record_round_start() { poller_.record_round_start(); }
  /// A large packet has crossed the bulk lane. The events of such a transfer are not worth polling for.
  void record_bulk_transfer() { poller_.record_bulk_transfer(); }

  /// Runs callbacks until `stop`.
  void run();
  void stop() { context_.stop(); }

  /// Runs callbacks until `future` is ready.
  template <typename T>
  Result<T> run_until_ready(Future<T> future) {
    std::optional<Result<T>> result;
    future.then([&](Result<T> ready) {
      result.emplace(std::move(ready));
      stop();
    });
    while (!result) {
      run();
    }
    return std::move(*result);
  }

  void post(Callback callback) override;
  TimePoint now() const override;
  Duration get_unix_time() const override { return std::chrono::system_clock::now().time_since_epoch(); }
  TimerId schedule(Duration delay, Callback callback) override;
  void cancel(TimerId timer) override;

 private:
  struct Context : asio::io_context {
    using io_context::io_context;
    using io_context::shutdown;
  };

  void cancel_all_timers();
  void set_polling(bool is_polling);
  void arm_timer();
  void run_expired_timers();

  Context context_{1};
  // One kernel timer serves all timers, since most are timeouts that are cancelled long before they expire.
  asio::steady_timer wakeup_timer_{context_};
  TimePoint wakeup_time_ = TimePoint::max();
  absl::btree_map<std::pair<TimePoint, TimerId>, Callback> timers_;
  absl::flat_hash_map<TimerId, TimePoint> expiry_by_timer_;
  uint64_t timer_count_ = 0;
  std::optional<WakeupPriority> priority_;
  bool is_polling_enabled_ = false;
  ipc::Poller poller_{300us, 4ms};  ///< Heartbeats alone are too rare to start it.
};

}  // namespace floe
