#include "client/lease/retained_fence.h"

#include <pthread.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/signal_blocker.h"

namespace floe {
namespace {

struct RetainedFence {
  const pid_t process_id = ::getpid();
  std::unique_ptr<LeaseFence> fence;
  std::mutex mutex;
  std::condition_variable wakeup;
  bool is_released = false;
  std::thread thread;
};

/// Not destroyed at exit, nor in the child of a fork, which has neither its thread nor its timers.
RetainedFence* retained_fence = nullptr;

/// After `pthread_exit` in the main thread, a remaining thread of libfloe would prevent the exit of the process.
bool has_main_thread_exited() {
  char byte = 0;
  return ::readlink("/proc/self/exe", &byte, 1) < 0 && errno == ENOENT;
}

void update_retained_fence(RetainedFence* retained) {
  ::pthread_setname_np(::pthread_self(), "floe-watchdog");
  std::unique_lock lock(retained->mutex);
  while (!retained->is_released && !has_main_thread_exited()) {
    retained->wakeup.wait_for(lock, retained->fence->update());
  }
  retained->fence.reset();
}

}  // namespace

void retain_fence(std::unique_ptr<LeaseFence> fence) {
  fence->release_space();
  try {
    auto retained = std::make_unique<RetainedFence>();
    retained->fence = std::move(fence);
    const SignalBlocker blocker;  // The new thread inherits the mask.
    retained->thread = std::thread(update_retained_fence, retained.get());
    retained_fence = retained.release();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): floe_disconnect cannot fail.
  }
}

void release_retained_fence() {
  RetainedFence* const retained = std::exchange(retained_fence, nullptr);
  if (retained == nullptr || retained->process_id != ::getpid()) {
    return;
  }
  {
    const std::scoped_lock lock(retained->mutex);
    retained->is_released = true;
  }
  retained->wakeup.notify_one();
  retained->thread.join();
  delete retained;
}

}  // namespace floe
