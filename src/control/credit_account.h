#pragma once

#include "coherence/space.h"
#include "control/dirty_credit.h"
#include "control/node_options.h"
#include "store/store.h"
#include "wire/control.fbs.h"

namespace floe {

/// A node's side of the dirty bound: it limits the dirty pages to the leader's grant and to what the node itself can
/// flush in time, and reports both. It keeps the last limit while no heartbeat arrives.
class CreditAccount : public AsyncScope {
 public:
  /// `request_credit` asks the leader to revise the grants, and completes once it has.
  CreditAccount(Clock& clock, const NodeOptions& options, Space& space, const Store& store,
                Function<Future<>()> request_credit);

  /// Takes the grant of `heartbeat` unless a newer one has arrived. The dirty pages must flush in `flush_time`.
  void apply_grant(const wire::HeartbeatT& heartbeat, Duration flush_time, uint64_t job_bytes);
  /// Call it after each `apply_grant`. A freeze would wait `boundary_wait` for this node's tasks.
  void fill_report(wire::NodeReportT& report, Duration boundary_wait);
  /// The most dirty pages that this node could hold, whatever its grant. Until it has had a flush time, as while its
  /// link is measured, only its memory is known to limit them.
  uint64_t estimate_dirty_capacity() const { return has_flush_time_ ? get_max_count() : space_.get_max_dirty_count(); }

 private:
  uint64_t get_max_count() const {
    return std::min({max_credit_.get_value(), freeze_credit_count_, space_.get_max_dirty_count()});
  }
  Future<> update_manifest_size();
  uint64_t forecast_dirty_count(Duration boundary_wait, bool has_stalled);
  double predict_flush_latency(const wire::NodeReportT& report) const;

  Clock& clock_;
  const NodeOptions& options_;
  Space& space_;
  const Store& store_;

  std::pair<uint64_t, uint64_t> grant_order_;  ///< (term, round).
  StableLimit max_credit_;
  /// The limit while a freeze waits for jobs. It has no hysteresis.
  uint64_t freeze_credit_count_ = UINT64_MAX;
  bool has_flush_time_ = false;
  DirtyPeaks peaks_;
  RecentRate dirtying_rate_;
  RecentRate stall_rate_;  ///< Of the ticks of Duration in which a writer waited for credit.
  uint64_t manifest_size_ = 0;
  bool is_measuring_manifest_ = false;
  /// The jobs' records and output, which the manifest holds besides.
  uint64_t job_bytes_ = 0;
  /// The written and the owned pages when `manifest_size_` was computed.
  uint64_t measured_written_count_ = 0;
  uint64_t measured_owned_count_ = 0;
  uint64_t reported_written_count_ = 0;
  Duration reported_stall_time_{};
};

}  // namespace floe
