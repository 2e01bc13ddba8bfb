#include "control/local_groups.h"

#include <algorithm>

#include "coherence/region_map.h"

namespace floe {

LocalGroups::LocalGroups(const ClusterRecord& record) {
  for (const std::string& group : list_groups(record)) {
    rollback_version_by_group_[group] = get_group(record, group).rollback_version;
  }
}

void LocalGroups::handle_record_change(const ClusterRecord& record) {
  // Every participant has applied a rollback that is closed. A group that is removed and created again starts from 0.
  std::erase_if(rollback_version_by_group_, [&](const auto& entry) { return !has_group(record, entry.first); });
  for (const std::string& group : list_groups(record)) {
    if (const GroupState state = get_group(record, group); !state.is_rolling_back) {
      rollback_version_by_group_[group] = state.rollback_version;
    }
  }
  group_by_first_page_.clear();
  for (const auto& region : record.regions) {
    group_by_first_page_.emplace(region->first_page, region->group);
  }
}

const std::string& LocalGroups::get_page_group(PageIndex page) const {
  const auto next = group_by_first_page_.upper_bound(page);
  return next == group_by_first_page_.begin() ? kDefaultGroup : std::prev(next)->second;
}

const std::string* LocalGroups::find_client_group(ClientId client) const {
  const auto found = clients_.find(client);
  return found == clients_.end() ? nullptr : &found->second.group;
}

Result<> LocalGroups::check_client(ClientId client) const {
  if (const auto found = clients_.find(client); found != clients_.end() && found->second.is_rolled_back) {
    return make_group_rollback_error(found->second.group);
  }
  return Ok{};
}

Result<> LocalGroups::check_access(ClientId client, PageIndex page) const {
  FLOE_RETURN_IF_ERROR(check_client(client));
  if (const std::string* group = find_client_group(client); group != nullptr && *group != get_page_group(page)) {
    return make_error(ErrorCode::kInvalidArgument, "address {:#x} belongs to group {}, and this client to group {}",
                      kSpaceAddress + page * kPageSize, format_group(get_page_group(page)), format_group(*group));
  }
  return Ok{};
}

uint64_t LocalGroups::get_rollback_version(const std::string& group) const {
  const auto found = rollback_version_by_group_.find(group);
  return found == rollback_version_by_group_.end() ? 0 : found->second;
}

std::vector<ClientId> LocalGroups::apply_rollback(const std::string& group, uint64_t rollback_version) {
  rollback_version_by_group_[group] = rollback_version;
  std::vector<ClientId> ended_clients;
  for (auto& [id, client] : clients_) {
    if (client.group == group && !std::exchange(client.is_rolled_back, true)) {
      ended_clients.push_back(id);
    }
  }
  std::ranges::sort(ended_clients);
  return ended_clients;
}

std::vector<PageRun> list_group_chunks(const ClusterRecord& record, const GroupScope& groups) {
  std::vector<PageRun> ranges;
  for (const auto& region : record.regions) {
    if (includes_group(groups, region->group)) {
      ranges.push_back(get_region_chunks(region->first_page, region->size));
    }
  }
  std::ranges::sort(ranges, {}, &PageRun::first);
  return ranges;
}

}  // namespace floe
