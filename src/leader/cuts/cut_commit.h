// The commit of a cut, and its report.
#pragma once

#include <string>
#include <vector>

#include "base/pages.h"
#include "control/cluster_record.h"
#include "wire/admin.fbs.h"

namespace floe {

/// What a cut has saved of one group.
struct SavedGroup {
  wire::StoredCutT part;
  /// The first page of each region.
  std::vector<PageIndex> region_pages;
  /// The stopped nodes that send a RecordWriteRequest before their next write. The commit removes their marks.
  std::vector<NodeId> saved_nodes;
};

struct SavedCut {
  /// In order of name. Not empty.
  std::vector<SavedGroup> groups;
  std::vector<NodeId> stopped_nodes;
  /// Those that have reported damaged fragments with their flush.
  std::vector<NodeId> damaged_nodes;
  /// Those that a freeze has left out.
  std::vector<std::string> omitted_groups;
};

/// Makes `cut` the last cut of its groups. Fails unless `record` is still preparing it.
Result<> commit_cut(ClusterRecord& record, const SavedCut& cut);

/// Returns the report of the newest completed cut of `record`, which has one.
wire::CutReplyT describe_last_cut(const ClusterRecord& record);

/// Makes `reply`, that of a completed cut, say that it lacks the last writes of `groups`, unless that is empty.
void report_unsaved_groups(wire::CutReplyT& reply, std::vector<std::string> groups, std::string_view cause);

/// The same for the groups that a rollback has changed since `request` was made, or since its alarm began.
void report_rolled_back_groups(const ClusterRecord& record, const wire::CutRequestT& request, wire::CutReplyT& reply);

}  // namespace floe
