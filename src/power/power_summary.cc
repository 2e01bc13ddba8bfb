#include "power/power_summary.h"

#include <algorithm>

#include "base/units.h"

namespace floe {
namespace {

auto get_severity(const wire::UpsReportT& ups) {
  return std::tuple(ups.is_on_battery, !ups.is_silent, !ups.is_recovered, -ups.remaining_seconds);
}

}  // namespace

void add_power_report(wire::PowerSummaryT& summary, NodeId node, const wire::PowerReportT& report) {
  for (const auto& ups : report.ups) {
    const auto known = std::ranges::find(summary.ups, ups->url, &wire::UpsReportT::url);
    if (known == summary.ups.end()) {
      summary.ups.push_back(std::make_unique<wire::UpsReportT>(*ups));
    } else if (get_severity(*ups) > get_severity(**known)) {
      **known = *ups;
    }
  }
  if (report.is_halting) {
    summary.halting_nodes.push_back(node);
  }
  summary.unsaved_seconds = std::max(summary.unsaved_seconds, report.unsaved_seconds);
}

const wire::UpsReportT* find_outage(const wire::PowerSummaryT& summary, bool includes_silent) {
  const wire::UpsReportT* outage = nullptr;
  for (const auto& ups : summary.ups) {
    if (ups->is_on_battery && (includes_silent || !ups->is_silent) &&
        (outage == nullptr || ups->remaining_seconds < outage->remaining_seconds)) {
      outage = ups.get();
    }
  }
  return outage;
}

std::string describe_outage(const wire::UpsReportT& ups) {
  return ups.outage_cause.empty() ? ups.url + " is on battery"
                                  : fmt::format("{} reports {:?}, and {}", ups.url, ups.status, ups.outage_cause);
}

Duration get_power_deadline(const wire::PowerSummaryT& summary, Duration configured_deadline) {
  Duration deadline = configured_deadline;
  for (const auto& ups : summary.ups) {
    // The countdown of a silent server matters only to the freeze, which an operator's thaw may have ended.
    if (!ups->is_silent || !ups->is_on_battery) {
      deadline = std::min(deadline, from_seconds(std::max(to_seconds(kMinPowerDeadline), ups->remaining_seconds)));
    }
  }
  return deadline;
}

std::string describe_missing_protection(const wire::PowerSummaryT& summary) {
  for (const auto& ups : summary.ups) {
    if (ups->is_silent || !ups->problem.empty()) {
      return fmt::format("{}{}: {}", ups->url, ups->is_silent ? " is silent" : "", ups->problem);
    }
  }
  return summary.ups.empty() ? "no UPS is configured" : "";
}

std::string describe_thaw_obstacle(const wire::PowerSummaryT& summary) {
  if (const wire::UpsReportT* outage = find_outage(summary, true)) {
    return outage->is_silent
               ? outage->url + " was on battery when it fell silent; if the mains is back, run `floe thaw`"
               : describe_outage(*outage);
  }
  for (const auto& ups : summary.ups) {
    if (!ups->is_silent && !ups->is_recovered) {
      return fmt::format("waiting for stable mains, and for {} to recharge", ups->url);
    }
  }
  if (std::ranges::all_of(summary.ups, &wire::UpsReportT::is_silent)) {
    return "no UPS confirms that the mains is back";
  }
  return summary.halting_nodes.empty()
             ? ""
             : fmt::format("waiting for node {} to halt and restart", format_node_list(summary.halting_nodes));
}

}  // namespace floe
