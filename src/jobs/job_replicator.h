#pragma once

#include "jobs/job_cluster.h"
#include "jobs/output_log.h"
#include "wire/job_protocol.fbs.h"
#include "wire/router.h"

namespace floe {

/// Copies one job from its home to its *backup*, so that the home can be dropped. See job_recovery.h for the rest.
///
/// The backup is a host of the job's tasks, whose loss ends the job anyway. So one copy is enough, and the job needs no
/// further node. Steps are not replicated, since the hosts know them. The node with the newest copy, which is the home
/// if that is its own backup, is recorded as changed since the last cut.
class JobReplicator : public AsyncScope {
 public:
  struct Source {
    /// The nodes that host the job's tasks, or are about to.
    Function<std::vector<NodeId>()> list_hosts;
    /// Returns the job, with its output from `output_offset` on.
    Function<wire::AdoptJobRequestT(uint64_t output_offset)> copy_job;
    uint64_t job_id;
    const OutputLog& output;
  };

  /// `last_version` is shared by the jobs of a home. `backup` is that of the previous home, or kNone.
  JobReplicator(wire::Messenger& messenger, Clock& clock, JobCluster& cluster, uint64_t& last_version,
                std::string job_name, NodeId backup, Source source);

  NodeId get_backup() const { return backup_; }
  bool has_pending_update() const { return completed_count_ < requested_count_; }
  /// Whether the base cut holds every change for which `replicate_job` was called.
  bool is_saved() const { return cluster_.is_epoch_saved(change_epoch_); }
  /// Whether the backup has left the nodes that can hold the replica.
  bool needs_new_backup() { return !is_saved() && choose_backup() != backup_; }
  /// Completes once a backup has the job as it is now, or later.
  Future<> replicate_job();

 private:
  NodeId choose_backup();
  Future<> send_updates();
  Future<> send_update(NodeId backup);

  wire::Messenger& messenger_;
  Clock& clock_;
  JobCluster& cluster_;
  uint64_t& last_version_;
  std::string job_name_;
  NodeId backup_;
  Source source_;
  /// The end of the output that `backup_` is known to have.
  uint64_t output_offset_ = 0;
  Epoch change_epoch_ = 0;
  uint64_t requested_count_ = 0;
  uint64_t completed_count_ = 0;
  Condition completed_;
};

}  // namespace floe
