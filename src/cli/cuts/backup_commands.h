// `floe backup`, `floe restore --from` and `floe verify --from`.
#pragma once

#include "base/groups.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/report.h"

namespace floe::cli {

/// A `cut` of kNoCut means the last cut of each of `groups`.
Result<Report> back_up_cut(const ClusterDirectory& cluster, const Path& directory, CutId cut, const GroupScope& groups);
Result<Report> restore_backup(const ClusterDirectory& cluster, const Path& directory, bool is_paused);
/// Needs no cluster.
Result<Report> verify_backup(const Path& directory);

}  // namespace floe::cli
