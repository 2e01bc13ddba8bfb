#pragma once

#include <optional>
#include <string>

#include "base/async_mutex.h"
#include "leader/cuts/checkpoint_hold.h"
#include "wire/admin.fbs.h"

namespace floe {

class CutScheduler;

/// Takes the periodic checkpoints of one group, and those that are requested for it alone.
///
/// It waits for the group's step boundaries before it asks the CutScheduler for an attempt. That wait is no attempt,
/// so it delays no other group and no other operation. Any attempt to save the group takes the hold over, and ends it.
class GroupCheckpointer : public AsyncScope {
 public:
  GroupCheckpointer(const LeaderContext& context, StopController& stops, CutScheduler& cuts, std::string group)
      : context_(context), stops_(stops), cuts_(cuts), group_(std::move(group)) {}

  /// Completes only if periodic checkpoints are off.
  Future<> run();
  Future<wire::CutReplyT> save_cut(wire::CutCause cause, TimePoint deadline);
  bool has_request() const { return request_count_ > 0; }
  void handle_completed_cut() { due_checkpoint_.reset(); }

  /// Names what delays a periodic checkpoint that is overdue. Otherwise it is empty.
  std::string describe_overdue_checkpoint() const;

 private:
  /// A periodic checkpoint that no cut has satisfied since it became due at `time`.
  struct DueCheckpoint {
    TimePoint time;
    std::string obstacle;
  };

  bool has_plain_write() const;
  /// False if there are named groups, and a cut of this one would change nothing.
  bool needs_checkpoint() const;
  /// Whether the start or the end of a job, or a plain client's write, bars the automatic rollback of a running job
  /// until the next cut, or only a cut lets the published roots be replaced.
  bool needs_early_checkpoint() const;
  /// Spaces the early checkpoints for plain clients, after a periodic checkpoint that began at `start_time`.
  void defer_plain_write_checkpoint(TimePoint start_time);
  /// Completes once all jobs are held for `due_checkpoint_`, or it needs no attempt.
  Future<> wait_for_boundaries();
  /// The same for a request of `request_time`. Fails if the jobs take half of the time, or a needed node is lost.
  Future<> hold_jobs_for_request(TimePoint request_time, TimePoint deadline);
  void release_jobs();

  const LeaderContext& context_;
  StopController& stops_;
  CutScheduler& cuts_;
  std::string group_;
  std::optional<DueCheckpoint> due_checkpoint_;
  /// Until then a plain client's write causes no early checkpoint. It is `plain_write_delay_` after the last one.
  TimePoint plain_write_due_time_;
  Duration plain_write_delay_{};
  AsyncMutex request_mutex_;
  size_t request_count_ = 0;
  /// They are no locals, since a coroutine's frame can outlive this object and would keep their coroutines running.
  std::optional<CheckpointHold> periodic_hold_;
  std::optional<CheckpointHold> requested_hold_;
};

}  // namespace floe
