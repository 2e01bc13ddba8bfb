// The arithmetic of the dirty bound: how many pages each node may have dirty so that a freeze finishes in time.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/duration.h"

namespace floe {

/// Enough for every thread of a large machine to hold the pages of one instruction.
inline constexpr uint64_t kMinCreditPageCount = 64;

/// Every prediction of a flush is its time at the measured rates, times this. It covers headers, partial batches,
/// unequal queues and the error of the measurements.
inline constexpr double kPredictionMargin = 1.2;

/// The time that the dirty pages may take to flush at the measured rates. It is under half of `deadline`, so that a
/// freeze is still in time if those rates halve. It does not depend on the jobs' steps, which credit would lengthen.
Duration get_flush_time_budget(Duration deadline);

/// The same while a freeze that has `remaining_time` waits for jobs. Such a flush is in time at half the rates, and its
/// prediction leaves `margin` unused. It is positive.
Duration get_max_flush_time(Duration remaining_time, Duration margin);

/// The most pages that a node can flush in `flush_time`, beside a manifest of `manifest_size` bytes.
uint64_t get_max_credit(double drain_rate, Duration flush_time, uint64_t manifest_size);

/// Follows a noisy estimate of a limit in steps, so that the limit is constant while the estimate only jitters.
class StableLimit {
 public:
  /// The value and the estimate differ by at most this factor.
  static constexpr double kTolerance = 1.2;

  uint64_t get_value() const { return value_; }
  /// Returns whether the value changed. While `is_exhausted`, it also follows a small rise.
  bool update(uint64_t estimate, bool is_exhausted = false);

 private:
  uint64_t value_ = 0;
};

/// The high-water marks of a node's dirty pages, under a limit that moves.
class DirtyPeaks {
 public:
  /// Ends a period in which the limit did not rise and at most `peak_count` pages were dirty. The next one begins with
  /// `dirty_count` pages and `limit_count`.
  void end_period(uint64_t peak_count, uint64_t dirty_count, uint64_t limit_count);

  /// The most dirty pages since the limit last fell below that number. After an overrun it is the lifetime peak.
  uint64_t get_peak_count() const { return overrun_count_ == 0 ? peak_count_ : lifetime_peak_count_; }
  uint64_t get_lifetime_peak_count() const { return lifetime_peak_count_; }
  /// The most pages that were ever admitted beyond the limit of their period. Anything but 0 is a bug.
  uint64_t get_overrun_count() const { return overrun_count_; }

 private:
  /// The limit of the current period, or the pages that it inherited if those are more.
  uint64_t allowed_count_ = 0;
  uint64_t peak_count_ = 0;
  uint64_t lifetime_peak_count_ = 0;
  uint64_t overrun_count_ = 0;
};

/// The recent rate at which a counter rises, from readings at irregular times.
class RecentRate {
 public:
  /// Returns the increase per second since a reading that is at least `window` old, if there is one.
  double update(TimePoint now, uint64_t count, Duration window);

 private:
  struct Reading {
    TimePoint time;
    uint64_t count = 0;
  };
  Reading older_;
  Reading newer_;
};

/// The credit under which a working set of `page_count` pages stays below the high watermark, with a little to spare.
constexpr uint64_t get_required_credit(uint64_t page_count) { return page_count + page_count / 12; }

struct CreditDemand {
  uint64_t dirty_count = 0;
  /// The credit that the node may still be using: its last grant, or an earlier one that it has not confirmed.
  uint64_t held_count = 0;
  uint64_t previous_grant = 0;
  uint64_t max_credit = 0;
  bool is_short = false;
  /// The pages that the node would keep dirty if it had the credit.
  uint64_t working_set_count = 0;
};

/// Returns a grant for each of `demands`. `total_count` first covers the working sets, with max-min fairness if they do
/// not all fit. Nodes that use much of their credit share the rest, and the others keep what is left. Credit is raised
/// only out of what no node holds, so the dirty pages of all nodes never exceed `total_count` while it does not fall.
std::vector<uint64_t> allocate_credit(std::span<const CreditDemand> demands, uint64_t total_count);

/// Whether enough nodes are idle to add the parity for the writers.
constexpr bool has_relays(size_t writer_count, size_t node_count) { return 3 * writer_count <= node_count; }

/// One node's part in a flush. Rates are in page bytes per second, and positive.
struct FlushLoad {
  double byte_count = 0;
  /// While few nodes write, and while so many do that each link also carries parity.
  double drain_rate = 1;
  double shared_drain_rate = 1;
  /// The time to fill the pipeline from this node to the disks.
  double latency_seconds = 0;
};

/// The seconds until all of `loads`, one for each node, are durable, if the nodes that still have dirty pages share
/// `cluster_rate` equally.
double predict_drain_seconds(std::vector<FlushLoad> loads, double cluster_rate);

}  // namespace floe
