#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "wire/router.h"

namespace floe::store {

/// Congestion control for one writer, and the measurement of its path to the holders.
///
/// The window of bytes in flight grows while stripes complete within a target latency, and shrinks otherwise. That
/// keeps the bottleneck busy and every queue short, whether one node writes or all do. When many writers keep the
/// queues above the target, each has its minimum window, and the disks serve them in proportion to those.
///
/// Compressed stripes give only a range for the path rate. The path has carried their stored bytes, and the writer has
/// prepared all their pages. If the latter work was the limit, the path would carry more of pages that do not compress.
/// A probe of the link chooses the rate within that range.
class WriteWindow : public AsyncScope {
 public:
  struct Completion {
    uint64_t byte_count = 0;
    Duration latency{};
    /// The part of `latency` that the stripe waited for a disk.
    Duration disk_latency{};
    /// The mean time that its holders need for a batch that repays its sync.
    Duration batch_duration{};
    /// Whether its holders had fragments of other writers queued.
    bool is_contended = false;
    /// The size of its pages before compression.
    uint64_t page_byte_count = 0;
  };

  /// The path rates that some completions allow.
  struct RateRange {
    double low = 0;
    double high = 0;
  };

  /// The other writers of this node's set.
  struct Competitors {
    size_t writer_count = 0;
    uint64_t pending_bytes = 0;
  };

  explicit WriteWindow(const wire::Router& router) : clock_(router.get_clock()), router_(router) {}

  uint64_t get_size_limit() const { return size_limit_; }
  void set_size_limit(uint64_t byte_count);
  uint64_t get_in_flight_bytes() const { return in_flight_bytes_; }
  /// Whether it has been in use for long enough to have grown, and to have passed the disks' earlier backlog.
  bool is_warm() const;
  /// The bytes that this node has yet to make durable, those in flight included.
  uint64_t get_pending_bytes() const { return std::max(pending_bytes_, in_flight_bytes_); }
  void set_pending_bytes(uint64_t byte_count) { pending_bytes_ = byte_count; }
  /// Sets the minimum window from this node's share of the pending bytes.
  void set_competitors(const Competitors& competitors);

  Future<> wait_for_capacity();
  /// The total time that `wait_for_capacity` has waited.
  Duration get_stall_time() const { return stall_time_; }
  /// `stripe_size` is the size of a full stripe at present.
  void add_stripe(uint64_t byte_count, uint64_t stripe_size);
  /// Occupies the window for a stripe that is being compressed. That is not in flight, and measures no rate.
  void add_reservation(uint64_t byte_count, uint64_t stripe_size);
  void remove_reservation(uint64_t byte_count);
  void complete_stripe(const Completion& completion);

  /// The stored bytes per second that the link, the processors and the window allow. Competition for the disks does not
  /// lower it, and neither do light traffic and page transfers. It is within the network's rate limit.
  std::optional<double> get_path_rate() const;
  void set_path_rate(double bytes_per_second) { path_rate_ = bytes_per_second; }
  /// Whether stripes have changed the path rate.
  bool has_sampled_path() const { return has_sampled_path_; }
  /// The most that the latest flush has attained, if it has waited seconds for the network and stayed well below the
  /// path rate. Stripes that were sized for that rate may be too few for a sample. But a stall looks the same.
  std::optional<double> get_slow_rate() const { return slow_rate_; }
  void lower_path_rate(double bytes_per_second);

  /// The rate that the dirty pages may need. No probe or hold aims much higher.
  void set_required_rate(double bytes_per_second) { required_rate_ = bytes_per_second; }
  /// The range of the compressed stripes that await a probe and `set_link_rate`, if any do.
  std::optional<RateRange> get_unprobed_range() const { return unprobed_range_; }
  /// The stored bytes per second that the probe has attained, or 0 if it had no result.
  void set_link_rate(double bytes_per_second);

  /// A checkpoint shares the processors with the tasks and with their copies of its pages, which a freeze does not. So
  /// until its end, the path rate stays at least `bytes_per_second`, up to the required rate, as long as pages become
  /// durable at half of that. The flush time has the margin for such a slowdown.
  void hold_path_rate(double bytes_per_second);
  /// If the checkpoint has lowered the rate, the hold lasts until a probe has measured the link.
  void release_path_rate();

 private:
  /// The completions of a period in which the window stayed full.
  struct Sample {
    TimePoint start;
    /// Stripes that were in flight at the start. They are not a sample of a full pipeline.
    uint64_t warm_up_bytes = 0;
    uint64_t initial_in_flight_bytes = 0;
    uint32_t stripe_count = 0;
    Completion total;
  };

  /// The completions since `start`, whether or not the window was full.
  struct Throughput {
    TimePoint start;
    /// Less the bytes that were in flight at `start`, which may have crossed the path earlier.
    int64_t byte_count = 0;
    uint32_t stripe_count = 0;
    Completion total;
  };

  /// The completions since `start`, during which some stripe was always in flight.
  struct BusyPeriod {
    TimePoint start;
    uint32_t stripe_count = 0;
    Completion total;
  };

  struct HeldRate {
    double rate = 0;
    /// The highest throughput of pages during the hold, and since when stripes have not attained half of `rate`.
    double max_page_rate = 0;
    std::optional<TimePoint> slowdown_start_time;
    bool awaits_probe = false;
  };

  void reset_if_idle();
  uint64_t get_size() const;
  double get_sample_rate() const;
  void measure_path(const Completion& completion, bool is_window_full);
  void measure_busy_period(const Completion& completion);
  void check_held_rate();
  void raise_path_rate_to_throughput(const Completion& completion);
  /// `stripe_count` stripes with the sums `total` have attained `stored_rate`.
  RateRange get_rate_range(double stored_rate, const Completion& total, uint32_t stripe_count) const;
  /// Returns nothing, and requests a probe, unless a recent one chooses a rate within `range`.
  std::optional<double> choose_rate(RateRange range);

  Clock& clock_;
  const wire::Router& router_;
  uint64_t size_limit_ = uint64_t{64} << 20;
  uint64_t stripe_size_ = 1;
  double stripe_count_ = 0;
  double min_stripe_count_ = 0;
  double target_factor_ = 1;
  double catch_up_factor_ = 1;
  uint64_t in_flight_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  uint64_t pending_bytes_ = 0;
  TimePoint reset_time_;
  TimePoint last_completion_time_;
  Condition capacity_;
  Duration stall_time_{};
  std::optional<Sample> sample_;
  Throughput throughput_;
  BusyPeriod busy_period_;
  std::optional<double> slow_rate_;
  std::optional<double> path_rate_;
  /// That of a slow sample which is still short. It replaces `path_rate_` if the writes end first.
  std::optional<double> unconfirmed_rate_;
  double required_rate_ = 0;
  std::optional<HeldRate> held_rate_;
  /// The result of the last probe, until when it holds, and how many in a row have shown no more than the stripes.
  double link_rate_ = 0;
  TimePoint link_rate_expiry_time_;
  uint32_t futile_probe_count_ = 0;
  /// The range that awaits a probe, and that of a sample which may lower the path rate.
  std::optional<RateRange> unprobed_range_;
  std::optional<RateRange> deferred_sample_;
  bool has_sampled_path_ = false;
  bool is_saturated_ = false;  ///< Enough nodes of the set write to keep its disks busy.
};

}  // namespace floe::store
