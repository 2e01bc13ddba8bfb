// Synchronous I/O on region pointers, through a private bounce buffer. Only loads and stores then access the space, so
// the kernel needs no permission to fault there, and pins no frame for a device to write after the node protected it.
#pragma once

#include <sys/syscall.h>

#include <array>

#include "client/interception/machine_code.h"

namespace floe {

enum class BufferLayout : uint8_t {
  kContiguous,   ///< A pointer and a size.
  kVector,       ///< An array of iovec and its length.
  kMessage,      ///< A msghdr.
  kMessageArray  ///< An array of mmsghdr and its length.
};

/// How a system call names the memory that it transfers.
struct IoSignature {
  long number;
  BufferLayout layout;
  bool is_input;  ///< The kernel writes to the memory.
  uint32_t pointer_index = 1;
};

inline constexpr auto kIoSignatures = std::to_array<IoSignature>({
    {SYS_read, BufferLayout::kContiguous, true},
    {SYS_write, BufferLayout::kContiguous, false},
    {SYS_pread64, BufferLayout::kContiguous, true},
    {SYS_pwrite64, BufferLayout::kContiguous, false},
    {SYS_recvfrom, BufferLayout::kContiguous, true},
    {SYS_sendto, BufferLayout::kContiguous, false},
    {SYS_getrandom, BufferLayout::kContiguous, true, 0},
    {SYS_readv, BufferLayout::kVector, true},
    {SYS_writev, BufferLayout::kVector, false},
    {SYS_preadv, BufferLayout::kVector, true},
    {SYS_pwritev, BufferLayout::kVector, false},
    {SYS_preadv2, BufferLayout::kVector, true},
    {SYS_pwritev2, BufferLayout::kVector, false},
    {SYS_process_vm_readv, BufferLayout::kVector, true},
    {SYS_process_vm_writev, BufferLayout::kVector, false},
    {SYS_recvmsg, BufferLayout::kMessage, true},
    {SYS_sendmsg, BufferLayout::kMessage, false},
    {SYS_recvmmsg, BufferLayout::kMessageArray, true},
    {SYS_sendmmsg, BufferLayout::kMessageArray, false},
});

/// Like `enter_kernel`, but with a bounce buffer if `call` is in kIoSignatures and points into the space.
/// Async-signal-safe.
long run_synchronous_call(const SystemCall& call);

}  // namespace floe
