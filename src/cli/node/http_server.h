#pragma once

#include <string>

#include "base/executor.h"
#include "base/result.h"

namespace floe::cli {

/// Answers `GET /metrics` at `address` with the text of `get_metrics`, on a new thread, until the process ends.
///
/// Anyone may connect, so the number of connections, their duration and the size of a request are bounded.
Result<> start_http_server(const std::string& address, Function<Result<std::string>()> get_metrics);

}  // namespace floe::cli
