// How a job's home places its tasks and tells the hosts.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "jobs/home/job.h"
#include "jobs/host/collective_exchange.h"
#include "jobs/placement/task_placement.h"
#include "jobs/record/job_record.h"
#include "jobs/record/observed_files.h"
#include "jobs/retry.h"

namespace floe {
namespace {

/// The placements that one move tries before the job pauses.
constexpr uint32_t kMaxPlacementCount = 3;
/// How long a cut, a pause or another move waits for the new processes of a move.
constexpr Duration kStartWaitTimeout = 3s;
/// The old host replies within a second.
constexpr Duration kStreamReplyTimeout = 3s;

/// Returns the time after which a new process that has not called floe_run_task counts as failed.
Duration get_start_timeout(const wire::JobRecordT& record) {
  return 1min + from_seconds(4 * std::min(to_seconds(24h), record.startup_seconds));
}

bool must_restore_files(const wire::JobRecordT& record) {
  return record.must_roll_back_files ||
         std::ranges::any_of(record.append_files, &wire::AppendFileRecordT::must_truncate);
}

using Assignments = absl::btree_map<NodeId, wire::AssignTasksRequestT>;

std::vector<NodeId> list_keys(const auto& map) {
  const auto keys = std::views::keys(map);
  return {keys.begin(), keys.end()};
}

/// Returns an assignment for each node that has a task that is not done.
Assignments build_assignments(const wire::JobRecordT& record) {
  Assignments assignments;
  std::vector<wire::TaskRange> task_ranges;
  for (uint32_t index = 0; index < record.tasks.size(); ++index) {
    if (const NodeId node = is_task_done(record.tasks[index]) ? NodeId::kNone : record.tasks[index].node();
        task_ranges.empty() || task_ranges.back().node() != node) {
      task_ranges.emplace_back(index, node);
    }
    if (const wire::TaskRecord& task = record.tasks[index]; !is_task_done(task)) {
      assignments[task.node()].tasks.emplace_back(get_task_step_index(record, task), index,
                                                  task.progress() == wire::TaskProgress::kFinishedStep,
                                                  has_task_started(record, index));
    }
  }
  const std::vector<NodeId> hosts = list_keys(assignments);
  for (const std::span<const NodeId> subtree : split_into_subtrees(hosts)) {
    for (const NodeId host : subtree) {
      assignments[host].request = std::make_unique<wire::RunJobRequestT>(*record.request);
      assignments[host].task_ranges = task_ranges;
      assignments[host].step_index = record.step_index;
      if (host != subtree.front()) {
        assignments[host].parent = subtree.front();
        assignments[subtree.front()].children.push_back(host);
      }
    }
  }
  return assignments;
}

}  // namespace

std::vector<NodeId> Job::get_hosts() const { return list_keys(hosts_); }

void Job::set_hosts(const std::vector<NodeId>& hosts) {
  absl::erase_if(hosts_, [&](const auto& entry) { return !std::ranges::binary_search(hosts, entry.first); });
  std::erase_if(runtime_.active_hosts, [this](NodeId host) { return !hosts_.contains(host); });
  runtime_.finished_hosts.clear();
  build_barrier_tree();
}

// The tree is that of the assignment, in which the children of a finished relay have become children of the home.
void Job::build_barrier_tree() {
  std::vector<NodeId> hosts = get_hosts();
  std::ranges::transform(runtime_.finished_hosts, std::back_inserter(hosts), &wire::FinishedHost::node);
  std::ranges::sort(hosts);
  last_host_by_child_.clear();
  for (const std::span<const NodeId> subtree : split_into_subtrees(hosts)) {
    if (hosts_.contains(subtree.front())) {
      last_host_by_child_[subtree.front()] = subtree.back();
      continue;
    }
    for (const NodeId host : subtree) {
      if (hosts_.contains(host)) {
        last_host_by_child_[host] = host;
      }
    }
  }
  children_ = list_keys(last_host_by_child_);
}

bool Job::has_host_outside(const std::vector<NodeId>& nodes) const {
  return !std::ranges::includes(nodes, get_hosts());
}

void Job::request_rebalance() {
  if (hosts_.empty() || is_ending()) {
    return;
  }
  const std::vector<NodeId> task_hosts = cluster_.get_task_hosts();
  std::erase_if(runtime_.excluded_nodes, [&](NodeId node) { return !std::ranges::binary_search(task_hosts, node); });
  if (!runtime_.excluded_nodes.empty() && placer_.list_destinations().empty()) {
    runtime_.excluded_nodes.clear();  // All other nodes are leaving.
  }
  const bool must_move = placer_.update_destinations();
  runtime_.is_rebalance_requested = must_move || (has_host_outside(task_hosts) && !task_hosts.empty());
  advance_job();
}

std::vector<NodeId> Job::list_planned_hosts() const {
  absl::btree_set<NodeId> hosts;
  if (record_.state == wire::JobState::kRunning && !is_ending()) {
    if (const Result<std::vector<wire::TaskRecord>> tasks = placer_.plan_placement()) {
      for (const wire::TaskRecord& task : *tasks) {
        if (!is_task_done(task)) {
          hosts.insert(task.node());
        }
      }
    }
  }
  return {hosts.begin(), hosts.end()};
}

// The job waits until a silent node answers or has been dropped, unless it can use other nodes.
Future<bool> Job::record_planned_hosts() {
  const std::vector<NodeId> hosts = list_planned_hosts();
  // A dropped node that went on restoring files would remove the records of later steps.
  const bool must_activate = must_restore_files(record_);
  const Result<> result = co_await record_hosts(hosts, must_activate).as_result();
  if (result && !is_ending() && std::ranges::includes(hosts, list_planned_hosts())) {
    if (must_activate) {
      add_active_hosts(hosts);
    }
    co_return true;
  }
  planned_hosts_.clear();
  record_location().detach();
  placer_.release_lock();
  co_await sleep_for(clock_, kJobRetryDelay);
  co_return false;
}

Future<> Job::place_job() {
  is_placing_ = true;
  co_await placer_.begin_placement();
  const bool can_place = co_await record_planned_hosts();
  is_placing_ = false;
  if (!can_place) {
    update_home_candidates();
    home_.changed.notify_all();
    advance_job();
    co_return Ok{};
  }
  runtime_.is_rebalance_requested = false;
  if (Result<std::vector<wire::TaskRecord>> tasks = placer_.plan_placement()) {
    const bool has_processes = !runtime_.needs_launch && !hosts_.empty();
    runtime_.needs_launch = !has_processes || *tasks != record_.tasks || record_.saves != nullptr;
    if (has_processes && *tasks != record_.tasks) {
      record_.is_moving = true;
      std::ranges::copy(placer_.stream_pages(*tasks), std::back_inserter(runtime_.streaming_nodes));
      absl::btree_set<NodeId> destinations;
      for (uint32_t index = 0; index < tasks->size(); ++index) {
        if ((*tasks)[index].node() != record_.tasks[index].node()) {
          destinations.insert((*tasks)[index].node());
        }
      }
      runtime_.fetching_nodes.assign(destinations.begin(), destinations.end());
    }
    for (uint32_t index = 0; index < tasks->size(); ++index) {
      record_.is_moving |= (*tasks)[index].node() != record_.tasks[index].node() && has_task_started(record_, index);
    }
    record_.tasks = *std::move(tasks);
    if (hosts_.empty() && !record_.saves && (record_.step_index > 0 || !record_.started_tasks.empty())) {
      runtime_.is_in_first_step = true;
      runtime_.fetching_nodes = planned_hosts_;  // They may be preloading.
    }
    assign_hosts().detach();
  } else {
    placer_.release_lock();
    if (hosts_.empty()) {
      fail_job(tasks.error().message);
    } else if (has_unhosted_task()) {
      retry_placement(tasks.error().message);
    }
  }
  placer_.end_placement();
  home_.changed.notify_all();
  advance_job();
  co_return Ok{};
}

Future<> Job::assign_hosts(std::vector<uint32_t> closing_tasks) {
  is_assigning_ = true;
  is_assignment_repeatable_ = list_task_hosts(wire::TaskProgress::kFinishedStep) == get_hosts() &&
                              !has_unhosted_task() && !must_restore_files(record_);
  ++assignment_count_;
  is_starting_tasks_ = false;
  start_timer_.cancel();
  runtime_.has_neighbors = false;
  if (record_.saves) {
    record_.saves->stop_outcome = wire::SaveOutcome::kNone;
    record_.saves->continued_version = 0;
  }
  notify_if_output_unblocked();
  const AsyncMutex::Lock lock = co_await host_mutex_.lock();
  // A job that begins to end during a wait gets an assignment that cannot be repeated.
  for (std::optional<bool> was_ending; std::exchange(was_ending, is_ending()) != is_ending();) {
    co_await standby_.wait_for_effect();
  }
  Assignments assignments = is_ending() ? Assignments() : build_assignments(record_);
  const std::vector<NodeId> new_hosts = list_keys(assignments);
  record_.stop_estimate = get_stop_estimate();
  stop_estimates_.clear();
  const TimePoint start_time = clock_.now();
  for (const NodeId host : new_hosts) {
    hosts_.try_emplace(host, 0);
  }
  remove_lost_hosts();
  const wire::JobLocationT* location = cluster_.find_job_location(record_.request->name);
  const bool must_kill = runtime_.next_state == wire::JobState::kFailed;
  const FileVersion file_version = get_write_version();
  std::vector<Future<>> replies;
  for (const NodeId host : get_hosts()) {
    wire::AssignTasksRequestT& assignment = assignments[host];
    assignment.job_id = record_.id;
    assignment.group = record_.request->group;
    assignment.rollback_version = record_.rollback_version;
    assignment.round = runtime_.round;
    assignment.host_count = static_cast<uint32_t>(new_hosts.size());
    if (new_hosts.size() > 1 && new_hosts.size() <= CollectiveExchange::kMaxHostCount) {
      assignment.exchange_hosts = new_hosts;
    }
    assignment.has_direct_collectives = new_hosts.size() > 1 && cluster_.has_task_sockets();
    assignment.must_kill = must_kill;
    assignment.location_version = location != nullptr ? location->version : 0;
    assignment.file_version = file_version;
    assignment.continued_files = record_.continued_files;
    assignment.stop_estimate = record_.stop_estimate;
    std::ranges::copy_if(closing_tasks, std::back_inserter(assignment.closing_tasks), [&](uint32_t index) {
      return index < record_.tasks.size() && record_.tasks[index].node() == host;
    });
    replies.push_back(call_host(host, std::move(assignment)));
  }
  placer_.release_lock();
  if (runtime_.needs_launch && !new_hosts.empty() && closing_tasks.empty()) {
    replies.push_back(prepare_launch(new_hosts));
  }
  const Result<std::vector<Ok>> result = co_await wait_for_all(std::move(replies)).as_result();
  if (result && new_hosts.empty() && (!is_ending() || runtime_.next_state == wire::JobState::kDone) &&
      !record_.append_files.empty()) {
    co_await measure_final_files();
  }
  is_assigning_ = false;
  launch_check_expiry_ = clock_.now() + kLaunchCheckLifetime;
  if (!closing_tasks.empty()) {
    record_.exit_need = unflushed_files_.empty() ? wire::ExitNeed::kNeeded : wire::ExitNeed::kKilled;
    record_.exit_seconds = unflushed_files_.empty() ? to_seconds(clock_.now() - start_time) : -1;
    runtime_.needs_launch = record_.is_moving = true;
    launch_check_expiry_.reset();
  }
  set_hosts(new_hosts);
  planned_hosts_.clear();
  home_.changed.notify_all();
  if (!result) {
    fail_job(fmt::format("a node refused the job's tasks: {}", result.error().message));
  } else if (new_hosts.empty() && !is_ending()) {
    runtime_.next_state = wire::JobState::kDone;
  }
  record_location().detach();
  update_home_candidates();
  advance_job();
  co_return Ok{};
}

bool Job::is_relaunching() const {
  const auto has_started = [this](uint32_t index) {
    return is_task_done(record_.tasks[index]) || has_task_started(record_, index);
  };
  // The start of any other process is part of its step.
  return runtime_.needs_launch && !record_.saves &&
         (runtime_.is_in_first_step || !record_.request->replaces_processes) &&
         std::ranges::all_of(std::views::iota(size_t{0}, record_.tasks.size()), has_started);
}

Future<> Job::relaunch_tasks(NodeId host, wire::StartTasksRequestT request) {
  const uint64_t assignment_count = assignment_count_;
  const Result<> result = co_await call_host(host, std::move(request)).as_result();
  if (!result && assignment_count == assignment_count_) {
    fail_job(result.error().message);
  }
  co_return Ok{};
}

Future<> Job::start_moved_tasks() {
  is_starting_tasks_ = true;
  file_closing_ = FileClosing::kNotDone;
  start_timer_.start(kStartWaitTimeout, [this] {
    home_.changed.notify_all();
    advance_job();
  });
  const Duration timeout = get_start_timeout(record_);
  const uint64_t assignment_count = assignment_count_;
  const std::vector<NodeId> hosts = get_hosts();
  wire::StartTasksRequestT request;
  request.job_id = record_.id;
  request.file_version = get_write_version();
  request.mounts = encode_mounts(record_);
  request.continued_files = record_.continued_files;
  std::vector<Future<>> replies;
  replies.reserve(hosts.size());
  for (const NodeId host : hosts) {
    replies.push_back(record_.is_moving ? with_timeout(clock_, call_host(host, request), timeout)
                                        : relaunch_tasks(host, request));
  }
  std::string failure_reason;
  bool has_timed_out = false;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const Result<> result = co_await replies[index].as_result();
    if (assignment_count != assignment_count_) {
      co_return Ok{};
    }
    if (!result) {
      failure_reason = result.error().message;
      if (result.has_error(ErrorCode::kTimeout)) {
        failure_reason = fmt::format("a task on node {} did not call floe_run_task within {:.0f} s", hosts[index],
                                     to_seconds(timeout));
        record_.startup_seconds = to_seconds(timeout);  // A slow start succeeds in a later attempt.
        has_timed_out = true;
      }
      runtime_.excluded_nodes.insert(std::ranges::lower_bound(runtime_.excluded_nodes, hosts[index]), hosts[index]);
    }
  }
  is_starting_tasks_ = false;
  start_timer_.cancel();
  home_.changed.notify_all();
  if (failure_reason.empty()) {
    record_.is_moving = false;
    runtime_.needs_launch = false;
    runtime_.failed_placement_count = 0;
  } else {
    if (has_timed_out && placer_.list_destinations().empty()) {
      runtime_.excluded_nodes.clear();
    }
    retry_placement(failure_reason);
  }
  advance_job();
  co_return Ok{};
}

Future<> Job::wait_for_moved_pages() {
  is_awaiting_pages_ = true;
  const wire::WaitForTaskPagesRequestT request{.job_id = record_.id,
                                               .is_for_old_host = !runtime_.streaming_nodes.empty()};
  // An old host answers only once the new hosts have taken over the rest of its stream.
  std::vector<NodeId>& awaited_nodes =
      runtime_.streaming_nodes.empty() ? runtime_.fetching_nodes : runtime_.streaming_nodes;
  const std::vector<NodeId> nodes = awaited_nodes;
  const uint64_t assignment_count = assignment_count_;
  std::vector<Future<>> replies;
  replies.reserve(nodes.size());
  for (const NodeId node : nodes) {
    replies.push_back(messenger_.call(node, request, kStreamReplyTimeout));
  }
  std::vector<NodeId> busy_nodes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Result<> result = co_await replies[index].as_result();
    if (result.has_error(ErrorCode::kBusy)) {
      busy_nodes.push_back(nodes[index]);
    }
  }
  if (assignment_count == assignment_count_) {
    awaited_nodes = std::move(busy_nodes);
  }
  is_awaiting_pages_ = false;
  advance_job();
  co_return Ok{};
}

void Job::retry_placement(const std::string& reason) {
  spdlog::warn("job {}: after a move, {}", record_.request->name, reason);
  if (++runtime_.failed_placement_count < kMaxPlacementCount && !placer_.list_destinations().empty()) {
    runtime_.is_rebalance_requested = true;
  } else {
    record_.reason = fmt::format("after a move, {0}: see `floe logs {1}`, fix the cause and run `floe resume {1}`",
                                 reason, record_.request->name);
    runtime_.next_state = wire::JobState::kPaused;
  }
}

}  // namespace floe
