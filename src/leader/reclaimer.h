#pragma once

#include "leader/stop_controller.h"
#include "store/store.h"

namespace floe {

/// Frees the disk space of dead stripes by mark and sweep, after each cut and whenever the disks are filling.
///
/// The roots are listed at a stop point that halts only transfers, so it needs no step boundary and stalls no local
/// write. Only stripes begun before that stop can be swept.
class Reclaimer : public AsyncScope {
 public:
  Reclaimer(const LeaderContext& context, StopController& stops, Store& store)
      : context_(context), stops_(stops), store_(store) {}

  /// Never completes.
  Future<> run();
  void request_sweep() { is_requested_ = true; }
  /// Fails with kConflict if it is preempted before the roots are listed.
  Future<> sweep(OperationPriority priority = OperationPriority::kRoutine);
  /// Whether the dirty pages no longer fit the disks, as after a migration or many rewritten stripes, and every node
  /// could sweep.
  bool lacks_room_for_flush() const;
  /// Expires the previous cut and sweeps.
  Future<> make_room_for_flush();
  /// Whether a sweep is requested, or more than a tenth of the used space was written since the last one.
  bool may_have_much_garbage() const;

  /// Held while the placement map changes, so that marks and sweeps see one map.
  AsyncMutex& get_placement_mutex() { return placement_mutex_; }

 private:
  bool is_short_of_space() const;
  bool is_sweep_due() const;
  Future<> expire_previous_cut();

  const LeaderContext& context_;
  StopController& stops_;
  Store& store_;
  AsyncMutex placement_mutex_;
  bool is_requested_ = false;
  bool has_begun_sweep_ = false;
  uint64_t used_bytes_after_sweep_ = 0;
};

}  // namespace floe
