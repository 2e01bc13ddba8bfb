#include "leader/capacity/capacity.h"

#include <cmath>
#include <limits>
#include <map>

#include "base/pages.h"
#include "control/dirty_credit.h"
#include "leader/disks/holder_disks.h"
#include "store/flush_schedule.h"
#include "store/holder_selector.h"
#include "store/holder_space.h"
#include "store/placement.h"

namespace floe {
namespace {

/// Up to this many holders, most stripes need the slowest of them.
constexpr size_t kMaxLockstepHolderCount = 12;
/// The margin of the flush time covers a rate that is this many times lower.
constexpr double kMaxDegradedSlowdown = 2;
/// Writers stall earlier, so that disks full of sparse stripes have room to compact them.
constexpr double kMaxWriterFillFraction = 0.85;
/// Busy disks are ahead of the completed stripes by a batch, which takes at least this long: half of the running one is
/// written, and a synced fragment waits half a batch for the last of its stripe.
constexpr double kDiskBatchSeconds = 0.1;
/// Writers that have stalled for this part of the recent time have filled the disks' queues.
constexpr double kSaturatedStallFraction = 0.1;
/// For the start of a command, and for the way of its request to the leader and of the reply back.
constexpr Duration kRequestTime = 40ms;

uint64_t to_byte_count(double size) { return static_cast<uint64_t>(std::clamp(std::round(size), 0.0, 1e19)); }

/// The room on the disks of each set, up to `fill_fraction` of their capacity.
HolderSpace measure_free_space(const LeaderContext& context, double fill_fraction) {
  return measure_holders(context, *context.get_record().placement,
                         [&](const wire::NodeReportT& report) { return get_free_bytes(report, fill_fraction); });
}

/// The part of the sum of `size` over the holders of `placement` that stripes can use.
uint64_t sum_usable_bytes(const LeaderContext& context, const wire::PlacementMapT& placement,
                          uint64_t wire::NodeReportT::*size) {
  return to_byte_count(measure_holders(context, placement, size).get_page_bytes() * get_amplification(context));
}

/// The bytes that each holder takes of `page_bytes` if none becomes full.
double get_even_share(const LeaderContext& context, double page_bytes) {
  const size_t holder_count = std::max<size_t>(1, list_holders(context.get_record()).size());
  return page_bytes * get_amplification(context) / static_cast<double>(holder_count);
}

/// The reachable holders of each set of `holders`, without its `lost_count` fastest.
std::vector<std::vector<FlushSchedule::Holder>> list_set_rates(const LeaderContext& context,
                                                               const std::vector<NodeId>& holders, size_t lost_count) {
  const double amplification = get_amplification(context);
  std::vector<std::vector<FlushSchedule::Holder>> sets;
  for (const auto& nodes : list_writable_sets(plan_holders(context.get_record(), holders))) {
    std::vector<FlushSchedule::Holder>& set = sets.emplace_back();
    for (const NodeId node : nodes) {
      // A holder's link is assumed to receive as fast as it sends.
      const wire::NodeReportT& report = context.monitor.get_report(node);
      const double link_rate = std::max(report.drain_rate, report.shared_drain_rate * amplification);
      if (report.disk_rate > 0 && context.monitor.is_reachable(node)) {
        set.push_back({.rate = link_rate > 0 ? std::min(report.disk_rate, link_rate) : report.disk_rate,
                       .free_bytes = static_cast<double>(get_free_bytes(report))});
      }
    }
    std::ranges::stable_sort(set, {}, &FlushSchedule::Holder::rate);
    for (size_t count = 0; count < lost_count && set.size() > 1; ++count) {
      set.pop_back();
    }
  }
  return sets;
}

/// The page bytes per second that those sets can store while no disk is full.
double sum_set_rates(const LeaderContext& context, const std::vector<NodeId>& holders, size_t lost_count = 0) {
  double total_rate = 0;
  for (const auto& set : list_set_rates(context, holders, lost_count)) {
    std::vector<double> rates;
    std::ranges::transform(set, std::back_inserter(rates), &FlushSchedule::Holder::rate);
    total_rate += store::compute_set_rate(std::move(rates));
  }
  return total_rate;
}

/// The margin of a prediction also applies to the free space, since the bytes that miss a fast disk may take far
/// longer.
FlushSchedule make_flush_schedule(const LeaderContext& context, const std::vector<NodeId>& holders, size_t lost_count) {
  FlushSchedule schedule;
  for (std::vector<FlushSchedule::Holder>& set : list_set_rates(context, holders, lost_count)) {
    for (FlushSchedule::Holder& holder : set) {
      holder.free_bytes /= kPredictionMargin;
    }
    schedule.add_set(std::move(set));
  }
  return schedule;
}

/// With a null `dirty_count`, no page is dirty.
Duration predict_flush_time(const LeaderContext& context, uint64_t wire::NodeReportT::*dirty_count,
                            const PageCounts& added_credit, double cluster_rate, bool has_latency = true,
                            size_t lost_count = 0) {
  const std::vector<NodeId> nodes = list_participants(context.get_record());
  std::vector<FlushLoad> loads;
  double total_bytes = kPageSize;
  bool is_saturated = false;
  for (const NodeId node : nodes) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    const uint64_t page_count = (dirty_count != nullptr ? report.*dirty_count : 0) +
                                (added_credit.contains(node) ? added_credit.at(node) : 0) +
                                (dirty_count == &wire::NodeReportT::dirty_forecast_count ? report.save_page_count : 0);
    loads.push_back({.byte_count = static_cast<double>(page_count * kPageSize + report.manifest_bytes),
                     .drain_rate = std::max(1.0, report.drain_rate),
                     .shared_drain_rate = std::max(1.0, report.shared_drain_rate),
                     .latency_seconds = has_latency ? report.flush_latency_seconds : 0});
    total_bytes += loads.back().byte_count;
    is_saturated |= report.is_short_of_credit && report.credit_stall_fraction >= kSaturatedStallFraction;
  }
  // The other disks take the share of those that are full, or become so.
  const double slowdown = measure_free_space(context, 1).find_share(total_bytes) / get_even_share(context, total_bytes);
  const double slowed_rate = predict_slowed_rate(context, list_holders(context.get_record()), total_bytes, lost_count);
  cluster_rate = std::min(cluster_rate / std::max(1.0, slowdown), slowed_rate);
  double seconds = predict_drain_seconds(loads, cluster_rate);
  if (is_saturated) {
    seconds = std::max(seconds - kDiskBatchSeconds, predict_drain_seconds(loads, std::numeric_limits<double>::max()));
  }
  const double leader_rate = context.monitor.get_report(context.options.id).drain_rate;
  seconds += leader_rate > 0 ? estimate_root_bytes(context) / leader_rate : 0;
  // A cut commits twice, and its broadcasts, manifests and root take about as long as a third commit.
  return from_seconds(kPredictionMargin * (seconds + 3 * to_seconds(context.broadcaster.get_commit_time())));
}

}  // namespace

double get_amplification(const LeaderContext& context) {
  return get_write_amplification(*context.get_record().placement);
}

double get_amplification(const std::vector<NodeId>& holders) {
  return get_write_amplification(plan_placement({}, {.holders = holders}));
}

double get_cluster_drain_rate(const LeaderContext& context) {
  return get_cluster_drain_rate(context, list_holders(context.get_record()));
}

double get_cluster_drain_rate(const LeaderContext& context, const std::vector<NodeId>& holders) {
  double total_rate = 0;
  double lowest_rate = std::numeric_limits<double>::max();
  for (const NodeId node : holders) {
    const double rate = context.monitor.is_reachable(node) ? context.monitor.get_report(node).disk_rate : 0;
    total_rate += rate;
    lowest_rate = rate > 0 ? std::min(lowest_rate, rate) : lowest_rate;
  }
  if (holders.size() <= kMaxLockstepHolderCount) {
    total_rate = std::min(total_rate, lowest_rate * static_cast<double>(holders.size()));
  }
  double link_rate = 0;
  for (const NodeId node : holders) {
    link_rate += context.monitor.get_report(node).shared_drain_rate;
  }
  return std::max(std::min({total_rate / get_amplification(holders), sum_set_rates(context, holders), link_rate}), 1.0);
}

double get_credited_drain_rate(const LeaderContext& context, const std::vector<NodeId>& holders) {
  const double degraded_rate = sum_set_rates(context, holders, store::kMaxParityCount);
  // Until batches have shown otherwise, the holders on one file system or disk share the rate that each has probed.
  std::map<uint64_t, int> holder_count_by_device;
  for (const NodeId node : holders) {
    for (const uint64_t id : context.monitor.get_report(node).device_ids) {
      ++holder_count_by_device[id];
    }
  }
  double unshared_rate = 0;
  for (const NodeId node : holders) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    int sharing_count = std::max<int>(report.sharing_count, 1);
    for (const uint64_t id : report.device_ids) {
      sharing_count = std::max(sharing_count, holder_count_by_device[id]);
    }
    unshared_rate += report.disk_rate / (report.is_disk_rate_confirmed ? 1 : sharing_count);
  }
  return std::clamp(std::min(kMaxDegradedSlowdown * degraded_rate, unshared_rate / get_amplification(holders)), 1.0,
                    get_cluster_drain_rate(context, holders));
}

double predict_slowed_rate(const LeaderContext& context, const std::vector<NodeId>& holders, double page_bytes,
                           size_t lost_count) {
  return std::max(1.0, make_flush_schedule(context, holders, lost_count).find_slowed_rate(page_bytes));
}

// If the disks are full by then, the limit is their space, which `measure_disk_space` gives.
uint64_t count_slowed_pages(const LeaderContext& context, Duration flush_time) {
  const auto count_pages_in_time = [&](size_t lost_count, double seconds) {
    const FlushSchedule schedule = make_flush_schedule(context, list_holders(context.get_record()), lost_count);
    return schedule.is_slowed_by(seconds) && seconds < schedule.get_end_seconds()
               ? to_byte_count(schedule.get_page_bytes(seconds) - sum_blob_bytes(context)) / kPageSize
               : UINT64_MAX;
  };
  return std::max(kMinCreditPageCount * list_participants(context.get_record()).size(),
                  std::min(count_pages_in_time(0, to_seconds(flush_time)),
                           count_pages_in_time(store::kMaxParityCount, kMaxDegradedSlowdown * to_seconds(flush_time))));
}

DiskSpace measure_disk_space(const LeaderContext& context) {
  const std::vector<NodeId> holders = list_holders(context.get_record());
  const wire::PlacementMapT placement = plan_holders(context.get_record(), holders);
  DiskSpace space{.configured_bytes = sum_usable_bytes(context, placement, &wire::NodeReportT::disk_size_bytes),
                  .capacity_bytes = sum_usable_bytes(context, placement, &wire::NodeReportT::disk_capacity_bytes)};
  double pending_bytes = 0;
  for (const NodeId node : list_participants(context.get_record())) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    const uint64_t used_bytes = report.disk_used_bytes;
    space.used_bytes += used_bytes;
    pending_bytes += contains_node(holders, node) ? 0 : static_cast<double>(used_bytes);
  }
  const double amplification = get_amplification(context);
  space.blob_bytes = to_byte_count(sum_blob_bytes(context) * amplification);
  // The space above kMaxFillFraction holds manifests and roots of the usual size.
  const auto excess_blob_bytes =
      static_cast<double>(space.blob_bytes - std::min(space.blob_bytes, space.capacity_bytes / 16));
  pending_bytes += excess_blob_bytes;
  const auto get_room = [&](double fill_fraction) {
    return to_byte_count(measure_free_space(context, fill_fraction).get_page_bytes() * amplification - pending_bytes);
  };
  space.writable_bytes = get_room(kMaxWriterFillFraction);
  space.reservable_bytes =
      std::min(get_room(kMaxFillFraction),
               to_byte_count(measure_free_space(context, kMaxFillFraction).get_degraded_page_bytes() * amplification -
                             excess_blob_bytes));
  // With more credit than room, a node would stall at its share of the room while other nodes leave theirs unused.
  space.reservable_bytes =
      std::min(space.reservable_bytes, std::max(space.writable_bytes, space.get_exhaustion_margin()));
  // Credit is withheld from migrations, so they would be slow if it took all the room. They copy at most what is
  // stored, and a job that is throttled for less fills the disks with its writeback.
  if (has_pending_migration(*context.get_record().placement)) {
    space.reservable_bytes -= std::min(space.reservable_bytes / 2, space.used_bytes);
  }
  space.flush_bytes = to_byte_count(sum_flush_bytes(context) * amplification);
  space.free_bytes = to_byte_count(measure_free_space(context, 1).get_page_bytes() * amplification);
  return space;
}

double sum_region_bytes(const ClusterRecord& record) {
  double byte_count = 0;
  for (const auto& region : record.regions) {
    byte_count += static_cast<double>(count_pages(region->size) * kPageSize);
  }
  return byte_count;
}

double get_needed_capacity(double region_bytes, double extra_cut_bytes) {
  return (2 * region_bytes + extra_cut_bytes) / (kMaxWriterFillFraction * kCompactedDensity);
}

uint64_t get_degraded_share(const LeaderContext& context, double page_bytes) {
  const HolderSpace space = measure_free_space(context, 1);
  return to_byte_count(std::max(space.find_share(page_bytes), space.find_degraded_share(page_bytes)));
}

uint64_t count_flushable_pages(const LeaderContext& context, uint64_t page_count) {
  const double share = get_even_share(context, static_cast<double>(page_count * kPageSize));
  return std::min(page_count, count_pages(to_byte_count(measure_free_space(context, 1).get_page_bytes(share))));
}

Duration predict_flush_time(const LeaderContext& context, const PageCounts& added_credit) {
  return predict_flush_time(context, &wire::NodeReportT::dirty_forecast_count, added_credit,
                            get_cluster_drain_rate(context));
}

Duration predict_present_flush_time(const LeaderContext& context) {
  return predict_flush_time(context, &wire::NodeReportT::dirty_count, {}, get_cluster_drain_rate(context));
}

Duration predict_fixed_flush_time(const LeaderContext& context) {
  return predict_flush_time(context, nullptr, {}, get_cluster_drain_rate(context));
}

Duration predict_empty_flush_time(const LeaderContext& context) {
  return predict_flush_time(context, nullptr, {}, get_cluster_drain_rate(context), false);
}

Duration predict_flush_time_of(const LeaderContext& context, const PageCounts& page_counts) {
  return predict_flush_time(context, nullptr, page_counts, get_cluster_drain_rate(context));
}

Duration predict_freeze_time(const LeaderContext& context, const PageCounts& added_credit) {
  return kRequestTime + predict_boundary_wait(context) + predict_flush_time(context, added_credit);
}

Duration predict_degraded_freeze_time(const LeaderContext& context, const PageCounts& added_credit) {
  const double degraded_rate = sum_set_rates(context, list_holders(context.get_record()), store::kMaxParityCount);
  return kRequestTime + predict_boundary_wait(context) +
         predict_flush_time(context, &wire::NodeReportT::dirty_forecast_count, added_credit,
                            std::clamp(degraded_rate, 1.0, get_cluster_drain_rate(context)), true,
                            store::kMaxParityCount);
}

Duration get_freeze_reserve(const LeaderContext& context, Duration total_time) {
  return get_freeze_reserve(predict_flush_time(context), total_time);
}

Duration predict_boundary_wait(const LeaderContext& context) {
  double wait_seconds = 0;
  for (const NodeId node : list_participants(context.get_record())) {
    wait_seconds = std::max(wait_seconds, context.monitor.get_report(node).boundary_wait_seconds);
  }
  return from_seconds(wait_seconds);
}

}  // namespace floe
