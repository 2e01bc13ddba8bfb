#pragma once

#include <map>

#include "control/bootstrap.h"
#include "node/contact_tracker.h"

namespace floe {

/// Answers, from this node's own state, whether its machine may be powered off, and holds the machine's halt permit.
///
/// Its own seal of a freeze is not enough: the leader may still need this node in order to seal the freeze on the
/// others. A heartbeat says when that is done. If the leader has halted first, its silence says that nothing is left.
///
/// A halt permit is an answer of "safe" that stays true. It lasts until it is cancelled or this process ends, and
/// meanwhile no leader thaws or restores with this node: see leader/power/halt_gate.h.
class SafetyService : public AsyncScope {
 public:
  /// `on_permit_change` is called, synchronously, when `has_halt_permit` changes.
  SafetyService(wire::Router& router, wire::ClientDispatcher& clients, const NodeOptions& options, Replica& replica,
                Bootstrap& bootstrap, Callback on_permit_change, Function<Future<bool>()> poll_for_outage);

  bool is_safe() const { return assess().is_safe; }
  bool has_halt_permit() const { return has_halt_permit_; }
  Future<wire::SafetyReplyT> answer(wire::SafetyRequestT request);
  /// Seals the record. A failed or hung disk is ignored, unless this node takes part in an unpublished freeze.
  Future<> write_seal_before_halt();
  /// The process is about to exit. Completes once it can no longer join a cluster.
  Future<> begin_exit();
  /// Completes once there is no halt permit. The machine is then unsafe, since a new node is to replace this one.
  Future<> begin_rejoin();
  /// Completes when `is_safe` or the record may have changed.
  Future<> wait_for_change();

  void handle_record_change();
  void handle_heartbeat(const wire::HeartbeatT& heartbeat);
  void add_to_report(wire::PowerReportT& report) const;

 private:
  struct UnsavedGroup {
    CutId base_cut = kNoCut;
    uint64_t rollback_version = 0;
    /// Every write before this is in `base_cut`.
    TimePoint saved_time;
  };

  void update_unsaved_groups();
  Future<wire::SafetyReplyT> answer_client(wire::SafetyRequestT request);
  wire::SafetyReplyT assess() const;
  /// Fails if a UPS is on battery and another node says that it is not safe.
  Future<> check_cluster_safe();
  Future<> stop_joining();
  Future<> wait_for_membership();
  void set_halt_permit(bool has_halt_permit);

  wire::Messenger messenger_;
  Clock& clock_;
  wire::ClientHandlers handlers_;
  const NodeOptions& options_;
  Replica& replica_;
  Bootstrap& bootstrap_;
  Callback on_permit_change_;
  Function<Future<bool>()> poll_for_outage_;
  ContactTracker contacts_;
  TimePoint start_time_;
  bool has_halt_permit_ = false;
  bool is_exiting_ = false;
  bool is_rejoining_ = false;
  Condition changed_;

  /// The term and round of the newest heartbeat, and its `min_halt_cut`. Heartbeats may arrive out of order.
  std::pair<uint64_t, uint64_t> heartbeat_sequence_;
  CutId min_halt_cut_ = kNoCut;
  uint64_t published_version_ = 0;
  /// The version of the first record in which this node saw the current mode and base cut.
  uint64_t change_version_ = 0;
  wire::Mode mode_ = wire::Mode::kRestoring;
  CutId base_cut_ = kNoCut;

  CutId preparing_cut_ = kNoCut;
  TimePoint preparation_time_;
  /// The groups that may differ from their base cuts.
  std::map<std::string, UnsavedGroup> unsaved_groups_;
};

}  // namespace floe
