#pragma once

#include "leader/cut_attempt.h"
#include "leader/reclaimer.h"

namespace floe {

/// Decides which cut runs, and reports each by its deadline.
///
/// Checkpoints and export images run one at a time. A freeze abandons whichever is running, and a second freeze joins
/// the first. A checkpoint is satisfied by any cut that began after it was requested.
class CutScheduler : public AsyncScope {
 public:
  CutScheduler(const LeaderContext& context, StopController& stops, Store& store, Reclaimer& reclaimer);

  /// Takes periodic checkpoints, and resumes the retries of an alarm. Never completes.
  Future<> run();

  Future<wire::CutReplyT> save_cut(wire::CutRequestT request);
  Future<> thaw();
  Future<wire::LeaseExportReplyT> lease_export(NodeId node, wire::LeaseExportRequestT request);

  /// Makes a checkpoint or an export image that keeps other stop points waiting start again, after them.
  void restart_checkpoint();
  /// The same, and fails a freeze that keeps them waiting.
  void release_stop_point();

  bool is_freezing() const { return is_freezing_; }
  bool is_busy() const { return attempt_ != nullptr || is_freezing_; }

 private:
  Future<wire::CutReplyT> checkpoint(TimePoint deadline);
  Future<wire::CutReplyT> freeze(TimePoint deadline, bool is_alarm);
  /// Delays only the report of a completed freeze, and briefly, so that a small rebuild can restore the redundancy.
  Future<wire::CutReplyT> wait_for_short_rebuild(wire::CutReplyT reply, TimePoint deadline);
  Future<> run_freeze(TimePoint deadline);
  Future<> watch_freeze_space();
  /// Fails only if a freeze abandons the attempt.
  Future<wire::CutReplyT> run_attempt(wire::CutKind kind, TimePoint deadline);
  Future<> wait_for_freeze_to_end();
  bool is_committing() const { return attempt_ && attempt_->has_begun_commit(); }

  const LeaderContext& context_;
  StopController& stops_;
  Store& store_;
  Reclaimer& reclaimer_;

  std::shared_ptr<CutAttempt> attempt_;
  AsyncMutex checkpoint_mutex_;
  AsyncMutex thaw_mutex_;
  bool is_freezing_ = false;
  /// The next attempt of the freeze follows a sweep.
  bool needs_room_ = false;
  bool is_alarmed_;
  std::vector<Promise<wire::CutReplyT>> freeze_waiters_;
  Condition freeze_ended_;

  wire::CutReplyT last_completed_;
  TimePoint last_completed_start_time_;
};

}  // namespace floe
