#include "client/memory_call_filter.h"

#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <linux/audit.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cerrno>
#include <cstddef>
#include <optional>
#include <vector>

#include "base/pages.h"
#include "client/seccomp.h"

namespace floe {
namespace {

#if defined(__x86_64__)
constexpr uint32_t kNativeArchitecture = AUDIT_ARCH_X86_64;
#elif defined(__aarch64__)
constexpr uint32_t kNativeArchitecture = AUDIT_ARCH_AARCH64;
#endif

/// SYS_mseal, which headers before Linux 6.10 lack.
constexpr uint32_t kMsealNumber = 462;

/// A comparison of the 32-bit word at `offset` of seccomp_data with `operand`.
struct Condition {
  size_t offset = 0;
  uint16_t comparison = BPF_JEQ;
  uint32_t operand = 0;
  bool expected_result = true;
};

/// The system call `number` fails with `error_number` if all `conditions` hold.
struct Refusal {
  uint32_t number = 0;
  std::optional<size_t> address_index;  ///< The argument that must also point into the space.
  std::vector<Condition> conditions;
  uint32_t error_number = EINVAL;
};

static_assert(std::endian::native == std::endian::little);
constexpr size_t get_low_word_offset(size_t argument_index) {
  return offsetof(seccomp_data, args) + 8 * argument_index;
}
constexpr size_t get_high_word_offset(size_t argument_index) { return get_low_word_offset(argument_index) + 4; }

/// Returns the alternative conditions under which the calling instruction is in the C library: two if the library's
/// code crosses a multiple of 4 GiB, and otherwise one.
std::vector<std::array<Condition, 3>> list_library_conditions() {
  dl_find_object library{};
  ::_dl_find_object(const_cast<char*>(::gnu_get_libc_version()), &library);
  const auto end = reinterpret_cast<uintptr_t>(library.dlfo_map_end);
  std::vector<std::array<Condition, 3>> alternatives;
  for (auto first = reinterpret_cast<uintptr_t>(library.dlfo_map_start); first < end;) {
    constexpr size_t kOffset = offsetof(seccomp_data, instruction_pointer);
    const uintptr_t last = std::min(first | UINT32_MAX, end - 1);
    alternatives.push_back({{{kOffset + 4, BPF_JEQ, static_cast<uint32_t>(first >> 32)},
                             {kOffset, BPF_JGE, static_cast<uint32_t>(first)},
                             {kOffset, BPF_JGT, static_cast<uint32_t>(last), false}}});
    first = last + 1;
  }
  return alternatives;
}

std::vector<Refusal> list_refusals() {
  std::vector<Refusal> refusals{
      {SYS_mremap, 0},
      {SYS_mremap, 4, {{get_low_word_offset(3), BPF_JSET, MREMAP_FIXED}}},
      {SYS_remap_file_pages, 0},
      {SYS_shmat, 1, {{get_low_word_offset(2), BPF_JSET, SHM_REMAP}}},
  };
  // A program that this process executes inherits the filter, and may have its heap at the addresses of the space, as
  // V8 does. The calls that such a heap needs are refused only from the C library at its address in this process.
  for (const std::array<Condition, 3>& caller : list_library_conditions()) {
    // The library itself replaces the whole space when it revokes access.
    refusals.push_back({SYS_mmap,
                        0,
                        {{get_low_word_offset(3), BPF_JSET, MAP_FIXED},
                         {get_high_word_offset(1), BPF_JEQ, kSpaceSize >> 32, false},
                         caller[0],
                         caller[1],
                         caller[2]}});
    refusals.push_back({kMsealNumber, 0, {caller.begin(), caller.end()}});
  }
  // Advice above MADV_DONTNEED_LOCKED is MADV_COLLAPSE, poison, guard regions, or unknown.
  for (Condition advice : {Condition{.operand = MADV_REMOVE}, Condition{.operand = MADV_DOFORK},
                           Condition{.comparison = BPF_JGT, .operand = MADV_DONTNEED_LOCKED}}) {
    advice.offset = get_low_word_offset(2);
    refusals.push_back({SYS_madvise, 0, {advice}});
    advice.offset = get_low_word_offset(3);
    refusals.push_back({SYS_process_madvise, std::nullopt, {advice}});  // A filter cannot read its vector of addresses.
  }
  return refusals;
}

void append_refusal(const Refusal& refusal, std::vector<sock_filter>& instructions) {
  // The kernel skips the filter for a system call whose result depends on the first two conditions alone.
  std::vector<Condition> conditions{{offsetof(seccomp_data, nr), BPF_JEQ, refusal.number},
                                    {offsetof(seccomp_data, arch), BPF_JEQ, kNativeArchitecture}};
  if (refusal.address_index) {
    const size_t offset = get_high_word_offset(*refusal.address_index);
    conditions.push_back({offset, BPF_JGE, kSpaceAddress >> 32});
    conditions.push_back({offset, BPF_JGE, (kSpaceAddress + kSpaceSize) >> 32, false});
  }
  conditions.insert(conditions.end(), refusal.conditions.begin(), refusal.conditions.end());
  const size_t end_index = instructions.size() + 2 * conditions.size() + 1;
  for (const Condition& condition : conditions) {
    instructions.push_back({.code = BPF_LD | BPF_W | BPF_ABS, .k = static_cast<uint32_t>(condition.offset)});
    sock_filter jump{.code = static_cast<uint16_t>(BPF_JMP | condition.comparison), .k = condition.operand};
    (condition.expected_result ? jump.jf : jump.jt) = static_cast<uint8_t>(end_index - instructions.size() - 1);
    instructions.push_back(jump);
  }
  instructions.push_back({.code = BPF_RET, .k = SECCOMP_RET_ERRNO | refusal.error_number});
}

}  // namespace

Result<> install_memory_call_filter() {
  static std::atomic<bool> is_installed = false;
  if (is_installed) {
    return Ok{};
  }
  std::vector<sock_filter> instructions;
  for (const Refusal& refusal : list_refusals()) {
    append_refusal(refusal, instructions);
  }
  instructions.push_back({.code = BPF_RET, .k = SECCOMP_RET_ALLOW});
  FLOE_RETURN_IF_ERROR(install_seccomp_filter(instructions));
  is_installed = true;
  return Ok{};
}

}  // namespace floe
