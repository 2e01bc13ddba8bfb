#include "coherence/protocol/hold_table.h"

#include "base/probe.h"
#include "coherence/pages/page_table.h"

namespace floe {

bool HoldTable::is_held(PageIndex page) const {
  const auto found = holds_.find(page);
  return found != holds_.end() && found->second.expiry > clock_.now();
}

void HoldTable::hold(PageIndex page, Duration duration) {
  const TimePoint now = clock_.now();
  if (holds_.size() >= purge_size_) {
    absl::erase_if(holds_, [now](const auto& hold) { return hold.second.expiry <= now; });
    purge_size_ = 2 * holds_.size() + 64;
  }
  Hold& hold = holds_[page];
  hold.has_waiters = hold.has_waiters && hold.expiry > now;
  if (hold.has_waiters && now + duration < hold.expiry) {
    wake_after(page, duration);
  }
  hold.expiry = now + duration;
}

void HoldTable::release(PageIndex page) {
  if (const auto hold = holds_.extract(page); hold && hold.mapped().has_waiters) {
    post(guard([this, page] { waiters_.wake({page, 1}); }));
  }
}

void HoldTable::release_all() {
  holds_.clear();
  post(guard([this] { waiters_.wake(kWholeSpace); }));
}

void HoldTable::wait_for_release(PageIndex page, Callback retry) {
  count_probe<"coherence.request_waits_for_hold">();
  Hold& hold = holds_.at(page);
  hold.has_waiters = true;
  waiters_.wait(page, std::move(retry));
  wake_after(page, hold.expiry - clock_.now());
}

void HoldTable::wake_after(PageIndex page, Duration delay) {
  clock_.schedule(delay, guard([this, page] { waiters_.wake({page, 1}); }));
}

}  // namespace floe
