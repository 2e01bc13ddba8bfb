#pragma once

#include <optional>

#include "coherence/space.h"
#include "control/credit_account.h"
#include "control/lease_holder.h"
#include "control/replica.h"
#include "control/write_recorder.h"
#include "env/environment.h"
#include "jobs/job_service.h"
#include "store/store.h"

namespace floe {

/// Everything that this node is in one generation: its store, space and jobs, following the cluster record and the
/// leader's directives. Destroying it ends the generation on this node, with all its clients and tasks.
class Participant : public AsyncScope, private JobCluster {
 public:
  /// `request_checkpoint` asks the leader for one.
  Participant(const Environment& environment, const NodeOptions& options, wire::Router& router,
              wire::ClientDispatcher& clients, FragmentStorage& storage, StripeCache& cache, Replica& replica,
              Function<Future<>(const std::string& group)> request_checkpoint);
  ~Participant() override;

  Generation get_generation() const { return generation_; }
  /// False until the generation has been restored.
  bool is_serving() const { return directive_.sequence != 0; }
  bool has_lease() const override { return mapping_.has_lease(); }
  const wire::DirectiveT& get_directive() const { return directive_; }
  Store& get_store() { return store_; }
  StripeCache& get_cache() { return cache_; }
  Space& get_space() { return space_; }
  JobService& get_jobs() { return jobs_; }
  const LocalGroups& get_groups() const { return groups_; }
  WriteRecorder& get_write_recorder() { return write_recorder_; }
  /// Whether the record may yet make this node one that a job needs, at its own request.
  bool is_recording_job_location() const { return open_location_request_count_ > 0; }

  void handle_record_change();
  Result<> attach_client(ClientId client, const wire::AttachRequestT& request);
  /// Ends the clients, tasks and jobs of the groups that are rolling back. Returns whether this node had any such job.
  /// Fails unless `rollback_version` is theirs.
  Result<bool> end_groups(uint64_t rollback_version);
  void handle_client_closed(ClientId client);
  /// Takes as much of the credit of `heartbeat` as `deadline` permits, and fills this generation's part of `report`.
  void handle_heartbeat(const wire::HeartbeatT& heartbeat, Duration deadline, wire::NodeReportT& report);

  /// Until this has completed, the node takes only the minimum credit: its link may be far slower than the disks.
  /// Later calls refine the measurement.
  Future<> measure_link(bool is_simultaneous = false);

  /// Fetches the record that `directive` needs, and applies it unless a newer one has arrived.
  Future<> accept_directive(NodeId leader, wire::DirectiveT directive);
  /// Fails unless the node is still stopped in `epoch`, at `level` or above.
  Result<> check_stopped(Epoch epoch, StopLevel level) const;
  /// The stripes that were being written when the current epoch began.
  const std::vector<wire::Location>& get_inherited_stripes() const { return inherited_stripes_; }

  /// While the machine may halt, no page becomes writable on it, whatever the directive says.
  void set_halting(bool is_halting);
  /// While this is set, the node gives up its read copies and its jobs, so that a freeze can leave it out.
  void set_suspend_imminent(bool is_suspend_imminent);

  /// The most output of this node's jobs for which a cut has time and disk space now.
  uint64_t get_max_output_bytes();

 private:
  void update_cache_capacity();
  void update_output_limit(Duration deadline, double reserved_space_fraction);
  NodeId get_job_home(const std::string& name) const override;
  const wire::JobLocationT* find_job_location(const std::string& name) const override;
  Future<> record_job_location(wire::RecordJobLocationRequestT request) override;
  size_t get_job_count() const override { return replica_.get_record().job_locations.size(); }
  Future<> refresh_record() override { return replica_.refresh(); }
  std::vector<NodeId> list_preferred_homes(const std::vector<NodeId>& hosts) const override;
  bool may_move_jobs() const override;
  bool is_suspend_imminent() const override { return is_suspend_imminent_; }
  /// Whether a cut has stopped this node, and may not have captured every node yet.
  bool is_stopped_for_cut() const;
  std::vector<NodeId> get_task_hosts() const override;
  std::vector<NodeId> get_default_task_hosts() const override;
  wire::HostSurveyT survey_node(uint64_t job_id) const override;
  Future<> protect_task_files(std::string group) override;
  bool has_task_sockets() const override { return network_.has_task_sockets(); }
  Future<std::shared_ptr<TaskSocket>> open_task_socket(NodeId peer, uint64_t socket_id) override {
    return network_.open_task_socket(peer, socket_id);
  }
  Epoch get_epoch() const override { return directive_.epoch; }
  bool is_node_dropped(NodeId node) const override;
  size_t count_append_file_jobs(uint64_t path_hash) const override;
  bool is_file_in_other_group(const std::string& group, uint64_t path_hash) const override;
  bool is_restoring_abandoned_cut(const std::string& group) const override;
  uint64_t get_rollback_version(const std::string& group) const override { return groups_.get_rollback_version(group); }
  bool is_rolling_back(const std::string& group) const override {
    return get_group(replica_.get_record(), group).is_rolling_back;
  }
  Result<> check_new_job(const wire::RunJobRequestT& request) const override;
  bool is_file_in_abandoned_cut(uint64_t job_id, uint64_t path_hash) const override;
  bool is_job_in_abandoned_cut(uint64_t job_id) const override;
  bool can_delete_removed_job(const std::string& group, uint64_t job_id) const override;
  uint64_t find_oldest_file_version(uint64_t job_id) const override;
  std::map<uint64_t, uint64_t> list_base_file_versions(const std::string& group) const override;
  bool has_run_without_logs(const std::string& group, uint64_t job_id, uint64_t step_index) const override;
  bool is_cluster_frozen() const override { return replica_.get_record().mode == wire::Mode::kFrozen; }
  bool is_holding_for_checkpoint() const override { return directive_.must_hold_jobs && !directive_.is_freezing; }
  bool is_freeze_pending() const override { return directive_.must_flush_eagerly || directive_.must_pause_reads; }
  Future<> record_job_state(const std::string& group, uint64_t job_id, const RecordedJobState& state) override;
  std::optional<RecordedJobState> find_recorded_job_state(const std::string& group, uint64_t job_id) const override;
  Future<> checkpoint_new_job(const std::string& group) override;

  void apply_directive(wire::DirectiveT directive);
  Future<> stop(NodeId leader, wire::DirectiveT directive, PageRun range);
  Future<wire::HoldJobsReplyT> hold_jobs(NodeId leader, wire::HoldJobsRequestT request);
  Future<wire::FindOwnersReplyT> find_owners(NodeId leader, wire::DirectiveT directive);
  Future<> record_unsynced_files();
  void forget_departed_nodes();
  void update_detach_priority();

  const NodeOptions& options_;
  Clock& clock_;
  TaskFiles* task_files_;
  PageMapping& mapping_;
  Network& network_;
  FragmentStorage& storage_;
  StripeCache& cache_;
  Replica& replica_;
  Function<Future<>(const std::string& group)> request_checkpoint_;
  Generation generation_;
  LocalGroups groups_;
  Store store_;
  Space space_;
  JobService jobs_;
  LeaseHolder lease_;
  WriteRecorder write_recorder_;
  wire::Messenger messenger_;
  CreditAccount credit_;

  AsyncMutex file_recording_mutex_;
  Timer file_recording_timer_{clock_};
  std::vector<std::string> recorded_unsynced_files_;
  size_t open_location_request_count_ = 0;
  bool is_halting_ = false;
  bool is_suspend_imminent_ = false;
  bool is_measuring_link_ = false;
  bool has_measured_link_ = false;
  /// The output for which the node has given up credit.
  uint64_t max_output_bytes_ = UINT64_MAX / 2;
  /// No job is admitted whose record would raise those of this home above it.
  uint64_t max_record_bytes_ = UINT64_MAX / 2;
  /// The output that fits in the cluster's free space beside the rest of a freeze.
  double fitting_output_bytes_ = std::numeric_limits<double>::infinity();
  wire::DirectiveT directive_;
  std::vector<NodeId> homes_;
  std::vector<NodeId> departed_nodes_;
  StallMeter::Stall task_stall_;  ///< Set while the stop point of a cut holds tasks of this node.
  std::vector<NodeId> disconnected_nodes_;
  std::vector<wire::Location> inherited_stripes_;
};

}  // namespace floe
