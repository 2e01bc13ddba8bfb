#include "ipc/mapped_memory.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "base/system_error.h"
#include "ipc/unobserved_call.h"

namespace floe::ipc {

Result<std::unique_ptr<MappedMemory>> MappedMemory::create(uint64_t id, size_t size) {
  Descriptors descriptors;
  const int file = descriptors.emplace_back(::memfd_create("floe-tasks", MFD_CLOEXEC | MFD_ALLOW_SEALING)).get();
  // If a task could shrink the file, the node's next access would raise SIGBUS.
  if (file < 0 || ::ftruncate(file, static_cast<off_t>(size)) != 0 || ::fcntl(file, F_ADD_SEALS, F_SEAL_SHRINK) != 0 ||
      !descriptors.emplace_back(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))) {
    return make_system_error("cannot create {} bytes of shared memory for tasks", size);
  }
  return open(id, size, std::move(descriptors));
}

Result<std::unique_ptr<MappedMemory>> MappedMemory::open(uint64_t id, size_t size, Descriptors descriptors) {
  if (descriptors.size() != 2) {
    return Error{ErrorCode::kSystem, "did not receive the descriptors of the tasks' shared memory: check `ulimit -n`"};
  }
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptors[0].get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error("cannot map {} bytes of shared memory for tasks", size);
  }
  return std::make_unique<MappedMemory>(id, std::span(static_cast<std::byte*>(address), size),
                                        std::move(descriptors[0]), std::move(descriptors[1]));
}

MappedMemory::~MappedMemory() { ::munmap(bytes_.data(), bytes_.size()); }

void MappedMemory::wake_tasks(std::atomic<uint32_t>& word, uint32_t mask) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE_BITSET, INT_MAX, nullptr, nullptr, mask);
}

void MappedMemory::notify_node() {
  const eventfd_t increment = 1;
  make_unobserved_call(SYS_write, event_.get(), &increment, sizeof(increment));
  ::sched_yield();  // The node may be queued on this core, and other nodes wait for what it sends.
}

void MappedMemory::wait_for_wake(std::atomic<uint32_t>& word, uint32_t value, uint32_t mask, Duration timeout) {
  const Duration expiry = std::chrono::steady_clock::now().time_since_epoch() + timeout;
  const timespec deadline{.tv_sec = expiry / 1s, .tv_nsec = (expiry % 1s) / 1ns};
  ::syscall(SYS_futex, &word, FUTEX_WAIT_BITSET, value, &deadline, nullptr, mask);
}

Result<Descriptors> MappedMemory::duplicate_descriptors() const {
  Descriptors copies;
  for (const int descriptor : {file_.get(), event_.get()}) {
    if (!copies.emplace_back(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0))) {
      return make_system_error("cannot duplicate a descriptor of the tasks' shared memory");
    }
  }
  return copies;
}

}  // namespace floe::ipc
