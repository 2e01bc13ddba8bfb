#include "client/interception/uninterruptible_calls.h"

#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>

namespace floe {

bool is_uninterruptible_file_call(const SystemCall& call) {
  switch (call.number) {
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2: {
      pollfd request{.fd = static_cast<int>(call.arguments[0]), .events = POLLOUT};
      return ::poll(&request, 1, 0) != 0;  // A regular file is always ready.
    }
    case SYS_openat: {
      struct stat status {};
      return enter_kernel({SYS_newfstatat, {call.arguments[0], call.arguments[1], reinterpret_cast<long>(&status)}}) !=
                 0 ||
             !S_ISFIFO(status.st_mode);
    }
    case SYS_mmap:
    case SYS_ftruncate:
    case SYS_unlinkat:
    case SYS_renameat:
    case SYS_renameat2:
      return true;
    default:
      return false;
  }
}

}  // namespace floe
