#pragma once

#include <map>
#include <set>

#include "control/cluster_record.h"
#include "sim/memory_oracle.h"
#include "wire/admin.fbs.h"

namespace floe::sim {

/// The last cut of a cluster with no named group.
inline CutId get_last_cut(const ClusterRecord& record) { return get_group(record, kDefaultGroup).get_last_cut(); }

/// Holds each cluster record that etcd commits against what the operator did and was told. It aborts if:
///  - a cut lacks a store that preceded its request, or is both committed and reported as failed;
///  - a store takes effect between a freeze's cut and its thaw, or a reported freeze ends with no thaw;
///  - the cluster thaws by itself, although the freeze is the operator's or its outage continues;
///  - a store takes effect on a node whose process has a halt permit, or while such a process is a home;
///  - a restore discards a store, although every node said that its machine could halt;
///  - a formation lacks a retained cut that was reported completed;
///  - a restore chooses a cut older than the last one reported completed, unless the operator named it;
///  - a restore chooses a cut that an earlier restore abandoned, unless the operator named it;
///  - a rollback that neither the operator nor a total loss of memory caused discards a plain client's store;
///  - such a rollback happens although no node was lost.
/// It starts each generation of the MemoryOracle from the instant of its cut, so loads check the restored contents.
class CutOracle {
 public:
  CutOracle(SimulatedWorld& world, MemoryOracle& memory, const std::set<uint64_t>& exiting_process_ids);
  CutOracle(const CutOracle&) = delete;
  CutOracle& operator=(const CutOracle&) = delete;

  /// The last record that was committed.
  const ClusterRecord& get_record() const { return record_; }
  /// The last generation whose restore was committed.
  Generation get_live_generation() const { return live_generation_; }
  /// `cut` has been committed.
  const Instant& get_cut_instant(CutId cut) const { return cuts_.at(cut).instant; }

  /// A node has just captured its pages. The first capture of an epoch is the instant that its cut must restore.
  void record_capture(Generation generation, Epoch epoch);
  void handle_commit(ClusterRecord record);
  /// The same without any check, for a cluster that the GroupOracle checks.
  void set_record(ClusterRecord record) { record_ = std::move(record); }
  void check_store(NodeId node, Generation generation, bool is_plain);
  /// `start` is the instant of the request.
  void check_cut_reply(wire::CutKind kind, const Instant& start, const wire::CutReplyT& reply);

  /// A request may take effect from its `begin` until its `end`, which is not called if its outcome is unknown.
  void begin_restore(CutId cut) { open_restores_.insert(cut); }
  void end_restore(CutId cut) { open_restores_.extract(cut); }
  bool has_open_restore_or_thaw() const { return !open_restores_.empty() || open_thaw_count_ > 0; }
  void begin_thaw() { ++open_thaw_count_; }
  void end_thaw() { open_thaw_count_ -= std::min<size_t>(open_thaw_count_, 1); }
  /// A node has lost its memory, or may be silent for the node timeout.
  void record_node_loss() { has_lost_node_ = true; }
  bool has_lost_node() const { return has_lost_node_; }
  /// The process `process_id` has said that its machine may halt, and the machine will.
  void record_halt_permit(uint64_t process_id) { halting_process_ids_.insert(process_id); }
  /// Machines begin to halt, each when its node permits that. If `end_halts` follows, and no node had been lost, the
  /// next restore must have every store.
  void begin_halts() { are_halts_safe_ = !has_lost_node_; }
  /// Every machine has halted.
  void end_halts() { safely_halted_generation_ = are_halts_safe_ ? record_.generation : safely_halted_generation_; }
  /// Every fault has ended, every request has been answered or lost, and all nodes serve.
  void record_recovery();

 private:
  /// Tells apart the cuts that have had one id. Their roots cannot, since compaction replaces them.
  using StopPoint = std::pair<Generation, Epoch>;
  struct Cut {
    StopPoint stop_point;
    Instant instant;
    bool is_freeze = false;
  };

  void add_cut(const wire::StoredCutT& stored);
  void check_reported_cuts(const ClusterRecord& record);
  void check_restore(const ClusterRecord& record);
  void check_thaw(const ClusterRecord& record) const;

  /// Whether a node still has memory of the live generation when `record` begins a restore.
  bool has_surviving_memory(const ClusterRecord& record) const;

  SimulatedWorld& world_;
  MemoryOracle& memory_;
  const std::set<uint64_t>& exiting_process_ids_;
  ClusterRecord record_;
  Generation live_generation_ = kAnyGeneration;
  Epoch capture_epoch_ = 0;
  Instant capture_instant_;
  std::map<CutId, Cut> cuts_;
  std::set<CutId> failed_cuts_;
  CutId last_reported_cut_ = kNoCut;
  /// Of the generations that a power-on may continue: none has a reported cut, and no later one has a store.
  std::map<Generation, CutId> base_cut_by_generation_;
  Generation last_written_generation_ = kAnyGeneration;
  /// Of the cuts that were reported completed and have not expired.
  std::map<CutId, StopPoint> retained_stop_points_;
  std::multiset<CutId> open_restores_;
  size_t open_thaw_count_ = 0;
  bool has_lost_node_ = false;
  bool are_halts_safe_ = false;
  std::set<uint64_t> halting_process_ids_;
  /// The live generation may lose the stores of plain clients.
  bool is_loss_allowed_ = false;
  /// The generation in which no plain client may store, because it is being rolled back automatically.
  Generation rolled_back_generation_ = kAnyGeneration;
  /// The generation in which nobody may store.
  Generation frozen_generation_ = kAnyGeneration;
  /// The generation whose every store is in its last cut.
  Generation safely_halted_generation_ = kAnyGeneration;
  /// When the record began to say that an outage caused the freeze.
  TimePoint power_freeze_time_;
  /// When the record began to say that a node's exit caused the freeze.
  TimePoint exit_freeze_time_;
  /// The freeze that continues, and that the operator has requested.
  CutId operator_freeze_ = kNoCut;
};

}  // namespace floe::sim
