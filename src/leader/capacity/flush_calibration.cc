#include "leader/capacity/flush_calibration.h"

namespace floe {
namespace {

/// A sample applies to a flush of up to this many times its own bound. The rest counts in full.
constexpr double kMaxExtrapolationFactor = 4;
/// A report may be from before the previous cut, whose pages this one need not flush.
constexpr uint64_t kMaxDirtyOverFlushedFactor = 4;
/// An estimate that is too low misleads more than one that is too high.
constexpr double kEstimateMargin = 1.25;

}  // namespace

PageCounts list_dirty_counts(const LeaderContext& context) {
  PageCounts counts;
  for (const NodeId node : list_participants(context.get_record())) {
    counts[node] = context.monitor.get_report(node).dirty_count;
  }
  return counts;
}

wire::FlushSample update_flush_sample(const LeaderContext& context, const PageCounts& initial_dirty_counts,
                                      PageCounts flushed_counts, Duration flush_time) {
  for (auto& [node, count] : flushed_counts) {
    if (const auto initial = initial_dirty_counts.find(node); initial != initial_dirty_counts.end()) {
      count = std::clamp(initial->second, count, kMaxDirtyOverFlushedFactor * count);
    }
  }
  const wire::FlushSample& previous = context.get_record().flush_sample;
  const wire::FlushSample sample(to_seconds(flush_time + context.broadcaster.get_commit_time()),
                                 to_seconds(predict_flush_time_of(context, flushed_counts)));
  return kMaxExtrapolationFactor * sample.bound_seconds() >= previous.bound_seconds() ? sample : previous;
}

Duration estimate_freeze_time(const LeaderContext& context) {
  const wire::FlushSample& sample = context.get_record().flush_sample;
  const Duration bound = predict_freeze_time(context, {});
  if (!(sample.bound_seconds() > 0 && sample.seconds() >= 0)) {
    return bound;
  }
  const double scaled_seconds =
      std::min(to_seconds(predict_flush_time(context)), kMaxExtrapolationFactor * sample.bound_seconds());
  const double fraction = std::min(1.0, kEstimateMargin * sample.seconds() / sample.bound_seconds());
  return bound - from_seconds((1 - fraction) * scaled_seconds);
}

}  // namespace floe
