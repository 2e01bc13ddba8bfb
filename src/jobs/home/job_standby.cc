// How a job whose home is no host, because all its hosts are on batteries, survives the loss of that home.
//
// The home keeps a copy on a host (StandbyLink). The view change that drops the home makes that host the home, and it
// continues from the copy as after a hand-over. What the old home sent last may be lost, and a cut may have saved a
// stop that the copy lacks. So the new home repeats the last release, and stops the job once.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "jobs/home/job_home.h"
#include "jobs/steps/neighbor_graph.h"

namespace floe {

StandbyLink::Hooks Job::make_standby_hooks() {
  return {.select_host = [this] { return select_standby(); },
          .can_take_over = [this](NodeId host) { return can_take_over(host); },
          .copy_job = [this](uint64_t output_offset) { return copy_for_standby(output_offset); },
          .get_output_end = [this] { return output_.get_end_offset(); },
          .record_location = [this] { return record_standby(); },
          .on_change =
              [this] {
                home_.changed.notify_all();
                advance_job();
              }};
}

bool Job::can_take_over(NodeId host) const {
  return record_.state == wire::JobState::kRunning && !is_ending() && !is_placing_ &&
         (!is_assigning_ || is_assignment_repeatable_) && draining_hosts_.empty() && home_candidates_.empty() &&
         std::ranges::binary_search(runtime_.active_hosts, host);
}

// The loss of an active host ends the job anyway, so the standby adds no node to those that the job needs.
NodeId Job::select_standby() const {
  if (hosts_.contains(messenger_.get_self()) || runtime_.active_hosts.empty() || is_assigning_) {
    return NodeId::kNone;
  }
  return can_take_over(runtime_.active_hosts.front()) ? runtime_.active_hosts.front() : NodeId::kNone;
}

Future<> Job::record_standby() {
  co_await record_location();
  if (const NodeId host = standby_.get_recordable_host(); host != NodeId::kNone) {
    spdlog::info("node {} is the standby of job {}", host, record_.request->name);
  }
  co_return Ok{};
}

wire::StoreJobCopyRequestT Job::copy_for_standby(uint64_t output_offset) const {
  const wire::JobLocationT* location = cluster_.find_job_location(record_.request->name);
  wire::StoreJobCopyRequestT request;
  request.location_version = location != nullptr ? location->version : 0;
  request.job = std::make_unique<wire::AdoptJobRequestT>(copy_job(output_offset));
  request.job->runtime->is_stop_requested = !runtime_.is_stopped;
  if (is_assigning_) {  // Some hosts may have ended processes, so the next home assigns the tasks again.
    request.job->runtime->needs_launch = true;
    request.job->record->is_moving = true;
  }
  return request;
}

void Job::repeat_last_release() {
  if (!runtime_.last_release || runtime_.is_stopped) {
    return;
  }
  wire::BarrierReleaseT release = *runtime_.last_release;
  for (const auto& [child, last_host] : last_host_by_child_) {
    release.neighbor_edges = select_neighbor_edges(runtime_.last_release->neighbor_edges, child, last_host);
    send_to_host(child, release);
  }
}

Result<> JobHome::store_job_copy(NodeId home, wire::StoreJobCopyRequestT request) {
  FLOE_RETURN_IF_ERROR(validate_adoption(*request.job));
  const wire::JobRecordT& record = *request.job->record;
  const auto stored = job_copies_.find(record.id);
  const std::pair version(request.location_version, request.sequence);
  if (cluster_.is_node_dropped(home) || is_rolled_back(record) || !record.output ||
      find_job_by_id(record.id) != nullptr || (stored != job_copies_.end() && version <= stored->second.version)) {
    return make_error(ErrorCode::kConflict, "node {} is not the home of job '{}'", home, record.request->name);
  }
  JobCopy& copy = job_copies_[record.id];
  copy.version = version;
  copy.output.append_stored(*record.output);
  copy.job = std::move(*request.job);
  return Ok{};
}

void JobHome::discard_job_copies(Function<bool(uint64_t job_id)> is_hosted) {
  std::erase_if(job_copies_, [&](const auto& entry) { return !is_hosted(entry.first); });
}

Result<> JobHome::resume_job_copies(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const wire::JobLocationT* location = cluster_.find_job_location(name);
    if (!is_recorded_home(name) || location->standby != location->home || find_job(name) != nullptr ||
        jobs_in_transit_.contains(name)) {
      continue;  // An earlier attempt of the view change has resumed it.
    }
    auto copy = job_copies_.extract(location->job_id);
    if (!copy) {
      return make_error(ErrorCode::kNotFound, "node {} has no copy of job '{}'", messenger_.get_self(), name);
    }
    count_probe<"jobs.standby_took_over">();
    wire::AdoptJobRequestT& job = copy.mapped().job;
    *job.record->output = copy.mapped().output.to_stored(OutputLog::kMaxSpoolSize);
    job.record->creation_index = get_next_creation_index();
    resume_job(std::move(job), true);
    if (Job* resumed = find_job(name)) {
      resumed->repeat_last_release();
    }
  }
  state_.changed.notify_all();
  return Ok{};
}

}  // namespace floe
