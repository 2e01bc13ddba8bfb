#include "leader/cuts/group_checkpointer.h"

#include <algorithm>

#include "control/job_locations.h"
#include "control/job_state_changes.h"
#include "control/timing.h"
#include "leader/cuts/cut_scheduler.h"
#include "leader/cuts/retention.h"
#include "leader/membership/manifest_publisher.h"
#include "leader/power/power_supervisor.h"

namespace floe {
namespace {

constexpr Duration kMaxPeriodicRetryDelay = 30s;
constexpr Duration kMinOverdueTime = 5s;
/// How long an automatic rollback must have been barred before the periodic checkpoint is taken early.
constexpr Duration kEarlyCheckpointDelay = 1s;

/// Whether a restore has abandoned an unpinned cut of `group`. If that cut is unreadable, it stops every sweep.
bool has_abandoned_cut(const ClusterRecord& record, const std::string& group) {
  const std::set<CutId> history = list_cut_history(record, get_group(record, group).base_cut, group);
  return std::ranges::any_of(record.cuts, [&](const auto& cut) {
    return cut->group == group && !cut->is_pinned && !history.contains(cut->id);
  });
}

/// Whether no job of `group` runs, and one that may have run on battery nodes has ended since the base cut. Its standby
/// ends with it, so until the next cut its home cannot be dropped, although that ran no task.
bool has_unsaved_job_end(const ClusterRecord& record, const std::string& group) {
  bool has_ended_job = false;
  for (const auto& location : record.job_locations) {
    if (location->group != group) {
      continue;
    }
    if (!location->hosts.empty()) {
      return false;
    }
    has_ended_job |=
        is_after_base_cut(record, group, location->change_epoch) && !is_job_unfinished(record, group, location->job_id);
  }
  return has_ended_job && std::ranges::any_of(record.members, &wire::MemberT::is_battery);
}

}  // namespace

Future<> GroupCheckpointer::run() {
  const Duration interval = context_.options.checkpoint_interval;
  // The interval counts from the oldest unsaved work of any group, which may precede this leader.
  TimePoint next_time = context_.clock.now() + interval - from_seconds(summarize_power(context_).unsaved_seconds);
  const GroupScope groups{group_};
  while (interval > 0s) {
    next_time = std::max(next_time, cuts_.get_last_start_time(group_) + interval);
    if (context_.clock.now() < next_time) {
      const bool was_needed = needs_early_checkpoint();
      co_await sleep_for(context_.clock, std::min<Duration>(next_time - context_.clock.now(), kEarlyCheckpointDelay));
      if (!was_needed || !needs_early_checkpoint()) {
        continue;
      }
    }
    if (!needs_checkpoint()) {
      due_checkpoint_.reset();
      next_time = context_.clock.now() + std::min(interval, kEarlyCheckpointDelay);
      continue;
    }
    if (!due_checkpoint_) {
      due_checkpoint_ = DueCheckpoint{.time = next_time};
    }
    const TimePoint start_time = context_.clock.now();
    const bool had_plain_write = has_plain_write();
    co_await wait_for_boundaries();
    if (due_checkpoint_) {
      // Any cut that completes from now on satisfies it, also one that has already begun.
      const wire::CutReplyT reply =
          co_await cuts_.checkpoint(groups, wire::CutCause::kPeriodic, cuts_.get_last_start_time(group_),
                                    context_.clock.now() + context_.options.deadline);
      if (reply.outcome == wire::CutOutcome::kCompleted) {
        due_checkpoint_.reset();
      } else if (due_checkpoint_) {
        due_checkpoint_->obstacle = "the last attempt failed " + reply.reason;
      }
    }
    if (had_plain_write) {
      defer_plain_write_checkpoint(start_time);
    }
    release_jobs();
    next_time = context_.clock.now() + (due_checkpoint_ ? std::min(interval, kMaxPeriodicRetryDelay) : interval);
  }
  co_return Ok{};
}

// A checkpoint may end without an attempt.
void GroupCheckpointer::release_jobs() {
  if (!has_request() && !cuts_.has_attempt(group_)) {
    stops_.set_holding_jobs({group_}, false);
  }
}

bool GroupCheckpointer::has_plain_write() const {
  return is_after_base_cut(context_.get_record(), group_, get_group(context_.get_record(), group_).plain_write_epoch);
}

// Only new cuts expire the abandoned ones, and those in which an empty group was not empty.
bool GroupCheckpointer::needs_checkpoint() const {
  const ClusterRecord& record = context_.get_record();
  return has_group(record, group_) && (may_differ_from_base_cut(record, group_) || has_abandoned_cut(record, group_) ||
                                       (is_group_empty(record, group_) && !is_group_unused(record, group_)));
}

bool GroupCheckpointer::needs_early_checkpoint() const {
  const bool is_write_due = has_plain_write() && context_.clock.now() >= plain_write_due_time_ && has_tasks(context_);
  return !due_checkpoint_ && !cuts_.is_saving_group(group_) && !stops_.is_frozen() &&
         (is_write_due || needs_cut_for_rollback(context_.get_record(), group_) ||
          has_unsaved_job_end(context_.get_record(), group_) ||
          retains_many_published_roots(context_.get_record(), group_));
}

// A client that keeps writing bars the rollback again at once, so its delay doubles. These checkpoints take at most a
// tenth of the time.
void GroupCheckpointer::defer_plain_write_checkpoint(TimePoint start_time) {
  const TimePoint now = context_.clock.now();
  const bool is_repeated = start_time < plain_write_due_time_ + 3 * kEarlyCheckpointDelay;
  plain_write_delay_ =
      std::min(std::max(is_repeated ? 2 * plain_write_delay_ : kEarlyCheckpointDelay, 9 * (now - start_time)),
               context_.options.checkpoint_interval);
  plain_write_due_time_ = now + plain_write_delay_;
}

Future<> GroupCheckpointer::wait_for_boundaries() {
  CheckpointHold& hold = periodic_hold_.emplace(context_, stops_, GroupScope{group_});
  co_await cuts_.wait_for_other_groups();
  while (due_checkpoint_ && !stops_.is_frozen()) {
    co_await cuts_.wait_for_images();  // No job is held anew while an image is written.
    if (!due_checkpoint_ || has_request() || cuts_.is_saving_group(group_)) {
      co_await context_.monitor.wait_for_reports();
      continue;
    }
    const bool is_held = co_await hold.advance_hold(kForever);
    if (is_held) {
      break;
    }
    if (due_checkpoint_ && !hold.get_obstacle().empty()) {
      due_checkpoint_->obstacle = hold.get_obstacle();
    }
  }
  co_return Ok{};
}

Future<wire::CutReplyT> GroupCheckpointer::save_cut(wire::CutCause cause, TimePoint deadline) {
  const TimePoint request_time = context_.clock.now();
  const GroupScope groups{group_};
  ++request_count_;
  const AsyncMutex::Lock lock = co_await request_mutex_.lock();
  const Result<> hold = co_await hold_jobs_for_request(request_time, deadline).as_result();
  Result<wire::CutReplyT> reply =
      wire::CutReplyT{.outcome = wire::CutOutcome::kFailed, .reason = hold ? "" : hold.error().message};
  if (hold) {
    reply = co_await cuts_.checkpoint(groups, cause, request_time, deadline).as_result();
  }
  --request_count_;
  release_jobs();
  co_return reply;
}

Future<> GroupCheckpointer::hold_jobs_for_request(TimePoint request_time, TimePoint deadline) {
  CheckpointHold& hold = requested_hold_.emplace(context_, stops_, GroupScope{group_});
  co_await cuts_.wait_for_other_groups();
  co_await cuts_.wait_for_images();
  deadline -= get_report_margin(deadline - request_time);
  const TimePoint job_deadline = context_.clock.now() + (deadline - context_.clock.now()) / 2;
  while (cuts_.get_last_start_time(group_) <= request_time && !stops_.is_frozen() && !cuts_.is_saving_group(group_)) {
    const bool was_awaiting_node = hold.is_awaiting_node();
    const Duration time_limit =
        std::max<Duration>((was_awaiting_node ? deadline : job_deadline) - context_.clock.now(), 0s);
    const bool is_held = co_await hold.advance_hold(time_limit);
    if (is_held) {
      break;
    }
    if (hold.is_awaiting_node() ? hold.has_lost_node() || context_.clock.now() >= deadline
                                : !was_awaiting_node && time_limit == 0s) {
      co_return make_error(ErrorCode::kTimeout, "while {}: {}",
                           hold.is_awaiting_node() ? "contacting the nodes" : "waiting for a step boundary",
                           hold.get_obstacle());
    }
  }
  co_return Ok{};
}

std::string GroupCheckpointer::describe_overdue_checkpoint() const {
  const NodeOptions& options = context_.options;
  const Duration delay = due_checkpoint_ ? context_.clock.now() - due_checkpoint_->time : 0s;
  if (stops_.get_freeze_state() != FreezeState::kRunning ||
      delay < std::max(std::min(options.checkpoint_interval, options.deadline), kMinOverdueTime)) {
    return "";
  }
  const bool is_attempted =
      cuts_.has_attempt(group_) || (due_checkpoint_->obstacle.empty() && !cuts_.describe_attempt().empty());
  return fmt::format("the checkpoint{} is {:.0f} s overdue: {}",
                     context_.get_record().groups.empty() ? "" : " of group " + format_group(group_), to_seconds(delay),
                     is_attempted                        ? cuts_.describe_attempt()
                     : due_checkpoint_->obstacle.empty() ? "the nodes have not answered yet"
                                                         : due_checkpoint_->obstacle);
}

}  // namespace floe
