#pragma once

#include "cli/cluster_client.h"
#include "cli/report.h"

namespace floe::cli {

/// One frame of `floe top --pages`: samples the pages that move between nodes during `interval`. The text has at most
/// about `line_count` lines.
Result<Report> sample_page_traffic(ClusterClient& client, Duration interval, size_t line_count);

}  // namespace floe::cli
