// The expected time of a freeze. The predictions of capacity.h are upper bounds: they assume that no page compresses,
// and that each link and disk runs at the lowest rate that it has shown. Each cut measures how much of its bound it
// took, and the record keeps one such sample.
#pragma once

#include "leader/capacity/capacity.h"

namespace floe {

/// Returns the dirty pages in the last report of each node.
PageCounts list_dirty_counts(const LeaderContext& context);

/// Returns the sample that the record should keep after a cut that took `flush_time` for `flushed_counts`, up to its
/// commit. Its bound is for `initial_dirty_counts`, which the status counted before the cut, since a job discards the
/// same part of those at every cut. A small cut tells little about a large one, so it leaves the previous sample.
wire::FlushSample update_flush_sample(const LeaderContext& context, const PageCounts& initial_dirty_counts,
                                      PageCounts flushed_counts, Duration flush_time);

/// Like `predict_freeze_time`, which it never exceeds, but scaled by the record's sample.
Duration estimate_freeze_time(const LeaderContext& context);

}  // namespace floe
