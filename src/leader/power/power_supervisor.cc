#include "leader/power/power_supervisor.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/timing.h"
#include "power/power_summary.h"

namespace floe {
namespace {

/// A freeze is requested again when its deadline has moved forward by more than this.
constexpr Duration kAlarmTolerance = 1s;
constexpr Duration kCheckpointRetryDelay = 5s;

/// Whether the process that needed the freeze has ended, every needed node answers, and none is about to lose power.
bool is_restart_complete(const LeaderContext& context, const wire::PowerSummaryT& summary) {
  const auto is_exiting = [&](NodeId node) {
    return context.monitor.get_report(node).process_id == context.get_record().exiting_process_id;
  };
  const auto is_answering = [&](NodeId node) { return context.monitor.is_answering(node); };
  return std::ranges::none_of(list_participants(context.get_record()), is_exiting) &&
         std::ranges::all_of(context.get_record().homes, is_answering) &&
         context.halt_gate.list_unconfirmed_nodes().empty() && summary.halting_nodes.empty() &&
         find_outage(summary, true) == nullptr &&
         std::ranges::all_of(summary.ups, [](const auto& ups) { return ups->is_silent || ups->is_recovered; });
}

}  // namespace

wire::PowerSummaryT summarize_power(const LeaderContext& context) {
  wire::PowerSummaryT summary;
  summary.is_power_freeze = context.get_record().is_power_freeze;
  for (const NodeId node : list_attached_nodes(context.get_record())) {
    if (const auto& report = context.monitor.get_report(node).power; report && context.monitor.is_reachable(node)) {
      add_power_report(summary, node, *report);
    }
  }
  summary.is_restart_freeze =
      context.get_record().mode == wire::Mode::kFrozen && context.get_record().exiting_process_id != 0;
  summary.is_restart_complete = summary.is_restart_freeze && is_restart_complete(context, summary);
  return summary;
}

Duration get_cluster_deadline(const LeaderContext& context) {
  return get_power_deadline(summarize_power(context), context.options.deadline, context.get_record().is_alarmed);
}

Future<> set_power_freeze(RecordWriter& writer, bool is_power_freeze) {
  return writer.update([is_power_freeze](ClusterRecord& record) -> Result<> {
    record.is_power_freeze = is_power_freeze;
    return Ok{};
  });
}

Future<> set_ignoring_silent_outages(RecordWriter& writer, bool is_ignoring) {
  return writer.update([is_ignoring](ClusterRecord& record) -> Result<> {
    record.ignores_silent_outages = is_ignoring;
    return Ok{};
  });
}

PowerSupervisor::PowerSupervisor(const LeaderContext& context, Operations operations)
    : context_(context), operations_(std::move(operations)), messenger_(context.router, kAnyGeneration) {
  messenger_.receive<wire::PowerAlarmT>(
      [this](NodeId /*sender*/, const auto& alarm) { handle_outage(alarm.remaining_seconds); });
}

Future<> PowerSupervisor::run() {
  while (true) {
    co_await context_.monitor.wait_for_reports();
    const wire::PowerSummaryT summary = summarize_power(context_);
    const ClusterRecord& record = context_.get_record();
    // A node that does not answer may be the one that remembers the silent outage.
    const bool has_outage_ended = find_outage(summary, true) == nullptr &&
                                  context_.monitor.select_unreachable(list_attached_nodes(record)).empty();
    if (record.ignores_silent_outages && (has_outage_ended || find_outage(summary, false) != nullptr)) {
      run_in_background("recording the end of a silent outage", set_ignoring_silent_outages(context_.writer, false));
    }
    const bool includes_silent = !context_.get_record().ignores_silent_outages && thaw_permit_.use_count() == 1;
    // The mark must not outlast an operator's thaw, since a restore takes it for an outage that may continue.
    const bool is_thawed = context_.get_record().mode == wire::Mode::kRunning && !context_.get_record().is_alarmed &&
                           !operations_.is_freezing();
    if (const wire::UpsReportT* outage = find_outage(summary, includes_silent)) {
      handle_outage(outage->remaining_seconds);
    } else if (!is_ending_freeze_ &&
               (summary.is_power_freeze ? is_thawed || describe_thaw_obstacle(summary).empty()
                                        : summary.is_restart_complete && !operations_.is_restoring()) &&
               context_.clock.now() - last_outage_time_ > 2 * kAnswerTimeout) {  // The reports postdate every alarm.
      is_ending_freeze_ = true;
      Future<> thaw = summary.is_power_freeze ? end_freeze() : operations_.thaw(ThawCause::kNodeRestarted);
      thaw.then(guard([this](const Result<>& result) {
        is_ending_freeze_ = false;
        if (!result && !result.has_error(ErrorCode::kUnavailable)) {
          spdlog::warn("the automatic thaw failed: {}", result.error().message);
        }
      }));
    }
    watch_protection(summary);
    record_histories(summary);
  }
}

Result<std::shared_ptr<void>> PowerSupervisor::permit_operator_thaw() {
  const wire::PowerSummaryT summary = summarize_power(context_);
  if (const wire::UpsReportT* outage = find_outage(summary, false)) {
    return make_error(ErrorCode::kConflict, "the cluster stays frozen, because {}", describe_outage(*outage));
  }
  return thaw_permit_;
}

void PowerSupervisor::handle_outage(double remaining_seconds) {
  const TimePoint now = context_.clock.now();
  const Duration timeout = from_seconds(std::max(to_seconds(kMinPowerDeadline), remaining_seconds));
  last_outage_time_ = now;
  if (context_.get_record().mode == wire::Mode::kRunning &&
      (!freeze_deadline_ || now + timeout + kAlarmTolerance < *freeze_deadline_)) {
    run_in_background("the freeze for an outage", freeze(timeout));
  }
}

Future<> PowerSupervisor::freeze(Duration timeout) {
  const TimePoint deadline = context_.clock.now() + timeout;
  freeze_deadline_ = deadline;
  // The mark is queued ahead of the cut's own changes to the record, and behind any removal that is in flight.
  if (!operations_.is_freezing()) {
    if (!context_.get_record().is_power_freeze || is_ending_freeze_) {
      spdlog::warn("a UPS is on battery: freezing within {:.1f} s", to_seconds(timeout));
      count_probe<"power.freeze">();
    }
    run_in_background("recording the cause of the freeze", set_power_freeze(context_.writer, true));
  }
  const wire::CutRequestT request{
      .kind = wire::CutKind::kFreeze, .deadline_seconds = to_seconds(timeout), .is_alarm = true};
  co_await operations_.save_cut(request).as_result();
  if (freeze_deadline_ == deadline) {
    freeze_deadline_.reset();
  }
  co_return Ok{};
}

Future<> PowerSupervisor::end_freeze() {
  // An operator's freeze that has just begun is about to clear the mark.
  const TimePoint outage_time = last_outage_time_;
  uint64_t version = 0;
  while (version != context_.get_record().version) {
    version = context_.get_record().version;
    co_await context_.writer.wait_for_queued_updates();
  }
  const ClusterRecord& record = context_.get_record();
  const bool is_frozen = record.mode == wire::Mode::kFrozen;
  if (operations_.is_restoring() || !record.is_power_freeze || outage_time != last_outage_time_) {
    co_return Ok{};
  }
  if (!is_frozen && !record.is_alarmed && !operations_.is_freezing()) {
    co_await set_power_freeze(context_.writer, false);
    co_return Ok{};
  }
  // A machine that halted has lost its memory, so its return leads to a restore, and so does its timeout.
  if (!is_frozen || context_.halt_gate.can_omit_unconfirmed_nodes(context_.options.node_timeout)) {
    spdlog::info("the mains is back: thawing");
    count_probe<"power.thaw">();
    co_await operations_.thaw(ThawCause::kMainsReturned);
  }
  co_return Ok{};
}

// A server may be silent because an outage has reached its switch.
void PowerSupervisor::watch_protection(const wire::PowerSummaryT& summary) {
  bool has_any_fallen_silent = false;
  for (const auto& ups : summary.ups) {
    const std::pair key(ups->url, ups->server);
    // One that this leader has never heard may have died with the previous leader.
    if (!ups->is_silent || summary.unsaved_seconds > 0 || is_silent_by_server_.contains(key)) {
      has_any_fallen_silent |= !std::exchange(is_silent_by_server_[key], ups->is_silent) && ups->is_silent;
    }
  }
  if (has_any_fallen_silent) {
    spdlog::warn("the cluster is unprotected: {}", describe_missing_protection(summary));
    if (context_.options.checkpoint_interval > 0s) {
      run_in_background("the checkpoint for a silent UPS", save_checkpoint());
    }
  }
}

// What has silenced the server may also have killed a node, which must first be dropped.
Future<> PowerSupervisor::save_checkpoint() {
  const uint64_t number = ++silence_count_;
  do {
    const wire::CutRequestT request{.kind = wire::CutKind::kCheckpoint, .cause = wire::CutCause::kPower};
    const auto reply = co_await operations_.save_cut(request).as_result();
    if (reply && reply->outcome == wire::CutOutcome::kCompleted) {
      break;
    }
    co_await sleep_for(context_.clock, kCheckpointRetryDelay);
  } while (number == silence_count_ &&
           std::ranges::any_of(summarize_power(context_).ups, &wire::UpsReportT::is_silent));
  co_return Ok{};
}

void PowerSupervisor::record_histories(const wire::PowerSummaryT& summary) {
  std::map<std::string, wire::UpsHistoryT> histories;
  for (const auto& ups : summary.ups) {
    if (ups->drained_fraction > 0 || ups->has_forced_shutdown_expired) {
      wire::UpsHistoryT& history = histories[ups->url];
      history.url = ups->url;
      history.drained_fraction = std::max(history.drained_fraction, ups->drained_fraction);
      history.has_forced_shutdown_expired |= ups->has_forced_shutdown_expired;
    }
  }
  const auto is_equal = [](const auto& entry, const auto& recorded) { return entry.second == *recorded; };
  if (summary.ups.empty() || std::ranges::equal(histories, context_.get_record().ups_histories, is_equal) ||
      std::exchange(is_recording_histories_, true)) {
    return;
  }
  RecordWriter::Mutation replace_histories = [histories = std::move(histories)](ClusterRecord& record) -> Result<> {
    record.ups_histories.clear();
    for (const auto& [url, history] : histories) {
      record.ups_histories.push_back(std::make_unique<wire::UpsHistoryT>(history));
    }
    return Ok{};
  };
  context_.broadcaster.commit_and_publish(std::move(replace_histories)).then(guard([this](const Result<>& /*result*/) {
    is_recording_histories_ = false;
  }));
}

}  // namespace floe
