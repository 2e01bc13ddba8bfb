#pragma once

#include <absl/container/flat_hash_map.h>

#include "coherence/pages/page_waiters.h"
#include "env/clock.h"

namespace floe {

/// Pages that are kept on this node for a moment, so that the instruction that faulted on them can retire.
/// A hold only delays requests and always expires, so it affects progress and never safety.
class HoldTable : public AsyncScope {
 public:
  HoldTable(Clock& clock, PageWaiters& waiters) : clock_(clock), waiters_(waiters) {}

  bool is_held(PageIndex page) const;
  /// Replaces any earlier hold of `page`.
  void hold(PageIndex page, Duration duration);
  void release(PageIndex page);
  void release_all();

  /// Runs `retry` when the hold of `page` has ended or the page has changed state.
  void wait_for_release(PageIndex page, Callback retry);

 private:
  struct Hold {
    TimePoint expiry;
    bool has_waiters = false;
  };

  void wake_after(PageIndex page, Duration delay);

  Clock& clock_;
  PageWaiters& waiters_;
  absl::flat_hash_map<PageIndex, Hold> holds_;
  size_t purge_size_ = 0;
};

}  // namespace floe
