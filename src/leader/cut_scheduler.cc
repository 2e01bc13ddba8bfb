#include "leader/cut_scheduler.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "coherence/region_map.h"
#include "control/job_state_changes.h"
#include "control/timing.h"
#include "leader/drop_policy.h"
#include "leader/power_supervisor.h"
#include "power/power_summary.h"
#include "store/placement.h"

namespace floe {
namespace {

/// An export waits for every dirty page of its region, however many.
constexpr Duration kImageTimeout = 24h;
constexpr Duration kMaxRebuildWaitTime = 2s;
constexpr Duration kMaxCheckpointRetryDelay = 30s;
constexpr Duration kMinOverdueTime = 5s;
/// How long an automatic rollback must have been barred before the periodic checkpoint is taken early.
constexpr Duration kEarlyCheckpointDelay = 1s;
/// With less time than this until its deadline, an alarm reports the failure of its last attempt.
constexpr Duration kMinAlarmRetryTime = 3 * kRetryDelay;

Result<> check_none_lost(const LeaderContext& context, const std::vector<NodeId>& nodes) {
  for (const NodeId node : list_lost_nodes(context)) {
    if (contains_node(nodes, node)) {
      return make_error(ErrorCode::kUnavailable, "node {} {}", node,
                        context.monitor.has_restarted(node) ? "has restarted" : "did not answer");
    }
  }
  return Ok{};
}

/// Whether a node that every cut needs for its unsaved writes is lost.
bool has_lost_writer(const LeaderContext& context) {
  const std::vector<NodeId> needed_nodes = list_needed_nodes(context);
  return std::ranges::any_of(list_lost_nodes(context), [&](NodeId node) {
    return contains_node(needed_nodes, node) && has_changed_since_base_cut(context.get_record(), node);
  });
}

bool is_rebuilding(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  return has_pending_migration(*record.placement) &&
         context.monitor.select_unreachable(list_participants(record)).empty() &&
         get_redundancy(*record.placement) < get_redundancy(finish_migration(*record.placement));
}

bool is_frozen(const ClusterRecord& record) { return record.mode == wire::Mode::kFrozen; }

FreezeEvent get_freeze_event(wire::CutOutcome outcome) {
  return outcome == wire::CutOutcome::kCompleted ? FreezeEvent::kCutCompleted
         : outcome == wire::CutOutcome::kFailed  ? FreezeEvent::kCutFailed
                                                 : FreezeEvent::kCutOutcomeUnknown;
}

std::vector<NodeId> list_full_disks(const LeaderContext& context) {
  std::vector<NodeId> nodes = list_participants(context.get_record());
  std::erase_if(nodes, [&](NodeId node) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    return !context.monitor.get_health(node).report || report.disk_used_bytes < report.disk_capacity_bytes;
  });
  return nodes;
}

/// Returns whether `attempt`, which `owner` holds unless it is destroyed, has been preempted. It then no longer exists.
bool discard_if_preempted(std::shared_ptr<CutAttempt>& owner, const std::weak_ptr<CutAttempt>& attempt) {
  if (!attempt.expired() && owner->is_preempted()) {
    owner.reset();
  }
  return attempt.expired();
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

Future<> record_inherited_deadline(const LeaderContext& context) {
  if (!context.inherited_cut_deadline) {
    return Ok{};
  }
  return context.writer.update([deadline = *context.inherited_cut_deadline](ClusterRecord& record) -> Result<> {
    record.cut_deadline = {record.term, deadline.time_since_epoch().count()};
    return Ok{};
  });
}

CutScheduler::CutScheduler(const LeaderContext& context, StopController& stops, Store& store, Reclaimer& reclaimer)
    : context_(context), stops_(stops), store_(store), reclaimer_(reclaimer) {}

Future<> CutScheduler::run() {
  run_in_background("resuming the alarm", resume_inherited_alarm());
  const Duration interval = context_.options.checkpoint_interval;
  // The interval counts from the last cut, which an earlier leader may have saved.
  TimePoint next_time = context_.clock.now() + interval - from_seconds(summarize_power(context_).unsaved_seconds);
  while (interval > 0s) {
    next_time = std::max(next_time, last_completed_start_time_ + interval);
    if (context_.clock.now() < next_time) {
      const bool was_needed = needs_early_checkpoint();
      co_await sleep_for(context_.clock, std::min<Duration>(next_time - context_.clock.now(), kEarlyCheckpointDelay));
      if (!was_needed || !needs_early_checkpoint()) {
        continue;
      }
    }
    if (!due_checkpoint_) {
      due_checkpoint_ = DueCheckpoint{.time = next_time};
    }
    const TimePoint start_time = context_.clock.now();
    const bool has_plain_write = is_after_base_cut(context_.get_record(), context_.get_record().plain_write_epoch);
    co_await wait_for_boundaries();
    if (due_checkpoint_) {
      // Any cut that completes from now on satisfies it, also one that has already begun.
      const wire::CutReplyT reply =
          co_await checkpoint(last_completed_start_time_, context_.clock.now() + context_.options.deadline);
      if (reply.outcome == wire::CutOutcome::kCompleted) {
        due_checkpoint_.reset();
      } else if (due_checkpoint_) {
        due_checkpoint_->obstacle = "the last attempt failed " + reply.reason;
      }
    }
    if (has_plain_write) {
      defer_plain_write_checkpoint(start_time);
    }
    if (!attempt_) {
      stops_.set_holding_jobs(false);  // The checkpoint may have ended without an attempt.
    }
    next_time = context_.clock.now() + (due_checkpoint_ ? std::min(interval, kMaxCheckpointRetryDelay) : interval);
  }
  co_return Ok{};
}

bool CutScheduler::needs_early_checkpoint() const {
  const ClusterRecord& record = context_.get_record();
  const bool has_plain_write = is_after_base_cut(record, record.plain_write_epoch) &&
                               context_.clock.now() >= plain_write_due_time_ && has_tasks(context_);
  return !due_checkpoint_ && !is_saving_cut() && !stops_.is_frozen() &&
         (has_plain_write || needs_cut_for_rollback(record));
}

// A client that keeps writing bars the rollback again at once, so its delay doubles. These checkpoints take at most a
// tenth of the time.
void CutScheduler::defer_plain_write_checkpoint(TimePoint start_time) {
  const TimePoint now = context_.clock.now();
  const bool is_repeated = start_time < plain_write_due_time_ + 3 * kEarlyCheckpointDelay;
  plain_write_delay_ =
      std::min(std::max(is_repeated ? 2 * plain_write_delay_ : kEarlyCheckpointDelay, 9 * (now - start_time)),
               context_.options.checkpoint_interval);
  plain_write_due_time_ = now + plain_write_delay_;
}

// This is no attempt, so it has no deadline and delays no other operation. Any attempt takes the hold over, and ends
// it.
Future<> CutScheduler::wait_for_boundaries() {
  CheckpointHold& hold = hold_.emplace(context_, stops_);
  while (due_checkpoint_ && !stops_.is_frozen()) {
    co_await image_mutex_.lock();  // No job is held anew while an image is written.
    if (!due_checkpoint_ || is_saving_cut()) {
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

std::string CutScheduler::describe_overdue_checkpoint() const {
  const NodeOptions& options = context_.options;
  const Duration delay = due_checkpoint_ ? context_.clock.now() - due_checkpoint_->time : 0s;
  if (stops_.get_freeze_state() != FreezeState::kRunning ||
      delay < std::max(std::min(options.checkpoint_interval, options.deadline), kMinOverdueTime)) {
    return "";
  }
  return fmt::format("the checkpoint is {:.0f} s overdue: {}", to_seconds(delay),
                     attempt_                            ? attempt_->describe_progress()
                     : due_checkpoint_->obstacle.empty() ? "the nodes have not answered yet"
                                                         : due_checkpoint_->obstacle);
}

Future<wire::CutReplyT> CutScheduler::save_cut(wire::CutRequestT request) {
  const Duration timeout =
      request.deadline_seconds > 0 ? from_seconds(request.deadline_seconds) : context_.options.deadline;
  const TimePoint deadline = context_.clock.now() + timeout;
  Future<wire::CutReplyT> pending = request.kind == wire::CutKind::kFreeze ? freeze(deadline, request.is_alarm)
                                                                           : checkpoint(context_.clock.now(), deadline);
  const Result<wire::CutReplyT> reply = co_await with_timeout(context_.clock, std::move(pending), timeout).as_result();
  if (reply.has_error(ErrorCode::kTimeout) && request.kind == wire::CutKind::kCheckpoint && !is_committing()) {
    co_return wire::CutReplyT{
        .outcome = wire::CutOutcome::kFailed,
        .reason = is_freezing() ? "a freeze is still running" : "an earlier cut is still running"};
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
  if (get_last_cut(context_.get_record()) == reply.cut) {
    reply.redundancy = describe_last_cut(context_.get_record()).redundancy;
  }
  co_return std::move(reply);
}

Future<wire::CutReplyT> CutScheduler::checkpoint(TimePoint min_start_time, TimePoint deadline) {
  const AsyncMutex::Lock lock = co_await checkpoint_mutex_.lock();
  co_await image_mutex_.lock();  // The jobs keep running until an earlier image is written.
  while (true) {
    co_await wait_for_freeze_to_end();
    if (is_frozen(context_.get_record()) && stops_.is_frozen()) {
      co_return co_await report_committed_freeze();
    }
    if (last_completed_start_time_ > min_start_time) {
      co_return last_completed_;
    }
    if (context_.clock.now() >= deadline) {
      co_return wire::CutReplyT{.outcome = wire::CutOutcome::kFailed, .reason = "an earlier cut took all the time"};
    }
    const Result<wire::CutReplyT> reply = co_await run_attempt(wire::CutKind::kCheckpoint, deadline).as_result();
    if (reply) {
      co_return reply;
    }
    is_freezing() ? count_probe<"control.freeze_overtakes_checkpoint">()
                  : count_probe<"control.checkpoint_restarted">();
  }
}

Future<wire::CutReplyT> CutScheduler::freeze(TimePoint deadline, bool is_alarm) {
  AsyncMutex::Lock lock = co_await request_mutex_.lock();
  co_return co_await join_freeze(std::move(lock), deadline, is_alarm);
}

Future<> CutScheduler::resume_inherited_alarm() {
  AsyncMutex::Lock lock = co_await request_mutex_.lock();
  if (context_.get_record().is_alarmed) {
    const TimePoint now = context_.clock.now();
    const TimePoint deadline = context_.inherited_cut_deadline.value_or(now + context_.options.deadline);
    alarm_deadline_ = deadline;
    co_await join_freeze(std::move(lock), std::max(deadline, now + kMinPowerDeadline), true);
  }
  co_return Ok{};
}

Future<wire::CutReplyT> CutScheduler::join_freeze(AsyncMutex::Lock request_lock, TimePoint deadline, bool is_alarm) {
  const bool was_freezing = is_freezing();
  if (stops_.get_freeze_state() == FreezeState::kRunning) {
    alarm_deadline_ = TimePoint::max();
  }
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
  request_lock.reset();
  co_return co_await std::move(reply);
}

Future<wire::CutReplyT> CutScheduler::report_committed_freeze() {
  const wire::CutReplyT reply = describe_last_cut(context_.get_record());
  co_await context_.broadcaster.publish();  // Its outcome may have been unknown, or its leader may have died.
  co_return reply;
}

Future<> CutScheduler::run_freeze(TimePoint deadline) {
  image_attempt_.reset();
  attempt_.reset();
  while (true) {
    std::vector<FreezeWaiter> waiters;
    bool must_retry = false;
    // Unless `must_retry`, the next request starts another run_freeze, even while this one still seals a failure.
    const auto apply_outcome = [&](wire::CutOutcome outcome) {
      const bool were_writes_admitted = !stops_.is_frozen();
      stops_.apply_freeze_event(get_freeze_event(outcome));
      if (outcome != wire::CutOutcome::kFailed) {
        alarm_deadline_ = context_.clock.now();
      } else if (were_writes_admitted && !attempt_->has_held_jobs()) {
        admit_writes_for_jobs();
      }
      image_attempt_.reset();  // It may be queued behind the freeze, whose cut it then uses.
      joined_deadline_ = TimePoint::max();
      waiters = std::exchange(freeze_waiters_, {});
      must_retry = is_freezing();
    };
    Result<wire::CutReplyT> reply = wire::CutReplyT();
    if (is_frozen(context_.get_record())) {
      reply = co_await report_committed_freeze();
      apply_outcome(reply->outcome);
    } else {
      Future<wire::CutReplyT> attempt = run_attempt(wire::CutKind::kFreeze, deadline, apply_outcome);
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
  const bool may_complete = reply.outcome == wire::CutOutcome::kFailed && has_alarm_time() &&
                            !(stops_.is_frozen() && has_lost_writer(context_));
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

Future<wire::CutReplyT> CutScheduler::run_attempt(wire::CutKind kind, TimePoint deadline,
                                                  Function<void(wire::CutOutcome)> on_outcome) {
  const TimePoint start_time = context_.clock.now();
  const Duration margin = get_report_margin(std::max<Duration>(deadline - start_time, 0s));
  const bool is_freeze = kind == wire::CutKind::kFreeze;
  attempt_ = std::make_shared<CutAttempt>(context_, stops_, store_, deadline - margin);
  const std::weak_ptr<CutAttempt> attempt = attempt_;
  if (is_freeze) {
    attempt_->shorten_waits(joined_deadline_);
    if (has_alarm_time()) {
      attempt_->shorten_waits(alarm_deadline_);
      attempt_->allow_writes_for_jobs();
    }
  }
  Future<wire::CutReplyT> pending = attempt_->make_abandonable(attempt_->save_cut(kind, is_freeze && is_alarmed()));
  const Result<wire::CutReplyT> result =
      co_await with_timeout(context_.clock, std::move(pending), deadline - margin / 2 - start_time).as_result();
  if (discard_if_preempted(attempt_, attempt)) {
    co_return make_error(ErrorCode::kConflict, "the cut was preempted");
  }

  wire::CutReplyT reply{.cut = attempt_->get_cut()};
  if (result) {
    reply = *result;
    last_completed_ = reply;
    due_checkpoint_.reset();
    last_completed_start_time_ = start_time;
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
  if (on_outcome) {
    on_outcome(reply.outcome);
  }
  attempt_.reset();
  if (reply.outcome == wire::CutOutcome::kFailed) {
    RecordWriter::Mutation fail_cut = [keeps_alarm = is_freeze && is_alarmed()](ClusterRecord& record) -> Result<> {
      record.preparing_cut = kNoCut;
      record.is_alarmed = keeps_alarm;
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

void CutScheduler::restart_checkpoint() {
  if (image_attempt_ && image_attempt_->has_permit()) {
    image_attempt_.reset();
  }
  if (attempt_ && !is_freezing() && attempt_->has_permit() && !attempt_->has_begun_commit()) {
    attempt_.reset();
  }
}

Future<> CutScheduler::thaw(ThawCause cause, wire::RequestTicket ticket) {
  const AsyncMutex::Lock lock = co_await request_mutex_.lock();
  co_await context_.request_gate.check_thaw(ticket);
  co_await check_thaw_cause(context_.get_record(), cause);
  if (is_alarmed()) {
    stops_.apply_freeze_event(FreezeEvent::kAlarmWithdrawn);
    if (attempt_ && !attempt_->has_begun_commit()) {
      attempt_->abandon();
    }
  }
  co_await wait_for_freeze_to_end();
  HaltGate::Closure closure;
  if (is_frozen(context_.get_record())) {
    co_await context_.halt_gate.check_nodes_answer();
    closure = co_await context_.halt_gate.close_and_confirm();
    co_await context_.request_gate.check_thaw(ticket);
    co_await context_.halt_gate.check_nodes_answer();
  }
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
  context_.broadcaster.start_publication();
  co_await stops_.send_directive();
  co_return Ok{};
}

Future<wire::LeaseExportReplyT> CutScheduler::lease_export(NodeId node, wire::LeaseExportRequestT request) {
  wire::ExportLeaseT lease;
  lease.id = request.lease_id;
  lease.node = node;
  wire::LeaseExportReplyT reply;
  while (request.cut == kNoCut) {
    AsyncMutex::Lock lock = co_await image_mutex_.lock();
    co_await wait_until_image_allowed();
    if (is_frozen(context_.get_record())) {
      break;
    }
    const wire::RegionT* region = find_region(context_.get_record().regions, request.region);
    if (region == nullptr) {
      co_return make_error(ErrorCode::kNotFound, "there is no region named \"{}\"", request.region);
    }
    ImageOutcome outcome = co_await try_save_image(get_region_chunks(region->first_page, region->size), lease);
    if (outcome.root) {
      reply.root = std::make_unique<wire::BlobT>(*std::move(outcome.root));
      co_return std::move(reply);
    }
    lock.reset();  // A checkpoint or the export of another region may not need the missing nodes.
    co_await wait_for_nodes(std::move(outcome.missing_nodes));
  }

  const wire::StoredCutT cut = co_await select_cut(context_.get_record(), request.cut);
  lease.root = std::make_unique<wire::BlobT>(*cut.root);
  RecordWriter::Mutation add_lease = [cut_id = cut.id, lease](ClusterRecord& record) -> Result<> {
    FLOE_RETURN_IF_ERROR(select_cut(record, cut_id));
    record.exports.push_back(std::make_unique<wire::ExportLeaseT>(lease));
    return Ok{};
  };
  co_await context_.writer.update(std::move(add_lease));
  reply.root = std::move(lease.root);
  co_return std::move(reply);
}

Future<CutScheduler::ImageOutcome> CutScheduler::try_save_image(PageRun range, wire::ExportLeaseT lease) {
  image_attempt_ = std::make_shared<CutAttempt>(context_, stops_, store_, context_.clock.now() + kImageTimeout);
  const std::weak_ptr<CutAttempt> attempt = image_attempt_;
  Future<wire::BlobT> saving =
      supervise_future(*this, image_attempt_->make_abandonable(image_attempt_->save_image(range, std::move(lease))),
                       [this]() -> Future<> {
                         FLOE_RETURN_IF_ERROR(check_none_lost(context_, context_.get_record().homes));
                         return context_.monitor.wait_for_reports();
                       });
  const Result<wire::BlobT> root = co_await saving.as_result();
  ImageOutcome outcome;
  if (!discard_if_preempted(image_attempt_, attempt)) {
    outcome.missing_nodes = std::exchange(image_attempt_, nullptr)->get_omitted_nodes();
    if (root || outcome.missing_nodes.empty()) {
      outcome.root = co_await root;
    }
  }
  co_return std::move(outcome);
}

Future<> CutScheduler::wait_for_nodes(std::vector<NodeId> nodes) {
  while (subtract_nodes(nodes, list_unavailable_nodes(context_)) != nodes) {
    co_await check_none_lost(context_, nodes);
    co_await context_.monitor.wait_for_reports();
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
  co_return co_await wait_for_freeze_to_end();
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
