#pragma once

#include <string>

#include "cli/report.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

/// Returns the lines that say by how much the dirty bound slows writers and what to change, or nothing.
std::string format_throttle(const wire::StatusReplyT& status);
Json convert_throttle_to_json(const wire::ThrottleT& throttle);

}  // namespace floe::cli
