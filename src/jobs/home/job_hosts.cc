// Which hosts of a job hold progress of a task, and how the job goes on without the others.
//
// A host is *active* from just before its first release until it has reported kHostFinished, and otherwise *idle*. The
// job's location lists the idle hosts, and a drop removes them from it. The location shows a host as active before the
// home treats it so, and as idle only afterwards. So a lost host has nothing that the job's record lacks.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "jobs/home/job.h"
#include "jobs/record/job_record.h"

namespace floe {
namespace {

constexpr Duration kHostProbeTimeout = 2s;
constexpr Duration kHostLossPollInterval = 100ms;
/// The tasks that exit within this time share the changes of the job's location, and cause none if the job ends.
constexpr Duration kExitCoalescingDelay = 100ms;

}  // namespace

std::vector<NodeId> Job::list_working_hosts() const { return list_task_hosts(wire::TaskProgress::kExiting); }

Future<> Job::poll_host_loss(NodeId host) {
  if (!is_host(host)) {
    return make_error(ErrorCode::kUnavailable, "node {} has been dropped", host);
  }
  return sleep_for(clock_, kHostLossPollInterval);
}

bool Job::has_unhosted_task() const {
  return std::ranges::any_of(record_.tasks, [this](const wire::TaskRecord& task) {
    return !is_task_done(task) && !hosts_.contains(task.node());
  });
}

void Job::remove_lost_hosts() {
  const wire::JobLocationT* location = cluster_.find_job_location(record_.request->name);
  if (location == nullptr) {
    return;
  }
  const auto is_lost = [&](NodeId host) {
    return !std::ranges::binary_search(location->hosts, host) &&
           !std::ranges::binary_search(runtime_.active_hosts, host);
  };
  std::erase_if(draining_hosts_, is_lost);
  std::vector<NodeId> lost_hosts = get_hosts();
  std::erase_if(lost_hosts, std::not_fn(is_lost));
  if (lost_hosts.empty()) {
    return;
  }
  const std::vector<NodeId> working_hosts = list_working_hosts();
  std::vector<NodeId> finished_hosts;
  for (const NodeId host : lost_hosts) {
    spdlog::warn("job {} goes on without node {}, which held no progress", record_.request->name, host);
    std::erase(planned_hosts_, host);
    if (is_assigning_ || is_ending() || std::ranges::binary_search(working_hosts, host)) {
      hosts_.erase(host);
    } else {
      finished_hosts.push_back(host);
    }
  }
  if (has_unhosted_task()) {
    count_probe<"jobs.new_host_lost">();
    ++assignment_count_;
    is_starting_tasks_ = false;
    start_timer_.cancel();
    runtime_.needs_launch = true;
    runtime_.streaming_nodes.clear();
    runtime_.fetching_nodes.clear();
  }
  home_.changed.notify_all();
  finished_hosts.empty() ? advance_job() : bypass_finished_hosts(finished_hosts);
}

// The second probe lets the caller withdraw the activation of a node that has died during the commit.
Future<> Job::record_hosts(std::vector<NodeId> hosts, bool must_activate) {
  std::vector<NodeId> idle_hosts;
  std::ranges::set_difference(hosts, runtime_.active_hosts, std::back_inserter(idle_hosts));
  const uint64_t assignment_count = assignment_count_;
  co_await ping_hosts(*this, messenger_, idle_hosts, kHostProbeTimeout);
  planned_hosts_ = hosts;
  is_activating_ = must_activate;
  Result<> result = co_await try_record_location().as_result();
  if (result) {
    result = co_await ping_hosts(*this, messenger_, idle_hosts, kHostProbeTimeout).as_result();
  }
  is_activating_ = false;
  const wire::JobLocationT* location = cluster_.find_job_location(record_.request->name);
  if (result && (assignment_count != assignment_count_ || location == nullptr ||
                 !std::ranges::includes(location->hosts, hosts))) {
    co_return make_error(ErrorCode::kConflict, "a host of job '{}' has been dropped", record_.request->name);
  }
  co_return result;
}

void Job::add_active_hosts(const std::vector<NodeId>& hosts) {
  const std::vector<NodeId> previous_hosts = std::exchange(runtime_.active_hosts, {});
  std::ranges::set_union(previous_hosts, hosts, std::back_inserter(runtime_.active_hosts));
}

Future<> Job::activate_hosts() {
  is_placing_ = true;
  const std::vector<NodeId> hosts = list_working_hosts();
  const Result<> result = co_await record_hosts(hosts, true).as_result();
  planned_hosts_.clear();
  // No release follows in a freeze. One follows a checkpoint, and frequent checkpoints must not postpone it for ever.
  if (result && (!home_.is_holding_job(*record_.request) || cluster_.is_holding_for_checkpoint())) {
    add_active_hosts(hosts);
  } else {
    record_location().detach();
    co_await sleep_for(clock_, kJobRetryDelay);
  }
  is_placing_ = false;
  update_home_candidates();
  home_.changed.notify_all();
  advance_job();
  co_return Ok{};
}

void Job::schedule_finished_host_check() {
  if (!finished_host_timer_.is_pending() && !hosts_.empty()) {
    finished_host_timer_.start(kExitCoalescingDelay, [this] {
      update_home_candidates();
      // The next home releases them. A commit by this one would defeat the hand-over's compare-and-swap.
      if (is_hand_over_expected()) {
        return schedule_finished_host_check();
      }
      if (!hosts_.empty()) {
        record_location().detach();
        release_finished_hosts().detach();
      }
    });
  }
}

Future<> Job::release_finished_hosts() {
  const AsyncMutex::Lock lock = co_await host_mutex_.lock();
  const std::vector<NodeId> working_hosts = list_working_hosts();
  std::vector<NodeId> hosts = get_hosts();
  std::erase_if(hosts, [&](NodeId host) {
    return std::ranges::binary_search(working_hosts, host) || std::ranges::binary_search(runtime_.active_hosts, host);
  });
  if (hosts.empty() || is_ending()) {
    co_return Ok{};
  }
  if (is_assigning()) {
    schedule_finished_host_check();
    co_return Ok{};
  }
  draining_hosts_ = hosts;
  bypass_finished_hosts(hosts);
  co_await standby_.wait_for_effect();
  wire::AssignTasksRequestT removal;
  removal.job_id = record_.id;
  removal.group = record_.request->group;
  removal.rollback_version = record_.rollback_version;
  std::vector<Future<>> replies;
  replies.reserve(hosts.size());
  for (const NodeId host : hosts) {
    replies.push_back(call_host(host, removal));
  }
  co_await wait_for_all(std::move(replies)).as_result();
  draining_hosts_.clear();
  count_probe<"jobs.finished_host_released">();
  record_location().detach();
  home_.changed.notify_all();
  co_return Ok{};
}

void Job::bypass_finished_hosts(const std::vector<NodeId>& hosts) {
  const bool was_awaiting_children = !awaited_children_.empty();
  absl::btree_map<NodeId, wire::FinishedHost> finished_hosts;
  for (uint32_t index = 0; index < record_.tasks.size(); ++index) {
    const wire::TaskRecord& task = record_.tasks[index];
    if (std::ranges::binary_search(hosts, task.node()) &&
        task.last_step_index() >= finished_hosts[task.node()].last_step_index()) {
      finished_hosts[task.node()] = {task.last_step_index(), index, task.node()};
    }
  }
  for (const NodeId host : hosts) {
    const wire::FinishedHost& finished = finished_hosts[host];
    runtime_.finished_hosts.emplace_back(finished.last_step_index(), finished.task_index(), host);
    hosts_.erase(host);
    progress_.remove_host(host);
  }
  // The children of a relay take its position. Its arrival includes theirs. It may die before it forwards a release.
  for (const NodeId host : hosts) {
    if (awaited_children_.erase(host) > 0) {
      for (auto child = hosts_.upper_bound(host); child != hosts_.upper_bound(last_host_by_child_.at(host)); ++child) {
        awaited_children_.insert(child->first);
        repeat_relayed_release(child->first);
      }
    }
  }
  build_barrier_tree();
  redirect_hosts();
  if (was_awaiting_children && awaited_children_.empty() && !runtime_.is_stopped && !is_ending()) {
    complete_round();
  }
  advance_job();
}

}  // namespace floe
