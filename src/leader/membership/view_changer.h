#pragma once

#include "leader/cuts/cut_scheduler.h"
#include "leader/disks/reclaimer.h"
#include "leader/membership/drop_policy.h"
#include "leader/membership/lease_granter.h"

namespace floe {

/// Changes the *view*: the nodes that own pages, and the homes. A join, a detach, a drop and a readmission are each a
/// view change.
///
/// One commit opens it, and names the next homes, the departing nodes and the lost nodes. The pages of both kinds are
/// in the published manifests or the base cut. The nodes are stopped, and then an attempt runs:
/// 1. They give no more pages away, and wait until those on their way have arrived.
/// 2. They discard all state of the protocol but the pages that they own.
/// 3. They enter those pages at the next homes.
/// 4. If nodes are lost, the homes adopt each stored page that has no owner, and the lost homes' jobs.
/// 5. The departing nodes give their pages to the homes, and the ownership is checked.
///
/// A view change may also roll groups back: those that the lost nodes have changed, and those that an operator names.
/// Before step 1 the nodes then end the clients and the jobs of these groups, in step 2 they delete their pages, and in
/// step 4 the homes adopt the pages and the jobs of their cuts.
///
/// If every node has finished its requests at the stop, the first attempt skips steps 1 to 4. The read copies then
/// stay, and step 5 moves the directory entries too. After any failure, any leader begins another attempt with the
/// nodes that are lost by then. The space stays stopped until one commit closes the view change, or until a restore.
class ViewChanger : public AsyncScope {
 public:
  ViewChanger(const LeaderContext& context, Store& store, StopController& stops, LeaseGranter& leases,
              CutScheduler& cuts, Reclaimer& reclaimer, ManifestPublisher& publisher)
      : context_(context),
        store_(store),
        stops_(stops),
        leases_(leases),
        cuts_(cuts),
        reclaimer_(reclaimer),
        publisher_(publisher) {}

  /// Finishes the view change that an earlier leader left open, and drops lost nodes. Never completes.
  Future<> run();
  /// Completes once no view change is open.
  Future<> wait_until_closed();
  /// Completes once a view change has opened with `rollback`. A failure changes nothing.
  Future<> open_rollback(std::shared_ptr<RequestedRollback> rollback);

  /// Allows a drop although the space is frozen. Completes once it has ended or failed, or is not possible.
  Future<> drop_while_frozen();
  /// Fails with the reason why `lost_nodes` are not dropped. Otherwise they will be once all other nodes answer.
  Result<> check_drop(std::vector<NodeId> lost_nodes) const;

  /// Makes the infrastructure nodes the homes, and detaches the drained `departing_nodes`. A failure changes nothing.
  /// The other `drained_nodes` publish their manifests first too.
  Future<> change_view(std::vector<NodeId> departing_nodes, std::vector<NodeId> drained_nodes);
  /// Whether nothing but another stop point delays the detach of `node`.
  bool is_awaiting_stop_point(NodeId node) const { return contains_node(nodes_awaiting_stop_point_, node); }
  /// Lets the `change_view` that awaits a stop point preempt routine operations.
  void expedite_change();

 private:
  Future<> notify_dropped_nodes();
  DropPlan make_plan(std::vector<NodeId> nodes) const;
  /// Returns the nodes to drop now, which may be none.
  std::vector<NodeId> select_nodes() const;
  /// Whether nodes are to be dropped now, or every node answers and the view change is open or a rollback is requested.
  bool needs_attempt() const;
  std::vector<NodeId> list_survivors(const std::vector<NodeId>& nodes) const;
  Future<> wait_for_leases(std::vector<NodeId> nodes);
  /// Completes as `future` does. Until then, no publication or supervised request waits for the nodes to drop.
  template <typename T>
  Future<T> bypass_selected_nodes(Future<T> future);

  /// Does all that needs no stop, and opens the view change.
  Future<> prepare_change(StopController::Permit permit, std::vector<NodeId> departing_nodes,
                          std::vector<NodeId> drained_nodes);
  Future<> run_drained_attempt(StopController::Permit permit);
  Future<> stop_and_recover();
  /// The caller holds the placement lock, and has stopped the nodes.
  Future<> repeat_attempts(StopController::Permit permit);
  Future<> run_attempt(DropPlan plan);
  /// Fails with kDataLoss if a readmitted node has not sealed the base cut, and the disks of `plan` cannot restore it.
  Future<> verify_readmitted_disks(DropPlan plan);
  /// The same for the cuts to which `plan` rolls groups back. A silent node may return with what they lack.
  Future<> verify_rollback_cuts(DropPlan plan);
  /// Returns whether the disks of `plan` can restore `cut`, or fails if a node does not answer.
  Future<bool> verify_without_nodes(wire::StoredCutT cut, DropPlan plan);
  Future<> close_view(std::vector<NodeId> removed_nodes, Epoch directory_epoch);

  const LeaderContext& context_;
  Store& store_;
  StopController& stops_;
  LeaseGranter& leases_;
  CutScheduler& cuts_;
  Reclaimer& reclaimer_;
  ManifestPublisher& publisher_;
  std::vector<NodeId> nodes_awaiting_stop_point_;
  StopController::Permit::weak_type awaited_permit_;
  std::vector<NodeId> attempted_nodes_;
  /// The stripe that their drop would lose, until one of them returns.
  std::string data_loss_;
  /// The calls of `drop_while_frozen` that are running.
  size_t waiting_thaw_count_ = 0;
  AsyncMutex rollback_mutex_;
  std::shared_ptr<RequestedRollback> requested_;
  /// The removed nodes and the cuts of the last successful `verify_rollback_cuts`, until an attempt uses them.
  std::pair<std::vector<NodeId>, std::vector<wire::StoredCutT>> verified_cuts_;
};

}  // namespace floe
