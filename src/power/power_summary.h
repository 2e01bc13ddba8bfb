// The cluster's view of its power, from the reports of its nodes.
#pragma once

#include <optional>

#include "base/duration.h"
#include "base/ids.h"
#include "wire/power.fbs.h"

namespace floe {

/// No freeze is planned for less than this: if the power is gone by then, the attempt has cost nothing.
inline constexpr Duration kMinPowerDeadline = 1s;

void add_power_report(wire::PowerSummaryT& summary, NodeId node, const wire::PowerReportT& report);

/// Returns the UPS on battery that has the least time left, or null.
const wire::UpsReportT* find_outage(const wire::PowerSummaryT& summary, bool includes_silent);

/// Says why `ups`, whose server answers, counts as being on battery.
std::string describe_outage(const wire::UpsReportT& ups);

/// The smaller of `configured_deadline` and the time that each UPS reports.
Duration get_power_deadline(const wire::PowerSummaryT& summary, Duration configured_deadline, bool is_alarmed = false);

/// Returns why an outage now might not lead to a freeze, or an empty string.
std::string describe_missing_protection(const wire::PowerSummaryT& summary);

/// Returns why a freeze that an outage caused must continue, or an empty string.
std::string describe_thaw_obstacle(const wire::PowerSummaryT& summary);

}  // namespace floe
