#pragma once

#include "control/replica.h"

namespace floe {

/// Answers, from this node's own state, whether its machine may be powered off.
///
/// Its own seal of a freeze is not enough: the leader may still need this node in order to seal the freeze on the
/// others. A heartbeat says when that is done. If the leader has halted first, its silence says that nothing is left.
class SafetyService : public AsyncScope {
 public:
  SafetyService(Clock& clock, wire::ClientDispatcher& clients, const NodeOptions& options, Replica& replica);

  void handle_record_change();
  /// The process is about to exit, so no automatic thaw may follow.
  void record_halt() { is_halting_ = true; }
  void handle_heartbeat(const wire::HeartbeatT& heartbeat) { published_version_ = heartbeat.record_version; }
  void add_to_report(wire::PowerReportT& report) const;

 private:
  Future<wire::SafetyReplyT> answer(wire::SafetyRequestT request);
  wire::SafetyReplyT assess() const;

  Clock& clock_;
  wire::ClientHandlers handlers_;
  const NodeOptions& options_;
  Replica& replica_;
  TimePoint start_time_;
  bool is_halting_ = false;

  uint64_t published_version_ = 0;
  /// The version of the first record in which this node saw the current mode and base cut.
  uint64_t change_version_ = 0;
  wire::Mode mode_ = wire::Mode::kRestoring;
  CutId base_cut_ = kNoCut;

  CutId preparing_cut_ = kNoCut;
  TimePoint preparation_time_;
  /// Every write before this is in the base cut.
  TimePoint saved_time_;
};

}  // namespace floe
