#include "sim/group_oracle.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/probe.h"
#include "coherence/region_map.h"
#include "leader/request_gate.h"

namespace floe::sim {

void GroupOracle::RegionHistory::add_state(const Words& words) {
  const uint64_t start = region.first_page * kPageSize;
  Words state(words.lower_bound(start), words.lower_bound(start + region.size));
  std::erase_if(state, [](const auto& word) { return word.second == 0; });
  states.insert(std::move(state));
}

bool GroupOracle::RegionHistory::has_image(std::span<const std::byte> image) const {
  Words state;
  for (uint64_t offset = 0, value = 0; offset < image.size(); offset += sizeof(value)) {
    std::memcpy(&value, &image[offset], sizeof(value));
    if (value != 0) {
      state[region.first_page * kPageSize + offset] = value;
    }
  }
  return states.contains(state);
}

std::shared_ptr<const GroupOracle::RegionHistory> GroupOracle::watch_region(const wire::RegionT& region) {
  auto history = std::make_shared<RegionHistory>(RegionHistory{.region = region});
  histories_.push_back(history);
  extend_histories(region.group);
  return history;
}

GroupOracle::RegionHistory GroupOracle::get_saved_region(const wire::RegionT& region, CutId cut) const {
  RegionHistory history{.region = region};
  history.add_state(captures_.at(stop_points_.at(cut)).at(region.group).words);
  return history;
}

void GroupOracle::extend_histories(const std::string& group) {
  std::erase_if(histories_, std::mem_fn(&std::weak_ptr<RegionHistory>::expired));
  for (const std::weak_ptr<RegionHistory>& watched : histories_) {
    if (const std::shared_ptr<RegionHistory> history = watched.lock(); history->region.group == group) {
      history->add_state(groups_[group].contents.words);
    }
  }
}

// A commit that no node has sealed is lost with its ensemble, so a record may be older than the previous one.
void GroupOracle::handle_commit(const ClusterRecord& record) {
  add_regions(record);
  check_new_cut(record);
  for (const std::string& name : list_groups(record)) {
    Group& group = groups_[name];
    const GroupState state = get_group(record, name);
    const bool is_new_generation = record.generation > record_.generation;
    if (is_new_generation) {
      check_restored_cut(record, name);
    } else if (state.is_rolling_back && !get_group(record_, name).is_rolling_back && record.version > record_.version) {
      check_restored_cut(record, name);
      check_rollback(record, name);
    }
    if (state.base_cut != group.base_cuts.back()) {
      group.base_cuts.push_back(state.base_cut);
    }
    const Position& position = group.contents.position;
    if (record.mode != wire::Mode::kRestoring && !state.is_rolling_back &&
        std::pair(record.generation, state.rollback_version) >
            std::pair(position.generation, position.rollback_version)) {
      restore_group(record, name);
    }
    record_involved_nodes(record, name);
  }
  record_ = record;
}

void GroupOracle::add_regions(const ClusterRecord& record) {
  for (const auto& region : record.regions) {
    const std::pair identity(region->group, region->creation_id);
    if (std::exchange(regions_[region->first_page], identity) != identity && !region->is_saved) {
      Words& words = groups_[region->group].contents.words;
      words.erase(words.lower_bound(region->first_page * kPageSize),
                  words.lower_bound(region->first_page * kPageSize + region->size));
    }
  }
}

void GroupOracle::check_new_cut(const ClusterRecord& record) {
  if (record.cuts.empty()) {
    return;
  }
  const wire::StoredCutT& newest = *record.cuts.back();
  const StopPoint stop_point(newest.generation, newest.epoch);
  if (std::exchange(stop_points_[newest.id], stop_point) == stop_point) {
    return;
  }
  for (const auto& part : record.cuts) {
    if (part->id == newest.id) {
      FLOE_CHECK(StopPoint(part->generation, part->epoch) == stop_point, "the parts of cut {} have different instants",
                 part->id);
      const Position saved = captures_.at(stop_point)[part->group].position;
      groups_[part->group].saved_cuts.insert(part->id);
      const Position present = groups_[part->group].contents.position;
      FLOE_CHECK(saved.rollback_version == present.rollback_version, "group '{}' was rolled back during cut {}",
                 part->group, part->id);
      FLOE_CHECK(!part->is_freeze || saved.store_count == present.store_count,
                 "a store followed the capture of freeze {}", part->id);
    }
  }
  for (const std::string& name : newest.is_freeze ? list_groups(record) : GroupScope()) {
    FLOE_CHECK(find_cut_part(record, newest.id, name) != nullptr, "freeze {} lacks group '{}'", newest.id, name);
  }
}

void GroupOracle::record_involved_nodes(const ClusterRecord& record, const std::string& name) {
  Group& group = groups_[name];
  for (const auto& location : record.job_locations) {
    if (location->group == name) {
      group.involved_nodes.insert(location->home);
      group.involved_nodes.insert(location->hosts.begin(), location->hosts.end());
    }
  }
  const auto is_battery = [&](NodeId node) {
    return find_member(record, node) != nullptr && find_member(record, node)->is_battery;
  };
  group.are_all_nodes_involved |= (record.version == record.formation_version && record.is_reassigning) ||
                                  (record.is_reassigning && !get_group(record, name).published_nodes.empty()) ||
                                  std::ranges::any_of(group.involved_nodes, is_battery);
}

bool GroupOracle::is_restore_requested(const std::string& name, bool is_by_group, CutId cut) const {
  return std::ranges::any_of(open_restores_, [&](const wire::RestoreRequestT& request) {
    return request.groups.empty() != is_by_group && includes_group(request.groups, name) && request.cut == cut;
  });
}

void GroupOracle::check_restored_cut(const ClusterRecord& record, const std::string& name) {
  const CutId cut = get_group(record, name).base_cut;
  const bool is_by_group = record.mode != wire::Mode::kRestoring;
  FLOE_CHECK(std::ranges::count(groups_[name].base_cuts, cut) > 0 ||
                 (cut != kNoCut && is_restore_requested(name, is_by_group, cut)),
             "group '{}' is restored to cut {}, but it had cut {}", name, cut, groups_[name].base_cuts.front());
}

void GroupOracle::check_rollback(const ClusterRecord& record, const std::string& name) {
  const CutId cut = get_group(record, name).base_cut;
  if (record.applied_request_count > record_.applied_request_count && get_group(record, name).requested_cut == cut &&
      (is_restore_requested(name, true, kNoCut) || is_restore_requested(name, true, cut))) {
    return;
  }
  const Group& group = groups_[name];
  FLOE_CHECK(cut == get_group(record_, name).base_cut, "group '{}' is rolled back automatically to the earlier cut {}",
             name, cut);
  FLOE_CHECK(std::ranges::any_of(
                 record.dropping_nodes,
                 [&](NodeId node) { return group.are_all_nodes_involved || group.involved_nodes.contains(node); }),
             "group '{}' is rolled back, but it needed none of {}", name, describe_nodes(record.dropping_nodes));
  if (get_saved_contents(record, name).last_plain_store != group.contents.last_plain_store) {
    FLOE_CHECK(std::ranges::count(list_unsaved_groups(record), name) > 0,
               "the automatic rollback of group '{}' discards a store by a plain client", name);
    count_probe<"sim.alarm_discarded_group">();
  }
}

GroupOracle::Contents GroupOracle::get_saved_contents(const ClusterRecord& record, const std::string& name) const {
  const wire::StoredCutT* cut = find_base_cut(record, name);
  FLOE_CHECK(cut != nullptr || get_group(record, name).base_cut == kNoCut, "the base cut of group '{}' has expired",
             name);
  if (cut == nullptr) {
    return {};
  }
  const auto& capture = captures_.at({cut->generation, cut->epoch});
  return capture.contains(name) ? capture.at(name) : Contents();
}

void GroupOracle::restore_group(const ClusterRecord& record, const std::string& name) {
  Group& group = groups_[name];
  group.contents = get_saved_contents(record, name);
  group.contents.position = {record.generation, get_group(record, name).rollback_version, 0};
  group.restored_cut = get_group(record, name).base_cut;
  group.involved_nodes.clear();
  group.are_all_nodes_involved = false;
  extend_histories(name);
}

void GroupOracle::record_capture(Generation generation, Epoch epoch) {
  if (const auto [capture, is_new] = captures_.try_emplace({generation, epoch}); is_new) {
    for (const auto& [name, group] : groups_) {
      capture->second[name] = group.contents;
    }
  }
}

void GroupOracle::check_access(NodeId node, const Participant& participant, const WordAccess& access, bool is_plain) {
  const PageIndex page = access.offset / kPageSize;
  const std::string& name = std::prev(regions_.upper_bound(page))->second.first;
  const std::string* client_group = participant.get_groups().find_client_group(access.client);
  FLOE_CHECK(client_group != nullptr && *client_group == name, "client {} of node {} accessed page {} of group '{}'",
             access.client, node, page, name);
  Group& group = groups_[name];
  Contents& contents = group.contents;
  // A client that a rollback has ended may use the old pages until that rollback, or a restore of all groups, is done.
  const bool is_rollback_open =
      participant.get_groups().get_rollback_version(name) > contents.position.rollback_version;
  const bool is_current = participant.get_generation() == contents.position.generation &&
                          participant.get_groups().get_rollback_version(name) >= contents.position.rollback_version &&
                          (participant.get_groups().check_client(access.client) || is_rollback_open);
  // A client of an earlier generation may run until its node learns of the restore, which precedes the first store.
  if (participant.get_generation() < contents.position.generation && contents.position.store_count == 0) {
    return;
  }
  FLOE_CHECK(is_current, "client {} of node {} accessed group '{}' after its rollback", access.client, node, name);
  if (access.access == Access::kRead) {
    FLOE_CHECK(access.value == contents.words[access.offset],
               "node {} loaded {:#x} from page {} of group '{}', but expected {:#x}", node, access.value, page, name,
               contents.words[access.offset]);
    return;
  }
  FLOE_CHECK(record_.mode != wire::Mode::kFrozen, "node {} stored while the space is frozen", node);
  contents.words[access.offset] = access.value;
  extend_histories(name);
  contents.last_plain_store = is_plain ? ++plain_store_count_ : contents.last_plain_store;
  if (contents.position.store_count++ == 0 && record_.mode == wire::Mode::kRunning &&
      !get_group(record_, name).is_rolling_back) {
    // The restore is published. A later cut may not be.
    const auto restored = std::ranges::find(std::views::reverse(group.base_cuts), group.restored_cut);
    if (restored.base() != group.base_cuts.begin()) {
      group.base_cuts.erase(group.base_cuts.begin(), std::prev(restored.base()));
    }
  }
}

GroupOracle::Positions GroupOracle::get_positions() const {
  Positions positions;
  for (const auto& [name, group] : groups_) {
    if (!get_group(record_, name).is_rolling_back) {
      positions[name] = group.contents.position;
    }
  }
  return positions;
}

bool GroupOracle::is_saved(const std::string& group, const Position& position) const {
  const Position saved = get_saved_contents(record_, group).position;
  return position.store_count == 0 || (saved.generation == position.generation &&
                                       saved.rollback_version == position.rollback_version && saved >= position);
}

void GroupOracle::check_cut_reply(const wire::CutRequestT& request, const Positions& start, bool is_delayed,
                                  const wire::CutReplyT& reply) {
  if (reply.outcome != wire::CutOutcome::kCompleted && reply.outcome != wire::CutOutcome::kPartial) {
    return;
  }
  FLOE_CHECK((reply.outcome == wire::CutOutcome::kPartial) != reply.unsaved_groups.empty(),
             "cut {} misreports its groups", reply.cut);
  auto& capture = captures_.at(stop_points_.at(reply.cut));
  for (const auto& [name, position] : start) {
    if (!includes_group(request.groups, name) || std::ranges::count(reply.unsaved_groups, name) > 0) {
      continue;
    }
    const Position saved = capture[name].position;
    FLOE_CHECK(saved.generation > position.generation ||
                   ((is_delayed || saved.rollback_version == position.rollback_version) && saved >= position),
               "cut {} lacks a store of group '{}' that preceded its request", reply.cut, name);
    Group& group = groups_[name];
    FLOE_CHECK(group.saved_cuts.contains(reply.cut), "cut {} has no part for group '{}'", reply.cut, name);
    if (const auto found = std::ranges::find(group.base_cuts, reply.cut); found != group.base_cuts.end()) {
      group.base_cuts.erase(group.base_cuts.begin(), found);
    }
  }
}

}  // namespace floe::sim
