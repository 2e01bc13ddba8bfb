#include "ipc/poller.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "base/file_descriptor.h"

namespace floe::ipc {
namespace {

constexpr Duration kLoadCheckInterval = 1ms;
constexpr int kAveragedWaitCount = 64;
/// Bounds the number of short waits after which an idle thread polls again.
constexpr Duration kMaxRecordedWait = 100ms;

// The fourth field of /proc/loadavg starts with the current number of runnable threads, which includes this one.
bool has_core_for_each_thread() {
  const FileDescriptor file(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  int runnable_count = 0;
  cpu_set_t cores;
  return file && ::read(file.get(), text.data(), text.size() - 1) > 0 &&
         std::sscanf(text.data(), "%*s %*s %*s %d", &runnable_count) == 1 &&  // NOLINT(cert-err34-c)
         ::sched_getaffinity(0, sizeof(cores), &cores) == 0 && runnable_count <= CPU_COUNT(&cores);
}

}  // namespace

bool Poller::should_poll(TimePoint start_time) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (mean_wait_ >= max_mean_wait_ || now - start_time >= max_poll_time_) {
    return false;
  }
  if (now >= next_check_time_) {
    next_check_time_ = now + kLoadCheckInterval;
    has_spare_core_ = has_core_for_each_thread();
  }
  return has_spare_core_;
}

void Poller::record_wait(Duration wait) {
  mean_wait_ += (std::min(wait, kMaxRecordedWait) - mean_wait_) / kAveragedWaitCount;
}

}  // namespace floe::ipc
