// The seccomp filters of inline_call_trap.h.
#pragma once

#include <sys/syscall.h>

#include <array>
#include <cstdint>
#include <span>

namespace floe {

/// The si_errno of the SIGSYS that these filters raise.
inline constexpr uint32_t kTrapTag = 0xf10e;

/// The vectored calls in which the kernel can pin frames and write to them. A filter cannot read their vectors.
inline constexpr auto kVectoredReadNumbers = std::to_array<uint16_t>({SYS_readv, SYS_preadv, SYS_preadv2});

/// An executable segment of a loaded object.
struct CodeSegment {
  uintptr_t start = 0;
  size_t size = 0;
  bool is_library = false;
  bool is_at_fixed_address = false;  ///< It is readable, and belongs to a program that is not position-independent.

  auto operator<=>(const CodeSegment&) const = default;
};

enum class TrappedCalls : uint8_t { kIo, kFutex, kSignalMask, kVectoredRead };

/// Makes the `calls` of `whole_segments` raise SIGSYS, in every thread. Returns false, and sets errno, on failure.
bool install_filters(std::span<const CodeSegment> whole_segments, TrappedCalls calls);

/// Sets no_new_privs if the process lacks the privilege to install a filter otherwise.
bool install_required_filters(std::span<const CodeSegment> segments, TrappedCalls calls);

}  // namespace floe
