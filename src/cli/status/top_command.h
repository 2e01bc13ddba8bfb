#pragma once

#include "cli/cluster/cluster_directory.h"
#include "cli/report.h"

namespace floe::cli {

struct TopOptions {
  Duration interval = 1s;
  /// 0: until an interrupt on a terminal, and otherwise one.
  uint64_t frame_count = 0;
  bool shows_pages = false;
};

/// `floe top`: shows the status repeatedly, with the hottest nodes first, or the pages that move most.
Result<Report> show_top(const ClusterDirectory& cluster, TopOptions options);

}  // namespace floe::cli
