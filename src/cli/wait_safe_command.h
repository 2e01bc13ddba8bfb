#pragma once

#include <optional>

#include "base/duration.h"
#include "cli/report.h"

namespace floe::cli {

struct WaitSafeOptions {
  Duration timeout = kForever;
  bool will_halt = false;
};

/// `floe wait-safe`: asks the node at $FLOE_SOCKET, unless that is outside `cluster_path`, and otherwise each node of
/// `cluster_path` that runs on this machine.
Result<Report> wait_until_safe(const std::optional<std::string>& cluster_path, const WaitSafeOptions& options);

}  // namespace floe::cli
