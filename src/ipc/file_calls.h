// The system calls that wait for the node that observes a task's files (linux/files/call_filter.h), besides a few
// forms of mmap and ioctl.
#pragma once

#include <sys/syscall.h>

#include <array>
#include <cstdint>

namespace floe::ipc {

#if defined(__x86_64__)
inline constexpr auto kLegacyFileCalls =
    std::to_array<uint32_t>({SYS_open, SYS_creat, SYS_unlink, SYS_rename, SYS_rmdir, SYS_mkdir, SYS_mknod, SYS_symlink,
                             SYS_link, SYS_chmod, SYS_chown, SYS_lchown, SYS_utime, SYS_utimes});
#else
inline constexpr std::array<uint32_t, 0> kLegacyFileCalls{};
#endif
/// SYS_fchmodat2 of Linux 6.6.
inline constexpr uint32_t kChangeModeCall = 452;
inline constexpr auto kFileCalls = std::to_array<uint32_t>(
    {SYS_write,     SYS_openat,    SYS_openat2,   SYS_pwrite64,        SYS_writev,        SYS_pwritev,
     SYS_pwritev2,  SYS_sendfile,  SYS_splice,    SYS_copy_file_range, SYS_ftruncate,     SYS_truncate,
     SYS_fallocate, SYS_unlinkat,  SYS_renameat,  SYS_renameat2,       SYS_execve,        SYS_mkdirat,
     SYS_mknodat,   SYS_symlinkat, SYS_linkat,    SYS_fchmod,          SYS_fchmodat,      kChangeModeCall,
     SYS_fchown,    SYS_fchownat,  SYS_utimensat, SYS_io_setup,        SYS_io_uring_setup});

}  // namespace floe::ipc
