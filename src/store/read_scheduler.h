#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/ids.h"
#include "env/clock.h"
#include "store/stripe_id.h"

namespace floe::store {

/// Admits the reads of one holder to its disk, and divides the disk's time equally among the nodes that read.
///
/// A disk serves its queue in order, so a page fault would wait behind the whole read-ahead of every other node, and
/// behind all of a rebuild. The queue is therefore kept here, and is served by self-clocked fair queuing. Background
/// reads get the idle time, and a small fixed share of a busy disk. A read that has waited for seconds goes first, so
/// that it does not time out.
class ReadScheduler {
 public:
  /// Reads that are served in order, and share the disk equally with each other flow.
  struct Flow {
    NodeId reader = NodeId::kNone;
    /// A fault waits for the reads, so they do not queue behind the same node's read-ahead.
    bool is_urgent = false;

    auto operator<=>(const Flow&) const = default;
  };
  static constexpr Flow kBackground{NodeId::kNone, false};
  static constexpr size_t kMaxQueueLength = 16384;

  /// `get_disk_rate` returns bytes per second.
  ReadScheduler(Clock& clock, Function<double()> get_disk_rate)
      : clock_(clock), get_disk_rate_(std::move(get_disk_rate)) {}

  /// Completes when the read may start. The caller then calls `finish_read` once it has ended. Fails with
  /// kUnavailable if the queue of `flow` is full.
  Future<> admit_read(Flow flow, StripeId stripe_id, uint64_t byte_count);
  void finish_read(uint64_t byte_count);
  /// Moves the queued reads of `reader` for a stripe to its urgent flow.
  void expedite_reads(NodeId reader, StripeId stripe_id);

 private:
  struct Read {
    StripeId stripe_id = 0;
    uint64_t byte_count = 0;
    /// The value of `virtual_time_` at which a fair share would complete it.
    uint64_t finish_tag = 0;
    TimePoint arrival_time;
    Promise<> admission;
  };

  void enqueue_read(Flow flow, Read read);
  bool has_disk_capacity();
  void admit_queued_reads();
  void start_read(Flow flow, Read& read);

  Clock& clock_;
  Function<double()> get_disk_rate_;
  absl::btree_map<Flow, std::deque<Read>> queue_by_flow_;  ///< None is empty.
  /// The bytes that a flow would have been served if it had always been waiting.
  uint64_t virtual_time_ = 0;
  /// The bytes of other reads that precede the next background read.
  uint64_t foreground_credit_ = 0;
  uint64_t open_read_count_ = 0;
  uint64_t open_byte_count_ = 0;
};

}  // namespace floe::store
