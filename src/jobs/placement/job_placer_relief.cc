// How a JobPlacer moves tasks off the hosts whose dirty limit throttles the job. It needs no measured step, so it also
// acts in the job's first step and during a checkpoint.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/probe.h"
#include "jobs/placement/job_placer.h"
#include "jobs/placement/throttle_relief.h"

namespace floe {
namespace {

/// From the end of one check to the start of the next.
constexpr Duration kThrottleCheckInterval = 3s;
/// A throttled host may be short of processor time, and answer late.
constexpr Duration kThrottleSurveyTimeout = 5s;

bool move_same_tasks(const PlacementProblem& problem, const TaskPlacement& first, const TaskPlacement& second) {
  return first.size() == second.size() &&
         std::ranges::all_of(std::views::iota(size_t{0}, first.size()), [&](size_t index) {
           return (first[index] == problem.tasks[index].node) == (second[index] == problem.tasks[index].node);
         });
}

}  // namespace

// The ranks of an MPI job write Floe's pages only in a save, and a move would need one more.
void JobPlacer::start_throttle_checks() {
  if (is_balancing_allowed() && record_.saves == nullptr && !std::exchange(is_checking_throttle_, true)) {
    run_throttle_checks().then(guard([this](const Result<>& /*result*/) { is_checking_throttle_ = false; }));
  }
}

Future<> JobPlacer::run_throttle_checks() {
  while (true) {
    co_await sleep_for(clock_, kThrottleCheckInterval);
    if (record_.state != wire::JobState::kRunning) {
      throttle_tracker_.clear_readings();
      co_return Ok{};
    }
    co_await relieve_throttled_hosts();
  }
}

bool JobPlacer::can_plan_move(const std::vector<NodeId>& destinations) const {
  return record_.state == wire::JobState::kRunning && !runtime_.is_stopped && !cluster_.is_freeze_pending() &&
         destinations.size() > 1 && !has_new_destinations(destinations);
}

void JobPlacer::record_throttle_readings(const Surveys& surveys, TimePoint survey_time) {
  for (const auto& [node, survey] : surveys) {
    ThrottleTracker::Reading reading{.time = survey_time,
                                     .max_written_page_count = get_max_written_count(survey),
                                     .credit_stall_seconds = survey.credit_stall_seconds};
    for (const wire::SurveyedWorkingSet& working_set : survey.working_sets) {
      reading.written_page_count += working_set.pages().written_count();
    }
    throttle_tracker_.add_reading(node, reading);
  }
}

// A throttled task may need minutes for its step, so the plan follows the hosts' limits until the job has stopped.
Future<> JobPlacer::relieve_throttled_hosts() {
  const std::vector<NodeId> destinations = list_destinations();
  const uint64_t placement_count = placement_count_;
  const TimePoint survey_time = clock_.now();
  Surveys surveys;
  if (can_plan_move(destinations)) {
    surveys = co_await survey_nodes(destinations, kThrottleSurveyTimeout);
  }
  if (cluster_.is_freeze_pending()) {
    throttle_tracker_.clear_readings();  // A freeze lowers every limit.
  }
  if (surveys.empty() || placement_count != placement_count_ || !can_plan_move(destinations)) {
    co_return Ok{};
  }
  record_throttle_readings(surveys, survey_time);
  const std::map<NodeId, double> stall_fractions = throttle_tracker_.get_stall_fractions();
  const bool has_relief_plan = balance_plan_ && balance_plan_->is_relief;
  if (stall_fractions.empty() && !has_relief_plan) {
    co_return Ok{};
  }

  const PlacementProblem problem = build_surveyed_problem(destinations, std::move(surveys));
  BalancePlan plan{move_throttled_tasks(problem, stall_fractions), problem.hosts, true};
  const size_t move_count = count_moved_tasks(problem, plan.placement);
  if (has_relief_plan ? move_same_tasks(problem, plan.placement, balance_plan_->placement) : move_count == 0) {
    co_return Ok{};
  }
  if (move_count == 0) {
    spdlog::info("job {}: its tasks stay on their nodes, whose dirty limits have risen", record_.request->name);
    balance_plan_ = std::move(plan);
    co_return Ok{};
  }
  spdlog::info("job {}: moving tasks ({} of {}), since the dirty limit throttles nodes {}", record_.request->name,
               move_count, plan.placement.size(), fmt::join(std::views::keys(stall_fractions), ", "));
  count_probe<"jobs.moved_for_throttle">();
  co_return co_await request_placement(std::move(plan));
}

}  // namespace floe
