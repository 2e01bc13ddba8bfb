#pragma once

#include <cstddef>
#include <utility>

#include "base/future.h"

namespace floe {

/// Runs functions off the event loop, several at a time. They complete in any order. The methods are for the event
/// loop's thread, and callers bound the queue.
///
/// A function owns all that it uses, since it may outlive its caller. It touches no state of the event loop, which
/// includes futures, promises, the clock and probes.
class ComputePool {
 public:
  virtual ~ComputePool() = default;

  /// Calls `function` on another thread and destroys it there.
  template <typename T = Ok>
  Future<T> run(Function<Result<T>()> function) {
    Promise<T> promise;
    Future<T> future = promise.get_future();
    submit([function = std::move(function), promise = std::move(promise)]() mutable -> Callback {
      return [result = function(), promise = std::move(promise)]() mutable { promise.set(std::move(result)); };
    });
    return future;
  }

  /// Like `run`, for a `function` that reads `byte_count` bytes. Calls it at once if that is faster than waking a
  /// thread.
  template <typename T = Ok>
  Future<T> run_if_large(size_t byte_count, Function<Result<T>()> function) {
    constexpr size_t kMaxInlineByteCount = 64 << 10;
    return byte_count <= kMaxInlineByteCount ? Future<T>(function()) : run<T>(std::move(function));
  }

  /// The most functions that run at once.
  virtual size_t get_thread_limit() const = 0;

 protected:
  /// Runs on another thread and returns its completion, which runs on the event loop.
  using Job = Function<Callback()>;

  virtual void submit(Job job) = 0;
};

}  // namespace floe
