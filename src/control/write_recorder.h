#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/local_groups.h"
#include "control/replica.h"
#include "jobs/job_cluster.h"

namespace floe {

/// Has the leader record two facts before the write that makes them true is granted, so that this node cannot die
/// with the only knowledge of either.
///
/// The first is that the space holds a write that cannot be recomputed, which forbids an automatic rollback. A write
/// can be recomputed if it comes from a task of a job that the last cut can resume. The second is that this node holds
/// a page or a job that differs from the last cut, which forbids dropping it. Each is recorded once after each cut,
/// except that a node whose tasks write keeps the second across cuts, so that a checkpoint does not delay them. Both
/// facts are recorded for each group.
class WriteRecorder : public AsyncScope {
 public:
  /// `on_recorded` is called when writes that `may_write` refused may go on.
  WriteRecorder(wire::Router& router, Generation generation, const Replica& replica, const LocalGroups& groups,
                Callback on_recorded);

  /// `job_id` is 0 for a plain client.
  void add_client(ClientId client, uint64_t job_id) { job_by_client_[client] = job_id; }
  void remove_client(ClientId client) { job_by_client_.erase(client); }
  uint64_t get_job_id(ClientId client) const;
  /// The epoch of the last stop point that stopped writes, and that may therefore be a cut.
  void set_cut_epoch(Epoch epoch) { cut_epoch_ = std::max(cut_epoch_, epoch); }
  /// Called at the capture of a cut of `group`. Returns whether this node must count as changed after that cut too.
  bool handle_capture(const std::string& group);
  /// Called when `group` is rolled back, which withdraws both facts.
  void forget_group(const std::string& group) { recorded_by_group_.erase(group); }

  // If one of these returns false, the recording has been started.
  bool may_write(ClientId client, PageIndex page) { return may_job_write(get_job_id(client), page); }
  bool may_job_write(uint64_t job_id, PageIndex page);
  /// For a page or a job that comes to this node with no write by a client.
  bool may_change_node(const std::string& group);

  /// Completes once it is recorded that `client` has created or deleted a region of `group`. Fails if that group has
  /// been rolled back since `rollback_version`.
  Future<> record_region_change(ClientId client, std::string group, uint64_t rollback_version);
  /// Completes once `may_change_node` is true.
  Future<> record_node_change(std::string group);
  /// Makes one attempt to record a JobStateChange.
  Future<> record_job_state(const std::string& group, uint64_t job_id, const RecordedJobState& state);
  bool may_be_recorded_as_changed() const;
  bool is_recording() const { return is_recording_; }
  /// The time since a page was last written or taken.
  Duration get_idle_time() const { return clock_.now() - last_change_time_; }
  /// Makes the next write wait for a new recording, so that the leader can withdraw the second fact. Fails during one.
  Result<> close_gate();
  /// Completes once the record has `paths` as this node's unsynced files.
  Future<> record_unsynced_files(std::vector<std::string> paths);

 private:
  /// The epochs of the writes that the leader has acknowledged.
  struct RecordedWrites {
    absl::flat_hash_map<uint64_t, Epoch> epoch_by_job;
    Epoch change_epoch = 0;
    /// The record counts this node as changed, whichever cut is the last.
    bool keeps_changing = false;
  };

  wire::RecordWriteRequestT describe_write(const std::string& group, uint64_t job_id, bool changes_node) const;
  bool ensure_recorded(wire::RecordWriteRequestT write);
  Future<> record_write(wire::RecordWriteRequestT write);

  Clock& clock_;
  wire::Messenger messenger_;
  const Replica& replica_;
  const LocalGroups& groups_;
  Callback on_recorded_;
  absl::flat_hash_map<ClientId, uint64_t> job_by_client_;
  Epoch cut_epoch_;
  std::map<std::string, RecordedWrites> recorded_by_group_;
  TimePoint last_change_time_;

  bool is_recording_ = false;
  Condition recorded_;
};

}  // namespace floe
