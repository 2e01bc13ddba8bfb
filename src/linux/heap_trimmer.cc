#include "linux/heap_trimmer.h"

#include <malloc.h>
#include <sys/resource.h>

#include <utility>

namespace floe {
namespace {

constexpr Duration kCheckPeriod = 2s;
/// With fewer page faults, the heap has grown by less than 4 MiB.
constexpr long kBurstFaultCount = 1024;

}  // namespace

void HeapTrimmer::use_single_arena() { ::mallopt(M_ARENA_MAX, 1); }

HeapTrimmer::HeapTrimmer(Clock& clock) : timer_(clock) { trim_if_settled(); }

void HeapTrimmer::trim_if_settled() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  const long recent_count = usage.ru_minflt - std::exchange(checked_fault_count_, usage.ru_minflt);
  if (recent_count < kBurstFaultCount && checked_fault_count_ - trimmed_fault_count_ >= kBurstFaultCount) {
    ::malloc_trim(0);
    trimmed_fault_count_ = checked_fault_count_;
  }
  timer_.start(kCheckPeriod, [this] { trim_if_settled(); });
}

}  // namespace floe
