// `floe tasks`.
#pragma once

#include "cli/cluster/cluster_directory.h"
#include "cli/report.h"

namespace floe::cli {

Result<Report> list_job_tasks(const ClusterDirectory& cluster, const std::string& name);

}  // namespace floe::cli
