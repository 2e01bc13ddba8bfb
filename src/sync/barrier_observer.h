#pragma once

#include <cstdint>
#include <vector>

#include "base/future.h"
#include "base/ids.h"
#include "wire/tasks.fbs.h"

namespace floe {

/// How far the tasks of one job have come, as one of its hosts sees it. A task's *phase* increases at the end of each
/// step, and at each neighbour barrier and collective that is not occasional. Neighbours count alike.
class PhaseSource {
 public:
  struct PeerPhase {
    /// The lowest phase that the peer's tasks can be in.
    uint64_t phase = 0;
    /// Whether this node's tasks have ended `phase`, so that the peer's may be in the next.
    bool has_arrived = false;
  };

  virtual ~PhaseSource() = default;

  /// The lowest phase of a local task.
  virtual uint64_t get_min_phase() const = 0;
  virtual uint64_t get_client_phase(ClientId client) const = 0;
  virtual PeerPhase get_peer_phase(NodeId peer) const = 0;
};

/// Told when the local tasks of a job with several hosts end a phase.
///
/// An observer may then send *moves* to other nodes, which spare the next phase its page faults. Between neighbours
/// they carry the NeighborSignal. At a barrier they travel at the same time as the barrier's round, whose release tells
/// each host how many senders to wait for. Moves affect only speed.
class BarrierObserver {
 public:
  virtual ~BarrierObserver() = default;

  /// Starts a new numbering of the job's phases. `source` is valid until the next call, and may be null.
  virtual void set_phase_source(uint64_t /*job_id*/, const PhaseSource* /*source*/) {}

  /// Called once every local task has ended `phase` in `round`. Returns the nodes to which `send_moves` will send.
  virtual std::vector<NodeId> plan_moves(uint64_t /*job_id*/, uint64_t /*round*/, uint64_t /*phase*/) { return {}; }
  virtual void send_moves(uint64_t /*job_id*/) {}
  /// Completes once the moves of `round` from `sender_count` nodes have been applied, which may be never.
  virtual Future<> wait_for_moves(uint64_t /*job_id*/, uint64_t /*round*/, size_t /*sender_count*/) { return Ok{}; }

  /// Called once the local tasks that have neighbours on `peer` have ended the phase before `signal.phase`. Sends
  /// `peer` its moves together with `signal`. Returns false, and sends nothing, if there are none.
  virtual bool send_moves_with_signal(NodeId /*peer*/, const wire::NeighborSignalT& /*signal*/) { return false; }
};

}  // namespace floe
