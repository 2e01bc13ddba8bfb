#include "node/battery_agent.h"

#include <spdlog/spdlog.h>

#include "base/pages.h"
#include "base/probe.h"
#include "control/dirty_credit.h"
#include "power/battery_policy.h"
#include "power/power_summary.h"

namespace floe {
namespace {

constexpr Duration kPollPeriod = 500ms;
constexpr Duration kDetachRetryDelay = 10s;
/// A detach is overdue once it has taken this much more than twice the predicted time.
constexpr Duration kOverdueMargin = 5s;
constexpr Duration kMaxJoinWait = 5s;
constexpr Duration kJoinPollPeriod = 50ms;
/// For the recording of the receiver's change, and for the report that shows the leader a node without pages.
constexpr Duration kPageReturnMargin = 2s;

}  // namespace

BatteryAgent::BatteryAgent(Clock& clock, PowerSupply& power, const NodeOptions& options, Replica& replica,
                           AdminService& admin, Callback on_suspend_change)
    : clock_(clock),
      power_(power),
      options_(options),
      replica_(replica),
      admin_(admin),
      on_suspend_change_(std::move(on_suspend_change)) {}

Future<> BatteryAgent::run() {
  power_.set_suspend_handler([this, lifetime = get_lifetime()](bool is_suspending) -> Future<> {
    return lifetime.expired() ? Ok{} : handle_suspend(is_suspending);
  });
  TimePoint retry_time;
  WeakChargerDetector weak_charger;
  while (true) {
    // A battery that has become unreadable keeps its last state.
    const Result<BatteryReading> reading = co_await power_.read_battery().as_result();
    if (reading) {
      battery_ = *reading;
      battery_.is_discharging |= battery_.charge && weak_charger.record_charge(*battery_.charge);
    }
    const bool is_low = must_leave(battery_, detach_time_);
    if (replica_.has_detached()) {
      if (!is_suspending_ && (has_left_for_battery_ ? can_rejoin(battery_) : has_left_for_suspend_ && !is_low)) {
        spdlog::info("the machine has power again: rejoining");
        co_return Ok{};
      }
    } else if (!is_low) {
      forget_failed_detach().detach();
    } else if (is_attached() && clock_.now() >= retry_time) {
      spdlog::warn("the battery is low: detaching");
      has_left_for_battery_ = true;
      retry_time = clock_.now() + kDetachRetryDelay;
      co_await leave_for_battery(std::clamp(battery_.runtime.value_or(kForever) / 2, kMinPowerDeadline,
                                            std::max(options_.deadline, kMinPowerDeadline)));
    }
    co_await sleep_for(clock_, kPollPeriod);
  }
}

Duration BatteryAgent::get_deadline() const {
  const Duration runtime = battery_.runtime ? from_seconds(drain_share_ * to_seconds(*battery_.runtime)) : kForever;
  return std::min(std::max(runtime, kMinPowerDeadline), power_.get_suspend_delay());
}

void BatteryAgent::handle_report(wire::NodeReportT& report) {
  if (report.drain_rate > 0) {
    const auto held_bytes = static_cast<double>(report.dirty_count * kPageSize + report.disk_used_bytes);
    drain_share_ = shared_drain_rate_ > 0 ? std::min(shared_drain_rate_ / report.drain_rate, 1.0) : 1;
    transfer_time_ = from_seconds(kPredictionMargin * held_bytes / (drain_share_ * report.drain_rate));
    detach_time_ = transfer_time_ + from_seconds(report.boundary_delay_seconds);
  }
  task_count_ = report.task_count;
  report.power->battery_charge = battery_.charge.value_or(-1);
}

bool BatteryAgent::is_attached() const {
  return replica_.find_own_member() != nullptr && !replica_.has_detached() &&
         replica_.get_record().mode != wire::Mode::kRestoring;
}

bool BatteryAgent::is_leaving() const {
  return is_attached() && replica_.find_own_member()->state == wire::MemberState::kLeaving;
}

Future<> BatteryAgent::handle_suspend(bool is_suspending) {
  is_suspending_ = is_suspending;
  ++announcement_count_;
  if (!is_suspending) {
    is_suspend_imminent_ = false;
    on_suspend_change_();
    forget_failed_detach().detach();
    return Ok{};
  }
  // A node that has not joined may be far from its cluster, so it delays the suspend only briefly.
  const Duration timeout = is_attached() ? kForever : kMaxJoinWait;
  return with_timeout(clock_, leave_for_suspend(), timeout);
}

Future<> BatteryAgent::leave_for_suspend() {
  while (is_suspending_ && !is_attached() && !replica_.has_detached()) {
    co_await sleep_for(clock_, kJoinPollPeriod);
  }
  if (is_suspending_ && is_attached()) {
    spdlog::info("the machine is about to suspend or shut down: detaching");
    has_left_for_suspend_ = true;
    Future<> watch = watch_suspend_deadline(clock_.now() + std::min(power_.get_suspend_delay(), 2 * options_.deadline));
    const bool has_left = co_await leave(std::min(options_.deadline, power_.get_suspend_delay()));
    if (!has_left) {
      co_await save_checkpoint();
    }
    co_await std::move(watch);
  }
  co_return Ok{};
}

Future<> BatteryAgent::watch_suspend_deadline(TimePoint deadline) {
  const uint64_t announcement_count = announcement_count_;
  const Duration max_return_time = (deadline - clock_.now()) / 2;
  while (announcement_count == announcement_count_ && is_attached() && task_count_ > 0 && clock_.now() < deadline) {
    if (deadline - clock_.now() <= std::min(max_return_time, transfer_time_ + kPageReturnMargin) &&
        !std::exchange(is_suspend_imminent_, true)) {
      spdlog::warn("the tasks cannot move before the suspend, so the node stops their writes and returns their pages");
      on_suspend_change_();
    }
    co_await sleep_for(clock_, kJoinPollPeriod);
  }
  co_return Ok{};
}

// A withdrawn detach would let the writers dirty the flushed pages again. So a second request, which only extends the
// deadline, keeps the node leaving until `run` has repeated the first.
Future<> BatteryAgent::leave_for_battery(Duration timeout) {
  Timer extension_timer(clock_);
  extension_timer.start(timeout / 2, [this, timeout] {
    if (is_leaving()) {
      const wire::DetachRequestT request{.nodes = {options_.id},
                                         .deadline_seconds = to_seconds(timeout / 2 + 2 * kDetachRetryDelay),
                                         .is_admission_only = true,
                                         .may_rejoin = true};
      admin_.detach(request).detach();
    }
  });
  const bool has_left = co_await leave(timeout);
  if (!has_left) {
    save_checkpoint().detach();
  }
  co_return Ok{};
}

Future<bool> BatteryAgent::leave(Duration timeout) {
  const wire::DetachRequestT request{
      .nodes = {options_.id}, .deadline_seconds = to_seconds(timeout), .may_rejoin = true};
  sleep_for(clock_, std::min(2 * detach_time_ + kOverdueMargin, timeout / 2)).then(guard([this](auto /*result*/) {
    if (is_leaving()) {
      spdlog::warn("the detach is overdue, so the node starts a checkpoint");
      count_probe<"power.detach_overdue">();
      save_checkpoint().detach();
    }
  }));
  const Result<wire::DetachReplyT> reply = co_await admin_.detach(request).as_result();
  const bool has_result = reply && reply->nodes.size() == 1;
  if (replica_.has_detached() || (has_result && reply->nodes.front()->is_detached)) {
    co_return true;
  }
  spdlog::error("the node could not detach, so it starts a checkpoint: {}", has_result ? reply->nodes.front()->reason
                                                                            : reply    ? "the reply is malformed"
                                                                                       : reply.error().message);
  co_return false;
}

// A node that was leaving may have been dropped while it was silent, which its own record does not show yet.
Future<> BatteryAgent::forget_failed_detach() {
  const bool has_cause_ended =
      (has_left_for_battery_ && can_rejoin(battery_)) || (has_left_for_suspend_ && !is_suspending_);
  if (!has_cause_ended || std::exchange(is_refreshing_record_, true)) {
    co_return Ok{};
  }
  co_await replica_.refresh();
  is_refreshing_record_ = false;
  if (is_attached() && replica_.find_own_member()->state == wire::MemberState::kActive) {
    has_left_for_battery_ = has_left_for_battery_ && !can_rejoin(battery_);
    has_left_for_suspend_ = has_left_for_suspend_ && is_suspending_;
  }
  co_return Ok{};
}

Future<> BatteryAgent::save_checkpoint() {
  if (!std::exchange(is_checkpointing_, true)) {
    const wire::CutRequestT request{.kind = wire::CutKind::kCheckpoint, .cause = wire::CutCause::kPower};
    co_await admin_.save_cut(request).as_result();
    is_checkpointing_ = false;
  }
  co_return Ok{};
}

}  // namespace floe
