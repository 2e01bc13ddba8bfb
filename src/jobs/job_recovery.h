// How a job survives the drop of its home: its backup keeps the replica that JobReplicator sends, and gives it to the
// new home, which brings it up to date from the hosts.
#pragma once

#include <absl/container/btree_map.h>

#include "jobs/job_cluster.h"
#include "jobs/output_staging.h"
#include "jobs/task_host.h"

namespace floe {

/// The replicas of the jobs whose backup is this node.
class JobReplicaStore : public AsyncScope {
 public:
  JobReplicaStore(wire::Router& router, JobCluster& cluster, const TaskHost& host, Generation generation);

  /// Discards the replicas that are no newer than the last cut, unless their job has tasks on this node.
  void discard_saved_replicas();
  std::vector<wire::JobReplicaSummaryT> list_replicas() const;
  /// Returns the jobs whose replicas are newer than the last cut.
  std::vector<wire::JobSummaryT> list_unsaved_jobs() const;
  /// Completes once the homes of the jobs `names` have recovered them. It is idempotent.
  Future<> send_replicas_to_homes(std::vector<std::string> names);

 private:
  struct JobReplica {
    wire::JobRecordT record;  ///< Its `output` is null.
    wire::JobRuntimeT runtime;
    OutputLog output;
    /// The epoch in which it last changed.
    Epoch epoch = 0;
  };

  Result<> update_replica(NodeId home, wire::AdoptJobRequestT job);
  Future<> send_replica_to_home(std::string name, JobReplica replica);

  wire::Messenger messenger_;
  Clock& clock_;
  JobCluster& cluster_;
  const TaskHost& host_;
  StagedOutputs staged_outputs_{clock_};
  absl::btree_map<std::string, JobReplica> replica_by_name_;
};

/// Returns the replica `job` as its dropped home could have handed it over, and completes at the hosts any release that
/// the home had begun. The hosts already refuse that home. `scope` owns `messenger`.
Future<wire::AdoptJobRequestT> reconcile_with_hosts(const AsyncScope& scope, wire::Messenger& messenger, Clock& clock,
                                                    wire::AdoptJobRequestT job);

}  // namespace floe
