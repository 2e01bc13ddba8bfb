#include "client/interception/readable_memory.h"

#include <cerrno>

#include "client/interception/space_pointers.h"

namespace floe {

// rt_sigprocmask reads its mask before it rejects the operation, and is much faster than process_vm_readv.
bool is_readable(const void* pointer, size_t size) {
  constexpr long kInvalidOperation = -1;
  const auto address = reinterpret_cast<uintptr_t>(pointer);
  if (size == 0 || is_in_space(address)) {
    return true;
  }
  for (uintptr_t page = address / kPageSize * kPageSize; page < address + size; page += kPageSize) {
    const SystemCall probe{SYS_rt_sigprocmask, {kInvalidOperation, static_cast<long>(page), 0, sizeof(uint64_t)}};
    if (page == 0 || enter_kernel(probe) == -EFAULT) {
      return false;
    }
  }
  return address + size > address;
}

}  // namespace floe
