#include "power/power_summary.h"

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace floe {
namespace {

auto get_severity(const wire::UpsReportT& ups) {
  return std::tuple(ups.is_on_battery, !ups.is_silent, !ups.is_recovered, -ups.remaining_seconds);
}

bool is_same_server(const wire::UpsReportT& first, const wire::UpsReportT& second) {
  return first.url == second.url && (first.server == second.server || first.server.empty() || second.server.empty());
}

bool has_seen_mains_return(const wire::UpsReportT& ups) {
  return !ups.is_silent && !ups.is_on_battery && ups.source_age_seconds >= 0;
}

/// Ends the outage of `ups` if its node has lost the server, and `witness` has since seen the mains return.
void end_superseded_outage(wire::UpsReportT& ups, const wire::UpsReportT& witness) {
  // Another server speaks for the same mains only if its outage began at the same time. Its circuit may still differ,
  // so the node of `ups` must also have outlived its battery.
  constexpr double kMaxStartSkewSeconds = 2;
  const bool is_same_outage = is_same_server(ups, witness) ||
                              (ups.url == witness.url && ups.remaining_seconds <= 0 &&
                               std::abs(ups.outage_age_seconds - witness.outage_age_seconds) < kMaxStartSkewSeconds);
  if (ups.is_silent && ups.is_on_battery && is_same_outage && has_seen_mains_return(witness) &&
      witness.source_age_seconds < ups.source_age_seconds) {
    ups.is_on_battery = false;
    ups.remaining_seconds = witness.remaining_seconds;
    ups.drained_fraction = witness.drained_fraction;
  }
}

}  // namespace

void add_power_report(wire::PowerSummaryT& summary, NodeId node, const wire::PowerReportT& report) {
  for (const auto& reported_ups : report.ups) {
    auto ups = std::make_unique<wire::UpsReportT>(*reported_ups);
    for (const auto& other : summary.ups) {
      end_superseded_outage(*ups, *other);
      end_superseded_outage(*other, *ups);
    }
    const auto known =
        std::ranges::find_if(summary.ups, [&](const auto& other) { return is_same_server(*ups, *other); });
    if (known == summary.ups.end()) {
      summary.ups.push_back(std::move(ups));
      continue;
    }
    if (get_severity(*ups) > get_severity(**known)) {
      std::swap(*known, ups);
    }
    if (has_seen_mains_return(*ups) && (*known)->source_age_seconds < 0) {
      (*known)->source_age_seconds = ups->source_age_seconds;
      (*known)->outage_age_seconds = ups->outage_age_seconds;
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

Duration get_power_deadline(const wire::PowerSummaryT& summary, Duration configured_deadline, bool is_alarmed) {
  Duration deadline = configured_deadline;
  for (const auto& ups : summary.ups) {
    // The countdown of a silent server matters only to the freeze, which an operator's thaw may have ended.
    if (is_alarmed || !ups->is_silent || !ups->is_on_battery) {
      deadline = std::min(deadline, from_seconds(std::max(to_seconds(kMinPowerDeadline), ups->remaining_seconds)));
    }
  }
  return deadline;
}

std::string describe_missing_protection(const wire::PowerSummaryT& summary) {
  for (const auto& ups : summary.ups) {
    if (ups->is_silent || !ups->problem.empty()) {
      const bool is_ambiguous = std::ranges::count(summary.ups, ups->url, &wire::UpsReportT::url) > 1;
      return fmt::format("{}{}{}: {}", ups->url, is_ambiguous ? " at " + ups->server : "",
                         ups->is_silent ? " is silent" : "", ups->problem);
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
