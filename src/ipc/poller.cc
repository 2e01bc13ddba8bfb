#include "ipc/poller.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <limits>

#include "base/file_descriptor.h"

namespace floe::ipc {

// The fourth field of /proc/loadavg starts with the current number of runnable threads, which includes this one.
double Poller::read_core_load() {
  const FileDescriptor file(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  int runnable_count = 0;
  cpu_set_t cores;
  const bool is_known = file && ::read(file.get(), text.data(), text.size() - 1) > 0 &&
                        std::sscanf(text.data(), "%*s %*s %*s %d", &runnable_count) == 1 &&  // NOLINT(cert-err34-c)
                        ::sched_getaffinity(0, sizeof(cores), &cores) == 0;
  return is_known ? static_cast<double>(runnable_count) / CPU_COUNT(&cores) : std::numeric_limits<double>::infinity();
}

}  // namespace floe::ipc
