#pragma once

#include "cli/cluster/cluster_directory.h"
#include "cli/report.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

/// Has the cut validated first. On a terminal, it then lists what the restore discards and asks, unless `is_confirmed`.
Result<Report> restore_cut(const ClusterDirectory& cluster, wire::RestoreRequestT request, bool is_confirmed);

}  // namespace floe::cli
