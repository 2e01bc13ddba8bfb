#pragma once

#include <cstdint>
#include <vector>

#include "base/future.h"
#include "base/ids.h"

namespace floe {

/// Told of the rounds of each job that has tasks on this node. A round ends at a step's barrier or at a collective,
/// and has the same number on every host.
///
/// At the end of a round an observer may send *moves* to other nodes, which spare the next round its page faults. They
/// travel at the same time as the barrier, which tells each host how many senders to wait for. Moves affect only speed.
class BarrierObserver {
 public:
  virtual ~BarrierObserver() = default;

  /// Called before any local task runs in `round`.
  virtual void handle_round_start(uint64_t /*job_id*/, uint64_t /*round*/) {}
  /// Called once every local task has ended `round`. Returns the nodes to which `send_moves` will send.
  virtual std::vector<NodeId> plan_moves(uint64_t /*job_id*/, uint64_t /*round*/) { return {}; }
  virtual void send_moves(uint64_t /*job_id*/) {}
  /// Completes once the moves of `round` from `sender_count` nodes have been applied, which may be never.
  virtual Future<> wait_for_moves(uint64_t /*job_id*/, uint64_t /*round*/, size_t /*sender_count*/) { return Ok{}; }
};

}  // namespace floe
