#include "leader/disks/disk_excluder.h"

#include <spdlog/spdlog.h>

#include "control/disk_state.h"
#include "leader/capacity/capacity.h"
#include "leader/disks/holder_disks.h"
#include "leader/membership/detach_planner.h"
#include "store/fragment.h"
#include "store/holder_space.h"
#include "store/placement.h"

namespace floe {
namespace {

/// A sweep beside the freeze gets this long to free the space, and the reports of one moment to arrive.
constexpr Duration kMaxShortageTime = 1s;

double get_capacity(const LeaderContext& context, NodeId node) {
  return static_cast<double>(context.monitor.get_report(node).disk_capacity_bytes);
}

/// Removes `candidates` from `holders` in order until `is_sufficient`. Returns `holders` if that would leave fewer than
/// `min_count`.
std::vector<NodeId> remove_until_sufficient(const std::vector<NodeId>& holders, const std::vector<NodeId>& candidates,
                                            size_t min_count, const auto& is_sufficient) {
  std::vector<NodeId> remaining = holders;
  for (const NodeId node : candidates) {
    std::erase(remaining, node);
    if (remaining.size() >= min_count && is_sufficient(remaining)) {
      return remaining;
    }
  }
  return holders;
}

/// Returns the disks that have under half the capacity of the largest of `holders`, the smallest first.
std::vector<NodeId> list_small_disks(const LeaderContext& context, std::vector<NodeId> holders) {
  std::ranges::stable_sort(holders, {}, [&](NodeId node) { return get_capacity(context, node); });
  const double limit = get_capacity(context, holders.back()) / 2;
  std::erase_if(holders, [&](NodeId node) { return get_capacity(context, node) >= limit; });
  return holders;
}

/// Whether `node` could store the used bytes of the largest of `holders`. Up to three holders each store every page.
bool can_store_replica(const LeaderContext& context, const std::vector<NodeId>& holders, NodeId node) {
  const NodeId largest = std::ranges::max(holders, {}, [&](NodeId holder) { return get_capacity(context, holder); });
  return static_cast<double>(context.monitor.get_report(largest).disk_used_bytes) <
         floe::kMaxFillFraction * get_capacity(context, node);
}

/// Whether a flush may have more room than `report` shows. Unless the configured size limits the capacity, that omits
/// the power-on reserve, which a flush may use, so only a refused fragment proves that the disk is full.
bool may_have_unreported_space(const wire::NodeReportT& report) {
  return report.disk_size_bytes == report.disk_capacity_bytes && !report.is_migration_blocked;
}

/// Whether the excluded `node` could take twice the share that each of `holders` has, and would not lower their
/// capacity below what the regions need. The factor keeps it from being excluded again soon. One share suffices if
/// `node` raises the redundancy.
bool can_return(const LeaderContext& context, const std::vector<NodeId>& holders, NodeId node) {
  std::vector<NodeId> next_holders = holders;
  next_holders.insert(std::ranges::lower_bound(next_holders, node), node);
  if (can_store_flush(context, holders) && !can_store_flush(context, next_holders)) {
    return false;
  }
  if (std::ranges::count(list_small_disks(context, next_holders), node) == 0) {
    return true;
  }
  const double needed_capacity = get_needed_page_capacity(context.get_record());
  const double next_capacity = get_page_capacity(context, next_holders);
  if (const double capacity = get_page_capacity(context, holders); capacity < needed_capacity) {
    return next_capacity >= capacity;
  }
  const auto used_bytes = static_cast<double>(measure_disk_space(context).used_bytes);
  return next_capacity >= needed_capacity && !has_pending_migration(*context.get_record().placement) &&
         (get_capacity(context, node) > 2 * used_bytes / static_cast<double>(holders.size()) ||
          (holders.size() <= store::kMaxParityCount && can_store_replica(context, holders, node)));
}

}  // namespace

Future<> DiskExcluder::run() {
  while (true) {
    co_await context_.monitor.wait_for_reports();
    const std::vector<NodeId> nodes = list_infrastructure_nodes(context_.get_record());
    const std::vector<NodeId> holders = list_holders(context_.get_record());
    if (context_.get_record().mode != wire::Mode::kRunning || holders.empty() ||
        !std::ranges::all_of(nodes, [this](NodeId node) { return context_.monitor.is_answering(node); })) {
      shortage_start_time_.reset();
      continue;
    }
    const std::vector<NodeId> next_holders = choose_holders(holders);
    if (next_holders == holders) {
      continue;
    }
    RecordWriter::Mutation apply = [nodes, next_holders](ClusterRecord& record) -> Result<> {
      if (list_infrastructure_nodes(record) != nodes) {
        return Ok{};
      }
      for (const NodeId node : nodes) {
        const bool is_excluded = !contains_node(next_holders, node);
        if (wire::MemberT& member = *find_member(record, node);
            !has_failed_disk(member) && is_disk_excluded(member) != is_excluded) {
          member.disk_state = is_excluded ? wire::DiskState::kExcluded : wire::DiskState::kOk;
          spdlog::warn("the disk of node {} {}", node,
                       is_excluded ? "has too little space, and gets no fragments" : "gets fragments again");
        }
      }
      return Ok{};
    };
    co_await context_.writer.update(std::move(apply));
    context_.broadcaster.start_publication();
  }
}

std::vector<NodeId> DiskExcluder::choose_holders(const std::vector<NodeId>& holders) {
  const ClusterRecord& record = context_.get_record();
  const auto fits_flush = [this](const std::vector<NodeId>& nodes) { return can_store_flush(context_, nodes); };
  const bool is_freezing = context_.monitor.is_alarmed() || awaits_cut(stops_.get_freeze_state());
  // A cut with less redundancy is better than none.
  if (is_freezing && !fits_flush(holders)) {
    shortage_start_time_ = shortage_start_time_.value_or(context_.clock.now());
    if (context_.clock.now() - *shortage_start_time_ < kMaxShortageTime) {
      return holders;
    }
    std::vector<NodeId> candidates = holders;
    std::ranges::stable_sort(candidates, {},
                             [this](NodeId node) { return get_free_bytes(context_.monitor.get_report(node)); });
    const std::vector<NodeId> sufficient_holders = remove_until_sufficient(holders, candidates, 1, fits_flush);
    std::vector<NodeId> remaining = holders;
    std::erase_if(remaining, [&](NodeId node) {
      return !contains_node(sufficient_holders, node) && !may_have_unreported_space(context_.monitor.get_report(node));
    });
    return remaining;
  }
  shortage_start_time_.reset();
  if (is_freezing) {
    return holders;
  }

  // Any other exclusion keeps the redundancy that the cuts have, or had before the holders changed.
  const std::vector<NodeId> previous_holders = std::exchange(previous_holders_, holders);
  const size_t min_count = std::min<size_t>(get_redundancy(*record.placement) + 1,
                                            previous_holders.empty() ? holders.size() : previous_holders.size());
  const auto is_blocking = [&](NodeId node) {
    return context_.monitor.get_report(node).is_migration_blocked &&
           (holders.size() > store::kMaxParityCount + 1 || !can_store_replica(context_, holders, node));
  };
  const auto is_sufficient = [&](const std::vector<NodeId>& nodes) {
    return fits_flush(nodes) && check_disk_space(context_, nodes);
  };
  if (const bool is_migrating = has_pending_migration(*record.placement); is_migrating || holders != previous_holders) {
    std::vector<NodeId> candidates = list_small_disks(context_, holders);
    if (get_page_capacity(context_, holders) >= get_needed_page_capacity(record)) {
      std::erase_if(candidates, [&](NodeId node) { return !is_migrating || !is_blocking(node); });
    }
    if (std::vector<NodeId> remaining = remove_until_sufficient(holders, candidates, min_count, is_sufficient);
        remaining != holders) {
      return remaining;
    }
  }
  std::vector<NodeId> next_holders = holders;
  for (const NodeId node : subtract_nodes(list_infrastructure_nodes(record), holders)) {
    if (can_return(context_, next_holders, node)) {
      next_holders.insert(std::ranges::lower_bound(next_holders, node), node);
    }
  }
  return next_holders;
}

}  // namespace floe
