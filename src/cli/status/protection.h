// The first answer of `floe status`: what an outage or a crash would do now.
#pragma once

#include <string>

#include "cli/report.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

/// Returns why an outage now might lose work, or an empty string.
std::string describe_risk(const wire::StatusReplyT& status);

/// Returns the verdict's lines, then one line for each UPS.
std::string format_protection(const wire::StatusReplyT& status);

/// Returns the line with the last cut's present redundancy, if there is a cut and a leader.
std::string format_redundancy(const wire::StatusReplyT& status);

void add_protection_to_json(const wire::StatusReplyT& status, Json& json);

/// Returns an empty summary if no leader answered.
const wire::PowerSummaryT& get_power_summary(const wire::StatusReplyT& status);

}  // namespace floe::cli
