#include "sim/cut_oracle.h"

#include <ranges>

#include "base/probe.h"

namespace floe::sim {

CutOracle::CutOracle(SimulatedWorld& world, MemoryOracle& memory, const std::set<uint64_t>& exiting_process_ids)
    : world_(world), memory_(memory), exiting_process_ids_(exiting_process_ids) {
  cuts_[kNoCut] = {};
}

void CutOracle::record_capture(Generation generation, Epoch epoch) {
  if (std::pair(generation, epoch) > std::pair(capture_instant_.generation, capture_epoch_)) {
    capture_epoch_ = epoch;
    capture_instant_ = memory_.get_instant(generation);
  }
}

// A commit that no node has sealed is lost with its ensemble, so a record may be older than the previous one.
void CutOracle::handle_commit(ClusterRecord record) {
  check_reported_cuts(record);
  if (record.preparing_cut != record_.preparing_cut && record.last_cut_id > record_.last_cut_id) {
    failed_cuts_.erase(record.preparing_cut);
  }
  if (!record.cuts.empty()) {
    add_cut(*record.cuts.back());
  }
  if (record.generation > record_.generation) {
    check_restore(record);
  }
  if (record.mode != wire::Mode::kRestoring && record.generation > live_generation_) {
    live_generation_ = record.generation;
    base_cut_by_generation_[live_generation_] = record.base_cut;
    is_loss_allowed_ = false;
    safely_halted_generation_ = kAnyGeneration;
    memory_.begin_generation(live_generation_, get_cut_instant(record.base_cut));
  }
  if (record.generation == live_generation_ && live_generation_ != kAnyGeneration) {
    rolled_back_generation_ = kAnyGeneration;
    if (record.mode == wire::Mode::kFrozen) {
      frozen_generation_ = live_generation_;
    } else if (std::exchange(frozen_generation_, kAnyGeneration) == live_generation_) {
      check_thaw(record);
    }
  }
  if (record.is_power_freeze && !record_.is_power_freeze) {
    power_freeze_time_ = world_.scheduler.now();
  }
  if (record.exiting_process_id != 0 && record_.exiting_process_id == 0) {
    exit_freeze_time_ = world_.scheduler.now();
  }
  if (record.mode != wire::Mode::kFrozen) {
    operator_freeze_ = kNoCut;
  }
  record_ = std::move(record);
}

void CutOracle::check_reported_cuts(const ClusterRecord& record) {
  FLOE_CHECK(last_reported_cut_ == kNoCut || !record.cuts.empty(), "a record without cuts replaces completed cut {}",
             last_reported_cut_);
  // Only a running leader lets a cut expire. A formation may begin at an older cut only if the operator has named it.
  const bool may_lack_cuts =
      record.version != record.formation_version || open_restores_.contains(get_last_cut(record));
  std::erase_if(retained_stop_points_, [&](const auto& entry) {
    const wire::StoredCutT* stored = find_cut(record, entry.first);
    const bool is_missing = stored == nullptr || StopPoint(stored->generation, stored->epoch) != entry.second;
    FLOE_CHECK(!is_missing || may_lack_cuts, "node {} forms a cluster that lacks completed cut {}", record.leader,
               entry.first);
    return is_missing;
  });
}

void CutOracle::check_thaw(const ClusterRecord& record) const {
  // A freeze that was never reported may be lost with its ensemble.
  if (open_thaw_count_ > 0 || (record_.base_cut > last_reported_cut_ && record.base_cut != record_.base_cut)) {
    return;
  }
  FLOE_CHECK(operator_freeze_ == kNoCut, "the operator's freeze {} was thawed with no request", operator_freeze_);
  const bool is_exit_freeze = !record_.is_power_freeze && exiting_process_ids_.contains(record_.exiting_process_id);
  if (is_exit_freeze) {
    for (const NodeId node : list_participants(record)) {
      FLOE_CHECK(find_member(record, node)->process_id != record_.exiting_process_id,
                 "cut {} was thawed before node {} had restarted", record_.base_cut, node);
    }
  }
  FLOE_CHECK(record_.is_power_freeze || is_exit_freeze, "cut {} was thawed with no request", record_.base_cut);
  FLOE_CHECK(!world_.ups.has_been_on_battery_since(is_exit_freeze ? exit_freeze_time_ : power_freeze_time_),
             "cut {} was thawed during its outage", record_.base_cut);
}

void CutOracle::add_cut(const wire::StoredCutT& stored) {
  Cut& cut = cuts_[stored.id];
  const StopPoint stop_point(stored.generation, stored.epoch);
  if (cut.stop_point == stop_point) {
    return;
  }
  FLOE_CHECK(stored.id > last_reported_cut_, "cut {} follows cut {}", stored.id, last_reported_cut_);
  FLOE_CHECK(!failed_cuts_.contains(stored.id), "cut {} was committed after it was reported as failed", stored.id);
  FLOE_CHECK(stored.generation == capture_instant_.generation && stored.generation >= record_.generation,
             "cut {} of generation {} was committed in generation {}", stored.id, stored.generation,
             record_.generation);
  FLOE_CHECK(!stored.is_freeze || memory_.get_instant(stored.generation).version == capture_instant_.version,
             "a store followed the capture of freeze {}", stored.id);
  cut = {stop_point, capture_instant_, stored.is_freeze};
}

void CutOracle::check_restore(const ClusterRecord& record) {
  const CutId cut = record.base_cut;
  // A restore of the cut that the live space descends from discards no cut that the operator has not discarded.
  const auto base_cuts = std::views::values(base_cut_by_generation_);
  if (!open_restores_.contains(cut) && cut != record_.base_cut && std::ranges::count(base_cuts, cut) == 0) {
    FLOE_CHECK(cut >= last_reported_cut_, "cut {} is restored, but cut {} had completed", cut, last_reported_cut_);
    FLOE_CHECK(cut == kNoCut || get_cut_instant(cut).generation >= last_written_generation_,
               "cut {} is restored, but generation {} had abandoned it", cut, last_written_generation_);
  }
  FLOE_CHECK(cut == kNoCut || !failed_cuts_.contains(cut), "cut {} is restored, but it was reported as failed", cut);
  cuts_.erase(cuts_.upper_bound(get_newest_cut(record)), cuts_.end());
  if (safely_halted_generation_ == live_generation_ && live_generation_ != kAnyGeneration &&
      (cut == kNoCut || !open_restores_.contains(cut))) {
    const Instant& saved = get_cut_instant(cut);
    const Instant last = memory_.get_instant(live_generation_);
    FLOE_CHECK(saved.generation == live_generation_ ? saved.version == last.version
                                                    : saved.last_plain_store == last.last_plain_store,
               "every machine was safe to halt, but cut {} lacks a store", cut);
  }
  const bool is_requested = open_restores_.contains(cut) || (open_restores_.contains(kNoCut) &&
                                                             (cut == record_.base_cut || cut == get_last_cut(record)));
  is_loss_allowed_ =
      is_loss_allowed_ || is_requested || live_generation_ == kAnyGeneration || !has_surviving_memory(record);
  if (is_loss_allowed_) {
    return;
  }
  count_probe<"sim.automatic_rollback">();
  FLOE_CHECK(has_lost_node_, "generation {} is rolled back, but no node was lost", live_generation_);
  FLOE_CHECK(get_cut_instant(cut).last_plain_store == memory_.get_instant(live_generation_).last_plain_store,
             "the automatic rollback to cut {} discards a store by a plain client", cut);
  rolled_back_generation_ = live_generation_;
}

void CutOracle::check_cut_reply(wire::CutKind kind, const Instant& start, const wire::CutReplyT& reply) {
  if (reply.outcome == wire::CutOutcome::kFailed && reply.cut != kNoCut) {
    FLOE_CHECK(find_cut(record_, reply.cut) == nullptr, "cut {} is committed, but is reported as failed", reply.cut);
    failed_cuts_.insert(reply.cut);
  }
  if (reply.outcome != wire::CutOutcome::kCompleted) {
    return;
  }
  const auto cut = cuts_.find(reply.cut);
  FLOE_CHECK(cut != cuts_.end(), "cut {} is reported as completed, but a restore would not find it", reply.cut);
  const Instant& instant = cut->second.instant;
  FLOE_CHECK(std::pair(instant.generation, instant.version) >= std::pair(start.generation, start.version),
             "cut {} lacks a store that preceded its request", reply.cut);
  FLOE_CHECK(kind != wire::CutKind::kFreeze || cut->second.is_freeze, "checkpoint {} answered a freeze", reply.cut);
  if (kind == wire::CutKind::kFreeze && record_.mode == wire::Mode::kFrozen && record_.base_cut == reply.cut) {
    operator_freeze_ = reply.cut;
  }
  last_reported_cut_ = std::max(last_reported_cut_, reply.cut);
  std::erase_if(base_cut_by_generation_, [&](const auto& entry) { return entry.first <= instant.generation; });
  if (find_cut(record_, reply.cut) != nullptr) {
    retained_stop_points_[reply.cut] = cut->second.stop_point;
  }
}

void CutOracle::record_recovery() {
  open_restores_.clear();
  open_thaw_count_ = 0;
  has_lost_node_ = false;
}

void CutOracle::check_store(NodeId node, Generation generation, bool is_plain) {
  last_written_generation_ = std::max(last_written_generation_, generation);
  std::erase_if(base_cut_by_generation_, [&](const auto& entry) { return entry.first < generation; });
  FLOE_CHECK(generation != frozen_generation_, "node {} stored while the space is frozen", node);
  if (!halting_process_ids_.empty() && generation == record_.generation) {
    for (const auto& member : record_.members) {
      FLOE_CHECK(!halting_process_ids_.contains(member->process_id) ||
                     (member->id != node && !contains_node(record_.homes, member->id)),
                 "node {} stored although node {} may halt", node, member->id);
    }
  }
  FLOE_CHECK(!is_plain || generation != rolled_back_generation_ || is_loss_allowed_,
             "a plain client of node {} stored while generation {} is being rolled back automatically", node,
             generation);
}

bool CutOracle::has_surviving_memory(const ClusterRecord& record) const {
  return std::ranges::any_of(world_.get_node_ids(), [&](NodeId node) {
    SimulatedMachine& machine = world_.get_machine(node);
    if (machine.mapping.get_generation() != live_generation_) {
      return false;
    }
    const wire::MemberT* member = find_member(record, node);
    if (member == nullptr || member->state == wire::MemberState::kDetached) {
      // It was dropped, or its join was lost with the ensemble. One that has handed over its pages holds nothing.
      return (member == nullptr || is_dropped(*member)) && machine.mapping.has_lease();
    }
    return true;
  });
}

}  // namespace floe::sim
