// The cluster's disk space and flush speed, from the nodes' reports.
#pragma once

#include <algorithm>
#include <map>

#include "leader/leader_context.h"

namespace floe {

using PageCounts = std::map<NodeId, uint64_t>;

/// While writers wait for space, compaction rewrites each stripe whose live pages need less than this part of it.
inline constexpr double kCompactedDensity = 0.95;

/// The disks of the holders. Sizes are in disk bytes, parity included. Room that only narrow stripes can use counts
/// for as many pages as those hold, and room that no stripe can use does not count.
struct DiskSpace {
  uint64_t configured_bytes = 0;
  uint64_t capacity_bytes = 0;
  /// Includes the fragments on other nodes, which these holders are to take over.
  uint64_t used_bytes = 0;
  /// What writers may still fill, the present dirty pages included.
  uint64_t writable_bytes = 0;
  /// The most that may be dirty: it also fits in the narrower stripes that are left if holders die at the alarm.
  uint64_t reservable_bytes = 0;
  /// What the dirty pages and the manifests of a cut take now.
  uint64_t flush_bytes = 0;
  /// The part of that which no writeback removes: the manifests, with the jobs' records and output, and the roots.
  uint64_t blob_bytes = 0;
  /// The room until the disks are full.
  uint64_t free_bytes = 0;

  /// Writers stall for lack of space only with less room than this.
  uint64_t get_exhaustion_margin() const { return capacity_bytes / 32; }
  /// What the holders keep free for the flush of a cut.
  uint64_t get_reserved_bytes() const { return flush_bytes + flush_bytes / 8; }
  /// Whether a freeze still fits if the manifests and roots of one more cut or image are retained.
  bool has_room_for_blobs() const { return get_reserved_bytes() + blob_bytes + get_exhaustion_margin() <= free_bytes; }
  double get_reserved_fraction() const {
    return static_cast<double>(get_reserved_bytes()) / static_cast<double>(free_bytes + 1);
  }
};

DiskSpace measure_disk_space(const LeaderContext& context);
/// The page bytes of all regions.
double sum_region_bytes(const ClusterRecord& record);
/// The capacity with which writers never stall for good: the last cut and the live space may share no page, and
/// `extra_cut_bytes` are retained besides. All sizes are in disk bytes.
double get_needed_capacity(double region_bytes, double extra_cut_bytes);
/// The disk bytes that the busiest holder takes of `page_bytes`, if each set may lose its two emptiest holders.
uint64_t get_degraded_share(const LeaderContext& context, double page_bytes);
/// The pages that the disks store in the time that `page_count` would take if no disk were, or became, full.
uint64_t count_flushable_pages(const LeaderContext& context, uint64_t page_count);

/// The pages that the disks store in `flush_time`, or in twice that if each set loses its two fastest holders, although
/// some become full and leave the rest to the others. UINT64_MAX if none or all of them are full by then.
uint64_t count_slowed_pages(const LeaderContext& context, Duration flush_time);
/// The mean rate at which `holders`, without the `lost_count` fastest of each set, store `page_bytes`. It is positive,
/// and infinite unless some become full on the way.
double predict_slowed_rate(const LeaderContext& context, const std::vector<NodeId>& holders, double page_bytes,
                           size_t lost_count = 0);

/// The disk bytes that one byte of a page takes.
double get_amplification(const LeaderContext& context);
/// The page bytes per second that the disks and links can make durable while every node writes. It is positive.
double get_cluster_drain_rate(const LeaderContext& context);

// The same if `holders`, which is not empty, got the new stripes.
double get_amplification(const std::vector<NodeId>& holders);
double get_cluster_drain_rate(const LeaderContext& context, const std::vector<NodeId>& holders);
/// The part of that rate for which credit is granted, so that a freeze is in time even if two holders die at the alarm.
double get_credited_drain_rate(const LeaderContext& context, const std::vector<NodeId>& holders);

/// An upper estimate of the time from a stop until the dirty pages and the manifests are durable and the cut is sealed.
/// The nodes of `added_credit` dirty that many pages more than they have forecast.
Duration predict_flush_time(const LeaderContext& context, const PageCounts& added_credit = {});
/// The same for the pages that are dirty now.
Duration predict_present_flush_time(const LeaderContext& context);
/// The part of that time which does not fall with the credit: the manifests, the latency of the disks, and the commits.
Duration predict_fixed_flush_time(const LeaderContext& context);
/// The part which remains with no dirty page: the manifests and the commits.
Duration predict_empty_flush_time(const LeaderContext& context);
/// The same as `predict_flush_time`, for exactly `page_counts`.
Duration predict_flush_time_of(const LeaderContext& context, const PageCounts& page_counts);
/// The time for the forecast pages from the request of a freeze, which first waits for a step boundary.
Duration predict_freeze_time(const LeaderContext& context, const PageCounts& added_credit);
/// The same if the two fastest holders of each set fail at the alarm, without the time to detect that.
Duration predict_degraded_freeze_time(const LeaderContext& context, const PageCounts& added_credit);
/// The part of its `total_time` that a freeze keeps for the tasks' files, late faults and errors of the prediction.
constexpr Duration get_freeze_margin(Duration total_time) { return total_time / 5; }
/// The part in which it no longer waits for a step boundary. It always waits for a tenth of `total_time`.
constexpr Duration get_freeze_reserve(Duration flush_time, Duration total_time) {
  return std::min(flush_time + get_freeze_margin(total_time), total_time / 10 * 9);
}
/// The same with the flush of the pages that are forecast for the boundary.
Duration get_freeze_reserve(const LeaderContext& context, Duration total_time);
/// The time until every job has reached a step boundary, for a freeze that is requested now.
Duration predict_boundary_wait(const LeaderContext& context);

}  // namespace floe
