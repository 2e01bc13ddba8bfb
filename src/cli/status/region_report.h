// The regions in `floe status`.
#pragma once

#include <string>
#include <vector>

#include "cli/report.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

/// Returns one line for each region. Those that a failed job or an import may have left behind come first.
std::vector<std::string> describe_regions(const wire::StatusReplyT& status);
Json convert_regions_to_json(const wire::StatusReplyT& status);

}  // namespace floe::cli
