#pragma once

#include <optional>

#include "base/duration.h"
#include "jobs/placement/load_model.h"

namespace floe {

/// Decides when one job's tasks move for speed, from consecutive *windows* of measurements.
///
/// A plan is made from the earlier windows and judged on the next, so noise does not count in its favour. The time that
/// it would have saved accumulates, and the tasks move once that exceeds the time of the move and a margin for noise.
/// Each move that gains nothing multiplies this threshold, and one that makes the job slower is undone by the same
/// rule.
class LoadBalancer {
 public:
  /// Updates the `work` and `slowness` of `problem`, whose tasks are all on its hosts. They are those of the last call,
  /// or else earlier estimates. Returns a placement if the tasks should move to it now.
  /// `unmeasured_time` is how long the job has run between the last window or move and this window.
  std::optional<TaskPlacement> add_window(PlacementProblem& problem, std::span<const TaskSample> samples,
                                          Duration length, Duration unmeasured_time = {});
  /// The length of the next window, which grows while there is nothing to gain.
  Duration get_window_length() const;

  /// The job has lost `time` in its last move.
  void record_move_time(Duration time) { last_move_time_ = time; }

 private:
  /// The placement before a series of moves that have gained nothing so far.
  struct Baseline {
    TaskPlacement placement;
    double step_time = 0;
  };

  void update_period(const PlacementProblem& problem);
  void judge_last_move();
  /// Returns the fraction of a step that `plan_` would have saved, given the `latest` window's model.
  double estimate_plan_gain(const PlacementProblem& latest) const;
  double predict_move_time(const PlacementProblem& problem, const TaskPlacement& placement) const;

  /// A *period* lasts while the tasks and hosts stay the same. These describe the present one.
  TaskPlacement placement_;
  size_t window_count_ = 0;
  size_t quiet_window_count_ = 0;
  std::vector<double> mean_costs_;
  double mean_step_time_ = 0;
  /// The estimates from which each fit starts, and the nodes on which they were measured.
  PlacementProblem prior_;
  TaskPlacement prior_nodes_;
  TaskPlacement plan_;
  double last_gain_ = 0;
  double lost_time_ = 0;
  /// The seconds of this period for which no plan has been judged.
  double unjudged_time_ = 0;

  double gain_variance_ = 0;
  TaskPlacement requested_placement_;
  std::optional<Baseline> baseline_;
  int useless_move_count_ = 0;
  Duration last_move_time_{};
};

}  // namespace floe
