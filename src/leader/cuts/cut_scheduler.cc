#include "leader/cuts/cut_scheduler.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/job_state_changes.h"
#include "control/timing.h"
#include "leader/capacity/capacity.h"
#include "leader/cuts/alarm_record.h"
#include "leader/membership/drop_policy.h"
#include "leader/power/power_supervisor.h"
#include "power/power_summary.h"
#include "store/placement.h"

namespace floe {
namespace {

constexpr Duration kMaxRebuildWaitTime = 2s;
/// With less time than this until its deadline, an alarm reports the failure of its last attempt.
constexpr Duration kMinAlarmRetryTime = 3 * kRetryDelay;
constexpr Duration kCommitProbePeriod = 10s;

/// Whether a node that every cut needs for its unsaved writes is lost, and will not be dropped.
bool has_lost_writer(const LeaderContext& context) {
  const std::vector<NodeId> needed_nodes = list_needed_nodes(context);
  return !is_drop_expected(context) && std::ranges::any_of(list_lost_nodes(context), [&](NodeId node) {
    return contains_node(needed_nodes, node) && has_changed_since_base_cut(context.get_record(), node);
  });
}

bool is_rebuilding(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  return has_pending_migration(*record.placement) &&
         context.monitor.select_unreachable(list_participants(record)).empty() &&
         get_redundancy(*record.placement) < get_redundancy(finish_migration(*record.placement));
}

Duration get_timeout(const LeaderContext& context, const wire::CutRequestT& request) {
  return request.deadline_seconds > 0 ? from_seconds(request.deadline_seconds) : context.options.deadline;
}

bool is_frozen(const ClusterRecord& record) { return record.mode == wire::Mode::kFrozen; }

FreezeEvent get_freeze_event(wire::CutOutcome outcome) {
  return outcome == wire::CutOutcome::kCompleted ? FreezeEvent::kCutCompleted
         : outcome == wire::CutOutcome::kUnknown ? FreezeEvent::kCutOutcomeUnknown
                                                 : FreezeEvent::kCutFailed;
}

std::vector<NodeId> list_full_disks(const LeaderContext& context) {
  std::vector<NodeId> nodes = list_participants(context.get_record());
  std::erase_if(nodes, [&](NodeId node) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    return !context.monitor.get_health(node).report || report.disk_used_bytes < report.disk_capacity_bytes;
  });
  return nodes;
}

/// Repeats the measurement of a slow commit. Otherwise a past slowdown would shorten the next freeze's wait for a step.
Future<> refresh_commit_time(const AsyncScope& /*scope*/, const LeaderContext& context, const StopController& stops) {
  while (true) {
    co_await sleep_for(context.clock, kCommitProbePeriod);
    const ClusterRecord& record = context.get_record();
    if (context.broadcaster.is_commit_slow(context.options.deadline) &&
        stops.get_freeze_state() == FreezeState::kRunning && record.mode == wire::Mode::kRunning &&
        !record.is_reassigning && list_unavailable_nodes(context).empty()) {
      RecordWriter::Mutation begin_version = [](ClusterRecord& next_record) -> Result<> {
        ++next_record.ensemble_written_bytes;
        return Ok{};
      };
      co_await context.broadcaster.commit_and_publish(std::move(begin_version));
    }
  }
}

}  // namespace

Result<> check_thaw_cause(const ClusterRecord& record, ThawCause cause) {
  if ((cause == ThawCause::kMainsReturned && !record.is_power_freeze) ||
      (cause == ThawCause::kNodeRestarted && record.exiting_process_id == 0)) {
    return make_error(ErrorCode::kConflict, "the operator has taken over the freeze");
  }
  return Ok{};
}

bool overrides_outage(const LeaderContext& context, ThawCause cause) {
  return cause == ThawCause::kOperator && find_outage(summarize_power(context), true) != nullptr;
}

CutScheduler::CutScheduler(const LeaderContext& context, StopController& stops, Store& store, Reclaimer& reclaimer)
    : context_(context), stops_(stops), store_(store), reclaimer_(reclaimer), exports_(context, stops, store, [this] {
        return wait_until_image_allowed();
      }) {}

Future<> CutScheduler::run() {
  run_in_background("resuming the alarm", resume_inherited_alarm());
  run_in_background("measuring the commit time", refresh_commit_time(*this, context_, stops_));
  while (true) {
    for (const std::string& group : list_groups(context_.get_record())) {
      find_or_add_checkpointer(group);
    }
    for (auto entry = checkpointers_.begin(); entry != checkpointers_.end();) {
      const std::string& group = entry->first;
      if (has_group(context_.get_record(), group) || entry->second.has_request()) {
        ++entry;
        continue;
      }
      stops_.set_holding_jobs({group}, false);
      last_cuts_.erase({group});
      entry = checkpointers_.erase(entry);
    }
    co_await context_.writer.wait_for_change();
  }
}

GroupCheckpointer& CutScheduler::find_or_add_checkpointer(const std::string& group) {
  const auto [entry, is_new] = checkpointers_.try_emplace(group, context_, stops_, *this, group);
  if (is_new) {
    entry->second.run().detach();
  }
  return entry->second;
}

// With only the default group, its checkpointer waits for the running attempt anyway.
Future<> CutScheduler::wait_for_other_groups() {
  if (!context_.get_record().groups.empty()) {
    co_await checkpoint_mutex_.lock();
  }
  co_return Ok{};
}

std::string CutScheduler::describe_overdue_checkpoint() const {
  std::string description;
  for (const GroupCheckpointer& checkpointer : std::views::values(checkpointers_)) {
    description = description.empty() ? checkpointer.describe_overdue_checkpoint() : description;
  }
  return description;
}

Future<wire::CutReplyT> CutScheduler::checkpoint_groups(GroupScope groups, wire::CutCause cause, TimePoint deadline) {
  const ClusterRecord& record = context_.get_record();
  if (groups.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument, "a checkpoint saves one group or all, not {}", groups.size());
  }
  if (!groups.empty() && !has_group(record, groups.front())) {
    return make_error(ErrorCode::kNotFound, "{:.100} has no region and no job", describe_groups(groups));
  }
  if (groups.empty() && !record.groups.empty() && cause == wire::CutCause::kPower) {
    return checkpoint_each_group(cause, deadline);
  }
  return groups.empty() || record.groups.empty() ? checkpoint(std::move(groups), cause, context_.clock.now(), deadline)
                                                 : find_or_add_checkpointer(groups.front()).save_cut(cause, deadline);
}

Future<wire::CutReplyT> CutScheduler::checkpoint_each_group(wire::CutCause cause, TimePoint deadline) {
  std::vector<Future<wire::CutReplyT>> checkpoints;
  for (const std::string& group : list_groups(context_.get_record())) {
    if (has_unsaved_state(context_.get_record(), group)) {
      checkpoints.push_back(find_or_add_checkpointer(group).save_cut(cause, deadline));
    }
  }
  if (checkpoints.empty()) {
    checkpoints.push_back(checkpoint({}, cause, context_.clock.now(), deadline));
  }
  const std::vector<wire::CutReplyT> replies = co_await wait_for_all(std::move(checkpoints));
  co_return std::ranges::max(replies, {}, [](const wire::CutReplyT& reply) {
    return std::pair(reply.outcome != wire::CutOutcome::kCompleted, reply.cut);
  });
}

Future<wire::CutReplyT> CutScheduler::save_cut(wire::CutRequestT request) {
  const Duration timeout = get_timeout(context_, request);
  const TimePoint deadline = context_.clock.now() + timeout;
  const uint64_t initial_failure_count = failed_freeze_count_;
  Future<wire::CutReplyT> pending = request.kind == wire::CutKind::kFreeze
                                        ? freeze(deadline, request.is_alarm)
                                        : checkpoint_groups(request.groups, request.cause, deadline);
  const Result<wire::CutReplyT> reply = co_await with_timeout(context_.clock, std::move(pending), timeout).as_result();
  if (reply.has_error(ErrorCode::kTimeout) && request.kind == wire::CutKind::kCheckpoint && !is_committing()) {
    co_return wire::CutReplyT{
        .outcome = wire::CutOutcome::kFailed,
        .reason = is_freezing() ? "a freeze is still running" : "an earlier cut is still running"};
  }
  // A leader that runs late may still be sealing the failure, or may have begun the alarm's next attempt.
  if (reply.has_error(ErrorCode::kTimeout) && failed_freeze_count_ != initial_failure_count && !is_committing() &&
      !last_freeze_failure_.empty()) {
    co_return wire::CutReplyT{.outcome = wire::CutOutcome::kFailed, .reason = last_freeze_failure_};
  }
  if (reply.has_error(ErrorCode::kTimeout)) {
    co_return wire::CutReplyT{.outcome = wire::CutOutcome::kUnknown,
                              .cut = context_.get_record().preparing_cut,
                              .reason = "an earlier cut, with a later deadline, is still running"};
  }
  if (reply && reply->outcome == wire::CutOutcome::kCompleted && request.kind == wire::CutKind::kFreeze &&
      !request.is_alarm) {
    co_return co_await wait_for_short_rebuild(*reply, deadline - get_report_margin(timeout));
  }
  co_return reply;
}

Future<wire::CutReplyT> CutScheduler::wait_for_short_rebuild(wire::CutReplyT reply, TimePoint deadline) {
  deadline = std::min(deadline, context_.clock.now() + kMaxRebuildWaitTime);
  while (!context_.get_record().is_alarmed && is_rebuilding(context_) && context_.clock.now() < deadline) {
    count_probe<"control.freeze_waits_for_rebuild">();
    const Duration timeout = std::min(deadline - context_.clock.now(), kRetryDelay);
    co_await with_timeout(context_.clock, context_.writer.wait_for_change(), timeout).as_result();
  }
  if (get_newest_cut(context_.get_record()) == reply.cut) {
    reply.redundancy = describe_last_cut(context_.get_record()).redundancy;
  }
  co_return std::move(reply);
}

Future<wire::CutReplyT> CutScheduler::checkpoint(GroupScope groups, wire::CutCause cause, TimePoint min_start_time,
                                                 TimePoint deadline) {
  const AsyncMutex::Lock lock = co_await checkpoint_mutex_.lock();
  co_await wait_for_images();  // The jobs keep running until an earlier image is written.
  while (true) {
    co_await wait_for_freeze_to_end();
    if (is_frozen(context_.get_record()) && stops_.is_frozen()) {
      co_return co_await report_committed_freeze();
    }
    if (const CompletedCut& last_cut = last_cuts_[groups]; last_cut.start_time > min_start_time) {
      co_return last_cut.reply;
    }
    if (context_.clock.now() >= deadline) {
      co_return wire::CutReplyT{.outcome = wire::CutOutcome::kFailed, .reason = "an earlier cut took all the time"};
    }
    const Result<wire::CutReplyT> reply =
        co_await run_attempt(wire::CutKind::kCheckpoint, cause, groups, deadline).as_result();
    if (reply) {
      co_return reply;
    }
    is_freezing() ? count_probe<"control.freeze_overtakes_checkpoint">()
                  : count_probe<"control.checkpoint_restarted">();
  }
}

Future<wire::CutReplyT> CutScheduler::freeze(TimePoint deadline, bool is_alarm) {
  AsyncMutex& mutex = is_alarm ? thaw_commit_mutex_ : request_mutex_;
  AsyncMutex::Lock lock = co_await mutex.lock();
  if (is_alarm) {
    alarm_raised_.notify_all();
  }
  co_return co_await join_freeze(std::move(lock), deadline, is_alarm);
}

void CutScheduler::record_alarm_before_start(const wire::CutRequestT& request) {
  const Duration timeout = get_timeout(context_, request);
  alarm_raised_.notify_all();
  run_in_background("recording the alarm",
                    record_alarm(context_, context_.clock.now() + timeout - get_report_margin(timeout)));
}

Future<> CutScheduler::resume_inherited_alarm() {
  AsyncMutex::Lock lock = co_await request_mutex_.lock();
  if (!context_.get_record().is_alarmed) {
    co_await context_.writer.wait_for_queued_updates();  // One may be that of `record_alarm_before_start`.
  }
  if (context_.get_record().is_alarmed) {
    const TimePoint now = context_.clock.now();
    const TimePoint deadline = find_alarm_deadline(context_.get_record()).value_or(now + context_.options.deadline);
    alarm_deadline_ = std::min(alarm_deadline_, deadline);
    co_await join_freeze(std::move(lock), std::max(deadline, now + kMinPowerDeadline), true);
  }
  co_return Ok{};
}

Future<wire::CutReplyT> CutScheduler::join_freeze(AsyncMutex::Lock request_lock, TimePoint deadline, bool is_alarm) {
  const bool was_freezing = is_freezing();
  // Every machine may report the same outage.
  const TimePoint recorded_deadline = is_alarmed() ? alarm_deadline_ : TimePoint::max();
  if (stops_.get_freeze_state() == FreezeState::kRunning) {
    alarm_deadline_ = TimePoint::max();
    partial_freeze_.begin_freeze();
  }
  partial_freeze_.add_request(deadline, is_alarm);
  stops_.apply_freeze_event(is_alarm ? FreezeEvent::kAlarmRaised : FreezeEvent::kFreezeRequested);
  if (stops_.get_freeze_state() == FreezeState::kFrozen) {
    co_return co_await report_committed_freeze();
  }
  Future<wire::CutReplyT> reply = freeze_waiters_.emplace_back(FreezeWaiter{.is_alarm = is_alarm}).promise.get_future();
  const TimePoint report_time = deadline - get_report_margin(std::max<Duration>(deadline - context_.clock.now(), 0s));
  alarm_deadline_ = is_alarm ? std::min(alarm_deadline_, report_time) : alarm_deadline_;
  if (!was_freezing) {
    admit_writes_for_jobs();
    run_in_background("the freeze", run_freeze(deadline));
  } else {
    joined_deadline_ = std::min(joined_deadline_, report_time);
    if (attempt_) {
      attempt_->shorten_waits(joined_deadline_);
    }
  }
  if (is_alarm && report_time + kRetryDelay < recorded_deadline) {
    // It needs no commit if a new attempt has just queued its own.
    run_in_background("recording the alarm", record_alarm(context_, report_time));
  }
  request_lock.reset();
  co_return co_await std::move(reply);
}

Future<wire::CutReplyT> CutScheduler::report_committed_freeze() {
  const wire::CutReplyT reply = describe_last_cut(context_.get_record());
  co_await context_.broadcaster.publish();  // Its outcome may have been unknown, or its leader may have died.
  co_return reply;
}

// Jobs that wait for space inside a step cannot end it until the previous cut has expired. The checkpoint flushes the
// pages that the freeze would, and no further page can become dirty meanwhile.
bool CutScheduler::must_await_checkpoint(TimePoint start_time, TimePoint deadline) const {
  if (!attempt_ || (!attempt_->get_groups().empty() && !context_.get_record().groups.empty()) ||
      !reclaimer_.do_writers_await_commit()) {
    return false;
  }
  const Duration total_time = deadline - start_time;
  const Duration flush_time = predict_present_flush_time(context_);
  // A sweep soon frees the few stripes of a checkpoint that has just begun.
  return start_time - stops_.get_stop_time() > flush_time / 5 &&
         context_.clock.now() + kRetryDelay <
             std::min(start_time + total_time / 3, deadline - get_freeze_reserve(flush_time, total_time));
}

Future<> CutScheduler::run_freeze(TimePoint deadline) {
  exports_.restart_image();
  const TimePoint start_time = context_.clock.now();
  while (must_await_checkpoint(start_time, std::min(deadline, joined_deadline_))) {
    co_await with_timeout(context_.clock, context_.writer.wait_for_change(), kRetryDelay).as_result();
  }
  attempt_.reset();
  while (true) {
    std::vector<FreezeWaiter> waiters;
    bool must_retry = false;
    // Unless `must_retry`, the next request starts another run_freeze, even while this one still seals a failure.
    const auto apply_outcome = [&](wire::CutOutcome outcome) {
      const bool were_writes_admitted = !stops_.is_frozen();
      stops_.apply_freeze_event(get_freeze_event(outcome));
      if (outcome == wire::CutOutcome::kCompleted || outcome == wire::CutOutcome::kUnknown) {
        alarm_deadline_ = context_.clock.now();
      } else if (outcome == wire::CutOutcome::kFailed && were_writes_admitted && !attempt_->has_held_jobs()) {
        admit_writes_for_jobs();
      }
      exports_.restart_image();  // It may be queued behind the freeze, whose cut it then uses.
      joined_deadline_ = TimePoint::max();
      waiters = std::exchange(freeze_waiters_, {});
      must_retry = is_freezing();
    };
    Result<wire::CutReplyT> reply = wire::CutReplyT();
    if (is_frozen(context_.get_record())) {
      reply = co_await report_committed_freeze();
      apply_outcome(reply->outcome);
    } else {
      Future<wire::CutReplyT> attempt = run_freeze_attempt(deadline, apply_outcome);
      reply = co_await attempt.as_result();
    }
    if (!reply) {
      continue;  // It was preempted.
    }
    answer_freeze_waiters(std::move(waiters), *reply);
    if (!must_retry) {
      co_return Ok{};
    }
    count_probe<"control.alarm_retry">();
    co_await sleep_for(context_.clock, kRetryDelay);
    if (!is_alarmed() && std::ranges::all_of(freeze_waiters_, &FreezeWaiter::is_alarm)) {
      stops_.apply_freeze_event(FreezeEvent::kCutFailed);  // A thaw has withdrawn the alarm.
      joined_deadline_ = TimePoint::max();
      answer_freeze_waiters(std::exchange(freeze_waiters_, {}), *reply);
      co_return Ok{};
    }
    const bool is_in_time = is_alarmed() && context_.clock.now() < alarm_deadline_;
    deadline = is_in_time ? alarm_deadline_ : context_.clock.now() + context_.options.deadline;
  }
}

bool CutScheduler::has_alarm_time() const {
  return is_alarmed() && context_.clock.now() + kMinAlarmRetryTime < alarm_deadline_;
}

void CutScheduler::admit_writes_for_jobs() {
  if (stops_.get_freeze_state() == FreezeState::kAlarmRetrying && has_alarm_time() && has_tasks(context_)) {
    count_probe<"control.alarm_retry_admits_writes">();
    stops_.apply_freeze_event(FreezeEvent::kJobsNeedWrites);
  }
}

// The loss of a writer is reported early, since only the operator can act on it. Writes stay stopped after any report.
void CutScheduler::answer_freeze_waiters(std::vector<FreezeWaiter> waiters, const wire::CutReplyT& reply) {
  const bool may_complete =
      (reply.outcome == wire::CutOutcome::kFailed || (reply.outcome == wire::CutOutcome::kPartial && is_freezing())) &&
      has_alarm_time() && !(stops_.is_frozen() && has_lost_writer(context_));
  for (FreezeWaiter& waiter : waiters) {
    if (waiter.is_alarm && may_complete) {
      freeze_waiters_.push_back(std::move(waiter));
    } else {
      waiter.promise.set(reply);
    }
  }
}

std::optional<Duration> CutScheduler::update_max_flush_time() {
  if (!is_freezing() || stops_.is_frozen() || (attempt_ && attempt_->has_permit())) {
    max_flush_time_.reset();
  } else if (const std::optional<Duration> flush_time = attempt_ ? attempt_->find_max_flush_time() : std::nullopt) {
    max_flush_time_ = flush_time;
  }
  return max_flush_time_;
}

Future<wire::CutReplyT> CutScheduler::run_freeze_attempt(TimePoint deadline,
                                                         Function<void(wire::CutOutcome)> on_outcome) {
  const GroupScope groups = partial_freeze_.select_groups(is_alarmed());
  if (const std::optional<wire::CutReplyT> reply = partial_freeze_.find_earlier_reply(groups)) {
    on_outcome(reply->outcome);
    return *reply;
  }
  partial_freeze_.begin_attempt();
  Future<wire::CutReplyT> attempt =
      run_attempt(wire::CutKind::kFreeze, wire::CutCause::kRequest, groups, deadline, std::move(on_outcome));
  return supervise_future(*this, std::move(attempt), [this] {
    if (attempt_ && is_freezing() &&
        is_narrower_scope(partial_freeze_.select_groups(is_alarmed()), attempt_->get_groups())) {
      attempt_->preempt();
    }
    return when_any(context_.monitor.wait_for_reports(), context_.writer.wait_for_change());
  });
}

void CutScheduler::record_completed_cut(const wire::CutReplyT& reply, TimePoint start_time) {
  for (const auto& part : context_.get_record().cuts) {
    if (part->id != reply.cut) {
      continue;
    }
    last_cuts_[{part->group}] = {reply, start_time};
    if (!part->is_partial) {
      last_cuts_[{}] = {reply, start_time};
    }
    if (const auto checkpointer = checkpointers_.find(part->group); checkpointer != checkpointers_.end()) {
      checkpointer->second.handle_completed_cut();
    }
  }
}

Future<wire::CutReplyT> CutScheduler::run_attempt(wire::CutKind kind, wire::CutCause cause, GroupScope groups,
                                                  TimePoint deadline, Function<void(wire::CutOutcome)> on_outcome) {
  const TimePoint start_time = context_.clock.now();
  const Duration margin = get_report_margin(std::max<Duration>(deadline - start_time, 0s));
  const bool is_freeze = kind == wire::CutKind::kFreeze;
  const bool was_alarmed = is_alarmed();
  attempt_ = std::make_shared<CutAttempt>(context_, stops_, store_, deadline - margin, groups, cause);
  const std::weak_ptr<CutAttempt> attempt = attempt_;
  if (is_freeze) {
    attempt_->shorten_waits(joined_deadline_);
    if (has_alarm_time()) {
      attempt_->shorten_waits(alarm_deadline_);
      attempt_->allow_writes_for_jobs();
    }
  }
  Future<wire::CutReplyT> pending = attempt_->make_abandonable(
      attempt_->save_cut(kind, is_freeze && is_alarmed() ? std::optional(alarm_deadline_) : std::nullopt));
  const Result<wire::CutReplyT> result =
      co_await with_timeout(context_.clock, std::move(pending), deadline - margin / 2 - start_time).as_result();
  if (!result && is_freeze && !attempt.expired() && !attempt_->has_begun_commit() && is_alarmed() == was_alarmed &&
      partial_freeze_.handle_failure(groups, is_alarmed())) {
    attempt_->preempt();
  }
  if (discard_if_preempted(attempt_, attempt)) {
    co_return make_error(ErrorCode::kConflict, "the cut was preempted");
  }

  wire::CutReplyT reply{.cut = attempt_->get_cut()};
  if (result) {
    reply = *result;
    record_completed_cut(reply, start_time);
    if (is_freeze) {
      partial_freeze_.handle_success(groups, reply);
    }
    spdlog::info("cut {} completed in {:.3f} s", reply.cut, to_seconds(context_.clock.now() - start_time));
  } else {
    reply.outcome = attempt_->has_begun_commit() ? wire::CutOutcome::kUnknown : wire::CutOutcome::kFailed;
    reply.reason = fmt::format("while {}: {}", attempt_->get_phase(), result.error().message);
    if (const std::vector<NodeId> nodes = list_unavailable_nodes(context_);
        !nodes.empty() && reply.reason.find(describe_nodes(nodes)) == std::string::npos) {
      reply.reason += fmt::format("; {} fell silent or restarted", describe_nodes(nodes));
    }
    if (const std::vector<NodeId> full_nodes = list_full_disks(context_); !full_nodes.empty()) {
      reply.reason += fmt::format("; no disk space is left on {}", describe_nodes(full_nodes));
    }
    spdlog::warn("cut {} did not complete {}", reply.cut, reply.reason);
  }
  if (is_freeze) {
    last_freeze_failure_ = reply.outcome == wire::CutOutcome::kFailed ? reply.reason : "";
    failed_freeze_count_ += last_freeze_failure_.empty() ? 0 : 1;
  }
  if (on_outcome) {
    on_outcome(reply.outcome);
  }
  attempt_.reset();
  if (reply.outcome == wire::CutOutcome::kFailed) {
    RecordWriter::Mutation fail_cut = [is_alarm_withdrawn =
                                           is_freeze && !is_alarmed()](ClusterRecord& record) -> Result<> {
      record.preparing_cut = kNoCut;
      record.is_alarmed &= !is_alarm_withdrawn;
      return Ok{};
    };
    // A power cut could make the id of an unsealed cut available again, so such an id is not reported.
    const Duration seal_time = std::min<Duration>(deadline - margin / 4 - context_.clock.now(), kAnswerTimeout);
    const Result<> sealed =
        co_await with_timeout(context_.clock, context_.broadcaster.commit_and_publish(std::move(fail_cut)), seal_time)
            .as_result();
    reply.cut = sealed ? reply.cut : kNoCut;
  } else {
    context_.broadcaster.start_publication();
    reclaimer_.request_sweep();
  }
  co_return std::move(reply);
}

// A cut that has captured the other groups ends sooner than a drop and another cut would.
bool CutScheduler::is_discard_due(const std::vector<NodeId>& nodes) const {
  const bool is_flushing_without_nodes = attempt_ && stops_.find_freeze_epoch() && !attempt_->has_begun_commit() &&
                                         std::ranges::includes(attempt_->get_omitted_nodes(), nodes);
  return !is_flushing_without_nodes && discard_timer_.is_discard_due(nodes);
}

void CutScheduler::restart_checkpoint() {
  if (exports_.has_permit()) {
    exports_.restart_image();
  }
  if (attempt_ && !is_freezing() && attempt_->has_permit() && !attempt_->has_begun_commit()) {
    attempt_.reset();
  }
}

Future<> CutScheduler::thaw(ThawCause cause, wire::RequestTicket ticket) {
  const Future<> alarm = alarm_raised_.wait();
  const Error overtaken = make_overtaken_error("an alarm was raised");
  const auto check_no_alarm = [&] { return alarm.is_ready() ? Result<>(overtaken) : Ok{}; };
  const AsyncMutex::Lock lock = co_await request_mutex_.lock();
  co_await context_.request_gate.check_thaw(ticket);
  co_await check_thaw_cause(context_.get_record(), cause);
  co_await check_no_alarm();
  if (is_alarmed()) {
    stops_.apply_freeze_event(FreezeEvent::kAlarmWithdrawn);
    if (attempt_ && !attempt_->has_begun_commit()) {
      attempt_->abandon();
    }
  }
  co_await fail_on_signal(wait_for_freeze_to_end(), alarm_raised_.wait(), overtaken);
  HaltGate::Closure closure;
  if (is_frozen(context_.get_record())) {
    co_await context_.halt_gate.check_nodes_answer();
    closure = co_await context_.halt_gate.close_and_confirm();
    co_await context_.request_gate.check_thaw(ticket);
    co_await context_.halt_gate.check_nodes_answer();
  }
  AsyncMutex::Lock commit_lock = co_await thaw_commit_mutex_.lock();
  co_await check_no_alarm();
  RecordWriter::Mutation end_freeze =
      [cause, ticket, is_override = overrides_outage(context_, cause)](ClusterRecord& record) -> Result<> {
    FLOE_RETURN_IF_ERROR(check_thaw_cause(record, cause));
    record.mode = wire::Mode::kRunning;
    record.is_alarmed = false;
    record.exiting_process_id = 0;
    record.ignores_silent_outages = is_override;
    record.thaw_version = record.version + 1;
    add_applied_request(record, ticket.id());
    return Ok{};
  };
  co_await context_.writer.update(std::move(end_freeze));
  closure.reset();
  stops_.apply_freeze_event(FreezeEvent::kThawCommitted);
  commit_lock.reset();
  context_.broadcaster.start_publication();
  if (stops_.is_active()) {
    co_await stops_.send_directive();
  }
  co_return Ok{};
}

Future<> CutScheduler::wait_until_image_allowed() {
  while (is_freezing()) {
    if (stops_.get_freeze_state() == FreezeState::kAlarmRetrying && !is_drop_expected(context_)) {
      co_await check_none_lost(context_, list_needed_nodes(context_));  // The retries would never end.
    }
    if (attempt_ && attempt_->is_awaiting_jobs() && !stops_.is_frozen()) {
      co_return Ok{};
    }
    co_await when_any(stops_.wait_for_change(), sleep_for(context_.clock, kRetryDelay));
  }
  co_await wait_for_freeze_to_end();
  // If another program has filled a disk, the reserve is gone already, and an export is how the data get out.
  if (!is_frozen(context_.get_record()) && reclaimer_.lacks_room_for_blobs() &&
      measure_disk_space(context_).get_reserved_fraction() <= 1) {
    co_await reclaimer_.make_room_for_blobs("an export or snapshot");
    co_return co_await wait_until_image_allowed();  // A freeze may have begun meanwhile.
  }
  co_return Ok{};
}

Future<> CutScheduler::wait_for_freeze_to_end() {
  do {
    while (is_freezing()) {
      co_await stops_.wait_for_change();
    }
    if (stops_.is_frozen()) {
      co_await context_.writer.wait_for_queued_updates();  // The commit of a freeze may outlast its deadline.
    }
  } while (is_freezing());
  co_return Ok{};
}

}  // namespace floe
