#include "linux/files/foreign_calls.h"

#include <linux/fs.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "ipc/file_calls.h"

namespace floe {

#if defined(__x86_64__)

namespace {

struct ForeignCall {
  uint32_t number;
  int native_number;
  /// Bit N is set if native argument N takes two registers.
  uint32_t wide_arguments = 0;
};

constexpr int kUntranslated = -1;
constexpr uint64_t kMappingOffsetUnit = 4096;

/// The numbers are those of asm/unistd_32.h.
constexpr auto kForeignCalls = std::to_array<ForeignCall>({{4, SYS_write},
                                                           {5, SYS_open},
                                                           {8, SYS_creat},
                                                           {9, SYS_link},
                                                           {10, SYS_unlink},
                                                           {11, SYS_execve},
                                                           {14, SYS_mknod},
                                                           {15, SYS_chmod},
                                                           {16, SYS_lchown},
                                                           {30, SYS_utime},
                                                           {38, SYS_rename},
                                                           {39, SYS_mkdir},
                                                           {40, SYS_rmdir},
                                                           {54, SYS_ioctl},
                                                           {83, SYS_symlink},
                                                           {92, SYS_truncate},
                                                           {93, SYS_ftruncate},
                                                           {94, SYS_fchmod},
                                                           {95, SYS_fchown},
                                                           {146, SYS_writev},
                                                           {181, SYS_pwrite64, 1 << 3},
                                                           {182, SYS_chown},
                                                           {192, SYS_mmap},
                                                           {193, SYS_truncate, 1 << 1},
                                                           {194, SYS_ftruncate, 1 << 1},
                                                           {198, SYS_lchown},
                                                           {207, SYS_fchown},
                                                           {212, SYS_chown},
                                                           {239, SYS_sendfile},
                                                           {245, SYS_io_setup},
                                                           {271, SYS_utimes},
                                                           {295, SYS_openat},
                                                           {296, SYS_mkdirat},
                                                           {297, SYS_mknodat},
                                                           {298, SYS_fchownat},
                                                           {301, SYS_unlinkat},
                                                           {302, SYS_renameat},
                                                           {303, SYS_linkat},
                                                           {304, SYS_symlinkat},
                                                           {306, SYS_fchmodat},
                                                           {313, SYS_splice},
                                                           {320, SYS_utimensat},
                                                           {324, SYS_fallocate, 1 << 2 | 1 << 3},
                                                           {334, SYS_pwritev, 1 << 3},
                                                           {353, SYS_renameat2},
                                                           {377, SYS_copy_file_range},
                                                           {412, SYS_utimensat},
                                                           {425, SYS_io_uring_setup},
                                                           {437, SYS_openat2},
                                                           {452, ipc::kChangeModeCall},
                                                           // The first forms of mmap and sendfile, and pwritev2.
                                                           {90, kUntranslated},
                                                           {187, kUntranslated},
                                                           {379, kUntranslated}});

}  // namespace

std::vector<uint32_t> list_foreign_file_calls() {
  std::vector<uint32_t> numbers(kForeignCalls.size());
  std::ranges::transform(kForeignCalls, numbers.begin(), &ForeignCall::number);
  return numbers;
}

std::optional<seccomp_data> translate_foreign_call(const seccomp_data& call) {
  const auto* const found = std::ranges::find(kForeignCalls, static_cast<uint32_t>(call.nr), &ForeignCall::number);
  if (found == kForeignCalls.end() || found->native_number == kUntranslated) {
    return std::nullopt;
  }
  seccomp_data native{.nr = found->native_number};
  for (size_t source = 0, target = 0; source < std::size(call.args); ++target) {
    native.args[target] = static_cast<uint32_t>(call.args[source++]);
    if ((found->wide_arguments >> target & 1) != 0) {
      native.args[target] |= call.args[source++] << 32;
    }
  }
  native.args[5] *= native.nr == SYS_mmap ? kMappingOffsetUnit : 1;
  // CallFilter examines these arguments only for the native architecture.
  if ((native.nr == SYS_mmap && (native.args[3] & (MAP_SHARED | MAP_ANONYMOUS)) != MAP_SHARED) ||
      (native.nr == SYS_ioctl && native.args[1] != FICLONE && native.args[1] != FICLONERANGE)) {
    native.nr = SYS_getpid;
  }
  return native;
}

#else

// The calls of 32-bit ARM with which a program begins to change a file: write, open, creat, link, unlink, rename,
// mkdir, rmdir, symlink, the truncations, writev, pwrite64, and then those that take a directory.
std::vector<uint32_t> list_foreign_file_calls() {
  return {4, 5, 8, 9, 10, 38, 39, 40, 83, 92, 93, 193, 194, 146, 181, 322, 323, 328, 329, 382};
}

std::optional<seccomp_data> translate_foreign_call(const seccomp_data& /*call*/) { return std::nullopt; }

#endif

}  // namespace floe
