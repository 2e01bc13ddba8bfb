#pragma once

#include <optional>

#include "cli/report.h"

namespace floe::cli {

/// `floe doctor`: checks this machine for the node of `configuration_path`, or else for the first node of the cluster,
/// or else for a node in the current directory. Exits with 1 if a node could not run or could not freeze in an outage.
Result<Report> check_machine(std::string configuration_path, const std::optional<std::string>& cluster_path);

}  // namespace floe::cli
