#include "client/interception/memory_calls.h"

#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <span>

#include "client/interception/readable_memory.h"
#include "client/interception/space_pointers.h"

namespace floe {
namespace {

/// SYS_mseal, which headers before Linux 6.10 lack.
constexpr long kMsealNumber = 462;

bool overlaps_space(uintptr_t address, size_t size) {
  return is_in_space(address) || (address < kSpaceAddress && size > kSpaceAddress - address);
}

/// Advice above MADV_DONTNEED_LOCKED is MADV_COLLAPSE, memory poisoning, guard regions, or newer than this library.
bool is_forbidden_advice(long argument) {
  const auto advice = static_cast<int>(argument);
  return advice == MADV_REMOVE || advice == MADV_DOFORK || advice > MADV_DONTNEED_LOCKED;
}

}  // namespace

bool is_forbidden_memory_call(const SystemCall& call) {
  const std::array<long, 6>& arguments = call.arguments;
  const bool has_range_in_space = overlaps_space(arguments[0], arguments[1]);
  switch (call.number) {
    case SYS_madvise:
      return has_range_in_space && is_forbidden_advice(arguments[2]);
    case SYS_process_madvise:
      return is_forbidden_advice(arguments[3]) && static_cast<size_t>(arguments[2]) <= IOV_MAX &&
             is_readable(call.get_pointer<void>(1), arguments[2] * sizeof(iovec)) &&
             has_segment_in_space({call.get_pointer<const iovec>(1), static_cast<size_t>(arguments[2])});
    case SYS_mmap:
      // SpaceMapping replaces the whole space when it revokes access.
      return has_range_in_space && (arguments[3] & MAP_FIXED) != 0 && static_cast<size_t>(arguments[1]) != kSpaceSize;
    case SYS_mremap:
      return has_range_in_space || ((arguments[3] & MREMAP_FIXED) != 0 && overlaps_space(arguments[4], arguments[2]));
    case SYS_shmat:
      return (arguments[2] & SHM_REMAP) != 0 && is_in_space(call.get_pointer<void>(1));
    case SYS_remap_file_pages:
    case kMsealNumber:
      return has_range_in_space;
    default:
      return false;
  }
}

}  // namespace floe
