#pragma once

#include "leader/broadcaster.h"
#include "leader/power/halt_gate.h"
#include "leader/request_gate.h"

namespace floe {

/// The result of `verify_returned_disks`.
struct VerifiedDisks {
  Generation generation = 0;
  /// The members whose fragments counted as missing, in ascending order.
  std::vector<NodeId> absent_nodes;
  /// The other nodes that have a lost slot in the placement map.
  std::map<NodeId, uint64_t> returned_process_ids;
  /// How many more fragments every live stripe could lose.
  int redundancy = -1;
};

/// The tools that each of the leader's operations works with.
struct LeaderContext {
  const NodeOptions& options;
  Clock& clock;
  wire::Router& router;
  RecordWriter& writer;
  Monitor& monitor;
  Broadcaster& broadcaster;
  HaltGate& halt_gate;
  RequestGate& request_gate;
  /// The deadline of the previous leader's alarm, if it is known.
  std::optional<TimePoint> inherited_cut_deadline;
  /// Each running `verify_cut` holds a copy. No compaction starts meanwhile, since it would make them start again.
  std::shared_ptr<void> verification_token = std::make_shared<bool>();
  /// The roots that they read. Sweeps keep their stripes while there is room, even if their cuts expire.
  mutable std::vector<std::weak_ptr<const wire::BlobT>> verified_roots;

  mutable VerifiedDisks verified_disks;

  /// The reference is valid until the next suspension.
  const ClusterRecord& get_record() const { return writer.get_record(); }

  /// Gathers from every participant for as long as they all stay alive.
  template <typename Reply = Ok, typename Request>
  Future<std::vector<Reply>> gather_supervised(const Request& request) const {
    return supervise(broadcaster.gather<Reply>(request, kForever));
  }
  template <typename T>
  Future<T> supervise(Future<T> future) const {
    return broadcaster.supervise(list_participants(get_record()), options.node_timeout, std::move(future));
  }
};

}  // namespace floe
