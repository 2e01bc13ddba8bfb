// A node observes the system calls with which its tasks open and write files (linux/files/call_filter.h). libfloe
// exempts its own calls, which must neither wait for the node's lease nor pay for the observation.
#pragma once

#include <unistd.h>

#include <cstdint>

namespace floe::ipc {

inline constexpr uint32_t kUnobservedCallKey = 0xf10ef11e;

// libfloe addresses the observer through `ftruncate` with an invalid length, which has no other effect.
/// The call returns the offset at which the node continues the descriptor's file, if only the process can seek there.
inline constexpr long kContinuationQueryLength = -2;
/// The program is about to run again after a flush, so the node logs the files that it can change through mappings.
inline constexpr long kResumptionNoticeLength = -3;
/// The descriptor for which the query has returned an offset belongs to no Fortran unit, so the node may move it.
inline constexpr long kPlainDescriptorNoticeLength = -4;

/// Returns the sixth argument that exempts a call. It depends on the first two, so that a value that stays in the
/// register exempts no other call.
constexpr long make_unobserved_marker(long first_argument, long second_argument) {
  return static_cast<long>(uint64_t{static_cast<uint32_t>(first_argument) ^ kUnobservedCallKey} << 32 |
                           static_cast<uint32_t>(second_argument));
}

/// Like `syscall`. Async-signal-safe.
inline long make_unobserved_call(long number, long first_argument, const void* second_argument, long third_argument) {
  return ::syscall(number, first_argument, second_argument, third_argument, 0L, 0L,
                   make_unobserved_marker(first_argument, reinterpret_cast<long>(second_argument)));
}

}  // namespace floe::ipc
