// The parts of system call interception that depend on the processor architecture.
#pragma once

#include <linux/audit.h>
#include <ucontext.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace floe {

#if defined(__x86_64__)
inline constexpr uint32_t kAuditArchitecture = AUDIT_ARCH_X86_64;
#elif defined(__aarch64__)
inline constexpr uint32_t kAuditArchitecture = AUDIT_ARCH_AARCH64;
#else
#error "libfloe needs x86-64 or AArch64"
#endif

struct SystemCall {
  long number = 0;
  std::array<long, 6> arguments{};
  bool is_cancellation_point = false;

  template <typename Pointee>
  Pointee* get_pointer(size_t argument_index) const {
    return reinterpret_cast<Pointee*>(arguments[argument_index]);
  }
};

/// Passes `call` to the kernel with no interception. Returns its result or a negated error number, and keeps errno.
long enter_kernel(const SystemCall& call);

/// The instruction pointer that a seccomp filter sees for `enter_kernel`.
uintptr_t get_kernel_entry_address();

/// Whether `code` loads the constant `number` shortly before a system call instruction.
bool has_inline_call(std::string_view code, uint16_t number);

/// Decodes the call that raised SIGSYS, and makes `run_call` supply its result.
void complete_trapped_call(long number, ucontext_t& context, long (*run_call)(const SystemCall&));

/// Makes the call that returns to `return_address` succeed with 0, if the signal of `context` made it fail with EINTR,
/// or if it is about to restart and `is_expected_call` accepts it.
void complete_interrupted_call(uintptr_t return_address, ucontext_t& context,
                               bool (*is_expected_call)(const SystemCall&));

/// Overwrites the start of the C library's function `name` with a jump to `replacement`, until the process exits or
/// calls exec. Unlike symbol interposition, this also covers the library's internal calls, such as those of `fread`,
/// and works after dlopen. The original can no longer be called. For one thread at a time.
Result<> redirect_function(const char* name, uintptr_t replacement);

}  // namespace floe
