#include "jobs/home/standby_link.h"

#include "base/probe.h"
#include "jobs/retry.h"

namespace floe {
namespace {

constexpr Duration kCopyTimeout = 2s;
constexpr Duration kCopyTimeoutPerByte = 1us;
/// A copy with more output would delay the control lane.
constexpr uint64_t kMaxControlLaneOutputSize = uint64_t{256} << 10;
constexpr Duration kAppointmentRetryDelay = 1s;

}  // namespace

void StandbyLink::handle_job_change() {
  if (is_maintaining_) {
    changed_.notify_all();
  } else if (hooks_.select_host() != NodeId::kNone) {
    maintain_standby().detach();
  }
}

NodeId StandbyLink::get_recordable_host() {
  return state_ == State::kCurrent && hooks_.can_take_over(host_) ? host_ : NodeId::kNone;
}

void StandbyLink::handle_output_truncation(uint64_t offset) {
  output_limit_ = std::min(output_limit_, offset);
  is_output_truncated_ = true;
  request_copy();
}

void StandbyLink::run_effect(Callback effect) {
  if (is_active()) {
    effects_.push_back({request_copy(), std::move(effect)});
  } else {
    effect();
  }
}

Future<> StandbyLink::wait_for_effect() {
  Promise<> promise;
  Future<> future = promise.get_future();
  run_effect([promise = std::move(promise)]() mutable { promise.set(Ok{}); });
  return future;
}

Future<bool> StandbyLink::wait_for_copy() {
  const uint64_t sequence = request_copy();
  while (state_ == State::kCurrent && stored_sequence_ < sequence) {
    co_await changed_.wait();
  }
  co_return state_ == State::kCurrent;
}

uint64_t StandbyLink::request_copy() {
  requested_sequence_ = sent_sequence_ + 1;
  changed_.notify_all();
  return requested_sequence_;
}

void StandbyLink::run_effects(uint64_t max_sequence) {
  for (; !effects_.empty() && effects_.front().sequence <= max_sequence; effects_.pop_front()) {
    effects_.front().run();
  }
}

Future<> StandbyLink::maintain_standby() {
  is_maintaining_ = true;
  while ((host_ = hooks_.select_host()) != NodeId::kNone) {
    // The job must not wait for a copy to a silent host.
    Result<> result = co_await ping_hosts(*this, messenger_, std::vector(1, host_), kCopyTimeout).as_result();
    if (result && hooks_.select_host() == host_) {
      state_ = State::kSendingFirstCopy;
      output_limit_ = hooks_.get_output_end();
      result = co_await send_copies().as_result();
      const bool may_be_recorded = std::exchange(state_, State::kRemoving) == State::kCurrent;
      changed_.notify_all();
      if (may_be_recorded) {
        count_probe<"jobs.standby_removed">();
        co_await hooks_.record_location();
      }
      run_effects(UINT64_MAX);
      state_ = State::kInactive;
      hooks_.on_change();
    }
    if (!result) {
      co_await sleep_for(clock_, kAppointmentRetryDelay);
    }
  }
  is_maintaining_ = false;
  co_return Ok{};
}

Future<> StandbyLink::send_copies() {
  request_copy();
  while (true) {
    co_await sleep_for(clock_, 0s);  // The job is consistent only between two events.
    if (!hooks_.can_take_over(host_)) {
      co_return Ok{};
    }
    if (requested_sequence_ == sent_sequence_) {
      co_await changed_.wait();
      continue;
    }
    const uint64_t start_offset =
        !std::exchange(is_output_truncated_, false) && state_ == State::kCurrent ? output_limit_ : 0;
    const uint64_t end_offset = hooks_.get_output_end();
    wire::StoreJobCopyRequestT request = hooks_.copy_job(start_offset);
    request.sequence = ++sent_sequence_;
    const uint64_t output_size = end_offset - request.job->record->output->dropped_byte_count;
    co_await messenger_.call(host_, request, kCopyTimeout + kCopyTimeoutPerByte * static_cast<int64_t>(output_size),
                             output_size > kMaxControlLaneOutputSize ? Lane::kBulk : Lane::kControl);
    stored_sequence_ = request.sequence;
    if (std::exchange(state_, State::kCurrent) == State::kSendingFirstCopy) {
      hooks_.record_location().detach();
    }
    run_effects(stored_sequence_);
    changed_.notify_all();
    if (!is_output_truncated_ && std::exchange(output_limit_, end_offset) != end_offset) {
      hooks_.on_change();
    }
  }
}

}  // namespace floe
