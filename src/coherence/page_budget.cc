#include "coherence/page_budget.h"

#include <algorithm>

namespace floe {

Duration PageBudget::get_stall_time() const {
  return has_waiters() ? stall_time_ + (clock_.now() - stall_start_time_) : stall_time_;
}

void PageBudget::set_limit(uint64_t limit) {
  limit_ = limit;
  wake_waiters_if_available();
  pressure_handler_();
}

void PageBudget::charge(uint64_t page_count) {
  used_ += page_count;
  peak_ = std::max(peak_, used_);
  pressure_handler_();
}

void PageBudget::release(uint64_t page_count) {
  FLOE_CHECK(page_count <= used_, "releasing {} of {} pages", page_count, used_);
  used_ -= page_count;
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
