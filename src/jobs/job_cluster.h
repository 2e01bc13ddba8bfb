#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/duration.h"
#include "base/future.h"
#include "base/groups.h"
#include "base/ids.h"
#include "env/network.h"
#include "sync/barrier_observer.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

/// How long a hung file server can delay a cut or a restore.
inline constexpr Duration kFileMeasurementTimeout = 2s;
/// How long a cut may first wait for the links to a job's hosts. A link that has just broken finds a relay in 7 s.
inline constexpr Duration kFileHostLinkTimeout = 8s;

inline bool can_resume(wire::JobState state) {
  return state == wire::JobState::kRunning || state == wire::JobState::kPaused;
}

/// What users have been told of a job, and an automatic rollback must preserve.
struct RecordedJobState {
  wire::JobState state = wire::JobState::kRunning;
  uint64_t program_hash = 0;
  /// Empty unless the job has failed without being cancelled.
  std::string failure_reason;
};

/// What jobs need to know of the cluster.
class JobCluster {
 public:
  virtual ~JobCluster() = default;

  /// The node that holds the record, progress and output of the job, or that creates it if it has no location.
  virtual NodeId get_job_home(const std::string& name) const = 0;
  /// From this node's copy of the cluster record. Null if there is none. Valid until the next suspension.
  virtual const wire::JobLocationT* find_job_location(const std::string& name) const = 0;
  /// The number of jobs that have a location.
  virtual size_t get_job_count() const { return 0; }
  /// Completes once `find_job_location` shows the outcome of `request`. Fails only if it was refused, with kConflict.
  virtual Future<> record_job_location(wire::RecordJobLocationRequestT request) = 0;
  /// Completes once `find_job_location` shows every change that preceded the call.
  virtual Future<> refresh_record() { return Ok{}; }
  /// The best homes for a job whose tasks run on `hosts`. Both lists are in ascending order.
  virtual std::vector<NodeId> list_preferred_homes(const std::vector<NodeId>& hosts) const = 0;
  /// Whether this node may begin its part in a hand-over.
  virtual bool may_move_jobs() const { return true; }
  virtual bool is_suspend_imminent() const { return false; }
  /// Without a lease, this node's tasks are suspended and their file calls wait.
  virtual bool has_lease() const { return true; }
  /// The nodes that may be given tasks, in ascending order: active, and not leaving.
  virtual std::vector<NodeId> get_task_hosts() const = 0;
  /// The task hosts that get tasks without being named.
  virtual std::vector<NodeId> get_default_task_hosts() const = 0;
  /// Returns this node's `machine_name`, and its `page_limits` and `working_sets` for the job.
  virtual wire::HostSurveyT survey_node(uint64_t /*job_id*/) const { return {}; }
  /// Called before this node stops being a host of a job. Completes once a drop of this node cannot lose the files that
  /// its tasks have written.
  virtual Future<> protect_task_files(std::string /*group*/) { return Ok{}; }
  /// As in Network.
  virtual bool has_task_sockets() const { return false; }
  virtual Future<std::shared_ptr<TaskSocket>> open_task_socket(NodeId peer, uint64_t /*socket_id*/) {
    return make_error(ErrorCode::kUnavailable, "tasks have no sockets to node {}", peer);
  }
  virtual Epoch get_epoch() const { return 0; }
  /// That of the last rollback of the group that this node has applied. See JobRecord.rollback_version.
  virtual uint64_t get_rollback_version(const std::string& /*group*/) const { return 0; }
  /// Whether the group is being rolled back within this generation.
  virtual bool is_rolling_back(const std::string& /*group*/) const { return false; }
  /// Fails if the cluster has no room for the job's group, or another group has its name.
  virtual Result<> check_new_job(const wire::RunJobRequestT& /*request*/) const { return Ok{}; }
  /// Whether `node` has been or is being dropped, so that its messages as a home are void.
  virtual bool is_node_dropped(NodeId /*node*/) const { return false; }
  /// Succeeds once no automatic rollback can remove the job or put it in another state than `state`.
  virtual Future<> record_job_state(const std::string& /*group*/, uint64_t /*job_id*/,
                                    const RecordedJobState& /*state*/) {
    return Ok{};
  }
  /// During an automatic rollback, the state of the job's last `record_job_state` after the cut.
  virtual std::optional<RecordedJobState> find_recorded_job_state(const std::string& /*group*/,
                                                                  uint64_t /*job_id*/) const {
    return std::nullopt;
  }
  /// Whether the jobs are held, and not for a freeze.
  virtual bool is_holding_for_checkpoint() const { return false; }
  /// Whether a freeze has begun, and has not yet completed or failed.
  virtual bool is_freeze_pending() const { return false; }
  /// Whether a completed freeze locks the jobs until a thaw, which may never come.
  virtual bool is_cluster_frozen() const { return false; }
  /// The number of jobs that can resume from the cut that is being restored, with an append-only file of `path_hash`.
  virtual size_t count_append_file_jobs(uint64_t /*path_hash*/) const { return 0; }
  /// Whether a retained cut of another group has a job that can resume with that file.
  virtual bool is_file_in_other_group(const std::string& /*group*/, uint64_t /*path_hash*/) const { return false; }
  /// Whether the group did not descend from the cut that is being restored.
  virtual bool is_restoring_abandoned_cut(const std::string& /*group*/) const { return false; }
  /// Whether a retained cut that the live space does not descend from holds the job as done, or holds a job that can
  /// resume with the append-only file.
  virtual bool is_file_in_abandoned_cut(uint64_t /*job_id*/, uint64_t /*path_hash*/) const { return false; }
  /// Whether such a cut holds the job.
  virtual bool is_job_in_abandoned_cut(uint64_t /*job_id*/) const { return false; }
  /// The lowest `file_version` with which a retained cut holds the job, or else UINT64_MAX.
  virtual uint64_t find_oldest_file_version(uint64_t /*job_id*/) const { return 0; }
  /// The `file_version` of each job in the base cut of `group`, by its id.
  virtual std::map<uint64_t, uint64_t> list_base_file_versions(const std::string& /*group*/) const { return {}; }
  /// For a job that a release without undo logs has saved at `step_index`: whether it may have run on under that
  /// release.
  virtual bool has_run_without_logs(const std::string& /*group*/, uint64_t /*job_id*/, uint64_t /*step_index*/) const {
    return false;
  }
  /// As the function of that name in control/job_locations.h.
  virtual bool can_delete_removed_job(const std::string& /*group*/, uint64_t /*job_id*/) const { return false; }
  /// Called at the job's home once a new job exists. Its first step waits for the result, whether or not it is an
  /// error; until then the job is at the boundary before step 0.
  virtual Future<> checkpoint_new_job(const std::string& group) = 0;
};

struct JobCapture {
  /// The serialized records, progress and output of the jobs whose home is this node. Empty if there are none.
  Buffer snapshot;
  /// Each job as a restore of `snapshot` would leave it.
  std::vector<wire::JobSummaryT> jobs;
  /// Whether `hold_jobs` would still wait for one of them.
  bool has_unheld_job = false;
};

}  // namespace floe
