#pragma once

#include <cstdint>

namespace floe {

/// Told of the rounds of each job that has tasks on this node. A round ends at a step's barrier or at a collective,
/// and has the same number on every host.
class BarrierObserver {
 public:
  virtual ~BarrierObserver() = default;

  /// Called before any local task runs in `round`.
  virtual void handle_round_start(uint64_t /*job_id*/, uint64_t /*round*/) {}
  /// Called once every local task has ended `round`, before the other hosts are told.
  virtual void handle_local_arrival(uint64_t /*job_id*/, uint64_t /*round*/) {}
};

}  // namespace floe
