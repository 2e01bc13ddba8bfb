#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>

#include "base/future.h"

namespace floe {

/// Counts, for one job, the nodes whose predicted moves have all arrived at the end of a round.
class MoveCounter {
 public:
  void record_sender(uint64_t round) {
    ++count_by_round_[round];
    if (count_by_round_.size() > kMaxRoundCount) {
      count_by_round_.erase(count_by_round_.begin());
    }
    complete_wait_if_counted();
  }

  /// Completes once `sender_count` senders are recorded for `round`. Abandons the previous wait.
  Future<> wait_for_senders(uint64_t round, size_t sender_count) {
    Future<> future = wait_.emplace(Wait{round, sender_count, {}}).promise.get_future();
    complete_wait_if_counted();
    return future;
  }

 private:
  /// A sender is at most one round ahead.
  static constexpr size_t kMaxRoundCount = 2;

  struct Wait {
    uint64_t round;
    size_t sender_count;
    Promise<> promise;
  };

  void complete_wait_if_counted() {
    if (!wait_) {
      return;
    }
    const auto found = count_by_round_.find(wait_->round);
    if (wait_->sender_count <= (found == count_by_round_.end() ? 0 : found->second)) {
      wait_->promise.set(Ok{});
    }
  }

  absl::btree_map<uint64_t, size_t> count_by_round_;
  std::optional<Wait> wait_;
};

}  // namespace floe
