#include "jobs/host/progress_reporter.h"

#include <algorithm>

#include "jobs/steps/progress_table.h"
#include "jobs/steps/step_window.h"
#include "jobs/steps/yield_schedule.h"

namespace floe {
namespace {

/// The report interval of a job whose home sees every barrier, and needs the reports only for their times.
constexpr Duration kTimesReportInterval = 250ms;
/// A task that has waited for less is likely to compute again before its report arrives.
constexpr Duration kMinBlockedTime = 100ms;

}  // namespace

void ProgressReporter::set_conditions(const Conditions& conditions) {
  if (conditions.yield_sequence != conditions_.yield_sequence) {
    estimator_.record_resumption(clock_.now());
    is_yield_recorded_ = false;
    if (conditions_.yield_sequence == 0) {  // A deferral continues the request.
      yield_request_time_ = clock_.now();
    }
    yield_timer_.start(YieldSchedule::kFirstWindow, [this] {
      if (conditions_.yield_sequence != 0 && !is_yield_recorded_ && !are_tasks_idle(build_report())) {
        estimator_.record_failed_yield();
      }
    });
  }
  conditions_ = conditions;
}

void ProgressReporter::record_release() {
  estimator_.record_step_start(clock_.now());
  timed_step_index_ = load_min_step_index();
  if (!poll_sample_timer_.is_pending()) {
    sample_poll_time();
  }
}

TimePoint ProgressReporter::load_poll_time() const {
  TimePoint poll_time = clock_.now();
  for (const uint32_t task_index : segment_.get_layout().local_tasks) {
    const wire::TaskState state = segment_.load_position(task_index).state();
    if (state == wire::TaskState::kRunning || state == wire::TaskState::kJoining) {
      poll_time = std::min(poll_time, segment_.get_slot(task_index).yield_poll_time.load());
    }
  }
  return poll_time;
}

void ProgressReporter::sample_poll_time() {
  poll_sample_timer_.start(BoundaryEstimator::kPollSampleInterval, [this] {
    estimator_.record_poll_time(clock_.now(), load_poll_time());
    sample_poll_time();
    if (conditions_.yield_sequence != 0) {
      report_if_due();  // A task that enters a direct collective or an exchange does not notify the node.
    }
  });
}

void ProgressReporter::repeat_report() {
  last_report_ = {};
  interval_timer_.cancel();
  report_if_due();
}

uint64_t ProgressReporter::load_min_step_index() const {
  uint64_t step_index = UINT64_MAX;
  for (const uint32_t task_index : segment_.get_layout().local_tasks) {
    if (const wire::TaskPosition position = segment_.load_position(task_index);
        position.state() != wire::TaskState::kDone) {
      step_index = std::min(step_index, position.step_index());
    }
  }
  return step_index;
}

// Steps that end while the segment is not watched count as one, which overestimates them by at most one interval.
void ProgressReporter::time_steps(uint64_t min_step_index) {
  if (timed_step_index_ && timed_step_index_ != min_step_index) {
    estimator_.record_step_end(clock_.now(), min_step_index == UINT64_MAX ? *timed_step_index_ : min_step_index - 1);
    timed_step_index_.reset();
  }
  if (!timed_step_index_ && min_step_index < segment_.load_blocked_step()) {
    estimator_.record_step_start(clock_.now());
    timed_step_index_ = min_step_index;
  }
}

void ProgressReporter::report_if_due() {
  const bool must_yield = conditions_.yield_sequence != 0;
  const bool is_watched = conditions_.is_stopping || must_yield || !interval_timer_.is_pending();
  // A store would take the cache line from every task that polls the header.
  if (segment_.get_header().is_watched != is_watched) {
    segment_.get_header().is_watched = is_watched;
  }
  const uint64_t min_step_index = load_min_step_index();
  time_steps(min_step_index);
  // A cut that cannot wait for the last step needs to know that all tasks have reached it.
  const uint64_t step_limit = segment_.get_header().step_limit;
  const uint64_t awaited_step_index = conditions_.is_stopping ? std::max<uint64_t>(step_limit, 1) - 1 : step_limit;
  const bool is_awaited = (conditions_.is_stopping && conditions_.limit_sequence != last_report_.limit_sequence) ||
                          (min_step_index != reported_step_index_ && min_step_index >= awaited_step_index);
  if (is_sending_ || (!is_awaited && !must_yield && interval_timer_.is_pending())) {
    return;
  }
  wire::ProgressReportT report = build_report();
  const bool has_yielded = must_yield && are_tasks_idle(report);
  if (report == last_report_ || (!is_awaited && !has_yielded && interval_timer_.is_pending())) {
    return;
  }
  const auto is_yielded = [](const auto& task) { return task.position().state() == wire::TaskState::kYielded; };
  if (has_yielded && !is_yield_recorded_ && std::ranges::any_of(report.tasks, is_yielded)) {
    estimator_.record_yield(clock_.now(), yield_request_time_, min_step_index);
    is_yield_recorded_ = true;
  }
  reported_step_index_ = min_step_index;
  send_report(std::move(report)).detach();
}

wire::ProgressReportT ProgressReporter::build_report() const {
  wire::ProgressReportT report{.round = conditions_.round,
                               .limit_sequence = conditions_.is_stopping ? conditions_.limit_sequence : 0,
                               .yield_sequence = conditions_.yield_sequence};
  const uint64_t completed_count = segment_.get_header().completed_count;
  for (const uint32_t task_index : segment_.get_layout().local_tasks) {
    // The count is loaded first, so a task that is reported as yielded stays so under the present request.
    const uint64_t wait_count = conditions_.yield_sequence != 0 ? segment_.get_slot(task_index).wait_count.load() : 0;
    wire::TaskPosition position = segment_.load_position(task_index);
    if (position.state() == wire::TaskState::kDone) {
      continue;
    }
    if (position.state() == wire::TaskState::kYielded &&
        segment_.is_yield_deferred(position.step_index(), wait_count)) {
      position = with_state(position, wire::TaskState::kRunning);
    }
    std::optional<uint32_t> awaited_task;
    if (links_ != nullptr) {
      awaited_task = segment_.find_awaited_neighbor(links_->get_neighbors(task_index), position.step_index());
      if (const auto signature = segment_.find_collective(task_index, completed_count);
          signature && (report.collective_task < 0 || signature->step_index() < report.signature.step_index())) {
        report.collective_task = static_cast<int32_t>(task_index);
        report.signature = *signature;
      }
    }
    int32_t awaited_index = awaited_task ? static_cast<int32_t>(*awaited_task) : -1;
    if (const TimePoint wait_start_time = segment_.get_slot(task_index).wait_start_time;
        conditions_.yield_sequence != 0 && segment_.load_position(task_index).state() == wire::TaskState::kRunning &&
        position.state() == wire::TaskState::kRunning && wait_start_time != TimePoint() &&
        clock_.now() - wait_start_time >= kMinBlockedTime) {
      awaited_index = kAwaitsPeersOfCall;
    }
    report.tasks.emplace_back(position, awaited_index, wait_count);
  }
  report.completed_count = segment_.get_header().completed_count;
  if (report.completed_count != completed_count) {
    report.collective_task = -1;
  }
  return report;
}

bool ProgressReporter::are_tasks_idle(const wire::ProgressReportT& report) const {
  return std::ranges::all_of(report.tasks, [this](const wire::ReportedTask& task) {
    const wire::TaskPosition& position = task.position();
    return position.state() == wire::TaskState::kYielded ||
           (position.state() == wire::TaskState::kWaiting &&
            (task.awaited_task() >= 0 || position.step_index() >= segment_.load_blocked_step()));
  });
}

Future<> ProgressReporter::send_report(wire::ProgressReportT report) {
  last_report_ = report;
  report.stop_estimate = estimator_.export_estimate();
  update_busy_time();
  for (const wire::ReportedTask& task : report.tasks) {
    const TaskSegment::Slot& slot = segment_.get_slot(task.position().task_index());
    report.times.emplace_back(slot.step_count, slot.compute_nanoseconds, slot.cpu_nanoseconds,
                              segment_.get_header().busy_nanoseconds);
  }
  is_sending_ = true;
  interval_timer_.start(has_step_limit() ? StepWindow::get_report_interval(host_count_) : kTimesReportInterval,
                        [this] { report_if_due(); });
  co_await send_report_(std::move(report));
  is_sending_ = false;
  post(guard([this] { report_if_due(); }));
  co_return Ok{};
}

}  // namespace floe
