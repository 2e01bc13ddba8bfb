#pragma once

#include "leader/capacity/credit_granter.h"
#include "leader/capacity/link_probe_scheduler.h"
#include "leader/disks/disk_excluder.h"
#include "leader/membership/controller_selector.h"
#include "leader/membership/failure_policy.h"
#include "leader/membership/membership.h"
#include "leader/power/shutdown_coordinator.h"
#include "leader/registry/job_registry.h"
#include "leader/registry/region_registry.h"
#include "leader/restore/backup_load.h"
#include "leader/restore/group_restore.h"

namespace floe {

/// The leader's work on a restored generation. Destroying it abandons all of that work.
class GenerationLeader : public AsyncScope {
 public:
  /// See FailurePolicy for `roll_back`.
  GenerationLeader(const LeaderContext& context, Store& store, LeaseGranter& leases, Callback roll_back);

  /// Finishes or fails what an earlier leader left open, lets the nodes run, and starts to serve requests.
  Future<> start();
  bool is_serving() const { return is_serving_; }
  /// Also while `start` waits for a lost node, since an alarm would prevent the rollback that ends that wait.
  bool can_thaw() const {
    return stops_.is_active() ||
           (context_.get_record().is_alarmed && context_.get_record().mode == wire::Mode::kRunning);
  }
  CutId get_pending_cut() const { return cuts_.get_pending_cut(); }
  bool is_freezing() const { return cuts_.is_freezing(); }
  /// Whether writes are stopped for a freeze whose outcome was reported as unknown, and whose commit is in flight.
  bool is_freeze_pending() const { return stops_.is_frozen() && context_.get_record().mode != wire::Mode::kFrozen; }
  std::string describe_degradation() const { return failures_.describe_degradation(); }
  std::string describe_overdue_checkpoint() const { return cuts_.describe_overdue_checkpoint(); }
  std::string describe_space_shortage() const { return reclaimer_.describe_shortage(); }

  /// Adds the directive and the dirty credit.
  void prepare_heartbeat(wire::HeartbeatT& heartbeat);
  PageCounts forecast_credit() const { return credit_.forecast_credit(); }
  Future<wire::CutReplyT> save_cut(wire::CutRequestT request);
  Future<wire::RestoreReplyT> restore_groups(wire::RestoreRequestT request) {
    return floe::restore_groups(*this, context_, store_, views_, std::move(request));
  }
  Future<std::shared_ptr<const LoadedCut>> load_backup(SharedFiles& files, wire::RestoreBackupRequestT request);
  Future<> drop_lost_nodes_while_frozen() { return views_.drop_while_frozen(); }
  Future<> thaw(ThawCause cause, const wire::RequestTicket& ticket);

 private:
  void serve_requests();
  Future<wire::CutReplyT> handle_cut_request(wire::CutRequestT request);
  Future<> pin_cut(wire::PinCutRequestT request);
  /// Fails with kConflict, which no caller repeats, if the export needs a node that only the operator can replace.
  Future<wire::LeaseExportReplyT> lease_export(NodeId node, wire::LeaseExportRequestT request);
  Future<> release_export(NodeId node, uint64_t lease_id);

  const LeaderContext& context_;
  Store& store_;
  LeaseGranter& leases_;
  CreditGranter credit_;
  LinkProbeScheduler link_probes_;
  StopController stops_;
  ManifestPublisher publisher_;
  Reclaimer reclaimer_;
  CutScheduler cuts_;
  RegionRegistry regions_;
  ViewChanger views_;
  Rebalancer rebalancer_;
  DiskExcluder excluder_;
  Membership membership_;
  ShutdownCoordinator shutdowns_;
  ControllerSelector controllers_;
  FailurePolicy failures_;
  JobRegistry jobs_{context_};
  std::optional<BackupLoad> backup_load_;
  wire::Messenger messenger_;
  bool has_reports_ = false;
  bool is_serving_ = false;
};

}  // namespace floe
