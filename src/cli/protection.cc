#include "cli/protection.h"

#include "base/units.h"
#include "cli/quoting.h"
#include "cli/status_command.h"
#include "power/power_summary.h"

namespace floe::cli {
namespace {

const char* get_source_name(const wire::UpsReportT& ups) {
  return ups.is_on_battery ? "battery" : ups.status.empty() || ups.is_silent ? "unknown" : "mains";
}

std::string format_crash_cost(const wire::StatusReplyT& status) {
  if (status.last_cut == kNoCut) {
    return "a crash would lose everything, since there is no cut yet";
  }
  if (!status.power) {
    return fmt::format("a crash would lose the work since cut {}", status.last_cut);
  }
  return fmt::format("a crash would lose {:.0f} s of work", status.power->unsaved_seconds);
}

std::string format_summary(const wire::StatusReplyT& status) {
  const wire::PowerSummaryT& power = get_power_summary(status);
  if (status.state == wire::ClusterState::kFrozen) {
    const std::string obstacle = describe_thaw_obstacle(power);
    return fmt::format("SAFE: frozen at cut {}; an outage or a crash would lose nothing\n{}\n", status.last_cut,
                       !status.power            ? "no leader answers"
                       : !power.is_power_freeze ? "`floe thaw` admits writes again"
                       : obstacle.empty()       ? "the cluster thaws by itself once its nodes answer"
                                                : "the cluster thaws by itself; " + obstacle);
  }
  if (status.state == wire::ClusterState::kRestoring) {
    return "SAFE: restoring; no write is admitted yet, so an outage or a crash would lose nothing\n";
  }
  const std::string risk = describe_risk(status);
  const std::string times =
      fmt::format("{:.1f} s, of {:.0f} s available", status.predicted_freeze_seconds, status.deadline_seconds);
  if (risk.empty()) {
    return fmt::format(
        "{} in {}; {}\n",
        status.state == wire::ClusterState::kFreezing ? "FREEZING: safe" : "PROTECTED: an outage now would be safe",
        times, format_crash_cost(status));
  }
  return fmt::format("UNPROTECTED: {}\n{}{}\n", risk,
                     status.power ? fmt::format("a freeze would take {}; ", times) : "", format_crash_cost(status));
}

}  // namespace

const wire::PowerSummaryT& get_power_summary(const wire::StatusReplyT& status) {
  static const wire::PowerSummaryT empty_summary;
  return status.power ? *status.power : empty_summary;
}

std::string describe_risk(const wire::StatusReplyT& status) {
  if (status.state == wire::ClusterState::kFrozen || status.state == wire::ClusterState::kRestoring) {
    return "";
  }
  if (status.state == wire::ClusterState::kDegraded) {
    return "a freeze cannot complete while the cluster is degraded";
  }
  if (const std::vector<NodeId> nodes = select_nodes(status, wire::NodeState::kUnreachable); !nodes.empty()) {
    return fmt::format("a freeze may fail without node {}", format_node_list(nodes));
  }
  if (status.predicted_freeze_seconds > status.deadline_seconds) {
    return "a freeze would take longer than the power lasts";
  }
  return status.state == wire::ClusterState::kFreezing ? "" : describe_missing_protection(get_power_summary(status));
}

std::string format_protection(const wire::StatusReplyT& status) {
  std::string text = format_summary(status);
  for (const auto& ups : get_power_summary(status).ups) {
    text += fmt::format(
        "UPS {}: {}, power for {:.0f} s\n", ups->url,
        ups->is_silent ? "silent" : fmt::format("{} ({})", get_source_name(*ups), make_printable(ups->status)),
        ups->remaining_seconds);
  }
  return text;
}

void add_protection_to_json(const wire::StatusReplyT& status, Json& json) {
  const wire::PowerSummaryT& power = get_power_summary(status);
  const std::string risk = describe_risk(status);
  json["protected"] = risk.empty();
  json["unprotected_reason"] = risk;
  json["unsaved_seconds"] = power.unsaved_seconds;
  json["power_freeze"] = power.is_power_freeze;
  json["ups"] = convert_to_json_array(power.ups, [](const wire::UpsReportT& ups) -> Json {
    return {{"url", ups.url},          {"source", get_source_name(ups)}, {"status", ups.status},
            {"silent", ups.is_silent}, {"problem", ups.problem},         {"remaining_seconds", ups.remaining_seconds}};
  });
}

}  // namespace floe::cli
