#include "control/lineage.h"

#include <algorithm>
#include <optional>

#include "control/term.h"

namespace floe {
namespace {

using wire::LineageRank;

std::optional<uint64_t> find_formation_id(std::span<const wire::Ancestor> ancestry, uint64_t version) {
  const auto next = std::ranges::upper_bound(ancestry, version, {}, &wire::Ancestor::first_version);
  return next == ancestry.begin() ? std::nullopt : std::optional(std::prev(next)->formation_id());
}

}  // namespace

uint64_t draw_lineage_id(std::chrono::milliseconds unix_time, Random& random) {
  constexpr int kRandomBitCount = 20;
  return (static_cast<uint64_t>(unix_time.count()) << kRandomBitCount) | (random() >> (64 - kRandomBitCount)) | 1;
}

wire::Lineage get_lineage(const ClusterRecord& record) {
  if (is_created(record)) {
    return {record.lineage_id, record.cuts.empty() ? LineageRank::kRecord : LineageRank::kRecordWithCut};
  }
  return {record.lineage_id, record.version == 0 ? LineageRank::kNone : LineageRank::kProvisional};
}

bool are_unrelated(const wire::Lineage& left, const wire::Lineage& right) {
  // Two unfinished creations are ordered by their terms, like any two formations.
  return left.id() != right.id() && std::min(left.rank(), right.rank()) > LineageRank::kNone &&
         std::max(left.rank(), right.rank()) > LineageRank::kProvisional;
}

bool is_superseded_by(const wire::Lineage& own, const wire::Lineage& other) {
  // Without a record a node serves nothing, and cannot tell whether its own lineage has cuts.
  if (own.rank() == LineageRank::kMarker) {
    return false;
  }
  // The rank comes first, so that no wrong clock lets an empty cluster stop one with cuts.
  return own.rank() == other.rank() ? other.id() < own.id() : other.rank() > own.rank();
}

void append_formation(ClusterRecord& record, Random& random) {
  if (record.ancestry.size() >= kMaxAncestryLength) {
    record.ancestry.erase(record.ancestry.begin());
  }
  record.formation_version = ++record.version;
  record.ancestry.emplace_back(random(), record.version);
}

void add_implicit_ancestry(ClusterRecord& record) {
  if (record.version != 0 && record.ancestry.empty()) {
    record.ancestry.emplace_back(get_formation_number(record.term), record.formation_version);
  }
}

bool have_diverged(std::span<const wire::Ancestor> left, std::span<const wire::Ancestor> right, uint64_t version) {
  const std::optional<uint64_t> left_id = find_formation_id(left, version);
  const std::optional<uint64_t> right_id = find_formation_id(right, version);
  return left_id && (right_id ? left_id != right_id : right.size() >= kMinTruncatedAncestryLength);
}

}  // namespace floe
