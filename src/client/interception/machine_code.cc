#include "client/interception/machine_code.h"

#include <dlfcn.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <optional>

#include "base/pages.h"
#include "base/system_error.h"

extern "C" {
[[gnu::visibility("hidden")]] long execute_system_call(long number, const long* arguments);
[[gnu::visibility("hidden")]] extern const char system_call_return[];
}

namespace floe {
namespace {

/// The kernel's ERESTARTNOINTR, which no system call returns.
constexpr long kRepeatResult = -513;

/// An absolute jump, which is too long to overwrite a running function with.
struct Trampoline {
  uint64_t undo_instructions;  ///< If not 0, they run first, and revert the function's instruction before the jump.
  uint64_t instructions;
  uintptr_t target;
  uint64_t padding = 0;
};
static_assert(kPageSize % sizeof(Trampoline) == 0);

#if defined(__x86_64__)

asm(R"(
  .pushsection .text
  .globl execute_system_call, system_call_return
  .hidden execute_system_call, system_call_return
  .type execute_system_call, @function
execute_system_call:
  .cfi_startproc
  mov %rdi, %rax
  mov (%rsi), %rdi
  mov 16(%rsi), %rdx
  mov 24(%rsi), %r10
  mov 32(%rsi), %r8
  mov 40(%rsi), %r9
  mov 8(%rsi), %rsi
  syscall
system_call_return:
  ret
  .cfi_endproc
  .size execute_system_call, . - execute_system_call
  .popsection
)");

using CodeWord = uint64_t;
constexpr uint32_t kLandingPad = 0xfa1e0ff3;                // endbr64
constexpr uint64_t kTrampolineCode = 0xcccc'00000002'25ff;  // jmp *2(%rip)
constexpr intptr_t kJumpRange = intptr_t{2000} << 20;
constexpr std::string_view kSystemCallInstruction = "\x0f\x05";

/// Whether `code` starts with a move of `number` to a register other than edi, which holds an argument.
bool is_number_load(uint64_t code, uint16_t number) {
  const auto opcode = static_cast<uint8_t>(code);
  return opcode >= 0xb8 && opcode <= 0xc0 && opcode != 0xbf && static_cast<uint32_t>(code >> 8) == number;
}

/// `after` follows the bytes of a system call instruction. In a displacement, 0 or 0xff follows them.
bool is_displacement(std::string_view after) {
  return after.substr(0, 2).find_first_of({"\0\xff", 2}) != std::string_view::npos;
}

/// Whether `code` stores `number` in a variable of the frame, and later loads that variable into rax.
bool has_unoptimized_load(std::string_view code, uint16_t number) {
  constexpr std::string_view kLoad = "\x48\x8b\x45";  // mov offset(%rbp), %rax
  const size_t offset = code.rfind(kLoad);
  if (offset == std::string_view::npos || offset + kLoad.size() == code.size()) {
    return false;
  }
  const std::array<char, 8> store{
      '\x48', '\xc7', '\x45', code[offset + kLoad.size()], static_cast<char>(number), static_cast<char>(number >> 8)};
  return code.substr(0, offset).find({store.data(), store.size()}) != std::string_view::npos;
}

/// `before` and `after` surround the bytes of a system call instruction.
bool is_direct_call(std::string_view before, std::string_view after, uint16_t number) {
  const std::array<char, 5> load{'\xb8', static_cast<char>(number), static_cast<char>(number >> 8)};  // mov to eax
  const size_t offset = before.rfind({load.data(), load.size()});
  // The prefix 0x41 selects r8d.
  const bool has_load = offset != std::string_view::npos && !before.substr(0, offset).ends_with('\x41');
  return (has_load || has_unoptimized_load(before, number)) && !is_displacement(after);
}

/// Since glibc 2.41 the cancellation points begin with `sub $size, %rsp`. Under a breakpoint, returns the matching
/// `add` and a 4-byte `nop`. Otherwise returns 0.
uint64_t get_undo_instructions(std::string_view code) {
  return code.starts_with("\xcc\x83\xec") ? 0x00401f0f'00c48348 | uint64_t{static_cast<uint8_t>(code[3])} << 24 : 0;
}

/// Returns the offset in `code` at which a jump can go. A debugger's breakpoint replaces the first byte, which the
/// debugger later restores, so the jump must then follow the first instruction. Returns nothing unless that instruction
/// is known to preserve the arguments, and to preserve the stack pointer or have `get_undo_instructions`.
std::optional<size_t> find_jump_offset(std::string_view code) {
  using std::string_view_literals::operator""sv;
  if (!code.starts_with('\xcc')) {
    return 0;
  }
  if (code[1] == '\x3d' && code[6] == 0) {  // cmpb $0, __libc_single_threaded(%rip)
    return 7;
  }
  if (code.substr(1, 2) == "\x89\xca") {  // mov %rcx, %r10
    return 3;
  }
  if (get_undo_instructions(code) != 0) {
    return 4;
  }
  if (code.substr(3, 4) == "\0\0\x0f\x05"sv) {  // mov $number, %eax; syscall
    return 5;
  }
  return std::nullopt;
}

/// The jump takes 5 bytes, so it ends before the `syscall` instruction in which another thread may be blocked.
CodeWord encode_jump(uintptr_t source, uintptr_t target) {
  CodeWord original = 0;
  std::memcpy(&original, reinterpret_cast<const void*>(source), sizeof(original));
  return (original >> 40 << 40) | (CodeWord{static_cast<uint32_t>(target - source - 5)} << 8) | 0xe9;
}

std::array<long, 6> get_arguments(const mcontext_t& context) {
  const greg_t* values = context.gregs;
  return {values[REG_RDI], values[REG_RSI], values[REG_RDX], values[REG_R10], values[REG_R8], values[REG_R9]};
}

/// Returns the call that has just returned. Its result has replaced its number, which is assumed to be SYS_futex.
SystemCall get_returned_futex_call(const mcontext_t& context) { return {SYS_futex, get_arguments(context)}; }

void set_result(mcontext_t& context, long result) { context.gregs[REG_RAX] = result; }
long get_result(const mcontext_t& context) { return context.gregs[REG_RAX]; }
long get_call_number(const mcontext_t& context) { return context.gregs[REG_RAX]; }
uintptr_t get_instruction_pointer(const mcontext_t& context) { return context.gregs[REG_RIP]; }
void set_instruction_pointer(mcontext_t& context, uintptr_t address) {
  context.gregs[REG_RIP] = static_cast<greg_t>(address);
}

#else

asm(R"(
  .pushsection .text
  .balign 4
  .globl execute_system_call, system_call_return
  .hidden execute_system_call, system_call_return
  .type execute_system_call, %function
execute_system_call:
  .cfi_startproc
  mov x8, x0
  ldp x4, x5, [x1, 32]
  ldp x2, x3, [x1, 16]
  ldp x0, x1, [x1]
  svc 0
system_call_return:
  ret
  .cfi_endproc
  .size execute_system_call, . - execute_system_call
  .popsection
)");

using CodeWord = uint32_t;
constexpr uint32_t kLandingPad = 0xd503245f;               // bti c
constexpr uint64_t kTrampolineCode = 0xd61f0200'58000050;  // ldr x16, .+8; br x16
constexpr intptr_t kJumpRange = intptr_t{120} << 20;
constexpr std::string_view kSystemCallInstruction("\x01\x00\x00\xd4", 4);

/// Whether `code` starts with a movz of `number`.
bool is_number_load(uint64_t code, uint16_t number) { return (code & 0x7fffffe0) == (0x52800000U | (number << 5)); }

bool is_direct_call(std::string_view before, std::string_view /*after*/, uint16_t number) {
  return std::ranges::any_of(std::array{0x52800008U, 0xd2800008U}, [&](uint32_t opcode) {  // movz to w8 or x8
    const uint32_t load = opcode | (uint32_t{number} << 5);
    return before.find({reinterpret_cast<const char*>(&load), sizeof(load)}) != std::string_view::npos;
  });
}

/// Returns nothing if `code` starts with a debugger's breakpoint (brk), because the debugger would remove the jump.
std::optional<size_t> find_jump_offset(std::string_view code) {
  return code.substr(2, 2) == "\x20\xd4" ? std::nullopt : std::optional<size_t>(0);
}

CodeWord encode_jump(uintptr_t source, uintptr_t target) { return 0x14000000 | (((target - source) >> 2) & 0x3ffffff); }

std::array<long, 6> get_arguments(const mcontext_t& context) {
  std::array<long, 6> arguments{};
  std::copy_n(context.regs, arguments.size(), arguments.begin());
  return arguments;
}

/// Returns the call that has just returned. Its result has replaced its first argument, which is assumed to be in the
/// space.
SystemCall get_returned_futex_call(const mcontext_t& context) {
  SystemCall call{static_cast<long>(context.regs[8]), get_arguments(context)};
  call.arguments[0] = kSpaceAddress;
  return call;
}

bool is_displacement(std::string_view /*after*/) { return false; }
uint64_t get_undo_instructions(std::string_view /*code*/) { return 0; }
void set_result(mcontext_t& context, long result) { context.regs[0] = result; }
long get_result(const mcontext_t& context) { return static_cast<long>(context.regs[0]); }
long get_call_number(const mcontext_t& context) { return static_cast<long>(context.regs[8]); }
uintptr_t get_instruction_pointer(const mcontext_t& context) { return context.pc; }
void set_instruction_pointer(mcontext_t& context, uintptr_t address) { context.pc = address; }

#endif

/// Returns an unused trampoline that a jump from `source` can reach.
Result<uintptr_t> allocate_trampoline(uintptr_t source) {
  constexpr intptr_t kSearchStep = intptr_t{1} << 20;
  static uintptr_t next_address = 0;
  if (next_address % kPageSize != 0 && std::abs(static_cast<intptr_t>(next_address - source)) < kJumpRange) {
    return std::exchange(next_address, next_address + sizeof(Trampoline));
  }
  for (intptr_t distance = kSearchStep; distance < kJumpRange; distance += kSearchStep) {
    for (const intptr_t offset : {-distance, distance}) {
      const uintptr_t page = source / kPageSize * kPageSize + offset;
      if (::mmap(reinterpret_cast<void*>(page), kPageSize, PROT_READ | PROT_EXEC,
                 MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == reinterpret_cast<void*>(page)) {
        next_address = page + sizeof(Trampoline);
        return page;
      }
    }
  }
  return make_system_error("cannot map a page of code within {} bytes of the C library", kJumpRange);
}

/// The pages stay executable throughout, and a CodeWord is written with one store, because other threads may run them.
template <typename Code>
Result<> write_code(uintptr_t address, Code code) {
  char* const start = reinterpret_cast<char*>(address);
  const size_t page_offset = address % kPageSize;
  if (::mprotect(start - page_offset, page_offset + sizeof(code), PROT_READ | PROT_WRITE | PROT_EXEC) != 0) {
    return make_system_error(
        "cannot redirect the C library's I/O functions (MemoryDenyWriteExecute or SELinux must permit writable code)");
  }
  std::memcpy(start, &code, sizeof(code));
  __builtin___clear_cache(start, start + sizeof(code));
  ::mprotect(start - page_offset, page_offset + sizeof(code), PROT_READ | PROT_EXEC);
  return Ok{};
}

long execute_until_complete(const SystemCall& call) {
  long result = kRepeatResult;
  while (result == kRepeatResult) {
    result = execute_system_call(call.number, call.arguments.data());
  }
  return result;
}

/// Reads no byte after the first that differs.
bool is_system_call_instruction(uintptr_t address) {
  const auto* code = reinterpret_cast<const char*>(address);
  return std::ranges::all_of(kSystemCallInstruction, [&](char byte) { return byte == *code++; });
}

}  // namespace

// Not inlined: cancellation can unwind from any instruction here, which needs a frame without destructors.
[[gnu::noinline]] long enter_kernel(const SystemCall& call) {
  if (!call.is_cancellation_point) {
    return execute_until_complete(call);
  }
  int previous_type = 0;
  ::pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &previous_type);
  const long result = execute_until_complete(call);
  ::pthread_setcanceltype(previous_type, nullptr);
  return result;
}

uintptr_t get_kernel_entry_address() { return reinterpret_cast<uintptr_t>(&system_call_return[0]); }

bool has_inline_call(std::string_view code, uint16_t number) {
  constexpr size_t kMaxDistance = 256;
  for (size_t end = code.find(kSystemCallInstruction); end != std::string_view::npos;
       end = code.find(kSystemCallInstruction, end + 1)) {
    for (size_t offset = end - std::min(end, kMaxDistance); offset < end; ++offset) {
      uint64_t word = 0;
      code.copy(reinterpret_cast<char*>(&word), sizeof(word), offset);
      if (is_number_load(word, number)) {
        return true;
      }
    }
  }
  return false;
}

bool has_direct_call(std::string_view code, uint16_t number) {
  constexpr size_t kMaxDistance = 64;
  for (size_t end = code.find(kSystemCallInstruction); end != std::string_view::npos;
       end = code.find(kSystemCallInstruction, end + 1)) {
    const size_t distance = std::min(end, kMaxDistance);
    if (is_direct_call(code.substr(end - distance, distance), code.substr(end + kSystemCallInstruction.size()),
                       number)) {
      return true;
    }
  }
  return false;
}

bool has_any_call(std::string_view code) {
  for (size_t offset = code.find(kSystemCallInstruction); offset != std::string_view::npos;
       offset = code.find(kSystemCallInstruction, offset + 1)) {
    if (!is_displacement(code.substr(offset + kSystemCallInstruction.size()))) {
      return true;
    }
  }
  return false;
}

std::vector<uintptr_t> list_call_return_addresses(std::string_view code, size_t max_count) {
  std::vector<uintptr_t> addresses;
  for (size_t offset = code.find(kSystemCallInstruction);
       offset != std::string_view::npos && addresses.size() < max_count;
       offset = code.find(kSystemCallInstruction, offset + 1)) {
    addresses.push_back(reinterpret_cast<uintptr_t>(code.data()) + offset + kSystemCallInstruction.size());
  }
  return addresses;
}

void complete_trapped_call(long number, ucontext_t& context, long (*run_call)(const SystemCall&)) {
  set_result(context.uc_mcontext, run_call({number, get_arguments(context.uc_mcontext)}));
}

bool complete_interrupted_futex_call(ucontext_t& context, bool (*is_expected_call)(const SystemCall&)) {
  mcontext_t& registers = context.uc_mcontext;
  const uintptr_t address = get_instruction_pointer(registers);
  const bool has_returned = get_result(registers) == -EINTR;
  const SystemCall call = has_returned ? get_returned_futex_call(registers)
                                       : SystemCall{get_call_number(registers), get_arguments(registers)};
  const uintptr_t return_address = address + (has_returned ? 0 : kSystemCallInstruction.size());
  if (call.number != SYS_futex || !is_expected_call(call) || return_address == get_kernel_entry_address() ||
      !is_system_call_instruction(return_address - kSystemCallInstruction.size())) {
    return false;
  }
  set_instruction_pointer(registers, return_address);
  set_result(registers, 0);
  return true;
}

void repeat_interrupted_call(ucontext_t& context) {
  mcontext_t& registers = context.uc_mcontext;
  if (get_instruction_pointer(registers) == get_kernel_entry_address() && get_result(registers) == -EINTR) {
    set_result(registers, kRepeatResult);
  }
}

Result<> redirect_function(const char* name, uintptr_t replacement, const char* library_name) {
  // The library's own handle skips the wrappers of sanitizers and of LD_PRELOAD, which then still see every call.
  void* const library = ::dlopen(library_name, RTLD_LAZY | RTLD_NOLOAD);
  const void* const function = library != nullptr ? ::dlsym(library, name) : nullptr;
  if (function == nullptr) {
    return make_error(ErrorCode::kSystem, "{} has no function {}: Floe needs glibc", library_name, name);
  }
  const bool has_landing_pad = std::memcmp(function, &kLandingPad, sizeof(kLandingPad)) == 0;
  const char* const code = static_cast<const char*>(function) + (has_landing_pad ? sizeof(kLandingPad) : 0);
  const std::optional<size_t> jump_offset = find_jump_offset({code, sizeof(uint64_t)});
  if (!jump_offset) {
    std::fprintf(stderr,
                 "libfloe: %s has a breakpoint, so its region pointers reach the kernel unchanged; set the breakpoint "
                 "after libfloe is loaded\n",
                 name);
    return Ok{};
  }
  const auto source = reinterpret_cast<uintptr_t>(code + *jump_offset);
  const Result<uintptr_t> trampoline = allocate_trampoline(source);
  FLOE_RETURN_IF_ERROR(trampoline);
  const uint64_t undo_instructions = get_undo_instructions({code, sizeof(uint64_t)});
  FLOE_RETURN_IF_ERROR(write_code(*trampoline, Trampoline{undo_instructions, kTrampolineCode, replacement}));
  const size_t entry_offset = undo_instructions != 0 ? 0 : offsetof(Trampoline, instructions);
  return write_code(source, encode_jump(source, *trampoline + entry_offset));
}

}  // namespace floe
