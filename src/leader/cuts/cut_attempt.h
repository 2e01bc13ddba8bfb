#pragma once

#include <optional>

#include "leader/capacity/capacity.h"
#include "leader/cuts/checkpoint_hold.h"
#include "leader/cuts/cut_roots.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Whether a participant had a task at its last report.
bool has_tasks(const LeaderContext& context);

/// One attempt to save some groups by stop-and-drain. Destroying it abandons the attempt and resumes the cluster.
///
/// Prepare: the cut is recorded, and jobs are held at a step boundary. Stop: no node starts a transfer or admits a
/// write; once all have reported that nothing they started is in flight, that instant is the cut. Capture: each node
/// snapshots its tables, after which a checkpoint resumes. Flush: dirty pages, then manifests, then the root become
/// durable. Commit: one compare-and-swap, then a seal on every node.
///
/// A job can escape the poll for held jobs, as when it changes its home. So the capture checks the jobs again, and the
/// attempt counts as preempted if one is not held and there is time to wait for it.
class CutAttempt : public AsyncScope {
 public:
  /// Every phase gives up at `deadline`. A freeze that does not save all `groups` leaves the cluster unfrozen.
  CutAttempt(const LeaderContext& context, StopController& stops, Store& store, TimePoint deadline,
             GroupScope groups = {}, wire::CutCause cause = wire::CutCause::kRequest);
  ~CutAttempt();

  /// With an `alarm_deadline`, the first commit also records the alarm.
  Future<wire::CutReplyT> save_cut(wire::CutKind kind, std::optional<TimePoint> alarm_deadline);
  /// Saves the pages of `range` as of one instant without making a cut, and records `lease` on that image. It leaves
  /// out the unavailable nodes that are no homes, and fails if a page of `range` needs one of them.
  Future<wire::BlobT> save_image(PageRun range, wire::ExportLeaseT lease);
  /// The participants that the stop point has left out.
  const std::vector<NodeId>& get_omitted_nodes() const { return omitted_nodes_; }

  /// Completes as `future` does, or with an error as soon as the attempt is abandoned or destroyed.
  template <typename T>
  Future<T> make_abandonable(Future<T> future) {
    return fail_on_signal(std::move(future), abandoned_.wait(),
                          make_error(ErrorCode::kConflict, "the cut was abandoned"));
  }
  void abandon() { abandoned_.notify_all(); }
  /// Abandons the attempt as preempted, unless it has begun its commit.
  void preempt();
  const GroupScope& get_groups() const { return groups_; }
  /// Stops the nodes early enough to complete by `deadline`, mid-step if necessary. The attempt may still take longer.
  void shorten_waits(TimePoint deadline);
  /// Lets a freeze that finds writes stopped admit them again for a job that is inside a step.
  void allow_writes_for_jobs() { may_admit_writes_ = true; }
  /// While a freeze waits with writes admitted: the longest flush that the dirty credit may allow. It falls with the
  /// remaining time, so that writers slow down before they could force a cut in mid-step.
  std::optional<Duration> find_max_flush_time() const;

  CutId get_cut() const { return *cut_; }
  /// Until this is true, the cut can never be committed once the attempt is destroyed.
  bool has_begun_commit() const { return has_begun_commit_; }
  bool has_permit() const { return permit_ && permit_->has_turn(); }
  /// Whether the attempt has abandoned itself for an operation of a higher priority, for a silent node or an unheld
  /// job, or because a new attempt needs fewer nodes.
  bool is_preempted() const { return is_preempted_; }
  /// Whether this is a freeze whose last poll found a job inside a step.
  bool is_awaiting_jobs() const { return is_awaiting_jobs_ && !permit_; }
  /// Whether a freeze has found every job held, and has not captured one that was not.
  bool has_held_jobs() const { return has_held_jobs_ && !has_captured_unheld_job_; }
  /// Names what the attempt is waiting for.
  std::string_view get_phase() const { return phase_; }
  /// The same for the status, with the jobs or nodes that a checkpoint waits for.
  std::string describe_progress() const;

 private:
  Duration get_remaining_time() const { return deadline_ - context_.clock.now(); }
  /// The time that may still be spent before the stop.
  Duration get_remaining_wait_time(wire::CutKind kind) const;
  /// From then on, the pages that are dirty now may need all the time that a freeze has left.
  Duration get_time_until_last_safe_moment() const;
  bool can_jobs_advance() const { return !stops_.is_frozen() || may_admit_writes_; }
  /// Divides the time until `wait_deadline_` anew between the wait for jobs and its margin.
  void restart_wait();
  void begin_phase(std::string_view phase);

  Future<wire::CutReplyT> run_phases(wire::CutKind kind, std::optional<TimePoint> alarm_deadline);
  /// After a failure: waits for an expected drop, and returns whether a new attempt would differ from this one.
  Future<bool> wait_for_drop(std::vector<NodeId> initial_nodes, Epoch initial_directory_epoch);
  /// Keeps the disks busy until the stop point, and then restarts the attempt if it waits for a node in vain.
  Future<> supervise_freeze();
  EarlyFlush select_early_flush() const;
  void update_early_flush();
  Future<> prepare(std::optional<TimePoint> alarm_deadline);
  Future<std::vector<std::string>> poll_unheld_jobs();
  Future<> hold_jobs_for_freeze();
  Future<> hold_jobs_for_checkpoint();
  Future<CutRoots> restart_on_silence(Future<CutRoots> capture);
  std::vector<NodeId> list_nodes_to_stop() const;
  /// Abandons the attempt as preempted if it has stopped a node that a new attempt would leave out.
  bool restart_without_unneeded_nodes();
  Future<> abandon_on_preemption();
  Future<SavedCut> capture_and_flush_image(PageRun range);
  /// Returns the roots, with only their regions.
  Future<CutRoots> stop_and_capture(PageRun range);
  /// Returns the cut, without its id and kind, once all of it is durable. A `file_sync_timeout` of 0 syncs no files.
  Future<SavedCut> flush(CutRoots roots, Duration file_sync_timeout);
  wire::FlushSample measure_flush() const;
  Future<> commit(SavedCut cut);

  const LeaderContext& context_;
  StopController& stops_;
  Store& store_;
  GroupScope groups_;
  wire::CutCause cause_;
  TimePoint deadline_;
  TimePoint wait_deadline_;
  Duration total_wait_time_;
  /// Exists until all jobs are held.
  std::optional<CheckpointHold> hold_;
  StopController::Permit permit_;
  std::shared_ptr<CutId> cut_ = std::make_shared<CutId>(kNoCut);  ///< Shared with the mutation that assigns it.
  std::vector<NodeId> nodes_;
  std::vector<NodeId> omitted_nodes_;
  /// The groups of the record that the capture has left out.
  std::vector<std::string> omitted_groups_;
  Epoch epoch_ = 0;
  uint64_t flushed_bytes_ = 0;
  const PageCounts initial_dirty_counts_;
  PageCounts flushed_counts_;
  std::optional<TimePoint> early_flush_time_;
  std::string_view phase_;
  const TimePoint start_time_ = context_.clock.now();
  /// Each phase so far, with the time from `start_time_` to its beginning.
  std::string timeline_;
  OperationPriority priority_ = OperationPriority::kRoutine;
  /// An image neither holds jobs nor ends the hold of a cut.
  bool is_image_ = false;
  bool may_admit_writes_ = false;
  bool is_flushing_early_ = false;
  bool is_awaiting_jobs_ = false;
  bool has_held_jobs_ = false;
  bool has_captured_unheld_job_ = false;
  bool is_preempted_ = false;
  bool has_begun_commit_ = false;
  Condition abandoned_;
};

/// Returns whether `attempt`, which `owner` holds unless it is destroyed, has been preempted. It then no longer exists.
bool discard_if_preempted(std::shared_ptr<CutAttempt>& owner, const std::weak_ptr<CutAttempt>& attempt);

}  // namespace floe
