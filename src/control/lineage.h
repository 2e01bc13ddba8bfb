// A lineage is all the records that descend from one creation of a cluster. Terms, versions, generations and cut ids
// order only the records of one lineage, and a record's ancestry tells whether it descends from a given one of those.
#pragma once

#include <chrono>
#include <span>

#include "control/cluster_record.h"
#include "env/random.h"
#include "wire/control.fbs.h"

namespace floe {

inline constexpr size_t kMaxAncestryLength = 1024;
/// Earlier releases truncated an ancestry at this length.
inline constexpr size_t kMinTruncatedAncestryLength = 64;

/// Ids ascend with `unix_time`. 0 is the lineage of every cluster that was created before lineages had ids.
uint64_t draw_lineage_id(std::chrono::milliseconds unix_time, Random& random);

/// A creation is complete once a record has a generation. Until then the cluster has served nobody.
inline bool is_created(const ClusterRecord& record) { return record.generation != kAnyGeneration; }

wire::Lineage get_lineage(const ClusterRecord& record);

/// Whether nodes of these lineages must refuse each other's records, terms and leaders.
bool are_unrelated(const wire::Lineage& left, const wire::Lineage& right);

/// Whether a node of `own` must stop when it learns of the unrelated `other`. At most one of two nodes does.
bool is_superseded_by(const wire::Lineage& own, const wire::Lineage& other);

/// Starts a formation at the next version of `record`.
void append_formation(ClusterRecord& record, Random& random);

/// Gives a record that was sealed without an ancestry the one formation that it names.
void add_implicit_ancestry(ClusterRecord& record);

/// Whether different formations wrote `version` in the two ancestries, or `right` may have been truncated after it and
/// so cannot prove the opposite.
bool have_diverged(std::span<const wire::Ancestor> left, std::span<const wire::Ancestor> right, uint64_t version);

}  // namespace floe
