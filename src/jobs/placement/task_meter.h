#pragma once

#include <optional>

#include "base/duration.h"
#include "jobs/placement/load_model.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

/// Turns the cumulative times that hosts report into means over consecutive windows.
class TaskMeter {
 public:
  explicit TaskMeter(size_t task_count) : tasks_(task_count) {}

  void record_times(uint32_t task_index, const wire::TaskTimes& times, TimePoint now);
  /// Discards the open window, whose step times would include a stop of the job.
  void restart_window() { tasks_.assign(tasks_.size(), {}); }
  /// Ends the open window and returns a sample for each of `task_indexes`, if each has run a few steps in it.
  std::optional<std::vector<TaskSample>> take_window(std::span<const uint32_t> task_indexes);
  /// Returns when the task would have begun the steps of its assignment, had each taken `step_time` seconds.
  TimePoint extrapolate_start_time(uint32_t task_index, double step_time) const;

 private:
  struct Reading {
    wire::TaskTimes times;
    TimePoint time;
  };
  struct Task {
    std::optional<Reading> first;
    Reading last;
  };

  std::vector<Task> tasks_;
};

}  // namespace floe
