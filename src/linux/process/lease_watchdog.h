#pragma once

#include <sys/types.h>

#include <mutex>
#include <set>
#include <thread>

#include "linux/mapping/mapping_lease.h"

namespace floe {

/// Suspends processes and their descendants while the node's lease has lapsed, because the cluster may by then run
/// their tasks elsewhere. It has its own thread, so that a blocked event loop does not delay it.
///
/// When the whole machine wakes from a stop, a process races with this thread. LeaseFence closes that window for the
/// processes that are connected to the node.
class LeaseWatchdog {
 public:
  /// `lease` outlives this object.
  explicit LeaseWatchdog(const MappingLease& lease);
  /// Leaves suspended processes suspended.
  ~LeaseWatchdog();

  void add_process(pid_t process_id);
  void remove_process(pid_t process_id);

 private:
  void watch_lease();
  /// Wakes the thread at `time` on the lease clock.
  void set_timer(Duration time);

  const MappingLease& lease_;
  const FileDescriptor timer_;
  std::thread thread_;

  std::mutex mutex_;  // Guards the members below, and the setting of `timer_`.
  /// Every process is in `process_ids_`, and also in `suspended_ids_` until it gets SIGCONT.
  std::set<pid_t> process_ids_;
  std::set<pid_t> suspended_ids_;
  bool must_exit_ = false;
};

}  // namespace floe
