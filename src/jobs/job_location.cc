// How a job keeps its entry in the cluster record current, chooses its home, and releases the hosts of finished tasks.
#include <algorithm>

#include "base/hash.h"
#include "base/probe.h"
#include "jobs/job.h"
#include "jobs/job_record.h"
#include "jobs/retry.h"

namespace floe {
namespace {

/// The tasks that exit within this time cause one change of the job's location, and none if the job ends.
constexpr Duration kExitCoalescingDelay = 100ms;
/// After this many failed hand-overs, a job without hosts starts at its present home, and that home releases
/// finished hosts.
constexpr uint32_t kMaxAwaitedHandOverCount = 2;

}  // namespace

std::vector<NodeId> Job::list_needed_hosts() const {
  absl::btree_set<NodeId> hosts(planned_hosts_.begin(), planned_hosts_.end());
  hosts.insert(draining_hosts_.begin(), draining_hosts_.end());
  for (const auto& [host, last_report_sequence] : hosts_) {
    hosts.insert(host);
  }
  return {hosts.begin(), hosts.end()};
}

wire::RecordJobLocationRequestT Job::make_location_request(NodeId home) const {
  const wire::JobLocationT* location = cluster_.find_job_location(record_.request->name);
  return {.name = record_.request->name,
          .expected_version = location != nullptr ? location->version : 0,
          .home = home,
          .hosts = list_needed_hosts(),
          .is_changed = pending_recording_count_ > 0,
          .job_id = record_.id,
          .task_count = record_.request->task_count};
}

Future<> Job::try_record_location() {
  const AsyncMutex::Lock lock = co_await location_mutex_.lock();
  const std::string name = record_.request->name;
  const NodeId self = messenger_.get_self();
  const Epoch epoch = cluster_.get_epoch();
  while (true) {
    const wire::JobLocationT* location = cluster_.find_job_location(name);
    if (location != nullptr && location->home != self) {
      co_return make_error(ErrorCode::kConflict, "node {} is the home of job '{}'", location->home, name);
    }
    const wire::RecordJobLocationRequestT request = make_location_request(self);
    if (location != nullptr && location->job_id == record_.id && location->hosts == request.hosts &&
        (!request.hosts.empty() || !request.is_changed || location->change_epoch >= epoch)) {
      co_return Ok{};
    }
    co_await cluster_.record_job_location(request);
  }
}

Future<> Job::record_location() {
  ++pending_recording_count_;
  while (is_awaiting_new_home()) {
    co_await home_.changed.wait();
  }
  while (true) {
    const Result<> result = co_await try_record_location().as_result();
    if (result) {
      break;
    }
    co_await sleep_for(clock_, kJobRetryDelay);
  }
  --pending_recording_count_;
  advance_job();
  co_return Ok{};
}

bool Job::is_awaiting_new_home() const {
  return hosts_.empty() && !home_.is_locked && !home_candidates_.empty() &&
         failed_hand_over_count_ < kMaxAwaitedHandOverCount;
}

std::vector<NodeId> Job::list_working_hosts() const {
  absl::btree_set<NodeId> hosts;
  for (const wire::TaskRecord& task : record_.tasks) {
    if (task.progress() != wire::TaskProgress::kExited && hosts_.contains(task.node())) {
      hosts.insert(task.node());
    }
  }
  return {hosts.begin(), hosts.end()};
}

// The loss of a host ends the job anyway, so a home that is a host adds no node to those that the job needs.
std::vector<NodeId> Job::list_home_candidates() const {
  const NodeId self = messenger_.get_self();
  std::vector<NodeId> hosts = hosts_.empty() && !home_.is_locked ? list_planned_hosts() : list_working_hosts();
  if (is_ending() || (hosts.empty() && !hosts_.empty())) {
    hosts = {self};
  }
  std::vector<NodeId> homes = cluster_.list_preferred_homes(hosts);
  return std::ranges::binary_search(homes, self) ? std::vector<NodeId>() : homes;
}

void Job::update_home_candidates() {
  home_candidates_ = list_home_candidates();
  if (!home_candidates_.empty()) {
    home_.request_hand_over(record_.request->name);
  }
}

NodeId Job::choose_next_home() {
  home_candidates_ = list_home_candidates();
  if (home_candidates_.empty()) {
    home_.changed.notify_all();
    advance_job();
    return NodeId::kNone;
  }
  return home_candidates_[(mix_bits(record_.id) % home_candidates_.size() + failed_hand_over_count_) %
                          home_candidates_.size()];
}

void Job::set_failed_hand_over_count(uint32_t count) {
  failed_hand_over_count_ = count;
  home_.changed.notify_all();
  advance_job();
}

void Job::redirect_hosts() {
  const wire::RedirectJobT message{.job_id = record_.id, .finished_hosts = runtime_.finished_hosts};
  for (const auto& [host, last_report_sequence] : hosts_) {
    messenger_.send(host, message);
  }
}

void Job::schedule_finished_host_check() {
  if (!finished_host_timer_.is_pending() && !hosts_.empty()) {
    finished_host_timer_.start(kExitCoalescingDelay, [this] {
      update_home_candidates();
      // The next home releases them. A commit by this one would defeat the hand-over's compare-and-swap.
      if (!home_candidates_.empty() && failed_hand_over_count_ < kMaxAwaitedHandOverCount) {
        return schedule_finished_host_check();
      }
      release_finished_hosts().detach();
    });
  }
}

Future<> Job::drain_hosts(std::vector<NodeId> hosts) {
  const wire::DrainTaskGroupRequestT request{.job_id = record_.id};
  std::vector<Future<>> replies;
  replies.reserve(hosts.size());
  for (const NodeId host : hosts) {
    replies.push_back(call_until_served(*this, messenger_, clock_, host, request));
  }
  co_await wait_for_all(std::move(replies));
  co_return Ok{};
}

Future<> Job::release_finished_hosts() {
  const AsyncMutex::Lock lock = co_await host_mutex_.lock();
  const std::vector<NodeId> working_hosts = list_working_hosts();
  std::vector<NodeId> hosts;
  std::ranges::set_difference(get_hosts(), working_hosts, std::back_inserter(hosts));
  if (hosts.empty() || working_hosts.empty() || is_ending() || is_assigning()) {
    co_return Ok{};
  }
  draining_hosts_ = hosts;
  // The other hosts must have the last contributions and positions of these before they stop waiting for them.
  co_await drain_hosts(hosts).as_result();
  bypass_finished_hosts(hosts);
  // A relay must pass on the releases that it has received meanwhile.
  co_await drain_hosts(hosts).as_result();
  wire::AssignTasksRequestT removal;
  removal.job_id = record_.id;
  std::vector<Future<>> replies;
  replies.reserve(hosts.size());
  for (const NodeId host : hosts) {
    replies.push_back(call_until_served(*this, messenger_, clock_, host, removal));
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
  // The children of a relay take its position. Its arrival includes theirs.
  for (const NodeId host : hosts) {
    if (awaited_children_.erase(host) > 0) {
      for (auto child = hosts_.upper_bound(host); child != hosts_.upper_bound(last_host_by_child_.at(host)); ++child) {
        awaited_children_.insert(child->first);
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
