#include "ipc/poller.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <limits>

#include "base/file_descriptor.h"

namespace floe::ipc {
namespace {

int get_online_core_count() {
  static const auto count = static_cast<int>(::sysconf(_SC_NPROCESSORS_ONLN));
  return count;
}

int get_allowed_core_count() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : get_online_core_count();
}

}  // namespace

// The fourth field of /proc/loadavg starts with the current number of runnable threads, which includes this one.
double Poller::read_machine_load() {
  const FileDescriptor file(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  int runnable_count = 0;
  const bool is_known = file && ::read(file.get(), text.data(), text.size() - 1) > 0 &&
                        std::sscanf(text.data(), "%*s %*s %*s %d", &runnable_count) == 1;
  return is_known ? static_cast<double>(runnable_count) / get_allowed_core_count()
                  : std::numeric_limits<double>::infinity();
}

double Poller::read_task_load() { return get_allowed_core_count() < get_online_core_count() ? 0 : read_machine_load(); }

}  // namespace floe::ipc
