#pragma once

#include <string>

#include "cli/files.h"

namespace floe::cli {

/// Serves GET /metrics on `address`, in Prometheus's text format, until the process exits.
///
/// The server is a client of the node's `socket` on its own threads, so a scrape never blocks the event loop. Only the
/// leader exports the cluster's metrics: scraping every node then costs one status, not one for each node.
Result<> start_metrics_server(const std::string& address, const Path& socket);

}  // namespace floe::cli
