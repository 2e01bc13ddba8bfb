// Replaces the C library's `ioctl`, so only one source of a program may include it.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdarg>

namespace floe {

/// For its lifetime, every ioctl with `request` waits before it takes effect, as it would for a client's mmap_lock.
class IoctlGate {
 public:
  explicit IoctlGate(unsigned long request) { gated_request = request; }
  IoctlGate(const IoctlGate&) = delete;
  IoctlGate& operator=(const IoctlGate&) = delete;
  ~IoctlGate() {
    gated_request = 0;
    gated_request.notify_all();
  }

  static bool has_waiter() { return waiter_count > 0; }
  static void wait_until_open(unsigned long request) {
    if (gated_request == request) {
      ++waiter_count;
      gated_request.wait(request);
      --waiter_count;
    }
  }

 private:
  static inline std::atomic<unsigned long> gated_request = 0;
  static inline std::atomic<int> waiter_count = 0;
};

}  // namespace floe

// NOLINTNEXTLINE(misc-definitions-in-headers, readability-inconsistent-declaration-parameter-name)
extern "C" int ioctl(int descriptor, unsigned long request, ...) noexcept {
  std::va_list arguments;
  va_start(arguments, request);
  void* const argument = va_arg(arguments, void*);
  va_end(arguments);
  floe::IoctlGate::wait_until_open(request);
  return static_cast<int>(::syscall(SYS_ioctl, descriptor, request, argument));
}
