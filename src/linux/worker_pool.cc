#include "linux/worker_pool.h"

#include <sched.h>

#include <algorithm>

#include "base/memory_shortage.h"
#include "base/signal_blocker.h"

namespace floe {

size_t get_compute_thread_limit() {
  constexpr int kMaxThreadCount = 8;
  cpu_set_t cores;
  // The call fails only on a machine with more cores than `cores` has bits.
  const int core_count = ::sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : kMaxThreadCount;
  return static_cast<size_t>(std::min(core_count, kMaxThreadCount));
}

WorkerPool::~WorkerPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

void WorkerPool::submit(Job job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const size_t job_count = jobs_.size() + running_job_count_;
  lock.unlock();
  has_work_.notify_one();
  if (threads_.size() < std::min(job_count, thread_limit_)) {
    const SignalBlocker signal_blocker;
    threads_.push_back(create_thread([this] { run_jobs(); }));
  }
}

void WorkerPool::run_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (is_stopping_) {
      return;
    }
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    ++running_job_count_;
    lock.unlock();
    Callback completion = std::exchange(job, nullptr)();
    lock.lock();
    --running_job_count_;
    loop_.post(std::move(completion));
  }
}

}  // namespace floe
