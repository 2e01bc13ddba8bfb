#include "sim/boundary_oracle.h"

#include "base/probe.h"
#include "control/timing.h"

namespace floe::sim {

std::shared_ptr<void> BoundaryOracle::record_request(const wire::CutRequestT& request, const NodeOptions& options) {
  auto token = std::make_shared<bool>();
  if (request.kind == wire::CutKind::kFreeze) {
    add_request(request.deadline_seconds > 0 ? from_seconds(request.deadline_seconds) : options.deadline, token);
  }
  return token;
}

void BoundaryOracle::add_request(Duration timeout, std::weak_ptr<void> token) {
  requests_.push_back(
      {.halfway_time = world_.scheduler.now() + timeout / 2 - get_heartbeat_period(1), .token = std::move(token)});
}

void BoundaryOracle::record_capture(Participant& participant, Duration ups_runtime) {
  if (participant.get_directive().is_freezing && ups_runtime != kForever) {
    // The request had that runtime and the time that has passed since the alarm, and began then.
    const Duration elapsed_time = was_alarmed_ ? world_.scheduler.now() - alarm_time_ : 0s;
    add_request(ups_runtime - elapsed_time, {});
  }
  if (participant.get_directive().is_freezing && participant.get_jobs().capture_jobs(0).has_unheld_job) {
    mid_step_point_ = {participant.get_generation(), participant.get_directive().epoch};
    mid_step_capture_time_ = world_.scheduler.now();
  }
}

void BoundaryOracle::handle_commit(const ClusterRecord& record) {
  const bool is_running = record.mode == wire::Mode::kRunning && !record.is_alarmed;
  if (!std::exchange(was_running_, is_running) && is_running) {
    std::erase_if(requests_, [](const Request& request) { return request.token.expired(); });
  }
  // Only the leader learns the deadline of a UPS or of a shutdown. That of the first attempt binds all later ones.
  if (!std::exchange(was_alarmed_, record.is_alarmed) && record.is_alarmed) {
    alarm_time_ = world_.scheduler.now();
    const TimePoint deadline(Duration(record.cut_deadline.nanoseconds()));
    const bool is_known = record.cut_deadline.term() == record.term;
    add_request(is_known ? deadline - world_.get_machine(record.leader).clock.now() : 0s, {});
  }
  const wire::StoredCutT* cut = record.mode == wire::Mode::kFrozen ? find_cut(record, record.base_cut) : nullptr;
  if (cut == nullptr || mid_step_point_ != std::pair(cut->generation, cut->epoch) || requests_.empty()) {
    return;
  }
  mid_step_point_.reset();
  // An outage that joins a freeze makes a request with the runtime of the UPS, which no record shows.
  if (world_.ups.is_on_battery() &&
      world_.ups.has_been_on_battery_since(world_.scheduler.now() - world_.ups.get_remaining_time())) {
    return;
  }
  count_probe<"sim.mid_step_freeze_checked">();
  const Duration flush_time = world_.scheduler.now() - mid_step_capture_time_;
  const Duration early_time =
      std::ranges::min(requests_, {}, &Request::halfway_time).halfway_time - world_.scheduler.now() - flush_time;
  FLOE_CHECK(early_time <= 0s, "freeze {} saved a job inside a step, {:.3f} s before half of its time had passed",
             cut->id, to_seconds(early_time));
}

}  // namespace floe::sim
