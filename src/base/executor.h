#pragma once

#include <absl/functional/any_invocable.h>

namespace floe {

template <typename Signature>
using Function = absl::AnyInvocable<Signature>;
using Callback = Function<void()>;

/// The run queue of a thread. Futures run their continuations on it, so completing one never re-enters the caller.
/// The newest Executor that was constructed on a thread is that thread's executor until it is destroyed.
class Executor {
 public:
  Executor();
  Executor(const Executor&) = delete;
  Executor& operator=(const Executor&) = delete;
  virtual ~Executor();

  /// Runs `callback` after the current one returns. Callbacks run in the order of their posting.
  virtual void post(Callback callback) = 0;

 protected:
  /// Stops being the thread's executor. A subclass calls this before it destroys its queue.
  void uninstall();

 private:
  Executor* previous_;
};

/// Posts to this thread's executor. With none, as during shutdown, destroys `callback` without running it.
void post(Callback callback);

}  // namespace floe
