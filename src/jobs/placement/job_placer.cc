#include "jobs/placement/job_placer.h"

#include <algorithm>
#include <cmath>

#include "base/async_background.h"
#include "base/probe.h"
#include "jobs/placement/placement_agent.h"
#include "jobs/record/job_record.h"

namespace floe {
namespace {

constexpr Duration kPlacementLockTimeout = 1s;
/// No job has this name, so its home is the same for all.
constexpr const char* kPlacementLockName = "";

/// An estimate serves only speed, so a bad one must not keep a stored job from running.
double sanitize_estimate(double value) { return std::isnan(value) ? 1 : std::clamp(value, 1e-12, 1e12); }

void set_limit_deficits(std::vector<HostCapacity>& hosts) {
  constexpr double kMinDeficit = 0.2;  // Limits follow the measured rates only within this fraction.
  std::vector<uint64_t> limits;
  std::ranges::transform(hosts, std::back_inserter(limits), &HostCapacity::max_written_page_count);
  std::erase(limits, UINT64_MAX);
  if (limits.empty()) {
    return;
  }
  const auto median = limits.begin() + std::ssize(limits) / 2;
  std::ranges::nth_element(limits, median);
  for (HostCapacity& host : hosts) {
    const double deficit =
        1 - static_cast<double>(host.max_written_page_count) / static_cast<double>(std::max<uint64_t>(*median, 1));
    host.limit_deficit = deficit >= kMinDeficit ? deficit : 0;
  }
}

}  // namespace

JobPlacer::JobPlacer(wire::Messenger& messenger, Clock& clock, const JobCluster& cluster, wire::JobRecordT& record,
                     const wire::JobRuntimeT& runtime, MoveRequester request_move, Callback on_destination_added)
    : messenger_(messenger),
      clock_(clock),
      cluster_(cluster),
      record_(record),
      runtime_(runtime),
      request_move_(std::move(request_move)),
      on_destination_added_(std::move(on_destination_added)),
      meter_(record.tasks.size()) {}

std::vector<uint32_t> JobPlacer::list_active_tasks() const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < record_.tasks.size(); ++index) {
    if (!is_task_done(record_.tasks[index])) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::vector<NodeId> JobPlacer::list_destinations() const {
  const auto remove_excluded = [this](std::vector<NodeId> hosts) {
    std::erase_if(hosts, [this](NodeId host) { return std::ranges::binary_search(runtime_.excluded_nodes, host); });
    const auto is_silent = [this](NodeId host) { return silent_nodes_.contains(host); };
    if (!std::ranges::all_of(hosts, is_silent)) {
      std::erase_if(hosts, is_silent);
    }
    return hosts;
  };
  TaskPlacement current;
  for (const uint32_t index : list_active_tasks()) {
    current.push_back(record_.tasks[index].node());
  }
  const std::vector<NodeId>& named_nodes = record_.request->nodes;
  const std::vector<NodeId> default_hosts = cluster_.get_default_task_hosts();
  std::vector<NodeId> task_hosts = cluster_.get_task_hosts();
  // Excluding every default host must not make a battery node eligible.
  std::erase_if(task_hosts, [&](NodeId host) {
    return !std::ranges::binary_search(default_hosts, host) && std::ranges::count(named_nodes, host) == 0 &&
           std::ranges::count(current, host) == 0;
  });
  if (!record_.request->allocation_id.empty()) {
    current.clear();  // They may be the nodes of an earlier allocation.
  }
  return select_destinations(current, {remove_excluded(task_hosts), remove_excluded(default_hosts), named_nodes});
}

bool JobPlacer::has_new_destinations(const std::vector<NodeId>& destinations) const {
  const auto needs_node = [&](const wire::TaskRecord& task) {
    return !is_task_done(task) && !std::ranges::binary_search(destinations, task.node());
  };
  return std::ranges::any_of(record_.tasks, needs_node) ||
         ((record_.request->nodes.empty() || !record_.request->allocation_id.empty()) &&
          !std::ranges::includes(record_.host_estimates, destinations, {}, &wire::HostEstimate::node));
}

PlacementProblem JobPlacer::build_problem(const std::vector<NodeId>& destinations) const {
  std::vector<wire::TaskEstimate> estimates = record_.task_estimates;
  estimates.resize(record_.tasks.size(), {1, {}});
  size_t thread_count = get_thread_count(record_.request->environment);
  size_t max_core_count = 1;
  for (const auto& [node, survey] : surveys_) {
    max_core_count = std::max(max_core_count, survey.cores.size());
    for (const wire::SurveyedProcess& process : survey.processes) {
      thread_count = std::max<size_t>(thread_count, std::lround(process.used_core_count()));
    }
    for (const wire::SurveyedWorkingSet& working_set : survey.working_sets) {
      if (const uint32_t index = working_set.task_index(); index < estimates.size()) {
        estimates[index] = {estimates[index].work(), working_set.pages()};
      }
    }
  }

  PlacementProblem problem;
  problem.has_named_hosts = !record_.request->nodes.empty();
  problem.must_be_contiguous = record_.saves != nullptr;
  for (const uint32_t index : list_active_tasks()) {
    const wire::TaskEstimate& estimate = estimates[index];
    problem.tasks.push_back({record_.tasks[index].node(), sanitize_estimate(estimate.work()),
                             estimate.pages().touched_count(), estimate.pages().written_count()});
  }
  for (const NodeId node : destinations) {
    HostCapacity& host = problem.hosts.emplace_back(HostCapacity{.node = node, .has_joined = true});
    size_t core_count = max_core_count;
    if (const auto found = surveys_.find(node); found != surveys_.end()) {
      core_count = found->second.cores.size();
      host.other_task_count = found->second.other_task_count;
      if (const auto& limits = found->second.page_limits) {
        host.max_touched_page_count = limits->touched_count();
      }
      host.max_written_page_count = get_max_written_count(found->second);
    }
    host.max_written_page_count =
        std::min(host.max_written_page_count, throttle_tracker_.get_page_limit(node, clock_.now()));
    host.slot_count = std::max<size_t>(core_count / thread_count, 1);
  }
  set_limit_deficits(problem.hosts);
  for (const wire::HostEstimate& estimate : record_.host_estimates) {
    if (const size_t index = problem.find_host(estimate.node()); index < problem.hosts.size()) {
      problem.hosts[index].slowness = sanitize_estimate(estimate.slowness());
      problem.hosts[index].has_joined = false;
    }
  }
  for (const TaskLoad& task : problem.tasks) {
    if (const size_t index = problem.find_host(task.node); index < problem.hosts.size()) {
      problem.hosts[index].has_joined = false;
    }
  }
  return problem;
}

PlacementProblem JobPlacer::build_surveyed_problem(const std::vector<NodeId>& destinations, Surveys surveys) {
  std::vector<NodeId> unanswered_nodes = destinations;
  std::erase_if(unanswered_nodes, [&](NodeId node) { return surveys.contains(node); });
  for (const NodeId node : unanswered_nodes) {
    surveys.insert(surveys_.extract(node));
  }
  surveys_ = std::move(surveys);
  PlacementProblem problem = build_problem(destinations);
  for (const NodeId node : unanswered_nodes) {
    problem.hosts[problem.find_host(node)].max_touched_page_count = 0;
  }
  return problem;
}

// A node writes pages back from 15/16 of its dirty limit on, and the leader grants 13/12 of a working set.
uint64_t JobPlacer::get_max_written_count(const wire::HostSurveyT& survey) {
  return survey.page_limits ? survey.page_limits->written_count() / 13 * 12 : UINT64_MAX;
}

void JobPlacer::store_estimates(const PlacementProblem& problem) {
  record_.task_estimates.assign(record_.tasks.size(), {1, {}});
  for (auto task = problem.tasks.begin(); const uint32_t index : list_active_tasks()) {
    record_.task_estimates[index] = {task->work, {task->touched_page_count, task->written_page_count}};
    ++task;
  }
  // Without its estimate, a slow node that has missed a survey would return as a new one, and take its share.
  std::erase_if(record_.host_estimates, [&](const wire::HostEstimate& estimate) {
    return !silent_nodes_.contains(estimate.node()) || problem.find_host(estimate.node()) < problem.hosts.size();
  });
  for (const HostCapacity& host : problem.hosts) {
    record_.host_estimates.emplace_back(host.slowness, host.node);
  }
  std::ranges::sort(record_.host_estimates, {}, &wire::HostEstimate::node);
}

bool JobPlacer::is_plan_valid(const PlacementProblem& problem) const {
  if (!balance_plan_ || balance_plan_->placement.size() != problem.tasks.size()) {
    return false;
  }
  const auto is_as_assumed = [&](NodeId node, const TaskLoad& task) {
    const size_t host = problem.find_host(node);
    const auto assumed = std::ranges::lower_bound(balance_plan_->hosts, node, {}, &HostCapacity::node);
    return node == task.node ||
           (host < problem.hosts.size() && problem.hosts[host].other_task_count == assumed->other_task_count);
  };
  return std::ranges::equal(balance_plan_->placement, problem.tasks, is_as_assumed);
}

Future<JobPlacer::Surveys> JobPlacer::survey_nodes(std::vector<NodeId> nodes, Duration timeout) {
  const wire::SurveyHostRequestT request{.job_id = record_.id};
  std::vector<Future<wire::HostSurveyT>> replies;
  replies.reserve(nodes.size());
  for (const NodeId node : nodes) {
    replies.push_back(messenger_.call<wire::HostSurveyT>(node, request, timeout));
  }
  Surveys surveys;
  for (size_t index = 0; index < nodes.size(); ++index) {
    Result<wire::HostSurveyT> survey = co_await replies[index].as_result();
    if (survey) {
      surveys.emplace(nodes[index], *std::move(survey));
    }
  }
  co_return surveys;
}

void JobPlacer::exclude_silent_nodes(const std::vector<NodeId>& nodes) {
  std::set<NodeId> hosts;
  for (const uint32_t index : list_active_tasks()) {
    hosts.insert(record_.tasks[index].node());
  }
  if (hosts.contains(NodeId::kNone)) {
    return;  // The first placement waits for a slow node, so that each named node gets a task.
  }
  for (const NodeId node : nodes) {
    if (!surveys_.contains(node) && !hosts.contains(node) && silent_nodes_.insert(node).second) {
      run_in_background("polling a silent destination", poll_silent_node(node));
    }
  }
}

Future<> JobPlacer::poll_silent_node(NodeId node) {
  const std::vector<NodeId> nodes = {node};
  Surveys surveys;
  while (surveys.empty() && std::ranges::binary_search(cluster_.get_task_hosts(), node)) {
    co_await sleep_for(clock_, PlacementAgent::kSurveyTimeout);
    surveys = co_await survey_nodes(nodes, PlacementAgent::kSurveyTimeout);
  }
  silent_nodes_.erase(node);
  if (!surveys.empty()) {
    on_destination_added_();
  }
  co_return Ok{};
}

bool JobPlacer::update_destinations() {
  const std::vector<NodeId> destinations = list_destinations();
  if (destinations.empty()) {
    return false;
  }
  if ((balance_plan_ && runtime_.is_rebalance_requested) ||
      (has_new_destinations(destinations) && *plan_placement() != record_.tasks)) {
    return true;
  }
  store_estimates(build_problem(destinations));
  return false;
}

Future<> JobPlacer::begin_placement() {
  if (cluster_.is_freeze_pending()) {
    balance_plan_.reset();  // The flush needs the links.
  }
  if (const std::vector<NodeId> destinations = list_destinations();
      destinations.size() <= 1 || (!balance_plan_ && !has_new_destinations(destinations))) {
    co_return Ok{};
  }
  lock_node_ = cluster_.get_job_home(kPlacementLockName);
  const wire::LockPlacementRequestT request{.job_id = record_.id};
  std::ignore = co_await messenger_.call(lock_node_, request, kPlacementLockTimeout).as_result();
  const std::vector<NodeId> destinations = list_destinations();
  surveys_ = co_await survey_nodes(destinations, PlacementAgent::kSurveyTimeout);
  exclude_silent_nodes(destinations);
  co_return Ok{};
}

Result<std::vector<wire::TaskRecord>> JobPlacer::plan_placement() const {
  const std::vector<NodeId> destinations = list_destinations();
  if (destinations.empty()) {
    return make_error(ErrorCode::kUnavailable, "no node can host tasks: all are leaving, detached or unreachable");
  }
  const PlacementProblem problem = build_problem(destinations);
  TaskPlacement placement = problem.get_current_placement();
  if (!placement.empty() && has_new_destinations(destinations)) {
    placement = spread_tasks(problem);
    if (!std::ranges::is_sorted(placement)) {
      count_probe<"jobs.placed_without_contiguous_blocks">();
    }
  } else if (is_plan_valid(problem)) {
    placement = balance_plan_->placement;
  }
  std::vector<wire::TaskRecord> tasks = record_.tasks;
  for (auto node = placement.begin(); const uint32_t index : list_active_tasks()) {
    tasks[index] = {tasks[index].last_step_index(), *node++, tasks[index].progress()};
  }
  return tasks;
}

std::vector<NodeId> JobPlacer::stream_pages(const std::vector<wire::TaskRecord>& new_tasks) {
  std::map<NodeId, std::vector<wire::TaskMove>> moves_by_source;
  for (uint32_t index = 0; index < new_tasks.size(); ++index) {
    if (new_tasks[index].node() != record_.tasks[index].node()) {
      moves_by_source[record_.tasks[index].node()].emplace_back(index, new_tasks[index].node());
      move_start_time_ = clock_.now();
      unmeasured_start_time_.reset();
      throttle_tracker_.record_relief(record_.tasks[index].node(), clock_.now());
    }
  }
  const std::vector<NodeId> task_hosts = cluster_.get_task_hosts();
  const auto is_to_idle_host = [this](const wire::TaskMove& move) {
    return !std::ranges::binary_search(runtime_.active_hosts, move.destination());
  };
  std::vector<NodeId> sources;
  for (const auto& [source, moves] : moves_by_source) {
    // A leaving node has a deadline.
    const bool is_deferred =
        std::ranges::binary_search(task_hosts, source) && std::ranges::any_of(moves, is_to_idle_host);
    messenger_.send(source, wire::StreamTaskPagesT{.job_id = record_.id, .moves = moves, .is_deferred = is_deferred});
    sources.push_back(source);
  }
  return sources;
}

void JobPlacer::end_placement() {
  balance_plan_.reset();
  ++placement_count_;
  throttle_tracker_.clear_readings();
  store_estimates(build_problem(list_destinations()));
}

void JobPlacer::release_lock() {
  if (lock_node_ != NodeId::kNone) {
    messenger_.send(std::exchange(lock_node_, NodeId::kNone), wire::UnlockPlacementT{.job_id = record_.id});
  }
}

}  // namespace floe
