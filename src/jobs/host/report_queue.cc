#include "jobs/host/report_queue.h"

#include "base/hash.h"
#include "base/probe.h"
#include "jobs/retry.h"

namespace floe {
namespace {

/// Reports use the control lane, because a barrier waits for them, so they are small.
constexpr size_t kTargetReportSize = size_t{64} << 10;
constexpr size_t kTargetQueuedSize = size_t{1} << 20;
constexpr size_t kEventOverhead = 64;

bool is_output(wire::TaskEventKind kind) {
  return kind == wire::TaskEventKind::kStdout || kind == wire::TaskEventKind::kStderr;
}

size_t get_charged_size(const wire::TaskEventT& event) { return event.text.size() + kEventOverhead; }

}  // namespace

void ReportQueue::set_home(NodeId home) {
  if (std::exchange(home_, home) != home && report_) {
    count_probe<"jobs.report_redirected">();
    send_report();
  }
}

void ReportQueue::push_event(uint32_t task_index, wire::TaskEventKind kind, std::string_view text,
                             uint64_t step_index) {
  wire::TaskEventT* last = events_.empty() ? nullptr : &events_.back().event;
  if (last != nullptr && is_output(kind) && last->kind == kind && last->task_index == task_index &&
      last->step_index == step_index && last->text.size() < kTargetReportSize) {
    last->text += text;
    queued_size_ += text.size();
  } else {
    events_.push_back({next_serial_++,
                       {.task_index = task_index, .kind = kind, .text = std::string(text), .step_index = step_index}});
    queued_size_ += get_charged_size(events_.back().event);
  }
  start_next_report();
}

void ReportQueue::push_new_event(uint32_t task_index, wire::TaskEventKind kind, std::string_view text) {
  if (event_hashes_.insert(hash_bytes(text) + static_cast<uint64_t>(kind)).second) {
    push_event(task_index, kind, text);
  }
}

Future<> ReportQueue::wait_for_capacity() { return queued_size_ < kTargetQueuedSize ? Future<>(Ok{}) : flush_events(); }

void ReportQueue::start_next_report() {
  if (report_ || events_.empty()) {
    return;
  }
  report_.emplace();
  report_->job_id = job_id_;
  report_->sequence = events_.front().serial;
  size_t report_size = 0;
  for (; !events_.empty() && report_size < kTargetReportSize; events_.pop_front()) {
    report_size += get_charged_size(events_.front().event);
    report_->events.push_back(std::make_unique<wire::TaskEventT>(std::move(events_.front().event)));
  }
  queued_size_ -= report_size;
  send_report();
}

void ReportQueue::send_report() {
  retry_timer_.cancel();
  messenger_.call(home_, *report_, kForever).then(guard([this, attempt = ++attempt_count_](Result<> result) {
    if (attempt != attempt_count_) {
      return;
    }
    if (!result) {
      retry_timer_.start(kJobRetryDelay, [this] { send_report(); });
      return;
    }
    report_.reset();
    start_next_report();
    acknowledged_.notify_all();
  }));
}

uint64_t ReportQueue::get_first_unacknowledged() const { return report_ ? report_->sequence : next_serial_; }

Future<> ReportQueue::flush_events() {
  const uint64_t end_serial = next_serial_;
  while (get_first_unacknowledged() < end_serial) {
    co_await acknowledged_.wait();
  }
  co_return Ok{};
}

}  // namespace floe
