#pragma once

#include "leader/monitor.h"

namespace floe {

/// The leader's half of the mutual exclusion between halting a machine and admitting writes again.
///
/// A node grants a halt permit by itself (node/safety_service.h), for a freeze that is no older than the
/// `min_halt_cut` of the newest heartbeat that it has had, and each of its reports says whether it has granted one.
/// While the gate is closed, heartbeats allow no permit. A node that has answered such a heartbeat without a permit
/// therefore has none until a later heartbeat, of any leader, names a freeze that has not ended.
class HaltGate : public AsyncScope {
 public:
  /// The gate is closed while any Closure exists.
  using Closure = std::shared_ptr<void>;

  HaltGate(const RecordWriter& writer, Monitor& monitor) : writer_(writer), monitor_(monitor) {}

  /// Returns the value of Heartbeat.min_halt_cut.
  CutId get_min_halt_cut() const;

  /// For a caller that polls the nodes itself.
  Closure close() { return closure_; }
  /// Closes the gate and polls the nodes. Fails as `check_no_permit` does.
  Future<Closure> close_and_confirm();

  /// Fails with kConflict if a node that answers has reported a halt permit.
  Result<> check_no_permit() const;
  /// Returns the participants that do not answer, and so may have halted, and that the generation needs.
  std::vector<NodeId> list_unconfirmed_nodes() const;
  /// Whether a restore would leave them all out: they are few, and have been silent for `node_timeout`.
  bool can_omit_unconfirmed_nodes(Duration node_timeout) const;
  /// Fails with kUnavailable if there are any, or if a participant has restarted.
  Result<> check_nodes_answer() const;

 private:
  const RecordWriter& writer_;
  Monitor& monitor_;
  Closure closure_ = std::make_shared<char>();
};

inline bool has_halt_permit(const wire::NodeReportT& report) { return report.power && report.power->is_halting; }

}  // namespace floe
