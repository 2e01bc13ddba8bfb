// Access to addresses that may be invalid. Async-signal-safe.
#pragma once

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <span>
#include <utility>

#include "client/interception/machine_code.h"

namespace floe {

/// Copies from `address`, which may be dangling, and returns whether it was readable.
template <typename Value>
bool copy_if_readable(uint64_t address, std::span<Value> values) {
  const iovec local{static_cast<void*>(values.data()), values.size_bytes()};
  const iovec remote{reinterpret_cast<void*>(address), values.size_bytes()};
  const long result = enter_kernel(
      {SYS_process_vm_readv, {::gettid(), reinterpret_cast<long>(&local), 1, reinterpret_cast<long>(&remote), 1}});
  return std::cmp_equal(result, values.size_bytes());
}

/// True for any address in the space, which it does not touch. Takes a system call for each page.
bool is_readable(const void* pointer, size_t size);

}  // namespace floe
