// The participant as a JobCluster: what jobs learn from the cluster record and the directive, and record in the former.
#include <ranges>

#include "base/units.h"
#include "control/job_locations.h"
#include "control/job_state_changes.h"
#include "control/node_survey.h"
#include "control/participant.h"
#include "control/timing.h"
#include "jobs/record/job_record.h"

namespace floe {
namespace {

/// Bounds the delay of a job's end, pause or move by the sync of its tasks' files.
constexpr Duration kTaskFileSyncTimeout = 5s;

/// Whether `is_selected` accepts a job of a retained cut that the live space does not descend from.
bool has_abandoned_job(const ClusterRecord& record, auto is_selected) {
  std::map<std::string, int64_t> ancestor_by_group;
  for (const auto& cut : std::views::reverse(record.cuts)) {
    int64_t& ancestor = ancestor_by_group.try_emplace(cut->group, get_group(record, cut->group).base_cut).first->second;
    if (ancestor < 0 || static_cast<CutId>(ancestor) == cut->id) {
      ancestor = cut->parent_cut;
    } else if (std::ranges::any_of(cut->jobs, is_selected)) {
      return true;
    }
  }
  return false;
}

size_t count_jobs_with_file(const wire::StoredCutT& cut, uint64_t path_hash) {
  return std::ranges::count_if(
      cut.jobs, [&](const auto& job) { return std::ranges::count(job->append_file_hashes, path_hash) > 0; });
}

}  // namespace

NodeId Participant::get_job_home(const std::string& name) const {
  const wire::JobLocationT* location = find_job_location(name);
  return location != nullptr ? location->home : space_.get_homes().get_job_home(name);
}

const wire::JobLocationT* Participant::find_job_location(const std::string& name) const {
  return floe::find_job_location(replica_.get_record(), name);
}

Future<> Participant::record_job_location(wire::RecordJobLocationRequestT request) {
  while (true) {
    ++open_location_request_count_;
    const Result<wire::RecordJobLocationReplyT> reply =
        co_await messenger_.call<wire::RecordJobLocationReplyT>(replica_.get_leader(), request, kAnswerTimeout)
            .as_result();
    --open_location_request_count_;
    if (reply) {
      co_await replica_.refresh();
      co_return reply->is_refused
          ? Result<>(make_error(ErrorCode::kConflict, "a node of job '{}' is not active", request.name))
          : Ok{};
    }
    co_await sleep_for(clock_, kRetryDelay);
  }
}

// A battery node is a home only if no mains node is active, since a cut can do without a silent one that is no home. A
// leaving mains node stays the home until its tasks have moved. A home cannot be dropped while its job has no standby,
// so a job whose hosts are all on batteries prefers a node that already cannot, or that has such a job.
std::vector<NodeId> Participant::list_preferred_homes(const std::vector<NodeId>& hosts) const {
  const ClusterRecord& record = replica_.get_record();
  const auto select_hosts = [&](const std::vector<NodeId>& nodes) {
    std::vector<NodeId> selection;
    std::ranges::set_intersection(hosts, nodes, std::back_inserter(selection));
    return selection;
  };
  const std::vector<NodeId> mains_nodes = get_default_task_hosts();
  const std::vector<NodeId> mains_hosts = select_hosts(mains_nodes);
  std::vector<NodeId> needed_nodes;
  if (!hosts.empty() && mains_hosts.empty()) {
    std::ranges::copy_if(mains_nodes, std::back_inserter(needed_nodes), [&](NodeId node) {
      return !list_changed_groups(record, {node}).empty() ||
             std::ranges::any_of(record.job_locations, [node](const auto& location) {
               return location->home == node && !location->hosts.empty();
             });
    });
  }
  const std::vector<NodeId> own_host = options_.is_battery ? std::vector<NodeId>() : select_hosts({options_.id});
  for (std::vector<NodeId> nodes : {mains_hosts, own_host, needed_nodes, mains_nodes}) {
    if (is_suspend_imminent_) {
      std::erase(nodes, options_.id);
    }
    if (!nodes.empty()) {
      return nodes;
    }
  }
  return {options_.id};
}

wire::HostSurveyT Participant::survey_node(uint64_t job_id) const {
  wire::HostSurveyT survey = survey_pages(space_, job_id, credit_.estimate_dirty_capacity());
  survey.machine_name = get_machine_name(options_.address);
  survey.credit_stall_seconds = to_seconds(space_.get_dirty_budget().get_stall_time());
  if (is_flushing_cut(directive_)) {
    survey.bulk_transfer_age_seconds = 0;
  } else if (const std::optional<TimePoint> time = space_.get_last_bulk_transfer_time()) {
    survey.bulk_transfer_age_seconds = to_seconds(clock_.now() - *time);
  }
  return survey;
}

Future<> Participant::record_job_state(const std::string& group, uint64_t job_id, const RecordedJobState& state) {
  return write_recorder_.record_job_state(group, job_id, state);
}

std::optional<RecordedJobState> Participant::find_recorded_job_state(const std::string& group, uint64_t job_id) const {
  return find_changed_job_state(replica_.get_record(), group, job_id);
}

Future<> Participant::protect_task_files(std::string group) {
  if (task_files_ != nullptr) {
    Future<> syncing = with_timeout(clock_, task_files_->sync_files(), kTaskFileSyncTimeout);
    co_await record_unsynced_files();
    co_await syncing.as_result();
    co_await record_unsynced_files();
    if (!task_files_->list_unsynced_files().empty()) {
      co_await write_recorder_.record_node_change(group);  // The next cut syncs the files, or names them.
    }
  }
  co_return Ok{};
}

// A battery node without pages is dropped or left out of a cut even if it counts as changed.
Future<> Participant::record_unsynced_files() {
  const AsyncMutex::Lock lock = co_await file_recording_mutex_.lock();
  const std::vector<std::string> paths = task_files_->list_unsynced_files();
  if (options_.is_battery && paths != recorded_unsynced_files_) {
    co_await write_recorder_.record_unsynced_files(paths);
    recorded_unsynced_files_ = paths;
  }
  if (!recorded_unsynced_files_.empty()) {
    file_recording_timer_.start(1s, [this] { record_unsynced_files().detach(); });
  }
  co_return Ok{};
}

bool Participant::is_node_dropped(NodeId node) const {
  return contains_node(replica_.get_record().dropping_nodes, node) ||
         std::ranges::binary_search(disconnected_nodes_, node);
}

size_t Participant::count_append_file_jobs(uint64_t path_hash) const {
  size_t count = 0;
  for (const wire::StoredCutT& cut : list_base_cuts(replica_.get_record())) {
    count += count_jobs_with_file(cut, path_hash);
  }
  return count;
}

bool Participant::is_file_in_other_group(const std::string& group, uint64_t path_hash) const {
  return std::ranges::any_of(replica_.get_record().cuts, [&](const auto& cut) {
    return cut->group != group && count_jobs_with_file(*cut, path_hash) > 0;
  });
}

Result<> Participant::check_new_job(const wire::RunJobRequestT& request) const {
  if (is_rolling_back(request.group)) {
    return make_error(ErrorCode::kUnavailable, "group {} is restoring", format_group(request.group));
  }
  FLOE_RETURN_IF_ERROR(check_group_fits(replica_.get_record(), request.group));
  if (const uint64_t size = jobs_.sum_record_bytes() + estimate_record_size(request); size > max_record_bytes_) {
    return make_error(
        ErrorCode::kNoSpace,
        "with job '{}', the arguments, environments and records of the jobs of node {} would take {}, and a "
        "freeze has time and space for {}: shorten them, or end or remove other jobs",
        request.name, options_.id, format_size(size), format_size(max_record_bytes_));
  }
  return check_job_name_unclaimed(replica_.get_record(), request.name, request.group);
}

bool Participant::is_restoring_abandoned_cut(const std::string& group) const {
  const ClusterRecord& record = replica_.get_record();
  const GroupState state = get_group(record, group);
  // A cut without `parent_cut` descends from the one before it.
  auto ancestor = static_cast<int64_t>(state.get_last_cut());
  for (const auto& cut : std::views::reverse(record.cuts)) {
    const bool is_ancestor = cut->group == group && (ancestor < 0 || static_cast<CutId>(ancestor) == cut->id);
    if (cut->group == group && cut->id == state.base_cut) {
      return !is_ancestor;
    }
    ancestor = is_ancestor ? cut->parent_cut : ancestor;
  }
  return false;
}

bool Participant::is_file_in_abandoned_cut(uint64_t job_id, uint64_t path_hash) const {
  const auto has_file = [&](const auto& job) {
    return (job->id == job_id && job->state == wire::JobState::kDone) ||
           std::ranges::count(job->append_file_hashes, path_hash) > 0;
  };
  return has_abandoned_job(replica_.get_record(), has_file);
}

bool Participant::is_job_in_abandoned_cut(uint64_t job_id) const {
  return has_abandoned_job(replica_.get_record(), [&](const auto& job) { return job->id == job_id; });
}

bool Participant::can_delete_removed_job(const std::string& group, uint64_t job_id) const {
  return floe::can_delete_removed_job(replica_.get_record(), group, job_id);
}

uint64_t Participant::find_oldest_file_version(uint64_t job_id) const {
  uint64_t version = UINT64_MAX;
  for (const auto& cut : replica_.get_record().cuts) {
    for (const auto& job : cut->jobs) {
      version = job->id == job_id ? std::min(version, job->file_version) : version;
    }
  }
  return version;
}

std::map<uint64_t, uint64_t> Participant::list_base_file_versions(const std::string& group) const {
  const ClusterRecord& record = replica_.get_record();
  std::map<uint64_t, uint64_t> versions;
  for (const auto& cut : record.cuts) {
    if (cut->group == group && cut->id == get_group(record, group).base_cut) {
      for (const auto& job : cut->jobs) {
        versions[job->id] = job->file_version;
      }
    }
  }
  return versions;
}

// Such a release has not stored the times of its cuts.
bool Participant::has_run_without_logs(const std::string& group, uint64_t job_id, uint64_t step_index) const {
  const ClusterRecord& record = replica_.get_record();
  const CutId base_cut = get_group(record, group).base_cut;
  return std::ranges::any_of(record.cuts, [&](const auto& cut) {
    const auto has_run_on = [&](const auto& job) {
      return job->id == job_id && (job->step_index > step_index || (cut->id == base_cut && !cut->is_freeze));
    };
    return cut->unix_seconds == 0 && std::ranges::any_of(cut->jobs, has_run_on);
  });
}

std::vector<NodeId> Participant::get_task_hosts() const {
  std::vector<NodeId> hosts = list_active_nodes(replica_.get_record());
  std::erase_if(hosts, [this](NodeId node) {
    return contains_node(directive_.suspected_nodes, node) || contains_node(replica_.get_record().dropping_nodes, node);
  });
  return hosts;
}

std::vector<NodeId> Participant::get_default_task_hosts() const {
  std::vector<NodeId> hosts = get_task_hosts();
  std::erase_if(hosts, [this](NodeId node) { return find_member(replica_.get_record(), node)->is_battery; });
  return hosts.empty() ? get_task_hosts() : hosts;
}

Future<> Participant::checkpoint_new_job(const std::string& group) {
  if (options_.checkpoint_interval == 0s) {
    return Ok{};
  }
  return request_checkpoint_(group);
}

}  // namespace floe
