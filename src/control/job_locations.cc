#include "control/job_locations.h"

#include <set>

#include "coherence/home_map.h"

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

std::vector<NodeId> list_job_homes(const ClusterRecord& record) {
  std::set<NodeId> homes;
  for (const auto& location : record.job_locations) {
    homes.insert(location->home);
  }
  return {homes.begin(), homes.end()};
}

bool is_used_by_jobs(const ClusterRecord& record, NodeId node) {
  return std::ranges::any_of(record.job_locations, [node](const auto& location) {
    return location->home == node || contains_node(location->hosts, node);
  });
}

bool has_job_progress(const ClusterRecord& record, NodeId node) {
  return std::ranges::any_of(record.job_locations, [&](const auto& location) {
    return location->home == node ? !location->hosts.empty() || is_after_base_cut(record, location->change_epoch)
                                  : contains_node(location->hosts, node) && !contains_node(location->idle_hosts, node);
  });
}

Result<> apply_location_request(ClusterRecord& record, const wire::RecordJobLocationRequestT& request) {
  const wire::JobLocationT* found = find_job_location(record, request.name);
  const wire::JobLocationT previous = found != nullptr ? *found : wire::JobLocationT();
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
  location.job_id = request.job_id;
  location.task_count = request.task_count;
  if (request.is_changed || previous.hosts != request.hosts) {
    location.change_epoch = record.epoch;
  }
  return Ok{};
}

void reset_job_locations(ClusterRecord& record) {
  record.job_locations.clear();
  if (const wire::StoredCutT* cut = find_cut(record, record.base_cut); cut != nullptr && !record.homes.empty()) {
    HomeMap homes;
    homes.set_homes(record.homes);
    for (const auto& job : cut->jobs) {
      wire::JobLocationT& location = find_or_add_location(record, job->name);
      location.version = record.version + 1;
      location.home = homes.get_job_home(job->name);
      location.job_id = job->id;
      location.task_count = job->task_count;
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
  const wire::StoredCutT* cut = find_cut(record, record.base_cut);
  // The creation of a job that is neither in the base cut nor recorded as changed has not been acknowledged.
  std::erase_if(record.job_locations, [&](const auto& location) {
    return contains_node(lost_nodes, location->home) &&
           (cut == nullptr || std::ranges::count(cut->jobs, location->name, &wire::JobSummaryT::name) == 0);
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

std::vector<std::string> list_orphaned_jobs(const ClusterRecord& record) {
  std::vector<std::string> names;
  for (const auto& location : record.job_locations) {
    if (location->is_orphaned) {
      names.push_back(location->name);
    }
  }
  return names;
}

void clear_orphaned_jobs(ClusterRecord& record) {
  for (const auto& location : record.job_locations) {
    location->is_orphaned = false;
  }
}

}  // namespace floe
