#include "jobs/placement/task_meter.h"

#include <algorithm>

namespace floe {
namespace {

/// The first steps of a process fault on all its pages.
constexpr uint64_t kWarmUpStepCount = 3;
constexpr uint64_t kMinWindowStepCount = 2;

}  // namespace

void TaskMeter::record_times(uint32_t task_index, const wire::TaskTimes& times, TimePoint now) {
  Task& task = tasks_[task_index];
  if (times.step_count() != task.last.times.step_count()) {
    task.last = {times, now};
  }
  if (!task.first && times.step_count() >= kWarmUpStepCount) {
    task.first = task.last;
  }
}

std::optional<std::vector<TaskSample>> TaskMeter::take_window(std::span<const uint32_t> task_indexes) {
  const auto is_measured = [this](uint32_t index) {
    const Task& task = tasks_[index];
    return task.first && task.last.times.step_count() >= task.first->times.step_count() + kMinWindowStepCount &&
           task.last.time > task.first->time;
  };
  if (task_indexes.empty() || !std::ranges::all_of(task_indexes, is_measured)) {
    return std::nullopt;
  }
  std::vector<TaskSample> samples;
  for (const uint32_t index : task_indexes) {
    const Reading& last = tasks_[index].last;
    const Reading first = *std::exchange(tasks_[index].first, last);
    const auto step_count = static_cast<double>(last.times.step_count() - first.times.step_count());
    const auto get_mean = [&](auto get_nanoseconds) {
      return to_seconds(Duration((last.times.*get_nanoseconds)() - (first.times.*get_nanoseconds)())) / step_count;
    };
    samples.push_back({.compute_time = get_mean(&wire::TaskTimes::compute_nanoseconds),
                       .cpu_time = get_mean(&wire::TaskTimes::cpu_nanoseconds),
                       .host_busy_time = get_mean(&wire::TaskTimes::host_busy_nanoseconds),
                       .step_time = to_seconds(last.time - first.time) / step_count});
  }
  return samples;
}

TimePoint TaskMeter::extrapolate_start_time(uint32_t task_index, double step_time) const {
  const Reading& last = tasks_[task_index].last;
  return last.time - from_seconds(step_time * static_cast<double>(last.times.step_count()));
}

}  // namespace floe
