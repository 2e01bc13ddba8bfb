#pragma once

#include "leader/disks/compactor.h"
#include "leader/membership/manifest_publisher.h"

namespace floe {

/// Frees disk space after each cut and whenever the disks are filling: by mark and sweep, then by the expiry of cuts
/// that are retained only while there is room, then by compaction.
///
/// The roots are listed at a stop point that halts only transfers, so it needs no step boundary and stalls no local
/// write. Only stripes begun before that stop can be swept.
class Reclaimer : public AsyncScope {
 public:
  Reclaimer(const LeaderContext& context, StopController& stops, Store& store, ManifestPublisher& publisher)
      : context_(context), stops_(stops), store_(store), publisher_(publisher), compactor_(context, stops, store) {}

  /// Never completes.
  Future<> run();
  void request_sweep() { is_requested_ = true; }
  /// Unless the cluster is frozen, expires the optional cuts, and requests a sweep if that may free much.
  Future<> free_optional_space();
  /// Fails with kConflict if it is preempted before the roots are listed.
  Future<> sweep();
  /// Frees the garbage. Then no sweep runs while the result exists, so a stripe needs no root.
  Future<std::shared_ptr<void>> suspend_sweeps();
  /// See `DiskSpace::has_room_for_blobs`.
  bool lacks_room_for_blobs() const;
  /// Frees space if that holds. Fails with kNoSpace, naming `purpose`, if it still does.
  Future<> make_room_for_blobs(std::string purpose, bool may_expire_cuts = true);
  /// Whether writers that lack space should wait for it: a checkpoint is flushing, or no recent sweep was in vain.
  bool may_free_space() const;
  /// Whether the credit exceeds the space for that reason. A writer that stalls then starts a sweep.
  void set_credit_kept(bool is_credit_kept) { is_credit_kept_ = is_credit_kept; }
  /// Whether writers wait for the space that the commit of the flushing checkpoint will free.
  bool do_writers_await_commit() const;
  /// Whether a sweep is requested, or more than a tenth of the used space was written since the last one.
  bool may_have_much_garbage() const;
  /// Names what holds the space that writers wait for, once nothing more can be freed. Otherwise it is empty.
  std::string describe_shortage() const;
  bool is_short_of_space() const { return measure_pressure() != SpacePressure::kNone || lacks_reserved_space(); }

  /// Held while the placement map changes, so that marks and sweeps see one map.
  AsyncMutex& get_placement_mutex() { return placement_mutex_; }

 private:
  SpacePressure measure_pressure() const;
  /// Whether the disks have less room than is reserved for a flush, as after another program has filled them.
  bool lacks_reserved_space() const;
  /// Whether running jobs could not dirty their pages again while a periodic checkpoint saves them.
  bool lacks_checkpoint_space() const;
  bool is_flushing_cut() const;
  bool is_any_writer_stalled() const;
  /// Begins `space_wait_`, or begins it again if the used space or the dirty pages have changed.
  void update_space_wait();
  /// Ends `space_wait_` if the sweep has failed, or if neither sweeps nor a compaction have changed anything.
  void judge_sweep(const Result<>& result);
  bool are_all_nodes_present() const;
  bool is_suspended() const { return suspension_token_.use_count() > 1; }
  bool is_sweep_due() const;
  bool are_writers_blocked() const;
  bool may_expire_restart_cut() const;
  Future<> reclaim_space();
  /// Completes as `step` of a sweep does, or fails with kConflict once the placement map must change.
  template <typename T>
  Future<T> yield_to_placement_change(Future<T> step);
  /// Has `nodes` list their roots at a stop point, and returns its epoch. Adds the record's roots to `roots`.
  Future<Epoch> list_roots(std::vector<NodeId>& nodes, std::vector<wire::BlobT>& roots);
  /// The caller holds `sweep_mutex_`.
  Future<UsageReports> mark_and_sweep();
  /// Applies `expire` to the record, and returns whether it has removed a cut.
  Future<bool> apply_expiry(void (*expire)(ClusterRecord&));

  const LeaderContext& context_;
  StopController& stops_;
  Store& store_;
  ManifestPublisher& publisher_;
  Compactor compactor_;
  /// Held by a sweep and by the compaction that follows it.
  AsyncMutex sweep_mutex_;
  AsyncMutex placement_mutex_;
  const std::shared_ptr<void> suspension_token_ = std::make_shared<bool>();
  bool is_requested_ = false;
  /// The epoch of the last sweep that has listed its roots, or 0.
  Epoch sweep_epoch_ = 0;
  bool is_credit_kept_ = false;
  /// The sweeps that have run since `start_time` for writers that have kept their credit, with no progress.
  struct SpaceWait {
    TimePoint start_time;
    /// Those of `DiskSpace` at `start_time`.
    uint64_t used_bytes = 0;
    uint64_t flush_bytes = 0;
    /// Sweeps alone have not helped, so the pressure is kExhausted until the wait ends.
    bool needs_compaction = false;
  };
  std::optional<SpaceWait> space_wait_;
  /// Until then, or until the next cut, writers that lack space write pages back instead of waiting.
  TimePoint next_wait_time_;
  CutId futile_sweep_cut_ = kNoCut;
  /// The newest cut at the last expiry for `lacks_checkpoint_space`.
  CutId trimmed_cut_ = kNoCut;
  uint64_t used_bytes_after_sweep_ = 0;
  /// The last time at which writers had room, or reclamation could still make some. The maximum while it runs.
  TimePoint last_progress_time_ = TimePoint::max();
};

}  // namespace floe
