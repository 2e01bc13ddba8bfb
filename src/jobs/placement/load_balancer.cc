#include "jobs/placement/load_balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/pages.h"

namespace floe {
namespace {

constexpr Duration kMinWindowLength = 500ms;
constexpr Duration kMaxWindowLength = 2s;
/// The means are over about this many windows.
constexpr size_t kAveragedWindowCount = 8;
/// A move is judged after this many windows. After twice as many, a change of cost is no longer attributed to it.
constexpr size_t kJudgedWindowCount = 2;

/// As fractions of a step: a smaller gain is not pursued, and a smaller loss is not undone.
constexpr double kMinGain = 0.04;
constexpr double kMinUndoneLoss = 0.1;
/// A gain of this fraction also counts for the time since the last judged window: start-up, cuts and reloads.
constexpr double kMinClearGain = 0.2;
/// The same before the job's first move. Later gains of that size are mostly those of speeds that drift.
constexpr double kMinFirstClearGain = 0.1;
/// A job whose move takes many seconds is large, and likely to run far longer than it has. So a clear gain needs to
/// have repaid only this fraction of such a move.
constexpr double kRepaidMoveFraction = 0.25;
constexpr double kLongMoveSeconds = 2;
constexpr double kBackoffFactor = 3;
constexpr int kMaxUselessMoveCount = 8;
/// Noise alone reaches the threshold of a move once in about e^(2 * this) windows.
constexpr double kNoiseMargin = 5;

/// What is assumed of a move, unless the last one took longer.
constexpr double kProcessStartSeconds = 0.1;
constexpr double kStreamedBytesPerSecond = 300e6;

/// A host without tasks is not measured, so its `slowness` returns to 1 with this time constant, and it is tried again.
constexpr Duration kSlownessLifetime = 10min;
/// A trial of a host that is still slow costs two moves, so that time constant is at least this many moves.
constexpr int kSlownessLifetimeMoveCount = 100;

void forget_idle_hosts(PlacementProblem& problem, Duration elapsed_time, Duration move_time) {
  std::vector<bool> has_task(problem.hosts.size());
  for (const TaskLoad& task : problem.tasks) {
    has_task[problem.find_host(task.node)] = true;
  }
  const Duration lifetime = std::max(kSlownessLifetime, kSlownessLifetimeMoveCount * move_time);
  const double exponent = std::exp(-to_seconds(elapsed_time) / to_seconds(lifetime));
  for (size_t index = 0; index < has_task.size(); ++index) {
    problem.hosts[index].slowness = std::pow(problem.hosts[index].slowness, has_task[index] ? 1 : exponent);
  }
}

}  // namespace

Duration LoadBalancer::get_window_length() const {
  return std::min<Duration>(kMinWindowLength * (1 + quiet_window_count_ / kAveragedWindowCount), kMaxWindowLength);
}

void LoadBalancer::update_period(const PlacementProblem& problem) {
  const bool has_same_hosts =
      std::ranges::equal(problem.hosts, prior_.hosts, {}, &HostCapacity::node, &HostCapacity::node);
  TaskPlacement placement = problem.get_current_placement();
  if (has_same_hosts && placement == placement_) {
    return;
  }
  if (!has_same_hosts || placement != requested_placement_) {
    baseline_.reset();
    useless_move_count_ = 0;
  }
  prior_ = problem;
  prior_nodes_ = placement.size() == placement_.size() ? placement_ : TaskPlacement();
  plan_ = placement_ = std::move(placement);
  mean_costs_.assign(placement_.size(), 0);
  window_count_ = quiet_window_count_ = 0;
  lost_time_ = unjudged_time_ = 0;
}

std::optional<TaskPlacement> LoadBalancer::add_window(PlacementProblem& problem, std::span<const TaskSample> samples,
                                                      Duration length, Duration unmeasured_time) {
  update_period(problem);
  const std::vector<double> costs = estimate_costs(problem, samples);
  const double weight = 1.0 / static_cast<double>(std::min(++window_count_, kAveragedWindowCount));
  double step_time = 0;
  for (size_t index = 0; index < costs.size(); ++index) {
    mean_costs_[index] = std::lerp(mean_costs_[index], costs[index], weight);
    step_time += samples[index].step_time / static_cast<double>(costs.size());
    problem.tasks[index].work = prior_.tasks[index].work;
  }
  mean_step_time_ = std::lerp(mean_step_time_, step_time, weight);
  for (size_t index = 0; index < problem.hosts.size(); ++index) {
    problem.hosts[index].slowness = prior_.hosts[index].slowness;
  }
  problem = fit_load_model(std::move(problem), prior_nodes_, mean_costs_);
  if (window_count_ >= 2 * kJudgedWindowCount) {
    forget_idle_hosts(problem, length, last_move_time_);
    prior_ = problem;
    prior_nodes_.clear();
  }
  if (window_count_ == kJudgedWindowCount) {
    judge_last_move();
  }

  double gain = estimate_plan_gain(fit_load_model(problem, {}, costs));
  // The first window of a period has no plan to judge.
  if (const double change = gain - std::exchange(last_gain_, gain); window_count_ > 2) {
    gain_variance_ = std::lerp(gain_variance_, change * change / 2, 0.5 / kAveragedWindowCount);
  }
  plan_ = balance_tasks(problem);
  const bool must_undo = baseline_ && window_count_ >= kJudgedWindowCount && baseline_->placement != placement_ &&
                         1 - baseline_->step_time / mean_step_time_ > gain;
  if (must_undo) {
    gain = 1 - baseline_->step_time / step_time;
  }
  unjudged_time_ += to_seconds(unmeasured_time + length);
  const bool is_clear_gain =
      gain >= (requested_placement_.empty() ? kMinFirstClearGain : kMinClearGain) && useless_move_count_ == 0;
  lost_time_ = std::max(0.0, lost_time_ + (gain - kMinGain) * (is_clear_gain ? unjudged_time_ : to_seconds(length)));
  unjudged_time_ = window_count_ == 1 ? unjudged_time_ : 0;
  quiet_window_count_ = lost_time_ > 0 && useless_move_count_ == 0 ? 0 : quiet_window_count_ + 1;

  TaskPlacement target = must_undo ? baseline_->placement : plan_;
  const double backoff = must_undo ? 1 : std::pow(kBackoffFactor, useless_move_count_);
  const double noise_time = kNoiseMargin * gain_variance_ / kMinGain * to_seconds(length);
  double move_time = predict_move_time(problem, target);
  if (is_clear_gain && move_time > kLongMoveSeconds) {
    move_time = std::max(kLongMoveSeconds, kRepaidMoveFraction * move_time);
  }
  if (target == placement_ || lost_time_ < move_time * backoff + noise_time) {
    if (is_clear_gain && std::has_single_bit(window_count_)) {
      spdlog::info("a move would shorten a job's steps by {:.0f}%, but has repaid only {:.3g} s of {:.3g} s",
                   100 * gain, lost_time_, move_time + noise_time);
    }
    return std::nullopt;
  }
  if (must_undo) {
    baseline_.reset();
  } else if (!baseline_ || baseline_->placement == placement_) {
    baseline_ = Baseline{placement_, std::max(mean_step_time_, step_time)};
  }
  requested_placement_ = target;
  return target;
}

void LoadBalancer::judge_last_move() {
  if (!baseline_) {
    return;
  }
  const double gain = 1 - mean_step_time_ / baseline_->step_time;
  useless_move_count_ = std::clamp(useless_move_count_ + (gain < kMinGain ? 1 : -1), 0, kMaxUselessMoveCount);
  if (gain > -kMinUndoneLoss) {
    baseline_.reset();
  }
}

double LoadBalancer::estimate_plan_gain(const PlacementProblem& latest) const {
  const double current_time = predict_step_time(latest, placement_);
  return (current_time - predict_step_time(latest, plan_)) / std::max(current_time, mean_step_time_);
}

double LoadBalancer::predict_move_time(const PlacementProblem& problem, const TaskPlacement& placement) const {
  std::vector<uint64_t> sent_counts(problem.hosts.size());
  std::vector<uint64_t> received_counts(problem.hosts.size());
  for (size_t index = 0; index < placement.size(); ++index) {
    if (const TaskLoad& task = problem.tasks[index]; task.node != placement[index]) {
      sent_counts[problem.find_host(task.node)] += task.touched_page_count;
      received_counts[problem.find_host(placement[index])] += task.touched_page_count;
    }
  }
  const uint64_t byte_count = kPageSize * std::max(std::ranges::max(sent_counts), std::ranges::max(received_counts));
  return std::max(to_seconds(last_move_time_),
                  kProcessStartSeconds + static_cast<double>(byte_count) / kStreamedBytesPerSecond);
}

}  // namespace floe
