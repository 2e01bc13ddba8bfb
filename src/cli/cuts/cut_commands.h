// The commands that save and inspect cuts. A `cut` of kNoCut means the last cut.
#pragma once

#include "base/groups.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/report.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

Report report_cut(wire::CutKind kind, const wire::CutReplyT& reply);
/// `floe freeze` and `floe checkpoint`. Returns by the deadline, whatever has failed.
Report save_cut(const ClusterDirectory& cluster, wire::CutRequestT request);
Result<Report> thaw_cluster(const ClusterDirectory& cluster);
Result<Report> list_cuts(const ClusterDirectory& cluster);
Result<Report> set_cut_pinned(const ClusterDirectory& cluster, CutId cut, const GroupScope& groups, bool is_pinned);
Result<Report> verify_cut(const ClusterDirectory& cluster, CutId cut, const GroupScope& groups);

}  // namespace floe::cli
