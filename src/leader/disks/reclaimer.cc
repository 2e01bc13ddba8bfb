#include "leader/disks/reclaimer.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "base/units.h"
#include "control/cut_format.h"
#include "control/timing.h"
#include "leader/capacity/capacity.h"
#include "leader/cuts/cut_attempt.h"
#include "leader/cuts/retention.h"
#include "leader/disks/holder_disks.h"
#include "leader/membership/departures.h"
#include "leader/restore/cut_reader.h"
#include "store/holder_space.h"

namespace floe {
namespace {

constexpr Duration kSweepRetryDelay = 5s;
/// Writers are blocked once they have waited for space this long, with no change on the disks.
constexpr Duration kBlockedWriterTime = 3s;
/// The heartbeats in which freed space is granted, used and reported. A stall that is reported earlier may have ended.
constexpr int kMinSpaceWaitRoundCount = 3;

/// Whether a freeze would have to exclude the fullest disk, and the others have the room of `has_room_for_blobs`.
bool has_room_without_full_disk(const LeaderContext& context, DiskSpace space) {
  std::vector<NodeId> holders = list_holders(context.get_record());
  if (holders.size() < 2 || can_store_flush(context, holders)) {
    return false;
  }
  const auto get_room = [](const wire::NodeReportT& report) { return get_free_bytes(report); };
  holders.erase(
      std::ranges::min_element(holders, {}, [&](NodeId node) { return get_room(context.monitor.get_report(node)); }));
  const HolderSpace room = measure_holders(context, plan_holders(context.get_record(), holders), get_room);
  space.free_bytes = static_cast<uint64_t>(room.get_page_bytes() * get_amplification(context));
  return space.has_room_for_blobs();
}

}  // namespace

// A cut may be unable to flush until a failed disk has left the map, while `step` waits for that cut's turn or for the
// reads it pauses. A detach cannot commit its copies while `step` waits for the link of a slow holder.
template <typename T>
Future<T> Reclaimer::yield_to_placement_change(Future<T> step) {
  return supervise_future(*this, std::move(step), [this]() -> Future<> {
    const ClusterRecord& record = context_.get_record();
    if (!is_placement_planned(record) || (placement_mutex_.has_waiters() && !list_leaving_nodes(record).empty())) {
      return make_error(ErrorCode::kConflict, "the placement map must change before the sweep");
    }
    return context_.monitor.wait_for_reports();
  });
}

Future<> Reclaimer::run() {
  uint64_t previous_occupancy = 0;
  bool was_suspended = false;
  while (true) {
    co_await context_.monitor.wait_for_reports();
    const bool is_exhausted = measure_pressure() == SpacePressure::kExhausted;
    // Dirtying a page makes its stored version garbage, so a sweep may help although nothing has been written.
    if (const DiskSpace space = measure_disk_space(context_); is_exhausted || lacks_reserved_space()) {
      const uint64_t occupancy = space.used_bytes + space.flush_bytes;
      is_requested_ |= std::exchange(previous_occupancy, occupancy) != occupancy;
    }
    is_requested_ |= was_suspended && !compactor_.is_suspended() && measure_pressure() != SpacePressure::kNone;
    was_suspended = compactor_.is_suspended();
    if (!is_exhausted || is_requested_ || !are_all_nodes_present()) {
      last_progress_time_ = context_.clock.now();
    }
    if (is_credit_kept_ && may_free_space() && !is_flushing_cut() && is_any_writer_stalled()) {
      is_requested_ = true;
      update_space_wait();
    } else {
      space_wait_.reset();
    }
    if (is_sweep_due()) {
      last_progress_time_ = TimePoint::max();
      const Result<> result = co_await reclaim_space().as_result();
      judge_sweep(result);
      is_requested_ |= !result;
      if (result.has_error(ErrorCode::kConflict)) {
        sweep_epoch_ = 0;  // A freeze may still need a sweep at its stop point.
      } else if (!result) {
        spdlog::warn("could not reclaim disk space: {}", result.error().message);
        co_await sleep_for(context_.clock, kSweepRetryDelay);
      }
      last_progress_time_ = context_.clock.now();
    } else if (are_writers_blocked() && may_expire_restart_cut()) {
      co_await apply_expiry(expire_one_restart_cut);
    } else if (trimmed_cut_ != get_newest_cut(context_.get_record()) && lacks_checkpoint_space()) {
      trimmed_cut_ = get_newest_cut(context_.get_record());
      co_await apply_expiry(expire_optional_cuts);
    }
  }
}

SpacePressure Reclaimer::measure_pressure() const {
  // With few holders, the room for narrow stripes stops the writers long before the disks are full.
  if (space_wait_ && space_wait_->needs_compaction) {
    return SpacePressure::kExhausted;
  }
  const DiskSpace space = measure_disk_space(context_);
  if (space.writable_bytes >= space.flush_bytes + space.capacity_bytes / 8) {
    return SpacePressure::kNone;
  }
  const bool is_full = space.writable_bytes < space.flush_bytes + space.get_exhaustion_margin();
  return is_full && is_any_writer_stalled() ? SpacePressure::kExhausted : SpacePressure::kShort;
}

bool Reclaimer::lacks_reserved_space() const { return measure_disk_space(context_).get_reserved_fraction() > 1; }

bool Reclaimer::lacks_checkpoint_space() const {
  if (context_.options.checkpoint_interval == 0s || stops_.get_freeze_state() != FreezeState::kRunning ||
      stops_.get_directive()->capture_epoch != 0 || !has_tasks(context_) || !are_all_nodes_present()) {
    return false;
  }
  const DiskSpace space = measure_disk_space(context_);
  return space.reservable_bytes < space.flush_bytes + space.get_reserved_bytes();
}

bool Reclaimer::is_flushing_cut() const {
  const std::unique_ptr<wire::DirectiveT> directive = stops_.get_directive();
  return directive->capture_epoch == directive->cut_epoch && context_.get_record().preparing_cut != kNoCut;
}

bool Reclaimer::is_any_writer_stalled() const {
  return std::ranges::any_of(list_participants(context_.get_record()),
                             [this](NodeId node) { return context_.monitor.get_report(node).is_short_of_credit; });
}

// A migration needs the space that the credit leaves. Without a job, no step is known to rewrite the pages.
bool Reclaimer::may_free_space() const {
  const ClusterRecord& record = context_.get_record();
  return has_tasks(context_) && !stops_.is_frozen() && !is_suspended() && !has_pending_migration(*record.placement) &&
         (is_flushing_cut() || context_.clock.now() >= next_wait_time_ ||
          get_newest_cut(record) != futile_sweep_cut_) &&
         are_all_nodes_present();
}

bool Reclaimer::do_writers_await_commit() const {
  if (!is_flushing_cut() || !is_any_writer_stalled() || !may_free_space()) {
    return false;
  }
  const DiskSpace space = measure_disk_space(context_);
  return space.reservable_bytes < space.flush_bytes + space.get_exhaustion_margin();
}

// Writers turn freed space into dirty pages, whose stored versions the next sweep frees. So either change is progress.
void Reclaimer::update_space_wait() {
  const DiskSpace space = measure_disk_space(context_);
  const auto has_changed = [&](uint64_t previous_bytes, uint64_t bytes) {
    return std::max(previous_bytes, bytes) - std::min(previous_bytes, bytes) > space.capacity_bytes / 128;
  };
  if (!space_wait_ || has_changed(space_wait_->used_bytes, space.used_bytes) ||
      has_changed(space_wait_->flush_bytes, space.flush_bytes)) {
    space_wait_ = {.start_time = context_.clock.now(),
                   .used_bytes = space.used_bytes,
                   .flush_bytes = space.flush_bytes,
                   .needs_compaction = space_wait_ && space_wait_->needs_compaction};
  }
}

// Writers whose pages do not fit in any case spend at most a tenth of their time on such waits.
void Reclaimer::judge_sweep(const Result<>& result) {
  if (!space_wait_) {
    return;
  }
  update_space_wait();
  const TimePoint now = context_.clock.now();
  const Duration wait_time = now - space_wait_->start_time;
  const Duration min_wait_time = kMinSpaceWaitRoundCount * get_heartbeat_period(context_.get_record().members.size());
  if (result ? !is_requested_ && wait_time >= min_wait_time && std::exchange(space_wait_->needs_compaction, true)
             : !result.has_error(ErrorCode::kConflict)) {
    count_probe<"control.futile_wait_for_space">();
    space_wait_.reset();
    next_wait_time_ = now + 9 * (wait_time + kRetryDelay);
    futile_sweep_cut_ = get_newest_cut(context_.get_record());
  }
}

// `measure_disk_space` counts a holder that has not reported to this leader as full.
bool Reclaimer::lacks_room_for_blobs() const {
  const DiskSpace space = measure_disk_space(context_);
  return !space.has_room_for_blobs() && !has_room_without_full_disk(context_, space) &&
         std::ranges::all_of(list_holders(context_.get_record()),
                             [this](NodeId node) { return context_.monitor.get_health(node).report.has_value(); });
}

Future<> Reclaimer::make_room_for_blobs(std::string purpose, bool may_expire_cuts) {
  const auto can_sweep = [this] {
    return stops_.get_freeze_state() == FreezeState::kRunning && are_all_nodes_present();
  };
  if (lacks_room_for_blobs() && can_sweep()) {
    if (may_expire_cuts) {
      co_await apply_expiry(expire_optional_cuts);
    }
    co_await with_timeout(context_.clock, sweep(), context_.options.deadline).as_result();
  }
  if (const DiskSpace space = measure_disk_space(context_); lacks_room_for_blobs()) {
    co_return make_error(ErrorCode::kNoSpace,
                         "the disks have no room for {}: {} are free, and {} are reserved for a freeze; unpin cuts, "
                         "close some of the {} exports and snapshots, or free disk space",
                         purpose, format_size(space.free_bytes), format_size(space.get_reserved_bytes()),
                         context_.get_record().exports.size());
  }
  co_return Ok{};
}

bool Reclaimer::are_all_nodes_present() const {
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  return context_.monitor.select_unreachable(nodes).empty() && context_.monitor.select_restarted(nodes).empty();
}

bool Reclaimer::are_writers_blocked() const {
  return !stops_.is_frozen() && context_.clock.now() - kBlockedWriterTime >= last_progress_time_;
}

// A shortage that is temporary, or that another program's files cause, costs no job its restart cut.
bool Reclaimer::may_expire_restart_cut() const {
  const double needed_bytes =
      get_needed_capacity(sum_region_bytes(context_.get_record()) * get_amplification(context_), 0);
  return !compactor_.is_suspended() && needed_bytes <= static_cast<double>(measure_disk_space(context_).capacity_bytes);
}

std::string Reclaimer::describe_shortage() const {
  if (!are_writers_blocked()) {
    return "";
  }
  const std::vector<std::string> holders = describe_extra_cuts(context_.get_record());
  return holders.empty() ? "writers wait for disk space: the disks no longer have room for the regions"
                         : fmt::format("writers wait for the disk space of {}", fmt::join(holders, ", "));
}

bool Reclaimer::may_have_much_garbage() const {
  const uint64_t used_bytes = measure_disk_space(context_).used_bytes;
  return used_bytes > 0 && (is_requested_ || used_bytes - used_bytes / 10 > used_bytes_after_sweep_);
}

bool Reclaimer::is_sweep_due() const {
  if (!are_all_nodes_present() || is_suspended()) {
    return false;
  }
  if (const std::optional<Epoch> epoch = stops_.find_freeze_epoch()) {
    return epoch != sweep_epoch_ && lacks_reserved_space();
  }
  // After a freeze the machines are expected to vanish, unless the operator is detaching some.
  const bool is_any_leaving = !list_leaving_nodes(context_.get_record()).empty();
  if (stops_.is_frozen() && !is_any_leaving) {
    return false;
  }
  const DiskSpace space = measure_disk_space(context_);
  const uint64_t new_bytes = space.used_bytes - std::min(space.used_bytes, used_bytes_after_sweep_);
  // A new leader sweeps once, but not in the middle of the detach that made it the leader.
  return is_requested_ || (sweep_epoch_ == 0 && !is_any_leaving) || new_bytes > space.writable_bytes / 2;
}

Future<> Reclaimer::reclaim_space() {
  const AsyncMutex::Lock lock = co_await sweep_mutex_.lock();
  if (lacks_reserved_space()) {
    co_await apply_expiry(expire_optional_cuts);  // A freeze has only one stop point to sweep at.
  }
  Result<UsageReports> usage = co_await mark_and_sweep().as_result();
  // No stripe is freed while a retained cut is unreadable, since its disks may yet be repaired.
  if ((usage || usage.has_error(ErrorCode::kDataLoss)) && measure_pressure() != SpacePressure::kNone) {
    const bool has_expired = co_await apply_expiry(expire_optional_cuts);
    if (has_expired) {
      co_return Ok{};
    }
  }
  if (!usage) {
    co_return usage.error();
  }
  const bool needs_sweep = co_await compactor_.compact_stripes(*std::move(usage), measure_pressure());
  is_requested_ |= needs_sweep;
  co_return Ok{};
}

Future<> Reclaimer::free_optional_space() {
  if (!stops_.is_frozen() && !stops_.find_freeze_epoch()) {
    co_await apply_expiry(expire_optional_cuts);
    is_requested_ |= may_have_much_garbage();
  }
  co_return Ok{};
}

Future<> Reclaimer::sweep() {
  const AsyncMutex::Lock lock = co_await sweep_mutex_.lock();
  co_await mark_and_sweep();
  is_requested_ |= measure_pressure() != SpacePressure::kNone;  // Only `reclaim_space` expires and compacts.
  co_return Ok{};
}

Future<std::shared_ptr<void>> Reclaimer::suspend_sweeps() {
  const AsyncMutex::Lock lock = co_await sweep_mutex_.lock();
  if (may_have_much_garbage() && are_all_nodes_present()) {
    co_await mark_and_sweep().as_result();
  }
  is_requested_ = true;
  co_return suspension_token_;
}

Future<Epoch> Reclaimer::list_roots(std::vector<NodeId>& nodes, std::vector<wire::BlobT>& roots) {
  // A freeze keeps the owner tables as it captured them, so a sweep shares its stop point and runs beside its flush.
  Epoch epoch = stops_.find_freeze_epoch().value_or(0);
  StopController::Permit permit;
  if (epoch == 0) {
    permit = stops_.enqueue(OperationPriority::kRoutine);
    Function<Future<>()> update_priority = [this, weak_permit = std::weak_ptr(permit)]() -> Future<> {
      if (const StopController::Permit queued = weak_permit.lock(); queued && lacks_reserved_space()) {
        queued->set_priority(OperationPriority::kUrgentSweep);
      }
      return context_.monitor.wait_for_reports();
    };
    // A drop needs the placement lock in its turn.
    Future<> turn = yield_to_placement_change(permit->make_preemptible(stops_.wait_for_turn(permit)));
    co_await supervise_future(*this, std::move(turn), std::move(update_priority));
    if (!lacks_reserved_space()) {
      // The old ones only cost space.
      co_await publisher_.refresh_manifests(permit, measure_pressure() != SpacePressure::kNone).as_result();
    }
  }
  is_requested_ = false;
  nodes = list_participants(context_.get_record());
  if (permit) {
    epoch = co_await permit->make_preemptible(stops_.stop(nodes, StopLevel::kTransfersStopped, kMaxStopTime));
  } else {
    count_probe<"control.sweep_beside_freeze">();
  }
  const wire::ListRootsRequestT request{.epoch = epoch};
  Future<std::vector<Ok>> listing = context_.broadcaster.gather(nodes, request, kMaxStopTime);
  if (permit) {
    listing = permit->make_preemptible(std::move(listing));
  }
  co_await std::move(listing);
  if (!permit && stops_.find_freeze_epoch() != epoch) {
    co_return make_error(ErrorCode::kConflict, "the stop point of the freeze has ended");
  }
  sweep_epoch_ = epoch;
  for (const auto& cut : context_.get_record().cuts) {
    roots.push_back(*cut->root);
  }
  for (const auto& lease : context_.get_record().exports) {
    roots.push_back(*lease->root);
  }
  for (const auto& root : context_.get_record().published_roots) {
    roots.push_back(*root);
  }
  for (const auto& weak_root : context_.verified_roots) {
    if (const auto root = weak_root.lock(); root && std::ranges::count(roots, *root) == 0 &&
                                            measure_pressure() == SpacePressure::kNone && !lacks_reserved_space()) {
      roots.push_back(*root);
    }
  }
  co_return epoch;
}

Future<UsageReports> Reclaimer::mark_and_sweep() {
  if (is_suspended()) {
    co_return make_error(ErrorCode::kConflict, "a backup is being restored");
  }
  AsyncMutex::Lock placement_lock = co_await placement_mutex_.lock();
  std::vector<NodeId> nodes;
  std::vector<wire::BlobT> roots;
  const Epoch epoch = co_await list_roots(nodes, roots);

  // No seal that a power-on could pick may still name a cut whose stripes are about to go.
  co_await context_.broadcaster.publish();
  const bool must_list_usage = compactor_.needs_usage(measure_pressure());
  std::map<NodeId, wire::MarkRequestT> marks;
  for (const NodeId node : nodes) {
    marks[node].epoch = epoch;
    marks[node].must_list_usage = must_list_usage;
  }
  for (const wire::BlobT& blob : roots) {
    const wire::CutRootT root = co_await yield_to_placement_change(read_cut_root(store_, blob));
    std::vector<wire::Location>& stripes = marks[context_.options.id].stripes;
    std::ranges::copy(blob.stripes, std::back_inserter(stripes));
    assign_manifests(root, nodes, marks);
  }
  // The drop of a silent node needs `placement_lock` as soon as its lease has ended.
  const Duration silence_limit = get_lease_time(context_.options.node_timeout, nodes.size());
  auto marking = yield_to_placement_change(context_.broadcaster.call_each<wire::MarkReplyT>(marks, kForever));
  auto replies = co_await context_.broadcaster.supervise(nodes, silence_limit, std::move(marking));
  const wire::SweepRequestT request{
      .epoch = epoch, .is_short_of_space = measure_pressure() == SpacePressure::kExhausted || lacks_reserved_space()};
  co_await context_.broadcaster.supervise(nodes, silence_limit, context_.broadcaster.gather(nodes, request, kForever));
  // The indexes are swept. Rewriting the segments needs no map, and takes long on busy disks.
  placement_lock.reset();
  const wire::AwaitReclamationRequestT wait;
  Future<std::vector<Ok>> reclamation = context_.broadcaster.gather(nodes, wait, kForever);
  co_await context_.broadcaster.supervise(nodes, silence_limit, std::move(reclamation));
  count_probe<"control.sweep">();

  co_await context_.monitor.poll(kMaxStopTime);
  used_bytes_after_sweep_ = measure_disk_space(context_).used_bytes;
  UsageReports usage;
  for (size_t index = 0; index < nodes.size(); ++index) {
    usage[nodes[index]] = std::move(replies[index]);
  }
  co_return std::move(usage);
}

Future<bool> Reclaimer::apply_expiry(void (*expire)(ClusterRecord&)) {
  ClusterRecord expired = context_.get_record();
  expire(expired);
  if (expired.cuts.size() == context_.get_record().cuts.size()) {
    co_return false;
  }
  for (const auto& cut : context_.get_record().cuts) {
    if (find_cut_part(expired, cut->id, cut->group) == nullptr) {
      spdlog::info("cut {} expires for lack of disk space", cut->id);
    }
  }
  RecordWriter::Mutation mutation = [expire](ClusterRecord& record) -> Result<> {
    expire(record);
    return Ok{};
  };
  co_await context_.writer.update(std::move(mutation));
  is_requested_ = true;
  co_return true;
}

}  // namespace floe
