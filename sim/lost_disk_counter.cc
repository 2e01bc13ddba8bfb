#include "sim/lost_disk_counter.h"

#include "store/placement.h"

namespace floe::sim {

void LostDiskCounter::handle_commit(const ClusterRecord& record) {
  if (!record.placement) {
    return;
  }
  std::set<NodeId> holders;
  for (const std::vector<NodeId>& holder_set : list_writable_sets(*record.placement)) {
    holders.insert(holder_set.begin(), holder_set.end());
  }
  if (record.mode != wire::Mode::kRestoring && !has_pending_migration(*record.placement)) {
    holders_.clear();
    min_holder_count_ = holders.size();
    rebuilding_disks_.clear();
  }
  holders_.insert(holders.begin(), holders.end());
  min_holder_count_ = std::min(min_holder_count_, holders.size());
  for (const NodeId node : list_members(record, is_dropped)) {
    if (holders_.contains(node)) {
      rebuilding_disks_.insert(node);
    }
  }
}

void LostDiskCounter::record_detach(NodeId node) { holders_.erase(node); }

void LostDiskCounter::record_recovery(const ClusterRecord& record) {
  rebuilding_disks_.merge(std::exchange(replaced_disks_, {}));
  handle_commit(record);
}

bool LostDiskCounter::can_lose_disk(NodeId node) const {
  constexpr size_t kMaxLostDiskCount = 2;
  const size_t lost_count = std::ranges::count_if(holders_, [&](NodeId holder) {
    return holder == node || replaced_disks_.contains(holder) || rebuilding_disks_.contains(holder);
  });
  return !holders_.contains(node) || (lost_count <= kMaxLostDiskCount && lost_count < min_holder_count_);
}

}  // namespace floe::sim
