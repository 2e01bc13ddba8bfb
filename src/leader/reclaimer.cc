#include "leader/reclaimer.h"

#include <spdlog/spdlog.h>

#include "base/pages.h"
#include "base/probe.h"
#include "control/cut_format.h"
#include "leader/capacity.h"
#include "leader/cut_reader.h"
#include "leader/detach_planner.h"
#include "leader/retention.h"

namespace floe {
namespace {

// Owners rewrite the pages of stripes that are sparser than this.
constexpr double kMinLiveFraction = 0.5;
constexpr double kMinLiveFractionWhenShort = 0.8;
constexpr Duration kRetryAfterFailure = 5s;

/// Returns the disk bytes that are used or reserved for dirty pages, if a writer waits for disk space, and else 0.
uint64_t measure_occupancy_if_exhausted(const LeaderContext& context) {
  uint64_t dirty_count = 0;
  bool is_any_stalled = false;
  for (const NodeId node : list_participants(context.get_record())) {
    dirty_count += context.monitor.get_report(node).dirty_count;
    is_any_stalled = is_any_stalled || context.monitor.get_report(node).is_short_of_credit;
  }
  if (!is_any_stalled) {
    return 0;
  }
  const DiskSpace space = measure_disk_space(context);
  const auto reserved_bytes =
      static_cast<uint64_t>(static_cast<double>(dirty_count * kPageSize) * get_amplification(context));
  return 2 * reserved_bytes >= space.writable_bytes ? space.used_bytes + reserved_bytes : 0;
}

}  // namespace

Future<> Reclaimer::run() {
  uint64_t previous_occupancy = 0;
  while (true) {
    co_await context_.monitor.wait_for_reports();
    // Dirtying a page makes its stored version garbage, so a sweep may help although nothing has been written.
    if (const uint64_t occupancy = measure_occupancy_if_exhausted(context_); occupancy != 0) {
      is_requested_ |= std::exchange(previous_occupancy, occupancy) != occupancy;
    }
    if (!is_sweep_due()) {
      continue;
    }
    const Result<> result = co_await sweep().as_result();
    // No stripe is freed while a retained cut is unreadable, since its disks may yet be repaired.
    if ((result || result.has_error(ErrorCode::kDataLoss)) && is_short_of_space()) {
      co_await expire_previous_cut();
    }
    is_requested_ |= !result;
    if (!result && !result.has_error(ErrorCode::kConflict)) {
      spdlog::warn("could not reclaim disk space: {}", result.error().message);
      co_await sleep_for(context_.clock, kRetryAfterFailure);
    }
  }
}

bool Reclaimer::is_short_of_space() const {
  const DiskSpace space = measure_disk_space(context_);
  return space.writable_bytes < space.capacity_bytes / 8;
}

bool Reclaimer::may_have_much_garbage() const {
  const uint64_t used_bytes = measure_disk_space(context_).used_bytes;
  return used_bytes > 0 && (is_requested_ || used_bytes - used_bytes / 10 > used_bytes_after_sweep_);
}

bool Reclaimer::is_sweep_due() const {
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  // After a freeze the machines are expected to vanish, unless the operator is detaching some.
  if ((stops_.is_frozen() && list_leaving_nodes(context_.get_record()).empty()) ||
      !context_.monitor.select_unreachable(nodes).empty() || !context_.monitor.select_restarted(nodes).empty()) {
    return false;
  }
  const DiskSpace space = measure_disk_space(context_);
  const uint64_t new_bytes = space.used_bytes - std::min(space.used_bytes, used_bytes_after_sweep_);
  // A new leader sweeps once, but not in the middle of the detach that made it the leader.
  const bool is_first_sweep_due = !has_begun_sweep_ && list_leaving_nodes(context_.get_record()).empty();
  return is_requested_ || is_first_sweep_due || new_bytes > space.writable_bytes / 2;
}

Future<> Reclaimer::sweep(OperationPriority priority) {
  const AsyncMutex::Lock placement_lock = co_await placement_mutex_.lock();
  StopController::Permit permit = stops_.enqueue(priority);
  co_await permit->make_preemptible(stops_.wait_for_turn(permit));  // A drop needs `placement_lock` in its turn.
  is_requested_ = false;
  has_begun_sweep_ = true;
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  const Epoch epoch = co_await permit->make_preemptible(stops_.stop(nodes, StopLevel::kTransfersStopped, kMaxStopTime));
  const wire::ListRootsRequestT list_roots{.epoch = epoch};
  co_await permit->make_preemptible(context_.broadcaster.gather(nodes, list_roots, kMaxStopTime));
  std::vector<wire::BlobT> roots;
  for (const auto& cut : context_.get_record().cuts) {
    roots.push_back(*cut->root);
  }
  for (const auto& lease : context_.get_record().exports) {
    roots.push_back(*lease->root);
  }
  permit.reset();

  // No seal that a power-on could pick may still name a cut whose stripes are about to go.
  co_await context_.broadcaster.publish();
  std::map<NodeId, wire::MarkRequestT> marks;
  for (const NodeId node : nodes) {
    marks[node].epoch = epoch;
  }
  for (const wire::BlobT& blob : roots) {
    const wire::CutRootT root = co_await read_cut_root(store_, blob);
    assign_manifests(root, nodes, marks);
    std::ranges::copy(blob.stripes, std::back_inserter(marks[context_.options.id].stripes));
  }
  co_await context_.broadcaster.supervise(nodes, context_.options.node_timeout,
                                          context_.broadcaster.call_each(marks, kForever));
  if (is_short_of_space()) {
    co_await context_.monitor.poll(kMaxStopTime);  // Compaction must not use credit from before the shortage.
  }
  const wire::SweepRequestT request{
      .epoch = epoch, .min_live_fraction = is_short_of_space() ? kMinLiveFractionWhenShort : kMinLiveFraction};
  co_await context_.broadcaster.supervise(nodes, context_.options.node_timeout,
                                          context_.broadcaster.gather(nodes, request, kForever));
  count_probe<"control.sweep">();

  co_await context_.monitor.poll(kMaxStopTime);
  used_bytes_after_sweep_ = measure_disk_space(context_).used_bytes;
  co_return Ok{};
}

bool Reclaimer::lacks_room_for_flush() const {
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  const double needed_bytes = sum_dirty_bytes(context_, nodes) * get_amplification(context_);
  return needed_bytes > static_cast<double>(measure_disk_space(context_).compactable_bytes) &&
         context_.monitor.select_unreachable(nodes).empty() && context_.monitor.select_restarted(nodes).empty();
}

Future<> Reclaimer::make_room_for_flush() {
  spdlog::warn("the dirty pages do not fit the disks: sweeping before the freeze");
  co_await expire_previous_cut();
  co_return co_await sweep(OperationPriority::kFreeze);
}

Future<> Reclaimer::expire_previous_cut() {
  const size_t cut_count = context_.get_record().cuts.size();
  RecordWriter::Mutation keep_last_cut = [](ClusterRecord& record) -> Result<> {
    expire_cuts(record, 1);
    return Ok{};
  };
  co_await context_.writer.update(std::move(keep_last_cut));
  is_requested_ = is_requested_ || context_.get_record().cuts.size() < cut_count;
  co_return Ok{};
}

}  // namespace floe
