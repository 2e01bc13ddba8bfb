#pragma once

#include "leader/cuts/discard_timer.h"
#include "leader/cuts/export_scheduler.h"
#include "leader/cuts/group_checkpointer.h"
#include "leader/cuts/partial_freeze.h"
#include "leader/disks/reclaimer.h"

namespace floe {

enum class ThawCause : uint8_t { kOperator, kMainsReturned, kNodeRestarted };

/// Fails if `cause` may not end the freeze of `record`: only the operator ends a freeze that no outage or exit caused.
Result<> check_thaw_cause(const ClusterRecord& record, ThawCause cause);
/// Whether a thaw of `cause` overrides a UPS that was on battery when it fell silent.
bool overrides_outage(const LeaderContext& context, ThawCause cause);

/// Decides which cut runs, and reports each by its deadline.
///
/// Checkpoints run one at a time, and so do export images. A freeze abandons both, and a second freeze joins the first.
/// A checkpoint is satisfied by any cut that began after it was requested. An image is saved also while a cut waits for
/// step boundaries, since a step may be waiting for the image.
class CutScheduler : public AsyncScope {
 public:
  CutScheduler(const LeaderContext& context, StopController& stops, Store& store, Reclaimer& reclaimer);

  /// Runs a GroupCheckpointer for each group, and resumes the retries of an alarm. Never completes.
  Future<> run();

  Future<wire::CutReplyT> save_cut(wire::CutRequestT request);
  /// For a leader that cannot run a cut yet. `run` then begins the freeze.
  void record_alarm_before_start(const wire::CutRequestT& request);
  /// Whether an alarm can wait no longer for the silent `nodes`. See DiscardTimer.
  bool is_discard_due(const std::vector<NodeId>& nodes) const;
  /// Fails with kConflict if a machine may halt or an alarm arrives before its commit, and with kUnavailable while a
  /// silent machine may have halted.
  Future<> thaw(ThawCause cause, wire::RequestTicket ticket);
  ExportScheduler& get_exports() { return exports_; }

  /// Makes a checkpoint or an export image that has stopped the cluster start again.
  void restart_checkpoint();

  /// Names what delays a periodic checkpoint that is overdue. Otherwise it is empty.
  std::string describe_overdue_checkpoint() const;

  /// See CutAttempt::find_max_flush_time. The limit also holds between the attempts of a freeze.
  std::optional<Duration> update_max_flush_time();

  bool is_freezing() const { return awaits_cut(stops_.get_freeze_state()); }
  bool is_busy() const { return is_saving_cut() || exports_.is_saving_image(); }
  /// The cut that is at or past its stop point and has no outcome yet, or kNoCut.
  CutId get_pending_cut() const { return attempt_ && attempt_->has_permit() ? attempt_->get_cut() : kNoCut; }

  // For GroupCheckpointer.
  /// Saves a cut of all groups or of one, unless such a cut that began after `min_start_time` completes first.
  Future<wire::CutReplyT> checkpoint(GroupScope groups, wire::CutCause cause, TimePoint min_start_time,
                                     TimePoint deadline);
  /// When this leader began the last completed cut of `group`.
  TimePoint get_last_start_time(const std::string& group) { return last_cuts_[{group}].start_time; }
  bool has_attempt(const std::string& group) const { return attempt_ && includes_group(attempt_->get_groups(), group); }
  bool is_saving_group(const std::string& group) const { return has_attempt(group) || is_freezing(); }
  /// Empty if no attempt runs.
  std::string describe_attempt() const { return attempt_ ? attempt_->describe_progress() : ""; }
  // These two complete once the operations that were requested earlier have ended.
  Future<> wait_for_other_groups();
  Future<> wait_for_images() { return exports_.wait_for_images(); }

 private:
  struct CompletedCut {
    wire::CutReplyT reply;
    TimePoint start_time;
  };
  struct FreezeWaiter {
    Promise<wire::CutReplyT> promise;
    bool is_alarm = false;
  };

  GroupCheckpointer& find_or_add_checkpointer(const std::string& group);
  Future<wire::CutReplyT> checkpoint_groups(GroupScope groups, wire::CutCause cause, TimePoint deadline);
  /// Gives each group with unsaved state its own cut, so that none waits for another's step. Returns a failed reply,
  /// or else that of the newest cut.
  Future<wire::CutReplyT> checkpoint_each_group(wire::CutCause cause, TimePoint deadline);
  void record_completed_cut(const wire::CutReplyT& reply, TimePoint start_time);
  Future<wire::CutReplyT> freeze(TimePoint deadline, bool is_alarm);
  Future<wire::CutReplyT> join_freeze(AsyncMutex::Lock request_lock, TimePoint deadline, bool is_alarm);
  Future<> resume_inherited_alarm();
  /// Delays only the report of a completed freeze, and briefly, so that a small rebuild can restore the redundancy.
  Future<wire::CutReplyT> wait_for_short_rebuild(wire::CutReplyT reply, TimePoint deadline);
  /// Runs for as long as the freeze state awaits a cut.
  Future<> run_freeze(TimePoint deadline);
  /// Whether a freeze that has the time from `start_time` to `deadline` should let the running checkpoint go on.
  bool must_await_checkpoint(TimePoint start_time, TimePoint deadline) const;
  /// Whether an alarm has time for a further attempt that waits for the jobs.
  bool has_alarm_time() const;
  /// Keeps writes admitted, or admits them again, if the next attempt of an alarm may find a job inside a step.
  void admit_writes_for_jobs();
  /// Answers the waiters with `reply`, except those of an alarm that a later attempt may still satisfy in time.
  void answer_freeze_waiters(std::vector<FreezeWaiter> waiters, const wire::CutReplyT& reply);
  /// Fails only if the attempt is preempted. Otherwise it calls `on_outcome` just before the stop point ends.
  Future<wire::CutReplyT> run_attempt(wire::CutKind kind, wire::CutCause cause, GroupScope groups, TimePoint deadline,
                                      Function<void(wire::CutOutcome)> on_outcome = nullptr);
  /// The same for a freeze of the groups that can be saved. It is preempted once fewer can.
  Future<wire::CutReplyT> run_freeze_attempt(TimePoint deadline, Function<void(wire::CutOutcome)> on_outcome);
  Future<wire::CutReplyT> report_committed_freeze();
  bool is_alarmed() const { return is_alarm_state(stops_.get_freeze_state()); }
  bool is_saving_cut() const { return attempt_ != nullptr || is_freezing(); }
  /// Completes once no freeze runs, or the freeze waits for a job that can still write.
  Future<> wait_until_image_allowed();
  Future<> wait_for_freeze_to_end();
  bool is_committing() const { return attempt_ && attempt_->has_begun_commit(); }

  const LeaderContext& context_;
  StopController& stops_;
  Store& store_;
  Reclaimer& reclaimer_;

  std::shared_ptr<CutAttempt> attempt_;
  AsyncMutex checkpoint_mutex_;
  ExportScheduler exports_;
  /// Orders the thaws and the freezes that are no alarms.
  AsyncMutex request_mutex_;
  /// An alarm waits only for a thaw that is committing. It makes all other waiting thaws fail.
  AsyncMutex thaw_commit_mutex_;
  Condition alarm_raised_;
  std::vector<FreezeWaiter> freeze_waiters_;
  /// The earliest time by which one of the `freeze_waiters_` that joined a running freeze needs it to complete.
  TimePoint joined_deadline_ = TimePoint::max();
  /// The earliest deadline of the alarms since the last thaw, less the time to report. A commit that may still take
  /// effect ends that time.
  TimePoint alarm_deadline_ = TimePoint::max();
  std::optional<Duration> max_flush_time_;
  /// The attempts of freezes that have failed, and the reason of the last attempt if it is one of them.
  uint64_t failed_freeze_count_ = 0;
  std::string last_freeze_failure_;

  PartialFreeze partial_freeze_{context_};
  DiscardTimer discard_timer_{context_};
  /// For all groups, and for each by itself.
  std::map<GroupScope, CompletedCut> last_cuts_;
  std::map<std::string, GroupCheckpointer> checkpointers_;
};

}  // namespace floe
