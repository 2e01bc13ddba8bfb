#include "ipc/poller.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <limits>

#include "base/file_descriptor.h"

namespace floe::ipc {

// The fourth field of /proc/loadavg starts with the current number of runnable threads, which includes this one.
// It counts the whole machine, so the divisor does too, whatever cores this thread is bound to.
double Poller::read_core_load() {
  static const auto core_count = static_cast<double>(::sysconf(_SC_NPROCESSORS_ONLN));
  const FileDescriptor file(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  int runnable_count = 0;
  const bool is_known = file && ::read(file.get(), text.data(), text.size() - 1) > 0 &&
                        std::sscanf(text.data(), "%*s %*s %*s %d", &runnable_count) == 1;  // NOLINT(cert-err34-c)
  return is_known ? static_cast<double>(runnable_count) / core_count : std::numeric_limits<double>::infinity();
}

}  // namespace floe::ipc
