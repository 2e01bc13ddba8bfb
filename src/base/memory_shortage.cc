#include "base/memory_shortage.h"

#include <sys/mman.h>

#include <new>
#include <thread>

#include "base/duration.h"

namespace floe {

bool sleep_after_failed_allocation() {
  constexpr size_t kProbeSize = size_t{256} << 20;
  constexpr int kMaxUnexplainedFailureCount = 20;
  thread_local int unexplained_failure_count = 0;
  void* const probe = ::mmap(nullptr, kProbeSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (probe == MAP_FAILED) {
    unexplained_failure_count = 0;
  } else if (::munmap(probe, kProbeSize); ++unexplained_failure_count > kMaxUnexplainedFailureCount) {
    return false;
  }
  std::this_thread::sleep_for(50ms);
  return true;
}

void wait_for_memory() {
  if (!sleep_after_failed_allocation()) {
    throw std::bad_alloc();
  }
}

}  // namespace floe
