#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/future.h"
#include "linux/event_loop.h"

namespace floe {

/// Runs blocking calls off the event loop, in the order of their submission. A thread starts only when all others are
/// busy, and blocks every signal. The methods are for the event loop's thread. Callers bound the queue.
class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, size_t thread_limit) : loop_(loop), thread_limit_(thread_limit) {}
  /// Waits for running functions and discards queued ones, whose futures complete with kDisconnected.
  ~WorkerPool();

  /// Calls `function` on a worker thread and destroys it there.
  template <typename T = Ok>
  Future<T> run(Function<Result<T>()> function) {
    Promise<T> promise;
    Future<T> future = promise.get_future();
    submit([function = std::move(function), promise = std::move(promise)]() mutable -> Callback {
      return [result = function(), promise = std::move(promise)]() mutable { promise.set(std::move(result)); };
    });
    return future;
  }

 private:
  /// Runs on a worker thread and returns its completion, which runs on the event loop.
  using Job = Function<Callback()>;

  void submit(Job job);
  void run_jobs();

  EventLoop& loop_;
  const size_t thread_limit_;
  std::vector<std::thread> threads_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable has_work_;
  std::deque<Job> jobs_;
  size_t running_job_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace floe
