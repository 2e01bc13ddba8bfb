#pragma once

#include "env/clock.h"

namespace floe {

/// Returns the heap's free pages to the kernel once a burst of allocation has ended. glibc would keep them: a leader
/// frees over 100 MiB after it has sent the record to 1,000 nodes. `clock` must outlive it.
class HeapTrimmer {
 public:
  /// Makes all threads allocate from the main arena, since glibc does not trim the top of any other. Call it before
  /// the first thread starts.
  static void use_single_arena();

  explicit HeapTrimmer(Clock& clock);

 private:
  void trim_if_settled();

  Timer timer_;
  // The page faults of the process, at the last check and at the last trim.
  long checked_fault_count_ = 0;
  long trimmed_fault_count_ = 0;
};

}  // namespace floe
