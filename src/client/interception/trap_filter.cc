#include "client/interception/trap_filter.h"

#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/pages.h"
#include "client/interception/machine_code.h"
#include "client/interception/synchronous_io.h"

namespace floe {
namespace {

/// Keeps a filter below BPF_MAXINSNS.
constexpr size_t kMaxFilterSegmentCount = 256;

constexpr uint32_t get_high_word(uint64_t value) { return value >> 32; }
constexpr uint32_t get_low_word(uint64_t value) { return static_cast<uint32_t>(value); }
static_assert(get_low_word(kSpaceAddress) == 0 && get_low_word(kSpaceSize) == 0);

// libseccomp cannot match the instruction pointer. Both architectures are little-endian.
std::vector<sock_filter> build_filter(std::span<const CodeSegment> segments, TrappedCalls calls) {
  constexpr uint32_t kPointerLow = offsetof(seccomp_data, instruction_pointer);
  constexpr uint32_t kPointerHigh = kPointerLow + 4;
  std::vector<sock_filter> filter;
  const auto add_load = [&](uint32_t offset) { filter.push_back({BPF_LD | BPF_ABS, 0, 0, offset}); };
  const auto add_return = [&](uint32_t action) { filter.push_back({BPF_RET, 0, 0, action}); };
  const auto add_jump = [&](uint16_t comparison, uint32_t value, uint8_t true_skip_count, uint8_t false_skip_count) {
    filter.push_back({static_cast<uint16_t>(BPF_JMP | comparison), true_skip_count, false_skip_count, value});
    return filter.size() - 1;
  };

  add_load(offsetof(seccomp_data, arch));
  add_jump(BPF_JEQ, kAuditArchitecture, 1, 0);
  add_return(SECCOMP_RET_ALLOW);

  std::vector<size_t> match_indexes;  // The jumps that lead to the test of the instruction pointer if true.
  add_load(offsetof(seccomp_data, nr));
  const auto add_pointer_match = [&](uint32_t number, uint32_t pointer_index) {
    add_jump(BPF_JEQ, number, 0, 4);
    add_load(offsetof(seccomp_data, args) + pointer_index * sizeof(uint64_t) + 4);
    add_jump(BPF_JGE, get_high_word(kSpaceAddress + kSpaceSize), 1, 0);
    match_indexes.push_back(add_jump(BPF_JGE, get_high_word(kSpaceAddress), 0, 0));
    add_return(SECCOMP_RET_ALLOW);
  };
  if (calls == TrappedCalls::kFutex) {
    add_pointer_match(SYS_futex, 0);
  } else if (calls == TrappedCalls::kSignalMask) {
    match_indexes.push_back(add_jump(BPF_JEQ, SYS_rt_sigprocmask, 0, 0));
  } else if (calls == TrappedCalls::kVectoredRead) {
    for (const int number : kVectoredReadNumbers) {
      match_indexes.push_back(add_jump(BPF_JEQ, number, 0, 0));
    }
  } else {
    for (const int number : {SYS_io_submit, SYS_io_uring_setup, SYS_io_uring_enter, SYS_io_uring_register}) {
      match_indexes.push_back(add_jump(BPF_JEQ, number, 0, 0));
    }
    for (const IoSignature& signature : kIoSignatures) {
      if (signature.layout == BufferLayout::kContiguous) {
        add_pointer_match(signature.number, signature.pointer_index);
      }
    }
    add_pointer_match(SYS_mremap, 0);
    add_pointer_match(SYS_remap_file_pages, 0);
    add_pointer_match(SYS_madvise, 0);
    add_jump(BPF_JEQ, SYS_clone, 0, 2);
    add_load(offsetof(seccomp_data, args));
    match_indexes.push_back(add_jump(BPF_JSET, CLONE_THREAD, 0, 0));
  }
  add_return(SECCOMP_RET_ALLOW);
  for (const size_t index : match_indexes) {
    filter[index].jt = static_cast<uint8_t>(filter.size() - index - 1);
  }

  // `first` and `last` have the same high word.
  const auto add_range = [&](uint64_t first, uint64_t last, uint32_t action) {
    add_load(kPointerHigh);
    add_jump(BPF_JEQ, get_high_word(first), 0, 4);
    add_load(kPointerLow);
    add_jump(BPF_JGE, get_low_word(first), 0, 2);
    add_jump(BPF_JGT, get_low_word(last), 1, 0);
    add_return(action);
  };
  add_range(get_kernel_entry_address(), get_kernel_entry_address(), SECCOMP_RET_ALLOW);
  const auto add_segments = [&](uint32_t action) {
    for (const CodeSegment& segment : segments) {
      const uint64_t end = segment.start + segment.size;
      for (uint64_t first = segment.start; first <= end; first = (first | UINT32_MAX) + 1) {
        add_range(first, std::min(end, first | UINT32_MAX), action);
      }
    }
    add_return(SECCOMP_RET_ALLOW);
  };
  if (calls == TrappedCalls::kFutex) {
    // Signal handlers and timer threads call sem_post with SIGSYS blocked, so a wake just returns 0. The waiters poll.
    add_load(offsetof(seccomp_data, args) + sizeof(uint64_t));
    filter.push_back({BPF_ALU | BPF_AND, 0, 0, static_cast<uint32_t>(FUTEX_CMD_MASK)});
    const size_t jump_index = add_jump(BPF_JEQ, FUTEX_WAKE, 0, 0);
    add_segments(SECCOMP_RET_ERRNO);
    filter[jump_index].jf = static_cast<uint8_t>(filter.size() - jump_index - 1);
  }
  add_segments(SECCOMP_RET_TRAP | kTrapTag);
  return filter;
}

/// Replaces each segment at a fixed address, where an executed program has its code too, by its system call
/// instructions. The last range of a segment with very many extends to its end.
std::vector<CodeSegment> narrow_fixed_segments(std::span<const CodeSegment> segments) {
  std::vector<CodeSegment> ranges;
  for (const CodeSegment& segment : segments) {
    if (!segment.is_at_fixed_address) {
      ranges.push_back(segment);
      continue;
    }
    const std::vector<uintptr_t> addresses = list_call_return_addresses(
        {reinterpret_cast<const char*>(segment.start), segment.size}, kMaxFilterSegmentCount);
    for (const uintptr_t address : addresses) {
      ranges.push_back({.start = address});
    }
    if (addresses.size() == kMaxFilterSegmentCount) {
      ranges.back().size = segment.start + segment.size - addresses.back();
    }
  }
  return ranges;
}

}  // namespace

bool install_filters(std::span<const CodeSegment> whole_segments, TrappedCalls calls) {
  const std::vector<CodeSegment> ranges = narrow_fixed_segments(whole_segments);
  std::span<const CodeSegment> segments = ranges;
  constexpr long kFlags = SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
  while (!segments.empty()) {
    const size_t segment_count = std::min(segments.size(), kMaxFilterSegmentCount);
    std::vector<sock_filter> filter = build_filter(segments.first(segment_count), calls);
    const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
    if (::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &program) != 0) {
      return false;
    }
    segments = segments.subspan(segment_count);
  }
  return true;
}

bool install_required_filters(std::span<const CodeSegment> segments, TrappedCalls calls) {
  return install_filters(segments, calls) ||
         (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && install_filters(segments, calls));
}

}  // namespace floe
