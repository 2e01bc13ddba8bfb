#pragma once

#include <optional>

#include "base/duration.h"
#include "cli/files.h"
#include "cli/report.h"
#include "wire/power.fbs.h"

namespace floe::cli {

struct WaitSafeOptions {
  Duration timeout = kForever;
  bool will_halt = false;
  bool cancels_halt = false;
};

/// Returns the reply to `request` of each node that listens on one of `sockets`. Fails if none does.
Result<std::vector<Result<wire::SafetyReplyT>>> query_safety(const std::vector<Path>& sockets,
                                                             const wire::SafetyRequestT& request, TimePoint deadline);

/// `floe wait-safe`: asks the node at $FLOE_SOCKET, unless that is outside `cluster_path`, and otherwise each node of
/// `cluster_path` that runs on this machine.
Result<Report> wait_until_safe(const std::optional<std::string>& cluster_path, const WaitSafeOptions& options);

}  // namespace floe::cli
