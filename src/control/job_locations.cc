#include "control/job_locations.h"

#include <map>
#include <set>

#include "coherence/protocol/home_map.h"

namespace floe {
namespace {

/// Returns the first of `locations` whose name is not before `name`.
auto find_lower_bound(auto& locations, std::string_view name) {
  return std::ranges::lower_bound(locations, name, {},
                                  [](const auto& location) -> std::string_view { return location->name; });
}

bool can_take_job(const ClusterRecord& record, NodeId node) {
  const wire::MemberT* member = find_member(record, node);
  return member != nullptr && is_participant(*member) && member->state == wire::MemberState::kActive &&
         !contains_node(record.dropping_nodes, node);
}

const wire::JobSummaryT* find_base_cut_job(const ClusterRecord& record, const std::string& group,
                                           const std::string& name) {
  const wire::StoredCutT* cut = find_base_cut(record, group);
  if (cut == nullptr) {
    return nullptr;
  }
  const auto found = std::ranges::find(cut->jobs, name, &wire::JobSummaryT::name);
  return found == cut->jobs.end() ? nullptr : found->get();
}

bool can_replace_home(const wire::JobLocationT& location) {
  return location.standby != NodeId::kNone && location.standby != location.home;
}

bool is_needed_by_job(const ClusterRecord& record, const wire::JobLocationT& location, NodeId node) {
  if (location.home != node) {
    return contains_node(location.hosts, node) && !contains_node(location.idle_hosts, node);
  }
  return !can_replace_home(location) &&
         (!location.hosts.empty() || is_after_base_cut(record, location.group, location.change_epoch));
}

wire::JobLocationT& find_or_add_location(ClusterRecord& record, const std::string& name) {
  auto found = find_lower_bound(record.job_locations, name);
  if (found == record.job_locations.end() || (*found)->name != name) {
    found = record.job_locations.insert(found, std::make_unique<wire::JobLocationT>());
    (*found)->name = name;
  }
  return **found;
}

}  // namespace

const wire::JobLocationT* find_job_location(const ClusterRecord& record, std::string_view name) {
  const auto found = find_lower_bound(record.job_locations, name);
  return found != record.job_locations.end() && (*found)->name == name ? found->get() : nullptr;
}

std::vector<NodeId> list_job_homes(const ClusterRecord& record, const GroupScope& groups) {
  std::set<NodeId> homes;
  for (const auto& location : record.job_locations) {
    if (includes_group(groups, location->group)) {
      homes.insert(location->home);
    }
  }
  return {homes.begin(), homes.end()};
}

bool is_used_by_jobs(const ClusterRecord& record, NodeId node) {
  return std::ranges::any_of(record.job_locations, [node](const auto& location) {
    return location->home == node || contains_node(location->hosts, node);
  });
}

bool holds_job_progress(const ClusterRecord& record, NodeId node) {
  return std::ranges::any_of(record.job_locations,
                             [&](const auto& location) { return is_needed_by_job(record, *location, node); });
}

std::vector<std::string> list_changed_groups(const ClusterRecord& record, const std::vector<NodeId>& nodes) {
  std::set<std::string> groups;
  for (const NodeId node : nodes) {
    for (const std::string& group : list_groups(record)) {
      if (has_changed_group(record, group, node)) {
        groups.insert(group);
      }
    }
    for (const auto& location : record.job_locations) {
      if (is_needed_by_job(record, *location, node)) {
        groups.insert(location->group);
      }
    }
  }
  return {groups.begin(), groups.end()};
}

// A cut that is being saved holds the other job as finished only if the base cut does.
bool is_group_empty(const ClusterRecord& record, const std::string& group) {
  return group != kDefaultGroup && std::ranges::count(record.regions, group, &wire::RegionT::group) == 0 &&
         std::ranges::all_of(record.job_locations, [&](const auto& location) {
           if (location->group != group) {
             return true;
           }
           const wire::JobSummaryT* saved = find_base_cut_job(record, group, location->name);
           return saved != nullptr && saved->id == location->job_id && saved->is_removed;
         });
}

bool can_delete_removed_job(const ClusterRecord& record, const std::string& group, uint64_t job_id) {
  return is_group_empty(record, group) && !has_unsaved_state(record, group) &&
         std::ranges::none_of(record.cuts, [&](const auto& cut) {
           return std::ranges::any_of(cut->jobs,
                                      [&](const auto& job) { return job->id == job_id && !job->is_removed; });
         });
}

Result<> check_job_name_unclaimed(const ClusterRecord& record, const std::string& name, const std::string& group) {
  const wire::JobLocationT* location = find_job_location(record, name);
  for (const std::string& other_group : list_groups(record)) {
    const wire::JobSummaryT* saved = find_base_cut_job(record, other_group, name);
    const bool is_live = location != nullptr && location->group == other_group;
    if (other_group != group && ((saved != nullptr && saved->state < wire::JobState::kDone) ||
                                 (is_live && (saved == nullptr || saved->id != location->job_id)))) {
      return make_error(ErrorCode::kConflict,
                        "job '{0}' belongs to group {1} until a cut holds it as finished: choose another name, or run "
                        "`floe checkpoint --group {1}`",
                        name, format_group(other_group));
    }
  }
  return Ok{};
}

Result<> apply_location_request(ClusterRecord& record, const wire::RecordJobLocationRequestT& request) {
  const wire::JobLocationT* found = find_job_location(record, request.name);
  const wire::JobLocationT previous = found != nullptr ? *found : wire::JobLocationT();
  if (request.home != NodeId::kNone) {
    FLOE_RETURN_IF_ERROR(check_not_rolled_back(record, request.group, request.rollback_version));
  }
  if (previous.version != request.expected_version) {
    return Ok{};
  }
  if (request.home == NodeId::kNone) {
    std::erase_if(record.job_locations, [&](const auto& location) { return location->name == request.name; });
    return Ok{};
  }
  std::vector<NodeId> new_nodes = subtract_nodes(request.hosts, previous.hosts);
  if (request.home != previous.home) {
    new_nodes.push_back(request.home);
  }
  for (const NodeId node : new_nodes) {
    if (!can_take_job(record, node)) {
      return make_error(ErrorCode::kConflict, "node {} is not active, so it cannot take job '{}'", node, request.name);
    }
  }
  wire::JobLocationT& location = find_or_add_location(record, request.name);
  location.version = record.version + 1;
  location.home = request.home;
  location.hosts = request.hosts;
  location.idle_hosts = request.idle_hosts;
  location.standby = request.standby;
  location.job_id = request.job_id;
  location.first_log_version = request.first_log_version;
  location.task_count = request.task_count;
  location.group = find_or_add_group(record, request.group).name;
  if (request.is_changed || previous.hosts != request.hosts) {
    location.change_epoch = record.epoch;
  }
  return Ok{};
}

void reset_job_locations(ClusterRecord& record, const GroupScope& groups, std::vector<NodeId> homes, bool is_orphaned) {
  std::map<uint64_t, uint64_t> first_log_version_by_job;
  for (const auto& location : record.job_locations) {
    first_log_version_by_job[location->job_id] = location->first_log_version;
  }
  std::erase_if(record.job_locations, [&](const auto& location) { return includes_group(groups, location->group); });
  if (homes.empty()) {
    return;
  }
  HomeMap home_map;
  home_map.set_homes(std::move(homes));
  std::vector<wire::StoredCutT> cuts = list_base_cuts(record);
  std::erase_if(cuts, [&](const wire::StoredCutT& cut) { return !includes_group(groups, cut.group); });
  std::ranges::sort(cuts, std::greater(), &wire::StoredCutT::id);
  for (const wire::StoredCutT& cut : cuts) {
    for (const auto& job : cut.jobs) {
      if (job->state < wire::JobState::kDone || find_job_location(record, job->name) == nullptr) {
        find_or_add_location(record, job->name) = {.name = job->name,
                                                   .version = record.version + 1,
                                                   .home = home_map.get_job_home(job->name),
                                                   .is_orphaned = is_orphaned,
                                                   .job_id = job->id,
                                                   .task_count = job->task_count,
                                                   .group = cut.group,
                                                   .first_log_version = first_log_version_by_job[job->id]};
      }
    }
  }
}

void remove_lost_hosts(ClusterRecord& record, const std::vector<NodeId>& lost_nodes) {
  for (const auto& location : record.job_locations) {
    if (std::vector<NodeId> hosts = subtract_nodes(location->hosts, lost_nodes); hosts != location->hosts) {
      location->version = record.version + 1;
      location->hosts = std::move(hosts);
      location->idle_hosts = subtract_nodes(location->idle_hosts, lost_nodes);
      location->change_epoch = record.epoch;
    }
  }
}

void orphan_jobs(ClusterRecord& record, const std::vector<NodeId>& lost_nodes, std::vector<NodeId> homes) {
  for (const auto& location : record.job_locations) {
    if (contains_node(lost_nodes, location->home) && can_replace_home(*location)) {
      location->version = record.version + 1;
      location->home = location->standby;
    }
  }
  // The creation of a job that is neither in the base cut nor recorded as changed has not been acknowledged.
  std::erase_if(record.job_locations, [&](const auto& location) {
    return contains_node(lost_nodes, location->home) &&
           find_base_cut_job(record, location->group, location->name) == nullptr;
  });
  HomeMap home_map;
  home_map.set_homes(std::move(homes));
  for (const auto& location : record.job_locations) {
    if (contains_node(lost_nodes, location->home)) {
      location->version = record.version + 1;
      location->home = home_map.get_job_home(location->name);
      location->is_orphaned = true;
    }
  }
}

std::vector<std::string> list_orphaned_jobs(const ClusterRecord& record, const std::string& group) {
  std::vector<std::string> names;
  for (const auto& location : record.job_locations) {
    if (location->is_orphaned && location->group == group) {
      names.push_back(location->name);
    }
  }
  return names;
}

void clear_orphaned_jobs(ClusterRecord& record) {
  for (const auto& location : record.job_locations) {
    location->is_orphaned = false;
    location->standby = can_replace_home(*location) ? location->standby : NodeId::kNone;
  }
}

}  // namespace floe
