#include "leader/cut_scheduler.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/timing.h"
#include "leader/detach_planner.h"
#include "store/placement.h"

namespace floe {
namespace {

/// An export waits for every dirty page of its region, however many.
constexpr Duration kImageTimeout = 24h;
constexpr Duration kMaxRebuildWaitTime = 2s;
/// Longer than the period of the reports, and than any gap between the stripes of a flush that has room.
constexpr Duration kBlockedFlushTime = 2s;

bool is_rebuilding(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  return has_pending_migration(*record.placement) &&
         context.monitor.select_unreachable(list_participants(record)).empty() &&
         get_redundancy(*record.placement) < get_redundancy(finish_migration(*record.placement));
}

bool is_frozen(const ClusterRecord& record) { return record.mode == wire::Mode::kFrozen; }

std::vector<NodeId> list_full_disks(const LeaderContext& context) {
  std::vector<NodeId> nodes = list_participants(context.get_record());
  std::erase_if(nodes, [&](NodeId node) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    return !context.monitor.get_health(node).report || report.disk_used_bytes < report.disk_capacity_bytes;
  });
  return nodes;
}

}  // namespace

CutScheduler::CutScheduler(const LeaderContext& context, StopController& stops, Store& store, Reclaimer& reclaimer)
    : context_(context),
      stops_(stops),
      store_(store),
      reclaimer_(reclaimer),
      is_alarmed_(context.get_record().is_alarmed) {}

// No sweep can begin while a freeze holds the stop point, so a freeze that the garbage has blocked starts again after
// one.
Future<> CutScheduler::watch_freeze_space() {
  double previous_dirty_bytes = 0;
  while (true) {
    co_await sleep_for(context_.clock, kBlockedFlushTime);
    const bool is_flushing = is_freezing_ && attempt_ && attempt_->has_permit() && !attempt_->has_begun_commit();
    const double dirty_bytes = is_flushing ? sum_dirty_bytes(context_, list_participants(context_.get_record())) : 0;
    const bool is_blocked = dirty_bytes > 0 && dirty_bytes == previous_dirty_bytes;
    previous_dirty_bytes = dirty_bytes;
    if (is_blocked && reclaimer_.lacks_room_for_flush()) {
      needs_room_ = true;
      previous_dirty_bytes = 0;
      release_stop_point();
    }
  }
}

Future<> CutScheduler::run() {
  watch_freeze_space().detach();
  const NodeOptions& options = context_.options;
  if (is_alarmed_) {
    freeze(context_.clock.now() + options.deadline, true).detach();
  }
  TimePoint last_attempt_time = context_.clock.now();
  while (options.checkpoint_interval > 0s) {
    const TimePoint due_time = std::max(last_attempt_time, last_completed_start_time_) + options.checkpoint_interval;
    if (context_.clock.now() < due_time) {
      co_await sleep_for(context_.clock, due_time - context_.clock.now());
      continue;
    }
    co_await checkpoint(context_.clock.now() + options.deadline);
    last_attempt_time = context_.clock.now();
  }
  co_return Ok{};
}

Future<wire::CutReplyT> CutScheduler::save_cut(wire::CutRequestT request) {
  const Duration timeout =
      request.deadline_seconds > 0 ? from_seconds(request.deadline_seconds) : context_.options.deadline;
  const TimePoint deadline = context_.clock.now() + timeout;
  Future<wire::CutReplyT> pending =
      request.kind == wire::CutKind::kFreeze ? freeze(deadline, request.is_alarm) : checkpoint(deadline);
  const Result<wire::CutReplyT> reply = co_await with_timeout(context_.clock, std::move(pending), timeout).as_result();
  if (reply.has_error(ErrorCode::kTimeout) && request.kind == wire::CutKind::kCheckpoint && !is_committing()) {
    co_return wire::CutReplyT{.outcome = wire::CutOutcome::kFailed,
                              .reason = is_freezing_ ? "a freeze is still running" : "an earlier cut is still running"};
  }
  if (reply.has_error(ErrorCode::kTimeout)) {
    co_return wire::CutReplyT{.outcome = wire::CutOutcome::kUnknown,
                              .cut = context_.get_record().preparing_cut,
                              .reason = "an earlier cut, with a later deadline, is still running"};
  }
  if (reply && reply->outcome == wire::CutOutcome::kCompleted && request.kind == wire::CutKind::kFreeze) {
    co_return co_await wait_for_short_rebuild(*reply, deadline - get_report_margin(timeout));
  }
  co_return reply;
}

Future<wire::CutReplyT> CutScheduler::wait_for_short_rebuild(wire::CutReplyT reply, TimePoint deadline) {
  deadline = std::min(deadline, context_.clock.now() + kMaxRebuildWaitTime);
  while (!is_alarmed_ && is_rebuilding(context_) && context_.clock.now() < deadline) {
    count_probe<"control.freeze_waits_for_rebuild">();
    const Duration timeout = std::min(deadline - context_.clock.now(), kRetryDelay);
    co_await with_timeout(context_.clock, context_.writer.wait_for_change(), timeout).as_result();
  }
  if (get_last_cut(context_.get_record()) == reply.cut) {
    reply.redundancy = describe_last_cut(context_.get_record()).redundancy;
  }
  co_return std::move(reply);
}

Future<wire::CutReplyT> CutScheduler::checkpoint(TimePoint deadline) {
  const TimePoint request_time = context_.clock.now();
  const AsyncMutex::Lock lock = co_await checkpoint_mutex_.lock();
  while (true) {
    co_await wait_for_freeze_to_end();
    if (is_frozen(context_.get_record()) && stops_.is_frozen()) {
      const wire::CutReplyT freeze = describe_last_cut(context_.get_record());
      co_await context_.broadcaster.publish();  // The outcome of the freeze may have been unknown.
      co_return freeze;
    }
    if (last_completed_start_time_ > request_time) {
      co_return last_completed_;
    }
    if (context_.clock.now() >= deadline) {
      co_return wire::CutReplyT{.outcome = wire::CutOutcome::kFailed, .reason = "an earlier cut took all the time"};
    }
    const Result<wire::CutReplyT> reply = co_await run_attempt(wire::CutKind::kCheckpoint, deadline).as_result();
    if (reply) {
      co_return reply;
    }
    count_probe<"control.freeze_overtakes_checkpoint">();
  }
}

Future<wire::CutReplyT> CutScheduler::freeze(TimePoint deadline, bool is_alarm) {
  AsyncMutex::Lock lock = co_await thaw_mutex_.lock();
  is_alarmed_ = is_alarmed_ || is_alarm;
  Future<wire::CutReplyT> pending = freeze_waiters_.emplace_back().get_future();
  if (!is_freezing_) {
    run_freeze(deadline).detach();
  } else if (attempt_) {
    attempt_->shorten_waits(deadline - get_report_margin(std::max<Duration>(deadline - context_.clock.now(), 0s)));
  }
  lock.reset();
  wire::CutReplyT reply = co_await std::move(pending);
  co_return std::move(reply);
}

Future<> CutScheduler::run_freeze(TimePoint deadline) {
  is_freezing_ = true;
  attempt_.reset();
  while (true) {
    wire::CutReplyT reply;
    if (is_frozen(context_.get_record())) {
      co_await context_.broadcaster.publish();  // An earlier leader may have died before the seal.
      reply = describe_last_cut(context_.get_record());
    } else {
      if (std::exchange(needs_room_, false)) {
        co_await with_timeout(context_.clock, reclaimer_.make_room_for_flush(), (deadline - context_.clock.now()) / 4)
            .as_result();
      }
      const Result<wire::CutReplyT> result = co_await run_attempt(wire::CutKind::kFreeze, deadline).as_result();
      if (!result) {
        continue;  // It has released its stop point.
      }
      reply = *result;
    }
    for (Promise<wire::CutReplyT>& waiter : std::exchange(freeze_waiters_, {})) {
      waiter.set(reply);
    }
    if (reply.outcome == wire::CutOutcome::kCompleted || !is_alarmed_) {
      break;
    }
    count_probe<"control.alarm_retry">();
    co_await sleep_for(context_.clock, kRetryDelay);
    if (!is_alarmed_ && freeze_waiters_.empty()) {
      break;
    }
    deadline = context_.clock.now() + context_.options.deadline;
  }
  is_freezing_ = false;
  freeze_ended_.notify_all();
  co_return Ok{};
}

Future<wire::CutReplyT> CutScheduler::run_attempt(wire::CutKind kind, TimePoint deadline) {
  const TimePoint start_time = context_.clock.now();
  const Duration margin = get_report_margin(std::max<Duration>(deadline - start_time, 0s));
  const bool is_freeze = kind == wire::CutKind::kFreeze;
  attempt_ = std::make_shared<CutAttempt>(context_, stops_, store_, deadline - margin);
  const std::weak_ptr<CutAttempt> attempt = attempt_;
  Future<wire::CutReplyT> pending = attempt_->make_abandonable(attempt_->save_cut(kind, is_freeze && is_alarmed_));
  const Result<wire::CutReplyT> result =
      co_await with_timeout(context_.clock, std::move(pending), deadline - margin / 2 - start_time).as_result();
  if (attempt.expired()) {
    co_return make_error(ErrorCode::kConflict, "a freeze has taken over");
  }

  wire::CutReplyT reply{.cut = attempt_->get_cut()};
  if (result) {
    reply = *result;
    last_completed_ = reply;
    last_completed_start_time_ = start_time;
    spdlog::info("cut {} completed in {:.3f} s", reply.cut, to_seconds(context_.clock.now() - start_time));
  } else {
    reply.outcome = attempt_->has_begun_commit() ? wire::CutOutcome::kUnknown : wire::CutOutcome::kFailed;
    reply.reason = fmt::format("while {}: {}", attempt_->get_phase(), result.error().message);
    if (const std::vector<NodeId> full_nodes = list_full_disks(context_); !full_nodes.empty()) {
      reply.reason += fmt::format("; no disk space is left on {}", describe_nodes(full_nodes));
    }
    spdlog::warn("cut {} did not complete {}", reply.cut, reply.reason);
  }
  // A commit that has begun will take effect unless this node is deposed, so writes stay stopped. Only a thaw
  // admits them again, since an earlier freeze whose outcome was unknown may have been committed meanwhile.
  if (is_freeze && (reply.outcome != wire::CutOutcome::kFailed || is_alarmed_)) {
    stops_.set_frozen(true);
  }
  attempt_.reset();
  if (reply.outcome == wire::CutOutcome::kFailed) {
    RecordWriter::Mutation fail_cut = [is_alarmed = is_freeze && is_alarmed_](ClusterRecord& record) -> Result<> {
      record.preparing_cut = kNoCut;
      record.is_alarmed = is_alarmed;
      return Ok{};
    };
    // A power cut could make the id of an unsealed cut available again, so such an id is not reported.
    const Duration seal_time = std::min<Duration>(deadline - margin / 4 - context_.clock.now(), kAnswerTimeout);
    const Result<> sealed =
        co_await with_timeout(context_.clock, context_.broadcaster.commit_and_publish(std::move(fail_cut)), seal_time)
            .as_result();
    reply.cut = sealed ? reply.cut : kNoCut;
  } else {
    context_.broadcaster.publish().detach();
    reclaimer_.request_sweep();
  }
  co_return std::move(reply);
}

void CutScheduler::restart_checkpoint() {
  if (attempt_ && !is_freezing_ && attempt_->has_permit() && !attempt_->has_begun_commit()) {
    count_probe<"control.checkpoint_restarted">();
    attempt_.reset();
  }
}

void CutScheduler::release_stop_point() {
  if (attempt_ && attempt_->has_permit() && !attempt_->has_begun_commit()) {
    attempt_.reset();
  }
}

Future<> CutScheduler::thaw() {
  const AsyncMutex::Lock lock = co_await thaw_mutex_.lock();
  if (std::exchange(is_alarmed_, false) && is_freezing_ && attempt_ && !attempt_->has_begun_commit()) {
    attempt_->abandon();
  }
  co_await wait_for_freeze_to_end();
  RecordWriter::Mutation end_freeze = [](ClusterRecord& record) -> Result<> {
    record.mode = wire::Mode::kRunning;
    record.is_alarmed = false;
    return Ok{};
  };
  co_await context_.writer.update(std::move(end_freeze));
  is_alarmed_ = false;
  stops_.set_frozen(false);
  context_.broadcaster.publish().detach();
  co_await stops_.send_directive();
  co_return Ok{};
}

Future<wire::LeaseExportReplyT> CutScheduler::lease_export(NodeId node, wire::LeaseExportRequestT request) {
  wire::ExportLeaseT lease;
  lease.id = request.lease_id;
  lease.node = node;
  wire::LeaseExportReplyT reply;
  while (request.cut == kNoCut) {
    const AsyncMutex::Lock lock = co_await checkpoint_mutex_.lock();
    co_await wait_for_freeze_to_end();
    if (is_frozen(context_.get_record())) {
      break;
    }
    const wire::RegionT* region = find_region(context_.get_record().regions, request.region);
    if (region == nullptr) {
      co_return make_error(ErrorCode::kNotFound, "there is no region named \"{}\"", request.region);
    }
    attempt_ = std::make_shared<CutAttempt>(context_, stops_, store_, context_.clock.now() + kImageTimeout);
    const std::weak_ptr<CutAttempt> attempt = attempt_;
    const Result<wire::BlobT> root =
        co_await context_.supervise(attempt_->make_abandonable(attempt_->save_image(*region, lease))).as_result();
    if (!attempt.expired()) {
      attempt_.reset();
      wire::BlobT blob = co_await root;
      reply.root = std::make_unique<wire::BlobT>(std::move(blob));
      co_return std::move(reply);
    }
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

Future<> CutScheduler::wait_for_freeze_to_end() {
  do {
    while (is_freezing_) {
      co_await freeze_ended_.wait();
    }
    if (stops_.is_frozen()) {
      co_await context_.writer.wait_for_queued_updates();  // The commit of a freeze may outlast its deadline.
    }
  } while (is_freezing_);
  co_return Ok{};
}

}  // namespace floe
