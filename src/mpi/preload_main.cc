// A library that ranks preload. It needs only libc, because every program that a rank starts loads it too.
//
// Open MPI sends each message over TCP with writev, for which a task waits on its node (linux/files/call_filter.h),
// since a seccomp filter cannot tell a socket from a file. It does not wait for sendmsg.
//
// A filter of the rank's output must hold no line at a save, since it may be killed afterwards.
//
// A rank of Open MPI exits in MPI_Abort, perhaps with the status of a save, and mpirun may react much later.
//
// A rank that waits in MPI_Finalize has ended its save, although it has not exited.
#include <dlfcn.h>
#include <link.h>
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

void create_marker(const char* variable) {
  if (const char* path = std::getenv(variable)) {
    ::mknod(path, S_IFREG | S_IRUSR, 0);
  }
}

/// Returns the definition of `name` that this library hides, or null.
void* find_next_function(const char* name) {
  if (void* function = ::dlsym(RTLD_NEXT, name)) {
    return function;
  }
  // RTLD_NEXT omits a library that was loaded with RTLD_LOCAL, as by Python.
  link_map* object = nullptr;
  ::dlinfo(::dlopen(nullptr, RTLD_LAZY), RTLD_DI_LINKMAP, static_cast<void*>(&object));
  for (; object != nullptr; object = object->l_next) {
    void* library = ::dlopen(object->l_name, RTLD_LAZY | RTLD_NOLOAD);
    void* function = library != nullptr ? ::dlsym(library, name) : nullptr;
    if (function != nullptr && function != ::dlsym(RTLD_DEFAULT, name)) {
      return function;
    }
  }
  return nullptr;
}

int finalize_mpi(const char* function_name) {
  create_marker(floe::mpi::kFinalizeMarkerVariable);
  void* function = find_next_function(function_name);
  return function == nullptr ? -1 : reinterpret_cast<int (*)()>(function)();
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): MPI fixes the names. Fortran bindings call the second.
extern "C" [[gnu::visibility("default")]] int MPI_Finalize() { return finalize_mpi("MPI_Finalize"); }
extern "C" [[gnu::visibility("default")]] int PMPI_Finalize() { return finalize_mpi("PMPI_Finalize"); }
// NOLINTEND(readability-identifier-naming)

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
  create_marker(floe::mpi::kAbortMarkerVariable);
  // RTLD_NEXT omits a library that was loaded with RTLD_LOCAL, as by Python.
  void* library = ::dlopen("libpmix.so.2", RTLD_LAZY | RTLD_NOLOAD);
  void* function = ::dlsym(library != nullptr ? library : RTLD_NEXT, "PMIx_Abort");
  return function == nullptr ? -1
                             : reinterpret_cast<decltype(&PMIx_Abort)>(function)(status, message, processes, count);
}
