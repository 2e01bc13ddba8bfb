#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "sync/barrier_observer.h"
#include "sync/task_segment.h"
#include "wire/job_protocol.fbs.h"
#include "wire/router.h"

namespace floe {

/// Copies the positions of tasks between the TaskSegments of hosts that have neighbouring tasks, for one assignment.
///
/// A *link* joins this node to one such host. Its *border tasks* are the local tasks with a neighbour there. It sends
/// one NeighborSignal for each phase, once all its border tasks have ended that phase, so that the signal can travel
/// with all the pages of the phase. A task must not wait for a non-neighbour indefinitely, so if one border task delays
/// the others' signal for kMaxSignalDelay, the link sends every change at once until they are in the same phase again.
class NeighborLinks : public AsyncScope {
 public:
  static constexpr Duration kMaxSignalDelay = 100ms;

  /// `edges` are those of the local tasks. `segment` outlives this object.
  NeighborLinks(wire::Messenger& messenger, Clock& clock, BarrierObserver& observer, const TaskSegment& segment,
                uint64_t job_id, uint64_t assignment_round, std::span<const wire::NeighborEdge> edges);

  std::span<const uint32_t> get_neighbors(uint32_t task_index) const;
  std::vector<NodeId> list_peers() const;
  /// Whether `send_signals` has not yet reached every link.
  bool is_sending() const { return is_send_posted_; }
  bool has_remote_neighbor(uint32_t task_index) const;
  /// Returns nothing if no link leads to `peer`.
  std::optional<PhaseSource::PeerPhase> find_peer_phase(NodeId peer) const;

  /// Sends the signals that the present positions call for.
  void send_signals();
  /// Wakes the neighbours of the tasks in `signal`, whose positions are already in the segment.
  void handle_signal(NodeId peer, const wire::NeighborSignalT& signal);
  /// A collective has ended, and every task of the job is about to begin `phase`.
  void skip_to_phase(uint64_t phase);

 private:
  struct BorderTask {
    /// The last position that was sent, or if `is_unsent` the first one after that. Its state is kWaiting or kDone.
    wire::TaskPosition position;
    uint64_t phase = 0;
    bool is_unsent = false;
  };

  struct Link {
    explicit Link(Clock& clock) : delay_timer(clock) {}

    std::vector<BorderTask> tasks;
    /// The `phase` of the last signals that were sent and received.
    uint64_t sent_phase = 0;
    uint64_t received_phase = 0;
    bool is_coalescing = true;
    Timer delay_timer;
  };

  void load_border_task(BorderTask& task) const;
  /// Returns whether it sent one.
  bool send_signal_if_due(NodeId peer, Link& link);
  void send_signal(NodeId peer, Link& link, uint64_t phase);

  wire::Messenger& messenger_;
  BarrierObserver& observer_;
  const TaskSegment& segment_;
  uint64_t job_id_;
  uint64_t assignment_round_;
  absl::flat_hash_map<uint32_t, std::vector<uint32_t>> neighbors_by_task_;
  /// For each remote neighbour, the local tasks that wait for it.
  absl::flat_hash_map<uint32_t, uint32_t> wake_mask_by_neighbor_;
  std::map<NodeId, Link> links_;
  bool is_send_posted_ = false;
};

}  // namespace floe
