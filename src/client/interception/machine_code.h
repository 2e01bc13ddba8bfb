// The parts of system call interception that depend on the processor architecture.
#pragma once

#include <gnu/lib-names.h>
#include <linux/audit.h>
#include <ucontext.h>

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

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

/// The same, but only for a load into the register from which the kernel takes the number. Small constants are common,
/// so `has_inline_call` would find one in any large program.
bool has_direct_call(std::string_view code, uint16_t number);

/// Whether `code` has bytes that are likelier a system call instruction than a displacement.
bool has_any_call(std::string_view code);

/// Returns the addresses that follow the first `max_count` byte sequences in `code` that may be system call
/// instructions.
std::vector<uintptr_t> list_call_return_addresses(std::string_view code, size_t max_count);

/// Decodes the call that raised SIGSYS, and makes `run_call` supply its result.
void complete_trapped_call(long number, ucontext_t& context, long (*run_call)(const SystemCall&));

/// If the signal of `context` has interrupted a futex call whose arguments `is_expected_call` accepts, makes that call
/// succeed with 0, and returns true.
bool complete_interrupted_futex_call(ucontext_t& context, bool (*is_expected_call)(const SystemCall&));

/// If the signal of `context` has made a call of `enter_kernel` fail with EINTR, makes `enter_kernel` repeat it.
void repeat_interrupted_call(ucontext_t& context);

/// Overwrites the start of a loaded library's function `name` with a jump to `replacement`, until the process exits or
/// calls exec. Unlike symbol interposition, this also covers the library's internal calls, such as those of `fread`,
/// and works after dlopen. The original can no longer be called. For one thread at a time.
Result<> redirect_function(const char* name, uintptr_t replacement, const char* library_name = LIBC_SO);

}  // namespace floe
