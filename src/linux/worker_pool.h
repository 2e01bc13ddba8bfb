#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "env/compute_pool.h"
#include "linux/event_loop.h"

namespace floe {

/// Returns the thread limit of the node's compute pool: the cores that this process may use, up to 8.
size_t get_compute_thread_limit();

/// A ComputePool of threads, which also serves for blocking calls. Functions start in the order of their submission. A
/// thread starts only when all others are busy, and blocks every signal.
class WorkerPool : public ComputePool {
 public:
  WorkerPool(EventLoop& loop, size_t thread_limit) : loop_(loop), thread_limit_(thread_limit) {}
  /// Waits for running functions and discards queued ones, whose futures complete with kDisconnected.
  ~WorkerPool() override;

  size_t get_thread_limit() const override { return thread_limit_; }

 private:
  void submit(Job job) override;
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
