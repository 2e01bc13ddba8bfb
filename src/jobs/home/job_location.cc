// How a job keeps its entry in the cluster record current, and chooses its home.
#include <algorithm>

#include "base/hash.h"
#include "jobs/home/job.h"
#include "jobs/record/job_record.h"
#include "jobs/record/observed_files.h"
#include "jobs/retry.h"

namespace floe {
namespace {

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

wire::RecordJobLocationRequestT Job::make_location_request(NodeId home) {
  const wire::JobLocationT* location = cluster_.find_job_location(record_.request->name);
  const std::vector<NodeId> hosts = list_needed_hosts();
  std::vector<NodeId> idle_hosts;
  std::ranges::set_difference(hosts, runtime_.active_hosts, std::back_inserter(idle_hosts));
  std::erase_if(idle_hosts, [&](NodeId host) {
    return host == home || (is_activating_ && std::ranges::binary_search(planned_hosts_, host));
  });
  return {.name = record_.request->name,
          .expected_version = location != nullptr ? location->version : 0,
          .home = home,
          .hosts = hosts,
          .is_changed = pending_recording_count_ > 0,
          .job_id = record_.id,
          .task_count = record_.request->task_count,
          .idle_hosts = idle_hosts,
          .group = record_.request->group,
          .rollback_version = record_.rollback_version,
          .standby = standby_.get_recordable_host(),
          .first_log_version = get_first_log_version(record_, location)};
}

Future<> Job::try_record_location() {
  const AsyncMutex::Lock lock = co_await location_mutex_.lock();
  const std::string name = record_.request->name;
  const NodeId self = messenger_.get_self();
  const Epoch epoch = cluster_.get_epoch();
  while (true) {
    remove_lost_hosts();
    const wire::JobLocationT* location = cluster_.find_job_location(name);
    if (location != nullptr && location->home != self) {
      co_return make_error(ErrorCode::kConflict, "node {} is the home of job '{}'", location->home, name);
    }
    const wire::RecordJobLocationRequestT request = make_location_request(self);
    const bool is_recorded = location != nullptr && location->job_id == record_.id &&
                             location->hosts == request.hosts && location->idle_hosts == request.idle_hosts &&
                             location->standby == request.standby &&
                             location->first_log_version == request.first_log_version &&
                             (!request.hosts.empty() || !request.is_changed || location->change_epoch >= epoch);
    if (request.standby != NodeId::kNone) {
      const bool has_copy = co_await standby_.wait_for_copy();
      if (!has_copy) {
        continue;
      }
    }
    if (is_recorded) {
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

std::vector<NodeId> Job::list_task_hosts(wire::TaskProgress max_progress) const {
  absl::btree_set<NodeId> hosts;
  for (const wire::TaskRecord& task : record_.tasks) {
    if (task.progress() <= max_progress && hosts_.contains(task.node())) {
      hosts.insert(task.node());
    }
  }
  return {hosts.begin(), hosts.end()};
}

// The loss of an active host ends the job anyway, so a home that is one adds no node to those that the job needs.
std::vector<NodeId> Job::list_home_candidates() const {
  const NodeId self = messenger_.get_self();
  std::vector<NodeId> hosts =
      hosts_.empty() && !home_.is_locked ? list_planned_hosts() : list_task_hosts(wire::TaskProgress::kFinishedStep);
  const auto is_other_idle_host = [&](NodeId host) {
    return host != self && !std::ranges::binary_search(runtime_.active_hosts, host);
  };
  // Only a leaving home moves to an idle host, and only if there is no other.
  if (!hosts_.empty() && (!std::ranges::all_of(hosts, is_other_idle_host) ||
                          std::ranges::binary_search(cluster_.get_task_hosts(), self))) {
    std::erase_if(hosts, is_other_idle_host);
  }
  if (is_ending() || (hosts.empty() && !hosts_.empty())) {
    hosts = {self};
  }
  std::vector<NodeId> homes = cluster_.list_preferred_homes(hosts);
  return std::ranges::binary_search(homes, self) ? std::vector<NodeId>() : homes;
}

void Job::update_home_candidates() {
  home_candidates_ = list_home_candidates();
  standby_.handle_job_change();
  if (!home_candidates_.empty()) {
    home_.request_hand_over(record_.request->name);
  }
}

NodeId Job::choose_next_home() {
  home_candidates_ = list_home_candidates();
  standby_.handle_job_change();
  if (home_candidates_.empty()) {
    home_.changed.notify_all();
    advance_job();
    return NodeId::kNone;
  }
  return home_candidates_[(mix_bits(record_.id) % home_candidates_.size() + failed_hand_over_count_) %
                          home_candidates_.size()];
}

bool Job::is_hand_over_expected() const {
  return failed_hand_over_count_ < kMaxAwaitedHandOverCount && !list_home_candidates().empty();
}

void Job::set_failed_hand_over_count(uint32_t count) {
  failed_hand_over_count_ = count;
  home_.changed.notify_all();
  advance_job();
}

void Job::redirect_hosts() {
  const wire::RedirectJobT message{.job_id = record_.id, .finished_hosts = runtime_.finished_hosts};
  for (const auto& [host, last_report_sequence] : hosts_) {
    send_to_host(host, message);
  }
}

}  // namespace floe
