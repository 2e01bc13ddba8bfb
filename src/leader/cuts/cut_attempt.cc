#include "leader/cuts/cut_attempt.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "coherence/region_map.h"
#include "control/dirty_credit.h"
#include "control/disk_state.h"
#include "control/job_locations.h"
#include "control/local_groups.h"
#include "control/timing.h"
#include "jobs/job_cluster.h"
#include "leader/capacity/capacity.h"
#include "leader/capacity/flush_calibration.h"
#include "leader/cuts/alarm_record.h"
#include "leader/cuts/retention.h"
#include "leader/cuts/unsynced_files.h"
#include "leader/membership/drop_policy.h"
#include "leader/restore/cut_reader.h"

namespace floe {
namespace {

/// How often the leader reconsiders whether it can still wait for a step boundary.
constexpr Duration kHoldPollPeriod = 250ms;

/// The nodes flush from their capture on, so the request for the result may wait this long behind their resumption.
constexpr Duration kMaxResumeTime = 50ms;

constexpr Duration kMinLoggedCutDuration = 1s;

}  // namespace

bool discard_if_preempted(std::shared_ptr<CutAttempt>& owner, const std::weak_ptr<CutAttempt>& attempt) {
  if (!attempt.expired() && owner->is_preempted()) {
    owner.reset();
  }
  return attempt.expired();
}

bool has_tasks(const LeaderContext& context) {
  return std::ranges::any_of(list_participants(context.get_record()),
                             [&](NodeId node) { return context.monitor.get_health(node).last_task_count > 0; });
}

CutAttempt::CutAttempt(const LeaderContext& context, StopController& stops, Store& store, TimePoint deadline,
                       GroupScope groups, wire::CutCause cause)
    : context_(context),
      stops_(stops),
      store_(store),
      groups_(std::move(groups)),
      cause_(cause),
      deadline_(deadline),
      wait_deadline_(deadline),
      total_wait_time_(get_remaining_time()),
      initial_dirty_counts_(list_dirty_counts(context)) {}

CutAttempt::~CutAttempt() {
  if (!is_image_) {
    stops_.set_holding_jobs(groups_, false);
    stops_.set_early_flush(EarlyFlush::kOff);
  }
}

void CutAttempt::preempt() {
  if (!has_begun_commit_) {
    is_preempted_ = true;
    abandon();
  }
}

void CutAttempt::begin_phase(std::string_view phase) {
  phase_ = phase;
  timeline_ += fmt::format("{}{} at {:.2f}", timeline_.empty() ? "" : ", ", phase,
                           to_seconds(context_.clock.now() - start_time_));
  spdlog::debug("the cut is {}", phase);
}

std::string CutAttempt::describe_progress() const {
  if (hold_ && !hold_->get_obstacle().empty()) {
    return hold_->get_obstacle();
  }
  return fmt::format("{} is {}", *cut_ == kNoCut ? "a cut or an export" : fmt::format("cut {}", *cut_), phase_);
}

Future<wire::CutReplyT> CutAttempt::save_cut(wire::CutKind kind, std::optional<TimePoint> alarm_deadline) {
  if (kind != wire::CutKind::kFreeze) {
    co_return co_await run_phases(kind, alarm_deadline);
  }
  const std::vector<NodeId> initial_nodes = list_needed_nodes(context_, groups_);
  const Epoch initial_directory_epoch = context_.get_record().directory_epoch;
  run_in_background("supervising the freeze", supervise_freeze());
  Result<wire::CutReplyT> reply = co_await run_phases(kind, alarm_deadline).as_result();
  if (!reply && !has_begun_commit_ && get_remaining_time() > kRetryDelay) {
    Future<bool> drop = wait_for_drop(initial_nodes, initial_directory_epoch);
    const Result<bool> must_restart =
        co_await with_timeout(context_.clock, std::move(drop), get_remaining_time()).as_result();
    is_preempted_ = is_preempted_ || (must_restart && *must_restart);
  }
  co_return std::move(reply);
}

Future<bool> CutAttempt::wait_for_drop(std::vector<NodeId> initial_nodes, Epoch initial_directory_epoch) {
  co_await context_.monitor.poll(kAnswerTimeout);  // A refusal may be the first sign of a restart.
  while (is_drop_expected(context_)) {
    co_await when_any(context_.monitor.wait_for_reports(), context_.writer.wait_for_change());
  }
  co_return list_needed_nodes(context_, groups_) != (nodes_.empty() ? initial_nodes : nodes_) ||
      context_.get_record().directory_epoch != initial_directory_epoch;
}

Future<> CutAttempt::supervise_freeze() {
  // A healthy cluster usually stops sooner, and its flush then writes each page once.
  if (list_unavailable_nodes(context_).empty()) {
    co_await sleep_for(context_.clock, kHoldPollPeriod);
  }
  while (!has_begun_commit_) {
    update_early_flush();
    if (restart_without_unneeded_nodes()) {
      count_probe<"control.freeze_restarted_without_node">();
    }
    co_await sleep_for(context_.clock, kHoldPollPeriod);
  }
  co_return Ok{};
}

// Only a job needs to write until the stop point, and a failed alarm stops writes too. The pages of a job that is about
// to stop are being rewritten or will be discarded, and flushing them would slow the step for which the freeze waits.
EarlyFlush CutAttempt::select_early_flush() const {
  const bool are_writes_needed = has_tasks(context_) || !is_alarm_state(stops_.get_freeze_state());
  if (!are_writes_needed || (is_awaiting_jobs_ && get_time_until_last_safe_moment() <= 0s)) {
    return EarlyFlush::kWithWritesStopped;
  }
  // Without room for the dirty pages twice, their early flush would take the space that the rest of the step needs.
  const DiskSpace space = measure_disk_space(context_);
  const int deferred_tenth_count = space.writable_bytes < 2 * space.flush_bytes ? 3 : 1;
  const bool may_defer = wait_deadline_ - context_.clock.now() > total_wait_time_ / 10 * (10 - deferred_tenth_count);
  return may_defer && !has_held_jobs_ && list_unavailable_nodes(context_).empty() ? EarlyFlush::kExceptOnHosts
                                                                                  : EarlyFlush::kWithWritesRunning;
}

void CutAttempt::update_early_flush() {
  is_flushing_early_ = true;
  if (epoch_ == 0) {
    early_flush_time_ = early_flush_time_.value_or(context_.clock.now());
    stops_.set_early_flush(select_early_flush());
  }
}

std::vector<NodeId> CutAttempt::list_nodes_to_stop() const {
  const ClusterRecord& record = context_.get_record();
  return is_image_
             ? subtract_nodes(list_participants(record), subtract_nodes(list_unavailable_nodes(context_), record.homes))
             : list_needed_nodes(context_, groups_);
}

bool CutAttempt::restart_without_unneeded_nodes() {
  if (std::ranges::includes(list_nodes_to_stop(), nodes_)) {
    return false;
  }
  is_preempted_ = true;
  abandon();
  return true;
}

Future<wire::CutReplyT> CutAttempt::run_phases(wire::CutKind kind, std::optional<TimePoint> alarm_deadline) {
  const std::vector<NodeId> restarted_nodes = context_.monitor.select_restarted(list_needed_nodes(context_, groups_));
  if (!restarted_nodes.empty() && (kind != wire::CutKind::kFreeze || !is_drop_expected(context_))) {
    begin_phase("preparing");
    co_return make_error(ErrorCode::kUnavailable, "{} restarted and lost its memory", describe_nodes(restarted_nodes));
  }
  priority_ = kind == wire::CutKind::kFreeze ? OperationPriority::kFreeze : OperationPriority::kRoutine;
  Future<> prepared = prepare(alarm_deadline);
  begin_phase("waiting for a step boundary");
  Future<> held = kind == wire::CutKind::kFreeze ? hold_jobs_for_freeze() : hold_jobs_for_checkpoint();
  co_await std::move(held);
  begin_phase("recording the cut in etcd");
  co_await std::move(prepared);

  Future<CutRoots> capture = stop_and_capture(kWholeSpace);
  if (kind == wire::CutKind::kCheckpoint) {
    capture = restart_on_silence(std::move(capture));
  }
  CutRoots roots = co_await std::move(capture);
  const auto capture_time = std::chrono::duration_cast<std::chrono::seconds>(context_.clock.get_unix_time());
  if (has_captured_unheld_job_ &&
      (kind == wire::CutKind::kCheckpoint || (!is_awaiting_jobs_ && get_remaining_wait_time(kind) > 0s))) {
    is_preempted_ = true;
    abandon();
    co_return make_error(ErrorCode::kConflict, "a job was not held at the stop point");
  }
  if (kind == wire::CutKind::kCheckpoint) {
    stops_.set_holding_jobs(groups_, false);
    stops_.resume();
    co_await with_timeout(context_.clock, stops_.send_directive(), kMaxResumeTime).as_result();
  } else {
    stops_.record_freeze_capture();
  }
  // The other half of the time is for the root and the commit, which may share a disk with the files.
  const Duration file_sync_timeout = std::max<Duration>((wait_deadline_ - context_.clock.now()) / 2, 1ms);
  SavedCut cut = co_await flush(std::move(roots), file_sync_timeout);
  for (SavedGroup& saved : cut.groups) {
    add_files_of_omitted_nodes(context_, nodes_, saved.part);
    add_unflushed_files(saved.part, saved.part.unsynced_files);
    saved.part.id = *cut_;
    saved.part.cause =
        kind == wire::CutKind::kFreeze && is_alarm_state(stops_.get_freeze_state()) ? wire::CutCause::kAlarm : cause_;
    saved.part.unix_seconds = capture_time.count();
    saved.part.is_partial = !omitted_groups_.empty();
    saved.part.is_freeze = kind == wire::CutKind::kFreeze && !saved.part.is_partial;
  }
  if (kind == wire::CutKind::kFreeze) {
    cut.omitted_groups = omitted_groups_;
  }
  co_await commit(std::move(cut));
  const Duration duration = context_.clock.now() - start_time_;
  spdlog::log(duration >= kMinLoggedCutDuration ? spdlog::level::info : spdlog::level::debug,
              "the phases of cut {} took {:.2f} s: {}", *cut_, to_seconds(duration), timeline_);
  wire::CutReplyT reply = describe_last_cut(context_.get_record());
  reply.flushed_bytes = flushed_bytes_;
  co_return std::move(reply);
}

Future<SavedCut> CutAttempt::capture_and_flush_image(PageRun range) {
  CutRoots roots = co_await stop_and_capture(range);
  stops_.resume();
  co_return co_await flush(std::move(roots), 0s);
}

Future<wire::BlobT> CutAttempt::save_image(PageRun range, wire::ExportLeaseT lease) {
  is_image_ = true;
  // A stop that waits for a node in vain would keep the jobs from the boundary that a freeze waits for.
  Future<SavedCut> saving = supervise_future(*this, capture_and_flush_image(range), [this] {
    restart_without_unneeded_nodes();
    return context_.monitor.wait_for_reports();
  });
  const SavedCut saved = co_await std::move(saving);
  const wire::StoredCutT& image = saved.groups.front().part;
  lease.root = std::make_unique<wire::BlobT>(*image.root);
  RecordWriter::Mutation add_lease = [lease = std::move(lease)](ClusterRecord& record) -> Result<> {
    record.exports.push_back(std::make_unique<wire::ExportLeaseT>(lease));
    return Ok{};
  };
  // The stop permit already admits one image at a time.
  co_await context_.writer.update_for_client(nullptr, std::move(add_lease));
  co_return *image.root;
}

Future<> CutAttempt::prepare(std::optional<TimePoint> alarm_deadline) {
  const bool is_first_attempt = !stops_.is_frozen() && stops_.get_freeze_state() != FreezeState::kAlarmAwaitingJobs;
  if (alarm_deadline && !can_jobs_advance()) {
    alarm_deadline = std::min(*alarm_deadline, context_.clock.now());
  }
  RecordWriter::Mutation begin_cut = [cut = cut_, groups = groups_, alarm_deadline,
                                      is_first_attempt](ClusterRecord& record) -> Result<> {
    *cut = record.preparing_cut = ++record.last_cut_id;
    if (alarm_deadline) {
      add_alarm(record, *alarm_deadline);
    }
    remove_unused_groups(record, groups);
    record.is_first_attempt = is_first_attempt;
    ++record.epoch;
    return Ok{};
  };
  Future<> prepared = context_.writer.update_unreplicated(std::move(begin_cut));
  // The wait for a step must not rest on the time of a commit from a slowdown that has ended.
  if (priority_ == OperationPriority::kFreeze && context_.broadcaster.is_commit_slow(total_wait_time_) &&
      has_tasks(context_)) {
    context_.broadcaster.commit_and_publish([](ClusterRecord& /*record*/) -> Result<> { return Ok{}; }).detach();
  }
  return prepared;
}

void CutAttempt::shorten_waits(TimePoint deadline) {
  if (deadline < wait_deadline_) {
    wait_deadline_ = deadline;
    restart_wait();
  }
}

void CutAttempt::restart_wait() { total_wait_time_ = std::max<Duration>(wait_deadline_ - context_.clock.now(), 0s); }

std::optional<Duration> CutAttempt::find_max_flush_time() const {
  if (!is_flushing_early_) {
    return std::nullopt;
  }
  return get_max_flush_time(wait_deadline_ - context_.clock.now() - predict_fixed_flush_time(context_),
                            get_freeze_margin(total_wait_time_));
}

Duration CutAttempt::get_time_until_last_safe_moment() const {
  return wait_deadline_ - context_.clock.now() -
         get_freeze_reserve(predict_present_flush_time(context_), total_wait_time_);
}

// A freeze waits until the last safe moment for the pages that are dirty now, since `find_max_flush_time` bounds their
// growth. That moment rests on an upper bound, so in the first half of the time it only stops the writes until the
// early flush has made room again. A checkpoint waits for half of its time.
Duration CutAttempt::get_remaining_wait_time(wire::CutKind kind) const {
  if (!can_jobs_advance()) {
    return 0s;
  }
  Duration reserved_time = total_wait_time_ / 2;
  if (kind == wire::CutKind::kFreeze) {
    reserved_time = std::max(reserved_time, get_freeze_reserve(predict_empty_flush_time(context_), total_wait_time_));
    reserved_time = std::min(reserved_time, get_freeze_reserve(predict_present_flush_time(context_), total_wait_time_));
  }
  return std::max<Duration>(wait_deadline_ - context_.clock.now() - reserved_time, 0s);
}

Future<std::vector<std::string>> CutAttempt::poll_unheld_jobs() {
  uint64_t synced_version = 0;
  while (true) {
    while (get_remaining_time() > kAnswerTimeout && is_drop_expected(context_) &&
           subtract_nodes(list_needed_nodes(context_, groups_), list_unavailable_nodes(context_)) !=
               list_needed_nodes(context_, groups_)) {
      co_await when_any(sleep_for(context_.clock, kRetryDelay), context_.writer.wait_for_change());
      restart_wait();
    }
    Duration wait_time = std::min(get_remaining_wait_time(wire::CutKind::kFreeze), kHoldPollPeriod);
    if (const Duration safe_time = get_time_until_last_safe_moment(); safe_time > 0s) {
      wait_time = std::min(wait_time, safe_time);
    }
    wire::HoldJobsRequestT request;
    request.directive = stops_.take_directive();
    request.timeout_seconds = to_seconds(wait_time);
    request.groups = groups_;
    const Duration timeout = std::min(wait_time + kAnswerTimeout, get_remaining_time());
    const std::vector<NodeId> needed_nodes = list_needed_nodes(context_, groups_);
    const auto are_all_needed = [this, needed_nodes] {
      return std::ranges::includes(list_needed_nodes(context_, groups_), needed_nodes);
    };
    // A request to a dead node must not outlast its drop.
    Future<std::vector<wire::HoldJobsReplyT>> call =
        supervise_future(*this, context_.broadcaster.gather<wire::HoldJobsReplyT>(needed_nodes, request, timeout),
                         [this, are_all_needed]() -> Future<> {
                           if (!are_all_needed()) {
                             return make_error(ErrorCode::kConflict, "a node is no longer needed");
                           }
                           return when_any(context_.monitor.wait_for_reports(), context_.writer.wait_for_change());
                         });
    const auto replies = co_await call.as_result();
    if (!replies && !are_all_needed()) {
      restart_wait();
      continue;
    }
    if (replies) {
      std::vector<std::string> unheld_jobs;
      for (const wire::HoldJobsReplyT& reply : *replies) {
        std::ranges::copy(reply.unheld_jobs, std::back_inserter(unheld_jobs));
      }
      co_return std::move(unheld_jobs);
    }
    // A node that is joining refuses until it has adopted the record that admits it.
    if (const uint64_t version = context_.get_record().version;
        replies.has_error(ErrorCode::kUnavailable) && std::exchange(synced_version, version) != version) {
      const std::vector<NodeId> nodes =
          subtract_nodes(list_needed_nodes(context_, groups_), list_unavailable_nodes(context_));
      co_await context_.broadcaster.sync_record(nodes, std::min(kAnswerTimeout, get_remaining_time())).as_result();
      continue;
    }
    // A silent node would fail the stop as well, so it is awaited until it answers, can be left out or is lost.
    const bool is_any_lost = std::ranges::any_of(list_needed_nodes(context_, groups_), [this](NodeId node) {
      return context_.monitor.get_silence(node) >= context_.options.node_timeout;
    });
    if (!replies.has_error(ErrorCode::kTimeout) || is_any_lost || get_remaining_time() < kRetryDelay) {
      begin_phase("contacting the nodes");
      co_return replies.error();
    }
    restart_wait();  // A job that has waited for that node gets its share of the time that is left.
  }
}

Future<> CutAttempt::hold_jobs_for_freeze() {
  stops_.set_holding_jobs(groups_, true);
  while (true) {
    const std::vector<std::string> unheld_jobs = co_await poll_unheld_jobs();
    is_awaiting_jobs_ = !unheld_jobs.empty();
    if (!is_awaiting_jobs_) {
      has_held_jobs_ = true;
      if (is_flushing_early_) {
        update_early_flush();
      }
      co_return Ok{};
    }
    if (get_remaining_wait_time(wire::CutKind::kFreeze) == 0s) {
      count_probe<"control.mid_step_cut">();
      co_return Ok{};
    }
    if (is_flushing_early_ || get_time_until_last_safe_moment() <= 0s) {
      update_early_flush();
    }
    if (stops_.get_freeze_state() == FreezeState::kAlarmRetrying) {
      stops_.apply_freeze_event(FreezeEvent::kJobsNeedWrites);
    }
  }
}

// A silent node is awaited until it answers, can be left out or is lost.
Future<> CutAttempt::hold_jobs_for_checkpoint() {
  CheckpointHold& hold = hold_.emplace(context_, stops_, groups_);
  const auto get_time_limit = [&] {
    return hold.is_awaiting_node() ? get_remaining_time() : get_remaining_wait_time(wire::CutKind::kCheckpoint);
  };
  while (true) {
    const bool was_awaiting_node = hold.is_awaiting_node();
    const Duration time_limit = std::max<Duration>(get_time_limit(), 0s);
    const bool is_held = co_await hold.advance_hold(time_limit);
    if (is_held) {
      const std::string save_failure = hold.get_save_failure();
      hold_.reset();
      co_return save_failure.empty() ? Result<>(Ok{}) : Error{ErrorCode::kConflict, save_failure};
    }
    phase_ = hold.is_awaiting_node() ? "contacting the nodes" : "waiting for a step boundary";
    if (hold.is_awaiting_node() ? hold.has_lost_node() || get_time_limit() <= 0s
                                : !was_awaiting_node && time_limit == 0s) {
      co_return make_error(ErrorCode::kTimeout, "{}", hold.get_obstacle());
    }
  }
}

// The stop would otherwise stall every job and writer until the silent node is lost.
Future<CutRoots> CutAttempt::restart_on_silence(Future<CutRoots> capture) {
  return supervise_future(*this, std::move(capture), [this] {
    if (!context_.monitor.select_unreachable(nodes_.empty() ? list_needed_nodes(context_, groups_) : nodes_).empty()) {
      is_preempted_ = true;
      abandon();
    }
    return context_.monitor.wait_for_reports();
  });
}

Future<> CutAttempt::abandon_on_preemption() {
  co_await permit_->wait_for_preemption();
  preempt();
  co_return Ok{};
}

Future<CutRoots> CutAttempt::stop_and_capture(PageRun range) {
  begin_phase("waiting for another stop point");
  permit_ = stops_.enqueue(priority_);
  co_await stops_.wait_for_turn(permit_);
  abandon_on_preemption().detach();
  if (priority_ == OperationPriority::kFreeze) {
    // An alarm's freeze is retried without end, so each retry leaves half of its time to readers.
    stops_.set_reads_paused(true);
    sleep_for(context_.clock, get_remaining_time() / (stops_.is_frozen() ? 2 : 1))
        .then(guard([this](const Result<>& /*result*/) { stops_.set_reads_paused(false); }));
  }
  begin_phase("stopping the nodes");
  nodes_ = list_nodes_to_stop();
  omitted_nodes_ = subtract_nodes(list_participants(context_.get_record()), nodes_);
  // A transfer in `range` may wait for an omitted node. Only an alarm, which ends that wait with a drop, may stall all
  // writers for that long. A cut also waits for an unchanged node, which is dropped with no loss.
  const bool may_wait_for_omitted_node = is_image_
                                             ? omitted_nodes_.empty()
                                             : is_alarm_state(stops_.get_freeze_state()) ||
                                                   list_changed_groups(context_.get_record(), omitted_nodes_).empty();
  const Duration stop_timeout =
      may_wait_for_omitted_node ? get_remaining_time() : std::min(kMaxStopTime, get_remaining_time());
  // Without named groups, the capture takes all of `range`, so it need not wait until the regions are final.
  const bool is_by_region = !is_image_ && !context_.get_record().groups.empty();
  const GroupScope stopped_groups = is_by_region ? groups_ : GroupScope();
  epoch_ =
      co_await stops_.stop(nodes_, StopLevel::kWritesStopped, stop_timeout, false, range, is_image_, stopped_groups);
  if (is_by_region) {
    co_await context_.writer.wait_for_queued_updates();
  }
  const std::optional<PageRun> image_range = is_image_ ? std::optional(range) : std::nullopt;
  CutRoots roots = make_roots(context_.get_record(), groups_, image_range);
  if (roots.empty()) {
    co_return make_error(ErrorCode::kNotFound, "{} has no region and no job", describe_groups(groups_));
  }
  omitted_groups_ = list_groups(context_.get_record());
  std::erase_if(omitted_groups_, [&](const std::string& group) { return roots.contains(group); });

  begin_phase("capturing the nodes");
  const Duration measurement_timeout = is_image_
                                           ? 0s
                                           : std::clamp<Duration>((wait_deadline_ - context_.clock.now()) / 8, 1ms,
                                                                  kFileHostLinkTimeout + kFileMeasurementTimeout);
  wire::CaptureRequestT request;
  request.is_image = is_image_;
  request.epoch = epoch_;
  request.file_measurement_seconds = to_seconds(measurement_timeout);
  for (const std::string& group : std::views::keys(roots)) {
    wire::CapturedGroupT& captured = *request.groups.emplace_back(std::make_unique<wire::CapturedGroupT>());
    captured.name = group;
    for (const PageRun run : is_by_region ? list_group_chunks(context_.get_record(), {group}) : std::vector{range}) {
      captured.ranges.emplace_back(run.first, run.count);
    }
  }
  const auto summaries =
      co_await context_.broadcaster.gather<wire::OwnershipSummaryT>(nodes_, request, get_remaining_time());
  has_captured_unheld_job_ = std::ranges::any_of(summaries, &wire::OwnershipSummaryT::has_unheld_job);
  co_await check_single_ownership(summaries);
  if (is_by_region) {
    co_return std::move(roots);
  }
  co_await context_.writer.wait_for_queued_updates();  // A creation that preceded the stop may still be committing.
  if (!is_image_ && !context_.get_record().groups.empty()) {
    preempt();
    co_return make_error(ErrorCode::kConflict, "the first named group was created at the stop point");
  }
  co_return make_roots(context_.get_record(), groups_, image_range);
}

Future<SavedCut> CutAttempt::flush(CutRoots roots, Duration file_sync_timeout) {
  begin_phase("flushing");
  const wire::FlushRequestT request{.epoch = epoch_, .file_sync_seconds = to_seconds(file_sync_timeout)};
  auto replies = co_await context_.broadcaster.gather<wire::FlushReplyT>(nodes_, request, get_remaining_time());
  for (size_t index = 0; index < nodes_.size(); ++index) {
    flushed_bytes_ += replies[index].flushed_bytes;
    flushed_counts_[nodes_[index]] = count_pages(replies[index].flushed_bytes);
  }
  begin_phase("writing the root");
  co_return co_await write_roots(*this, context_, store_, epoch_, std::move(roots), nodes_, std::move(replies));
}

// A long early flush may have idled or written pages twice.
wire::FlushSample CutAttempt::measure_flush() const {
  const Duration stopped_time = context_.clock.now() - stops_.get_stop_time();
  const Duration flush_time = context_.clock.now() - early_flush_time_.value_or(stops_.get_stop_time());
  return 4 * flush_time > 5 * stopped_time
             ? context_.get_record().flush_sample
             : update_flush_sample(context_, initial_dirty_counts_, flushed_counts_, flush_time);
}

Future<> CutAttempt::commit(SavedCut cut) {
  if (get_remaining_time() <= 0s) {
    co_return make_error(ErrorCode::kTimeout, "the deadline has passed");
  }
  if (is_preempted_) {
    co_return make_error(ErrorCode::kConflict, "the cut was preempted");
  }
  begin_phase("committing");
  has_begun_commit_ = true;
  count_probe<"control.commit_begun">();
  RecordWriter::Mutation complete_cut = [cut = std::move(cut), sample = measure_flush()](ClusterRecord& record) {
    record.flush_sample = sample;
    return commit_cut(record, cut);
  };
  co_await context_.broadcaster.commit_and_publish(std::move(complete_cut));
  co_return Ok{};
}

}  // namespace floe
