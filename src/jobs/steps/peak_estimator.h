#pragma once

#include <cstdint>
#include <vector>

#include "base/duration.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

/// An upper estimate of the next of a series of times, such as those of a job's steps.
///
/// A long sample that has occurred once may have been a slow initialization or a stall. It decays, and is forgotten
/// with the first half of the samples whenever their number has doubled. One that has occurred twice, as an output
/// step does, counts in full for twice the number of steps between the two.
class PeakEstimator {
 public:
  /// `step_index` does not decrease from call to call.
  void add_sample(Duration sample, uint64_t step_index);
  Duration get_peak() const;

  wire::PeakEstimate export_estimate() const;
  /// Raises the peak to that of `estimate`. The next sample is one of `step_index`.
  void import_estimate(const wire::PeakEstimate& estimate, uint64_t step_index);

 private:
  /// The samples that have reached one threshold.
  struct Level {
    /// The last of them, and the greater of the last two. Both are at most the next threshold.
    Duration last_sample{};
    Duration peak{};
    uint64_t last_step_index = 0;
    /// `peak` counts until this step has ended.
    uint64_t last_counted_step = 0;
  };

  const Level* find_recurring_level() const;

  uint64_t sample_count_ = 0;
  uint64_t next_step_index_ = 0;
  Duration decaying_peak_{};
  /// The peak since `sample_count_` was last a power of two.
  Duration next_decaying_peak_{};
  /// By ascending threshold, up to the greatest sample so far.
  std::vector<Level> levels_;
};

/// Lowers `peak` by 1/64, and raises it to `sample`.
void update_decaying_peak(Duration& peak, Duration sample);

}  // namespace floe
