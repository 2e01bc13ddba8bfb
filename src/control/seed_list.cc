#include "control/seed_list.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace floe {
namespace {

bool is_later_than(const MemberList& members, uint64_t term, uint64_t version) {
  return std::pair(members.record_term, members.record_version) > std::pair(term, version);
}

}  // namespace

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
  if (lineage_id == members_.lineage_id && is_later_than(members_, term, version)) {
    std::ranges::copy(std::views::keys(members_.addresses), std::back_inserter(nodes));
  }
  return nodes;
}

SealVersion SeedList::get_last_seal(uint64_t lineage_id) const {
  return members_.last_seal.lineage_id == lineage_id ? members_.last_seal : SealVersion();
}

Future<> SeedList::record_seal(SealVersion seal) {
  must_write_ = std::exchange(members_.last_seal, seal) != seal || must_write_;
  return write_file();
}

void SeedList::update_members(const ClusterRecord& record) {
  if (record.mode == wire::Mode::kRestoring) {
    return;  // If the restore fails, this record may be abandoned.
  }
  // This runs for every version of the record, so it copies no address unless the members or the cut have changed.
  const MemberList& known = unpublished_members_ ? *unpublished_members_ : members_;
  size_t attached_count = 0;
  bool has_changed = record.lineage_id != known.lineage_id || is_later_than(known, record.term, record.version) ||
                     list_last_cuts(record) != last_cuts_;
  for (const auto& member : record.members) {
    if (member->state != wire::MemberState::kDetached) {
      ++attached_count;
      const auto stored = known.addresses.find(member->id);
      has_changed = has_changed || stored == known.addresses.end() || stored->second != member->address;
    }
  }
  if (!has_changed && attached_count == known.addresses.size()) {
    return;
  }

  last_cuts_ = list_last_cuts(record);
  MemberList members{.lineage_id = record.lineage_id, .record_term = record.term, .record_version = record.version};
  for (const NodeId node : list_attached_nodes(record)) {
    members.addresses.emplace(node, find_member(record, node)->address);
  }
  unpublished_members_ = std::move(members);
}

void SeedList::record_publication(uint64_t version) {
  if (unpublished_members_ && version >= unpublished_members_->record_version) {
    unpublished_members_->last_seal = members_.last_seal;
    members_ = *std::move(unpublished_members_);
    unpublished_members_.reset();
    must_write_ = true;
  }
  if (must_write_ && !is_writing_) {
    write_file().detach();
  }
}

Future<> SeedList::write_file() {
  const AsyncMutex::Lock lock = co_await write_mutex_.lock();
  if (!std::exchange(must_write_, false)) {
    co_return Ok{};
  }
  is_writing_ = true;
  const Result<> result = co_await file_.write_members(members_).as_result();
  is_writing_ = false;
  if (!result && !has_write_failed_) {
    spdlog::warn("cannot store the members as seeds: {}", result.error().message);
  }
  has_write_failed_ = !result;
  must_write_ = must_write_ || !result;
  co_return Ok{};
}

}  // namespace floe
