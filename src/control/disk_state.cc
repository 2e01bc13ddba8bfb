#include "control/disk_state.h"

#include "store/placement.h"

namespace floe {

std::vector<NodeId> list_unreliable_disks(const ClusterRecord& record) {
  return list_members(record,
                      [](const wire::MemberT& member) { return is_disk_suspect(member) || has_failed_disk(member); });
}

void mark_disk_suspect(ClusterRecord& record, NodeId node) {
  if (record.placement && depends_on_node(*record.placement, node)) {
    find_member(record, node)->disk_suspect_version = record.version + 1;
  }
}

void upgrade_disk_states(ClusterRecord& record) {
  // The first releases only counted the damaged disks, so any disk may be one of them.
  const auto is_damaged_in_last_cut = [&record](uint64_t disk_id) {
    const std::vector<uint64_t>& ids = record.cuts.back()->legacy_damaged_disk_ids;
    return ids.empty() ? record.cuts.back()->legacy_damaged_disk_count > 0 : std::ranges::count(ids, disk_id) > 0;
  };
  for (const auto& member : record.members) {
    if (std::exchange(member->legacy_is_disk_excluded, false)) {
      member->disk_state = wire::DiskState::kExcluded;
    }
    if (std::exchange(member->legacy_has_failed_disk, false)) {
      member->disk_state = wire::DiskState::kFailed;
    }
    if (std::exchange(member->legacy_damage_reporter_process_id, 0) != 0 ||
        (!record.cuts.empty() && is_damaged_in_last_cut(member->disk_id))) {
      mark_disk_suspect(record, member->id);
    }
  }
  for (const auto& cut : record.cuts) {
    cut->legacy_damaged_disk_count = 0;
    cut->legacy_damaged_disk_ids.clear();
  }
}

}  // namespace floe
