#include "coherence/pages/page_budget.h"

#include <algorithm>

#include "base/pages.h"

namespace floe {
namespace {

/// Withheld pages decay with a time constant of this many periods, longer than the gap between two disk batches.
constexpr Duration kPacingPeriod = 4ms;
constexpr uint64_t kPacingPeriodCount = 32;

}  // namespace

Duration PageBudget::get_stall_time() const {
  return has_waiters() ? stall_time_ + (clock_.now() - stall_start_time_) : stall_time_;
}

void PageBudget::set_limit(uint64_t limit) {
  limit_ = limit;
  withheld_ = std::min(withheld_, limit_ / 4);
  wake_waiters_if_available();
  pressure_handler_();
}

void PageBudget::charge(uint64_t page_count) {
  used_ += page_count;
  peak_ = std::max(peak_, used_);
  last_charge_time_ = clock_.now();
  pressure_handler_();
}

void PageBudget::release(uint64_t page_count) {
  FLOE_CHECK(page_count <= used_, "releasing {} of {} pages", page_count, used_);
  used_ -= page_count;
  wake_waiters_if_available();
}

void PageBudget::release_gradually(uint64_t page_count) {
  withheld_ = std::min(withheld_ + page_count, limit_ / 4);
  release(page_count);
  if (!pacing_timer_.is_pending()) {
    release_withheld_pages();
  }
}

void PageBudget::release_withheld_pages() {
  withheld_ -= divide_rounding_up(withheld_, kPacingPeriodCount);
  if (withheld_ > 0) {
    pacing_timer_.start(kPacingPeriod, [this] { release_withheld_pages(); });
  }
  wake_waiters_if_available();
}

void PageBudget::wait(Callback retry) {
  if (!has_waiters()) {
    stall_start_time_ = clock_.now();
  }
  waiters_.push_back(std::move(retry));
  wake_waiters_if_available();
  pressure_handler_();
}

void PageBudget::wake_waiters_if_available() {
  if (!has_waiters() || get_available() == 0) {
    return;
  }
  stall_time_ = get_stall_time();
  // Rotating the order keeps the first waiter from taking every small release.
  std::rotate(waiters_.begin(), waiters_.end() - 1, waiters_.end());
  for (Callback& retry : std::exchange(waiters_, {})) {
    post(guard(std::move(retry)));
  }
}

}  // namespace floe
