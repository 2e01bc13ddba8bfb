#pragma once

#include <map>
#include <memory>

#include "base/file_descriptor.h"
#include "ipc/lease.h"

namespace floe {

/// Drops this process's page table entries for the space when its node's lease lapses.
///
/// Every access then faults, and the node serves no fault until its lease is renewed. The rest of the process keeps
/// running. Each thread has its own timer, so no thread that wakes from a stop or a suspend can use a stale page first.
/// The timers use the signal SIGRTMAX - 3, and fire only if the lease lapses or the process has been stopped.
class LeaseFence {
 public:
  /// Maps the node's SharedLease, and fences the existing threads.
  static Result<std::unique_ptr<LeaseFence>> open(const FileDescriptor& lease_file);

  /// Fences new threads and follows renewals. Returns how soon to call it again. For one thread at a time.
  Duration update();

 private:
  Result<> add_new_threads();

  std::map<pid_t, std::unique_ptr<ipc::ThreadTimer>> timers_;
  Duration armed_expiry_{};
};

}  // namespace floe
