#pragma once

#include <optional>

#include "leader/generation_leader.h"
#include "leader/power/power_supervisor.h"
#include "leader/restore/restore.h"

namespace floe {

/// The leader's role for one term: it restores a generation or takes a running one over, and then leads it.
/// It is on no page path, so its loss delays only cuts, changes of membership and the creation of regions.
class Leader : public AsyncScope {
 public:
  struct Hooks {
    /// Returns this node's store. Called only while the record names this process as a participant.
    Function<Store&()> get_store;
    /// Asks the owner to destroy this object, later.
    Callback on_deposed;
    /// As in Environment.
    SharedFiles* shared_files = nullptr;
  };

  struct StartOptions {
    /// Left out of a power-on.
    std::vector<NodeId> absent_nodes;
    /// False if an election chose this leader.
    bool has_formed = false;
    /// See Formation::get_last_grant_time.
    std::optional<TimePoint> last_grant_time;
    /// The operator's request for which this leader was formed.
    std::optional<wire::RestoreRequestT> restore;
  };

  /// This node has adopted the record, at etcd's `revision`, that names it as the leader.
  Leader(const NodeOptions& options, wire::Router& router, wire::FanoutTree& tree, Replica& replica,
         EnsembleHost& ensembles, uint64_t revision, Hooks hooks);

  /// Counts `node` as unreachable, since `silence` ago, until it answers.
  void assume_silent(NodeId node, Duration silence) { monitor_.mark_unreachable({node}, silence); }

  Future<> run(StartOptions start);

 private:
  PowerSupervisor::Operations make_power_operations();
  void prepare_heartbeat(wire::HeartbeatT& heartbeat);
  Future<> resign_when_obsolete();
  Future<> yield_to_generation_member();
  uint64_t get_highest_promised_term() const;
  bool has_quorum_contact() const;
  /// Returns the silent participants whose memory may still hold a write that a restore must not discard by itself.
  std::vector<NodeId> list_possible_writers() const;
  bool is_powering_on() const;
  Future<> lead_generation();

  // leader_restore.cc
  Future<wire::RestoreReplyT> restore_unless_halting(wire::RestoreRequestT request);
  /// Whether a restore or a thaw with this ticket has begun.
  Result<bool> has_request_begun(const wire::RequestTicket& ticket) const;
  /// Answers the repetition of a restore that has begun.
  Future<wire::RestoreReplyT> wait_for_restore(wire::RequestTicket ticket);
  /// Fails with kTimeout, an unknown outcome, if the restore of `request_id` is blocked by silent nodes. That restore
  /// continues if they return. Otherwise completes with the next reports.
  Future<> check_restore_progress(uint64_t request_id);
  Future<HaltGate::Closure> admit_restore(wire::RequestTicket ticket);
  Future<wire::RestoreReplyT> handle_restore(wire::RestoreRequestT request);
  Future<wire::RestoreReplyT> restore(wire::RestoreRequestT request, Duration known_silence,
                                      Restore::Precondition precondition = Restore::Precondition::kNone,
                                      std::shared_ptr<const LoadedCut> loaded_cut = nullptr);
  Future<wire::RestoreReplyT> restore_backup(wire::RestoreBackupRequestT request);
  Future<wire::RestoreReplyT> restore_groups(wire::RestoreRequestT request);
  Future<> retry_restore_after_restart(wire::RestoreRequestT request);
  void roll_back();

  // leader_thaw.cc
  Future<> drop_lost_nodes_before_thaw(ThawCause cause, wire::RequestTicket ticket);
  /// Fails if a thaw would have to restore the freeze, and the cut cannot be read.
  Future<> check_freeze_restorable();
  Future<> thaw(ThawCause cause, wire::RequestTicket ticket);
  Future<> handle_thaw(wire::RequestTicket ticket);

  // leader_status.cc
  Future<wire::StatusReplyT> get_status();

  Hooks hooks_;
  const Replica& replica_;
  EnsembleHost& ensembles_;
  RecordWriter writer_;
  Monitor monitor_;
  Broadcaster broadcaster_;
  HaltGate halt_gate_;
  RequestGate request_gate_;
  LeaderContext context_;
  LeaseGranter leases_;
  PowerSupervisor power_;
  wire::Messenger messenger_;

  std::vector<NodeId> absent_nodes_;  ///< The argument of `run`.
  /// The dropped holders that answered the last probe after a failed restore. Each causes only one more attempt.
  std::vector<NodeId> known_former_holders_;
  std::shared_ptr<Restore> restore_;
  std::optional<Error> restore_error_;
  bool has_polled_ = false;
  bool has_restored_ = false;
  std::string rollback_notice_;
  /// By name, so that a status also lists the jobs of a home that is slow to answer.
  std::map<std::string, wire::JobSummaryT> known_jobs_;
  Generation known_jobs_generation_ = 0;
  /// The version of the record at which the last poll for `known_jobs_` began.
  uint64_t known_jobs_version_ = 0;
  std::optional<GenerationLeader> generation_;
};

}  // namespace floe
