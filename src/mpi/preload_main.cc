// A library that ranks preload. It needs only libc, because every program that a rank starts loads it too.
//
// Open MPI sends each message over TCP with writev, for which a task waits on its node (linux/files/call_filter.h),
// since a seccomp filter cannot tell a socket from a file. It does not wait for sendmsg.
//
// A filter of the rank's output must hold no line at a save, since it may be killed afterwards.
#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstring>

#include "mpi/line_filters.h"

namespace {

using WriteFunction = ssize_t (*)(int descriptor, const iovec* segments, int segment_count);

/// Set at its first use, which may precede this library's initialization.
std::atomic<WriteFunction> next_writev = nullptr;

[[gnu::constructor]] void make_filter_line_buffered() {
  const int saved_errno = errno;
  struct stat input {};
  std::array<char, PATH_MAX> program{};
  if (::fstat(STDIN_FILENO, &input) == 0 && S_ISFIFO(input.st_mode) &&
      ::readlink("/proc/self/exe", program.data(), program.size() - 1) > 0 &&
      std::ranges::count(floe::mpi::kLineFilterNames, std::string_view(::basename(program.data()))) > 0) {
    ::setlinebuf(stdout);
  }
  errno = saved_errno;
}

}  // namespace

extern "C" [[gnu::visibility("default")]] ssize_t writev(int descriptor, const iovec* segments, int segment_count) {
  if (segment_count > 0 && segment_count <= IOV_MAX) {
    const int saved_errno = errno;
    const msghdr message{.msg_iov = const_cast<iovec*>(segments), .msg_iovlen = static_cast<size_t>(segment_count)};
    if (const ssize_t result = ::sendmsg(descriptor, &message, 0); result >= 0 || errno != ENOTSOCK) {
      return result;
    }
    errno = saved_errno;
  }
  if (next_writev == nullptr) {
    next_writev = reinterpret_cast<WriteFunction>(::dlsym(RTLD_NEXT, "writev"));
  }
  return next_writev.load()(descriptor, segments, segment_count);
}
