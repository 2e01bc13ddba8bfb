#pragma once

#include <map>
#include <vector>

#include "ipc/revocation_queue.h"

namespace floe {

/// A task's side of its RevocationQueue. For one thread at a time.
class RevocationSchedule {
 public:
  /// `userfault` outlives this object.
  RevocationSchedule(std::shared_ptr<ipc::RevocationQueue> queue, int userfault)
      : queue_(std::move(queue)), userfault_(userfault) {}

  /// Serves the requests for `phase`, which the task is about to end, and forgets those for earlier ones.
  void end_phase(uint64_t phase);
  /// The phases are numbered anew.
  void forget_requests();

 private:
  std::shared_ptr<ipc::RevocationQueue> queue_;
  int userfault_;
  std::map<uint64_t, std::vector<ipc::Revocation>> requests_by_phase_;
};

}  // namespace floe
