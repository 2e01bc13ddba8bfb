#include "control/seed_list.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace floe {

SeedList::SeedList(MemberFile& file) : file_(file) {
  if (Result<MemberList> members = file.read_members()) {
    members_ = *std::move(members);
  } else {
    spdlog::warn("using only the configured seeds: {}", members.error().message);
  }
}

NodeOptions SeedList::add_stored_seeds(NodeOptions options) const {
  std::map<NodeId, std::string> seeds = members_.addresses;
  seeds.erase(options.id);
  for (NodeAddress& seed : std::exchange(options.seeds, {})) {
    seeds[seed.id] = std::move(seed.address);
  }
  for (auto& [node, address] : seeds) {
    options.seeds.push_back({node, std::move(address)});
  }
  return options;
}

std::vector<NodeId> SeedList::list_later_members(uint64_t lineage_id, uint64_t term, uint64_t version) const {
  std::vector<NodeId> nodes;
  if (lineage_id == members_.lineage_id && !must_write_ && is_later_than(term, version)) {
    std::ranges::copy(std::views::keys(members_.addresses), std::back_inserter(nodes));
  }
  return nodes;
}

bool SeedList::is_later_than(uint64_t term, uint64_t version) const {
  return std::pair(members_.record_term, members_.record_version) > std::pair(term, version);
}

void SeedList::update_members(const ClusterRecord& record) {
  // This runs for every version of the record, so it allocates nothing unless the members have changed.
  size_t attached_count = 0;
  bool has_changed = record.lineage_id != members_.lineage_id || is_later_than(record.term, record.version);
  for (const auto& member : record.members) {
    if (member->state != wire::MemberState::kDetached) {
      ++attached_count;
      const auto stored = members_.addresses.find(member->id);
      has_changed = has_changed || stored == members_.addresses.end() || stored->second != member->address;
    }
  }
  if (!has_changed && attached_count == members_.addresses.size()) {
    return;
  }

  members_ = {.lineage_id = record.lineage_id, .record_term = record.term, .record_version = record.version};
  for (const NodeId node : list_attached_nodes(record)) {
    members_.addresses.emplace(node, find_member(record, node)->address);
  }
  must_write_ = true;
}

void SeedList::record_publication(uint64_t version) {
  if (version < members_.record_version || !std::exchange(must_write_, false)) {
    return;
  }
  file_.write_members(members_).then(guard([this](const Result<>& result) {
    if (!result && !has_write_failed_) {
      spdlog::warn("cannot store the members as seeds: {}", result.error().message);
    }
    has_write_failed_ = !result;
    must_write_ = must_write_ || !result;
  }));
}

}  // namespace floe
