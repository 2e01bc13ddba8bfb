#pragma once

#include "leader/cut_scheduler.h"
#include "leader/drop_policy.h"
#include "leader/lease_granter.h"
#include "leader/reclaimer.h"

namespace floe {

/// Lets a generation go on without lost nodes that have changed nothing since the base cut, whatever their roles.
///
/// Every page that such a node owned is in that cut, or is zero, and its directory shards follow from the owner tables
/// of the others. Requests that involve it never complete, so the others are not drained. They are stopped, and then:
/// 1. They give no more pages away, and wait until those on their way have arrived.
/// 2. They discard all state of the protocol but the pages that they own.
/// 3. They enter those pages at the homes that remain.
/// 4. The homes adopt each page of the base cut that has no owner, and the lost homes' jobs, from their replicas or
///    else from that cut.
///
/// Before step 1 the record names the nodes. From then on the space stays stopped, and any leader repeats the steps,
/// until one commit detaches the nodes and starts to rebuild their fragments, or until a restore. A node that has
/// restarted with its fragments is readmitted instead: its new process serves them from step 1 on, but is no home.
class NodeDropper : public AsyncScope {
 public:
  NodeDropper(const LeaderContext& context, Store& store, StopController& stops, LeaseGranter& leases,
              CutScheduler& cuts, Reclaimer& reclaimer)
      : context_(context), store_(store), stops_(stops), leases_(leases), cuts_(cuts), reclaimer_(reclaimer) {}

  /// Never completes.
  Future<> run();
  /// Completes once no drop that an earlier leader began is unfinished.
  Future<> wait_for_recovery();
  /// Allows a drop although the space is frozen. Completes once it has ended or failed, or is not possible.
  Future<> drop_while_frozen();

  /// Fails with the reason why `lost_nodes` are not dropped. Otherwise they will be once all other nodes answer.
  Result<> check_drop(std::vector<NodeId> lost_nodes) const;

 private:
  Future<> notify_dropped_nodes();
  DropPlan make_plan(std::vector<NodeId> nodes) const;
  /// Returns the nodes to drop now, which may be none.
  std::vector<NodeId> select_nodes() const;
  std::vector<NodeId> list_survivors(const std::vector<NodeId>& nodes) const;
  Future<> wait_for_leases(std::vector<NodeId> nodes);
  /// Fails with kDataLoss if a readmitted node has not sealed the base cut, and the disks of `plan` cannot restore it.
  Future<> verify_readmitted_disks(DropPlan plan);
  /// Completes as `future` does. Until then, no publication or supervised request waits for the nodes to drop.
  template <typename T>
  Future<T> bypass_selected_nodes(Future<T> future);

  Future<> stop_and_drop();
  Future<> drop_nodes(std::vector<NodeId> nodes);
  Future<> begin_drop(DropPlan plan);
  Future<> rebuild_directory(std::vector<NodeId> survivors, Epoch epoch);
  Future<> adopt_pages_and_jobs(std::vector<NodeId> survivors, Epoch epoch);
  Future<> commit_drop(std::vector<NodeId> removed_nodes, Epoch epoch);

  const LeaderContext& context_;
  Store& store_;
  StopController& stops_;
  LeaseGranter& leases_;
  CutScheduler& cuts_;
  Reclaimer& reclaimer_;
  std::vector<NodeId> attempted_nodes_;
  /// The stripe or the job that their drop would lose, until one of them returns.
  std::string data_loss_;
  /// The calls of `drop_while_frozen` that are running.
  size_t waiting_thaw_count_ = 0;
};

}  // namespace floe
