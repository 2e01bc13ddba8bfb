#include "client/interception/uninterruptible_calls.h"

#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>

#include "ipc/file_calls.h"

namespace floe {
namespace {

/// A regular file is always ready.
bool is_ready(long descriptor, short events) {
  pollfd request{.fd = static_cast<int>(descriptor), .events = events};
  return ::poll(&request, 1, 0) != 0;
}

}  // namespace

bool is_uninterruptible_file_call(const SystemCall& call) {
  switch (call.number) {
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2:
      return is_ready(call.arguments[0], POLLOUT);
    case SYS_sendfile:
      return is_ready(call.arguments[0], POLLOUT) && is_ready(call.arguments[1], POLLIN);
    case SYS_splice:
      return is_ready(call.arguments[2], POLLOUT) && is_ready(call.arguments[0], POLLIN);
    case SYS_openat: {
      struct stat status {};
      return enter_kernel({SYS_newfstatat, {call.arguments[0], call.arguments[1], reinterpret_cast<long>(&status)}}) !=
                 0 ||
             !S_ISFIFO(status.st_mode);
    }
    default:
      return std::ranges::count(ipc::kFileCalls, call.number) + std::ranges::count(ipc::kLegacyFileCalls, call.number) >
                 0 ||
             call.number == SYS_mmap;
  }
}

}  // namespace floe
