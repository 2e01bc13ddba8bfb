#include "control/record_delta.h"

#include <isa-l/crc64.h>

#include "wire/codec.h"

namespace floe {
namespace {

uint64_t compute_checksum(const ClusterRecord& record) {
  const Buffer bytes = wire::serialize(record);
  return crc64_ecma_refl(0, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

bool is_equal_except_change_epoch(const wire::MemberT& left, const wire::MemberT& right) {
  if (left.change_epoch == right.change_epoch) {
    return left == right;
  }
  wire::MemberT adjusted = left;
  adjusted.change_epoch = right.change_epoch;
  return adjusted == right;
}

}  // namespace

void RecordHistory::record_change(const ClusterRecord& previous, const ClusterRecord& next) {
  member_versions_.resize(next.members.empty() ? 0 : to_index(next.members.back()->id) + 1);
  for (const auto& member : next.members) {
    const wire::MemberT* known = find_member(previous, member->id);
    if (known == nullptr || !is_equal_except_change_epoch(*known, *member)) {
      member_versions_[to_index(member->id)] = next.version;
    } else if (known->change_epoch != member->change_epoch) {
      change_epochs_version_ = next.version;
    }
  }
  if (!previous.placement || !next.placement || *previous.placement != *next.placement) {
    placement_version_ = next.version;
  }
  checksum_.reset();
}

ClusterRecord RecordHistory::omit_unchanged_parts(const ClusterRecord& record, uint64_t base_version,
                                                  std::unique_ptr<wire::RecordDeltaT>& delta) {
  ClusterRecord partial = record;
  if (base_version == 0) {
    return partial;
  }
  if (!checksum_) {
    checksum_ = compute_checksum(record);
  }
  delta = std::make_unique<wire::RecordDeltaT>(wire::RecordDeltaT{.checksum = *checksum_});
  if (change_epochs_version_ > base_version) {
    for (const auto& member : record.members) {
      delta->change_epochs.push_back(member->change_epoch);
    }
  }
  std::erase_if(partial.members,
                [&](const auto& member) { return member_versions_[to_index(member->id)] <= base_version; });
  if (placement_version_ <= base_version) {
    partial.placement.reset();
  }
  return partial;
}

Result<ClusterRecord> apply_record_delta(const ClusterRecord& base, ClusterRecord partial,
                                         const wire::RecordDeltaT& delta) {
  const auto changed_members = std::exchange(partial.members, ClusterRecord(base).members);
  for (const auto& member : changed_members) {
    find_or_add_member(partial, member->id) = *member;
  }
  for (size_t index = 0; index < std::min(delta.change_epochs.size(), partial.members.size()); ++index) {
    partial.members[index]->change_epoch = delta.change_epochs[index];
  }
  if (!partial.placement && base.placement) {
    partial.placement = std::make_unique<wire::PlacementMapT>(*base.placement);
  }
  if (compute_checksum(partial) != delta.checksum) {
    return make_error(ErrorCode::kNotFound,
                      "the delta to version {} of the cluster record does not apply to version {}", partial.version,
                      base.version);
  }
  return partial;
}

}  // namespace floe
