#pragma once

#include "cli/cluster/cluster_directory.h"
#include "cli/report.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

/// `floe detach`. Returns by the deadline, and shows meanwhile what remains on each node.
Result<Report> detach_nodes(const ClusterDirectory& cluster, wire::DetachRequestT request);

}  // namespace floe::cli
