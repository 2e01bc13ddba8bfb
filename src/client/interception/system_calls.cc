#include "client/interception/system_calls.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <atomic>
#include <cerrno>
#include <cstring>

#include "client/files/closing_writes.h"
#include "client/files/continued_files.h"
#include "client/files/write_origins.h"
#include "client/interception/asynchronous_io.h"
#include "client/interception/futex_waiters.h"
#include "client/interception/import_table.h"
#include "client/interception/inline_call_trap.h"
#include "client/interception/memory_calls.h"
#include "client/interception/owned_locks.h"
#include "client/interception/path_calls.h"
#include "client/interception/space_pointers.h"
#include "client/interception/synchronous_io.h"
#include "client/interception/uninterruptible_calls.h"
#include "client/lease/lease_fence.h"
#include "client/lease/signal_masks.h"
#include "client/lease/thread_starts.h"
#include "ipc/userfault.h"

namespace floe {
namespace {

constexpr long kMaxErrorNumber = 4095;

std::atomic<bool> is_intercepting = false;
std::atomic<bool> can_kernel_fault = false;

long dispatch_call(const SystemCall& call) {
  if (is_forbidden_memory_call(call)) {
    return -EINVAL;
  }
  if (call.number == SYS_madvise && static_cast<int>(call.arguments[2]) == MADV_HUGEPAGE &&
      is_in_space(call.get_pointer<void>(0))) {
    return 0;  // The space keeps MADV_NOHUGEPAGE.
  }
  if (const std::optional<long> result = run_path_call(call)) {
    return *result;
  }
  switch (call.number) {
    case SYS_clone:  // Nothing would give the thread a lease timer in time.
      return (call.arguments[0] & CLONE_THREAD) != 0 ? -EPERM : enter_kernel(call);
    case SYS_futex:
      return run_futex_call(call);
    case SYS_io_submit:
      return submit_aio_requests(call, can_kernel_fault);
    case SYS_io_uring_enter:
      return submit_ring_requests(call, can_kernel_fault);
    case SYS_io_uring_setup:
      return create_ring(call);
    case SYS_io_uring_register:
      return register_ring_resource(call);
    case SYS_vmsplice:
      return splice_memory(call);
    default:
      return run_synchronous_call(call);
  }
}

/// Reports a failure as the C library does.
long run_library_call(const SystemCall& call) {
  const long result = run_system_call(call);
  if (result < 0 && result >= -kMaxErrorNumber) {
    errno = static_cast<int>(-result);
    return -1;
  }
  return result;
}

/// Replaces a function whose parameters are those of its system call. The kernel ignores the surplus registers.
template <long Number, bool IsCancellationPoint = true>
long forward_call(long first, long second, long third, long fourth, long fifth, long sixth) {
  return run_library_call({Number, {first, second, third, fourth, fifth, sixth}, IsCancellationPoint});
}

template <long Number>
long forward_without_address(long socket, long buffer, long size, long flags) {
  return forward_call<Number>(socket, buffer, size, flags, 0, 0);
}

template <long Number>
long forward_with_flags(long descriptor, long segments, long segment_count, long offset, long flags) {
  return forward_call<Number>(descriptor, segments, segment_count, offset, 0, flags);
}

/// Replaces a function that lacks only the directory parameter of its system call.
template <long Number, bool IsCancellationPoint = false>
long forward_in_working_directory(long path, long second, long third) {
  return run_library_call({Number, {AT_FDCWD, path, second, third}, IsCancellationPoint});
}

template <long Flags>
long forward_stat(long path, long status) {
  return run_library_call({SYS_newfstatat, {AT_FDCWD, path, status, Flags}});
}

/// A negative `descriptor` must fail with EBADF, even AT_FDCWD.
long forward_fstat(int descriptor, long status) {
  return run_library_call(
      {SYS_newfstatat, {std::max(descriptor, -1), reinterpret_cast<long>(""), status, AT_EMPTY_PATH}});
}

// Programs built with glibc before 2.33 call these three. On 64-bit machines every `version` has the same struct stat.
template <long Flags>
long forward_versioned_stat(int /*version*/, long path, long status) {
  return forward_stat<Flags>(path, status);
}

long forward_versioned_fstat(int /*version*/, int descriptor, long status) { return forward_fstat(descriptor, status); }

long forward_versioned_fstatat(int /*version*/, long directory, long path, long status, long flags) {
  return run_library_call({SYS_newfstatat, {directory, path, status, flags}});
}

long forward_creat(long path, long mode) {
  return forward_in_working_directory<SYS_openat, true>(path, O_CREAT | O_WRONLY | O_TRUNC, mode);
}

long forward_lseek(int descriptor, long offset, int origin) {
  const long result = run_library_call({SYS_lseek, {descriptor, offset, origin}});
  if (origin != SEEK_CUR && result >= 0) {
    note_absolute_seek(descriptor);
  }
  return result;
}

long forward_faccessat(long directory, long path, long mode, int flags) {
  return run_library_call({flags == 0 ? SYS_faccessat : SYS_faccessat2, {directory, path, mode, flags}});
}

template <long Flags>
long forward_unlink(long path) {
  return run_library_call({SYS_unlinkat, {AT_FDCWD, path, Flags}});
}

long forward_rename(long old_path, long new_path) {
  return run_library_call({SYS_renameat, {AT_FDCWD, old_path, AT_FDCWD, new_path}});
}

long forward_symlink(long target, long path) { return run_library_call({SYS_symlinkat, {target, AT_FDCWD, path}}); }

long forward_link(long old_path, long new_path) {
  return run_library_call({SYS_linkat, {AT_FDCWD, old_path, AT_FDCWD, new_path}});
}

template <long Flags>
long forward_chown(long path, long user, long group) {
  return run_library_call({SYS_fchownat, {AT_FDCWD, path, user, group, Flags}});
}

long forward_futimens(long descriptor, long times) { return run_library_call({SYS_utimensat, {descriptor, 0, times}}); }

/// Like glibc's, it returns an error number, and on a file system without `fallocate` writes one byte of each block
/// that may be a hole.
long forward_posix_fallocate(int descriptor, long offset, long size) {
  constexpr long kBlockSize = 4096;
  long result = run_system_call({SYS_fallocate, {descriptor, 0, offset, size}});
  if (result != -EOPNOTSUPP) {
    return -result;
  }
  if ((::fcntl(descriptor, F_GETFL) & O_APPEND) != 0) {
    return EBADF;
  }
  result = 0;
  for (long position = offset + (size - 1) % kBlockSize; position < offset + size && result >= 0;
       position += kBlockSize) {
    char byte = 0;
    const auto address = reinterpret_cast<long>(&byte);
    struct stat status {};
    result = ::fstat(descriptor, &status) == 0 && position < status.st_size
                 ? run_system_call({SYS_pread64, {descriptor, address, 1, position}})
                 : 0;
    if (result >= 0 && byte == 0) {
      result = run_system_call({SYS_pwrite64, {descriptor, address, 1, position}});
    }
  }
  return -std::min(result, 0L);
}

/// Like glibc's, it ignores POSIX_MADV_DONTNEED, passes any other advice to the kernel, and returns an error number.
long forward_posix_madvise(long address, long size, int advice) {
  return advice == POSIX_MADV_DONTNEED ? 0 : -run_system_call({SYS_madvise, {address, size, advice}});
}

/// The last parameter is variadic, and the kernel also reads it with MREMAP_DONTUNMAP.
long forward_mremap(long address, long size, long new_size, int flags, long new_address) {
  return run_library_call(
      {SYS_mremap, {address, size, new_size, flags, (flags & MREMAP_FIXED) != 0 ? new_address : 0}});
}

long forward_numbered_call(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
  return run_library_call({number, {first, second, third, fourth, fifth, sixth}});
}

Result<> redirect_io_functions() {
  const std::initializer_list<Redirection> redirections{
      {"read", &forward_call<SYS_read>},
      {"write", &forward_call<SYS_write>},
      {"__read_nocancel", &forward_call<SYS_read, false>},
      {"__write_nocancel", &forward_call<SYS_write, false>},
      {"ftruncate", &forward_call<SYS_ftruncate, false>},
      {"lseek", &forward_lseek},
      {"pread", &forward_call<SYS_pread64>},
      {"pwrite", &forward_call<SYS_pwrite64>},
      {"readv", &forward_call<SYS_readv>},
      {"writev", &forward_call<SYS_writev>},
      {"preadv", &forward_call<SYS_preadv>},
      {"pwritev", &forward_call<SYS_pwritev>},
      {"preadv2", &forward_with_flags<SYS_preadv2>},
      {"pwritev2", &forward_with_flags<SYS_pwritev2>},
      {"recv", &forward_without_address<SYS_recvfrom>},
      {"send", &forward_without_address<SYS_sendto>},
      {"recvfrom", &forward_call<SYS_recvfrom>},
      {"sendto", &forward_call<SYS_sendto>},
      {"recvmsg", &forward_call<SYS_recvmsg>},
      {"sendmsg", &forward_call<SYS_sendmsg>},
      {"recvmmsg", &forward_call<SYS_recvmmsg>},
      {"sendmmsg", &forward_call<SYS_sendmmsg>},
      {"accept", &forward_call<SYS_accept>},
      {"accept4", &forward_call<SYS_accept4>},
      {"getrandom", &forward_call<SYS_getrandom>},
      {"vmsplice", &forward_call<SYS_vmsplice>},
      {"process_vm_readv", &forward_call<SYS_process_vm_readv, false>},
      {"process_vm_writev", &forward_call<SYS_process_vm_writev, false>},
      {"open", &forward_in_working_directory<SYS_openat, true>},
      {"__open_nocancel", &forward_in_working_directory<SYS_openat>},
      {"openat", &forward_call<SYS_openat>},
      {"access", &forward_in_working_directory<SYS_faccessat>},
      {"mkdir", &forward_in_working_directory<SYS_mkdirat>},
      {"stat", &forward_stat<0>},
      {"lstat", &forward_stat<AT_SYMLINK_NOFOLLOW>},
      {"fstat", &forward_fstat},
      {"fstatat", &forward_call<SYS_newfstatat, false>},
      {"statx", &forward_call<SYS_statx, false>},
      {"unlink", &forward_unlink<0>},
      {"rmdir", &forward_unlink<AT_REMOVEDIR>},
      {"rename", &forward_rename},
      {"creat", &forward_creat},
      {"faccessat", &forward_faccessat},
      {"mkdirat", &forward_call<SYS_mkdirat, false>},
      {"unlinkat", &forward_call<SYS_unlinkat, false>},
      {"renameat", &forward_call<SYS_renameat, false>},
      {"renameat2", &forward_call<SYS_renameat2, false>},
      // These only need to be repeated after EINTR.
      {"symlink", &forward_symlink},
      {"symlinkat", &forward_call<SYS_symlinkat, false>},
      {"link", &forward_link},
      {"linkat", &forward_call<SYS_linkat, false>},
      {"chmod", &forward_in_working_directory<SYS_fchmodat>},
      {"fchmod", &forward_call<SYS_fchmod, false>},
      {"chown", &forward_chown<0>},
      {"lchown", &forward_chown<AT_SYMLINK_NOFOLLOW>},
      {"fchown", &forward_call<SYS_fchown, false>},
      {"fchownat", &forward_call<SYS_fchownat, false>},
      {"truncate", &forward_call<SYS_truncate, false>},
      {"fallocate", &forward_call<SYS_fallocate>},
      {"posix_fallocate", &forward_posix_fallocate},
      {"posix_fallocate64", &forward_posix_fallocate},
      {"utimensat", &forward_call<SYS_utimensat, false>},
      {"futimens", &forward_futimens},
      {"mknodat", &forward_call<SYS_mknodat, false>},
      {"sendfile", &forward_call<SYS_sendfile, false>},
      {"copy_file_range", &forward_call<SYS_copy_file_range>},
      {"splice", &forward_call<SYS_splice>},
      {"__xstat", &forward_versioned_stat<0>},
      {"__lxstat", &forward_versioned_stat<AT_SYMLINK_NOFOLLOW>},
      {"__fxstat", &forward_versioned_fstat},
      {"__fxstatat", &forward_versioned_fstatat},
      {"madvise", &forward_call<SYS_madvise, false>},
      {"posix_madvise", &forward_posix_madvise},
      {"process_madvise", &forward_call<SYS_process_madvise, false>},
      {"mmap", &forward_call<SYS_mmap, false>},
      {"remap_file_pages", &forward_call<SYS_remap_file_pages, false>},
      {"shmat", &forward_call<SYS_shmat, false>},
      {"mremap", &forward_mremap},
      {"syscall", &forward_numbered_call},
  };
  for (const Redirection& redirection : redirections) {
    // Some releases of glibc hide the versioned functions from dlsym.
    if (Result<> result = redirect_function(redirection.name, redirection.replacement);
        !result && std::strstr(redirection.name, "xstat") == nullptr) {
      return result;
    }
  }
  return hook_thread_start();
}

}  // namespace

Result<> prepare_interception() {
  static const Result<> result = redirect_io_functions();
  return result;
}

Result<> start_interception() {
  FLOE_RETURN_IF_ERROR(prepare_interception());
  FLOE_RETURN_IF_ERROR(check_no_polled_ring());
  keep_unblocked(kFenceSignal);
  FLOE_RETURN_IF_ERROR(trap_inline_calls());
  update_thread_id_scope();
  FLOE_RETURN_IF_ERROR(redirect_lock_calls());
  can_kernel_fault = ipc::are_kernel_faults_permitted();
  is_intercepting = true;
  return Ok{};
}

void stop_interception() { is_intercepting = false; }

long run_system_call(const SystemCall& call) {
  if (call.number == SYS_rt_sigprocmask) {
    return run_signal_mask_call(call);
  }
  const int saved_errno = errno;
  if (call.number == SYS_read || call.number == SYS_readv) {
    restore_read_position(static_cast<int>(call.arguments[0]));
  }
  long result = 0;
  do {
    result = is_intercepting ? dispatch_call(call) : enter_kernel(call);
  } while (result == -EINTR && is_uninterruptible_file_call(call));
  check_closing_write(call, result);
  if (call.number == SYS_openat) {
    reset_write_origin(static_cast<int>(result));
    note_absolute_seek(static_cast<int>(result));  // The number may have been that of a moved descriptor.
  }
  errno = saved_errno;
  return result;
}

}  // namespace floe
