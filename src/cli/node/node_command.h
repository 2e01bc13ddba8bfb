#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "cli/report.h"

namespace floe::cli {

struct NodeCommandOptions {
  std::string configuration_path;
  std::vector<NodeId> absent_nodes;
  CutId power_on_cut = kNoCut;
  int launcher_descriptor = -1;  ///< The pipe of a NodeLauncher, if one started this process.
};

/// `floe node`: runs a Node on the Linux environment until it ends.
Result<Report> run_node(const NodeCommandOptions& options);

}  // namespace floe::cli
