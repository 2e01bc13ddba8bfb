#pragma once

#include <deque>
#include <memory>

#include "base/future.h"

namespace floe {

/// A first-come, first-served mutex for coroutines. A Lock may outlive its mutex.
class AsyncMutex {
 public:
  /// The mutex is released when the last copy is destroyed or reset.
  using Lock = std::shared_ptr<void>;

  Future<Lock> lock() {
    Future<Lock> future = state_->waiters.emplace_back().get_future();
    if (!state_->is_locked) {
      pass_to_next_waiter(state_);
    }
    return future;
  }
  bool has_waiters() const { return !state_->waiters.empty(); }

 private:
  struct State {
    bool is_locked = false;
    std::deque<Promise<Lock>> waiters;
  };

  static void pass_to_next_waiter(const std::shared_ptr<State>& state) {
    state->is_locked = !state->waiters.empty();
    if (state->is_locked) {
      Promise<Lock> waiter = std::move(state->waiters.front());
      state->waiters.pop_front();
      waiter.set(Lock(state.get(), [weak_state = std::weak_ptr(state)](void* /*state*/) {
        if (const std::shared_ptr<State> released = weak_state.lock()) {
          pass_to_next_waiter(released);
        }
      }));
    }
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace floe
