#include "leader/cuts/discard_timer.h"

#include "control/job_locations.h"
#include "control/timing.h"
#include "leader/capacity/capacity.h"
#include "leader/cuts/alarm_record.h"
#include "leader/membership/drop_policy.h"
#include "leader/power/power_supervisor.h"

namespace floe {
namespace {

/// For each page of the node that owns the most: the check of the rolled-back cuts, and the rebuild of the directory.
constexpr Duration kDropTimePerPage = 4us;
/// A drop commits three times, and a leader that is starting once more. Its broadcasts take about as long again.
constexpr int kDropCommitCount = 8;
/// The drop's reads and the flush may each wait for the silent node's disk until a timeout.
constexpr Duration kSilentDiskDelay = 2 * kAnswerTimeout;

Duration predict_drop_time(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  uint64_t page_count = 0;
  for (const NodeId node : list_participants(record)) {
    page_count = std::max(page_count, context.monitor.get_report(node).owned_count);
  }
  return kSilentDiskDelay + 2 * get_heartbeat_period(record.members.size()) +
         kDropCommitCount * context.broadcaster.get_commit_time() + static_cast<int64_t>(page_count) * kDropTimePerPage;
}

bool has_mains_returned(const LeaderContext& context) {
  const wire::PowerSummaryT summary = summarize_power(context);
  return summary.is_power_freeze && !summary.ups.empty() && std::ranges::all_of(summary.ups, [](const auto& ups) {
           return !ups->status.empty() && !ups->is_silent && !ups->is_on_battery;
         });
}

bool do_other_groups_run_jobs(const ClusterRecord& record, const std::vector<NodeId>& nodes) {
  const std::vector<std::string> changed_groups = list_changed_groups(record, nodes);
  return std::ranges::any_of(record.job_locations, [&](const auto& location) {
    return !location->hosts.empty() && std::ranges::count(changed_groups, location->group) == 0;
  });
}

}  // namespace

DiscardTimer::DiscardTimer(const LeaderContext& context) : context_(context) { watch_reports().detach(); }

Future<> DiscardTimer::watch_reports() {
  while (true) {
    co_await context_.monitor.wait_for_reports();
    alarm_time_ = context_.monitor.is_alarmed() ? std::min(alarm_time_, context_.clock.now()) : TimePoint::max();
    if (step_time_ == 0s || context_.monitor.select_unreachable(list_participants(context_.get_record())).empty()) {
      step_time_ = std::max(predict_boundary_wait(context_), step_time_ - step_time_ / 256);
      flush_time_ = std::max(predict_flush_time(context_), flush_time_ - flush_time_ / 256);
    }
  }
}

bool DiscardTimer::is_discard_due(const std::vector<NodeId>& nodes) const {
  const TimePoint now = context_.clock.now();
  const std::optional<TimePoint> deadline = find_alarm_deadline(context_.get_record());
  if (!deadline || now < alarm_time_ || now - alarm_time_ < *deadline - now || has_mains_returned(context_)) {
    return false;
  }
  Duration freeze_time = predict_present_flush_time(context_);
  const ClusterRecord& record = context_.get_record();
  const bool are_jobs_stalled =
      predict_boundary_wait(context_) > step_time_ / 2 * 3 + 1s ||
      (subtract_nodes(nodes, list_lost_nodes(context_)).empty() && subtract_nodes(nodes, record.homes) != nodes);
  if (are_jobs_stalled && do_other_groups_run_jobs(record, nodes)) {
    // The freeze keeps a fifth of its time as a margin.
    freeze_time = (std::max(freeze_time, flush_time_) + step_time_) / 4 * 5;
  }
  // The drop also waits for the killed tasks to exit, which nothing predicts.
  const Duration margin = std::max<Duration>(*deadline - alarm_time_, 0s) / 10;
  return *deadline - now <= predict_drop_time(context_) + freeze_time + margin;
}

}  // namespace floe
