// A library that ranks preload. It needs only libc, because every program that a rank starts loads it too.
//
// Open MPI sends each message over TCP with writev, for which a task waits on its node (linux/files/call_filter.h),
// since a seccomp filter cannot tell a socket from a file. It does not wait for sendmsg.
//
// A filter of the rank's output must hold no line at a save, since it may be killed afterwards.
//
// A rank of Open MPI exits in MPI_Abort, perhaps with the status of a save, and mpirun may react much later.
#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "mpi/preload.h"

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

// NOLINTNEXTLINE(readability-identifier-naming): PMIx fixes the name.
extern "C" [[gnu::visibility("default")]] int PMIx_Abort(int status, const char* message, void* processes,
                                                         size_t count) {
  if (const char* path = std::getenv(floe::mpi::kAbortMarkerVariable)) {
    ::mknod(path, S_IFREG | S_IRUSR, 0);
  }
  // RTLD_NEXT omits a library that was loaded with RTLD_LOCAL, as by Python.
  void* library = ::dlopen("libpmix.so.2", RTLD_LAZY | RTLD_NOLOAD);
  void* function = ::dlsym(library != nullptr ? library : RTLD_NEXT, "PMIx_Abort");
  return function == nullptr ? -1
                             : reinterpret_cast<decltype(&PMIx_Abort)>(function)(status, message, processes, count);
}
