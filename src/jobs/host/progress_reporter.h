#pragma once

#include "jobs/host/neighbor_links.h"
#include "jobs/steps/boundary_estimator.h"

namespace floe {

/// Watches the local tasks in a TaskSegment, for one assignment. It times their steps, and sends the home a
/// ProgressReport at once if the home may be waiting for it, and otherwise at most once in each interval. Between
/// reports the segment is not watched, so that short steps do not wake the node.
class ProgressReporter : public AsyncScope {
 public:
  /// The messages of the home that are in force in the segment.
  struct Conditions {
    uint64_t round = 0;
    uint64_t limit_sequence = 0;
    /// 0 unless the tasks are asked to yield.
    uint64_t yield_sequence = 0;
    bool is_stopping = false;
  };

  /// Sends the report once the home has the tasks' earlier output.
  using ReportSender = Function<Future<>(wire::ProgressReportT report)>;

  /// `segment` and `estimator` outlive this object.
  ProgressReporter(Clock& clock, const TaskSegment& segment, BoundaryEstimator& estimator, size_t host_count,
                   ReportSender send_report)
      : clock_(clock),
        segment_(segment),
        estimator_(estimator),
        host_count_(host_count),
        send_report_(std::move(send_report)),
        interval_timer_(clock) {
    segment.get_header().busy_update_time = clock.now();
  }

  /// `links` outlives this object.
  void set_neighbor_links(const NeighborLinks& links) { links_ = &links; }
  void set_conditions(const Conditions& conditions);
  /// The home has released a step, or the tasks that had yielded in it.
  void record_release();
  /// Called before a message from another node may end a wait.
  void update_busy_time() const { segment_.update_busy_time(clock_.now()); }
  /// Acts on the present state of the segment.
  void report_if_due();
  /// For a new home.
  void repeat_report();
  /// As in BoundaryEstimator::record_poll_time.
  TimePoint load_poll_time() const;

 private:
  /// Whether the tasks begin steps without a BarrierRelease.
  bool has_step_limit() const { return links_ != nullptr || segment_.get_layout().is_only_host; }
  uint64_t load_min_step_index() const;
  void time_steps(uint64_t min_step_index);
  void sample_poll_time();
  wire::ProgressReportT build_report() const;
  bool are_tasks_idle(const wire::ProgressReportT& report) const;
  Future<> send_report(wire::ProgressReportT report);

  Clock& clock_;
  const TaskSegment& segment_;
  BoundaryEstimator& estimator_;
  size_t host_count_;
  ReportSender send_report_;
  const NeighborLinks* links_ = nullptr;
  Conditions conditions_;

  /// Without its `times` and its `stop_estimate`.
  wire::ProgressReportT last_report_;
  uint64_t reported_step_index_ = 0;
  bool is_sending_ = false;
  Timer interval_timer_;

  /// The step whose start the estimator knows.
  std::optional<uint64_t> timed_step_index_;
  TimePoint yield_request_time_;
  /// Whether the estimator knows how long the tasks took to yield to the present request.
  bool is_yield_recorded_ = false;
  /// Ends the trust in earlier yields if the tasks do not yield promptly.
  Timer yield_timer_{clock_};
  Timer poll_sample_timer_{clock_};
};

}  // namespace floe
