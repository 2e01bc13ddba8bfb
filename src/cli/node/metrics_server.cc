#include "cli/node/metrics_server.h"

#include <absl/strings/str_replace.h>

#include "base/pages.h"
#include "cli/node/http_server.h"
#include "cli/status/protection.h"
#include "cli/status/status_command.h"
#include "client/node_connection.h"
#include "wire/metrics.fbs.h"

namespace floe::cli {
namespace {

constexpr Duration kReplyTimeout = 5s;

std::string format_label(std::string_view name, const std::string& value) {
  return fmt::format("{}=\"{}\"", name, absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

std::string format_heading(std::string_view name, std::string_view help) {
  return fmt::format("# HELP floe_{0} {1}\n# TYPE floe_{0} {2}\n", name, help,
                     name.ends_with("_total") ? "counter" : "gauge");
}

std::string format_metric(std::string_view name, std::string_view help, auto value) {
  return format_heading(name, help) + fmt::format("floe_{} {}\n", name, +value);
}

std::string format_labels(const wire::NodeStatusT& node) { return format_label("node", fmt::to_string(node.id)); }
std::string format_labels(const wire::UpsReportT& ups) { return format_label("ups", ups.url); }
std::string format_labels(const wire::JobSummaryT& job) { return format_label("name", job.name); }

/// Formats one sample for each of `tables`. `get_value` is a function of a table, or a pointer to its member.
std::string format_family(std::string_view name, std::string_view help, const auto& tables, auto get_value) {
  std::string text = format_heading(name, help);
  for (const auto& table : tables) {
    text += fmt::format("floe_{}{{{}}} {}\n", name, format_labels(*table), +std::invoke(get_value, *table));
  }
  return text;
}

std::string format_cluster_metrics(const wire::StatusReplyT& status) {
  const wire::PowerSummaryT& power = get_power_summary(status);
  std::string text = format_heading("state", "1 for the cluster's current state.");
  for (const wire::ClusterState state : wire::EnumValuesClusterState()) {
    text += fmt::format("floe_state{{state=\"{}\"}} {:d}\n", get_name(state), state == status.state);
  }
  if (status.cut_health) {
    text += format_metric("redundancy", "How many more disks the last cut can lose.", status.cut_health->redundancy);
  }
  return text + format_metric("protected", "1 if an outage now would lose no write.", describe_risk(status).empty()) +
         format_metric("generation", "Increases at every restore.", status.generation) +
         format_metric("last_cut", "The cut that a power-on would restore, or 0.", status.last_cut) +
         format_metric("unsaved_seconds", "The work that a crash would lose.", power.unsaved_seconds) +
         format_metric("dirty_bytes", "Bytes with no durable copy.", status.dirty_bytes) +
         format_metric("predicted_freeze_seconds", "The upper bound of the time of a freeze now.",
                       status.predicted_freeze_seconds) +
         format_metric("expected_freeze_seconds", "The likely time of a freeze now.", status.expected_freeze_seconds) +
         format_metric("deadline_seconds", "The time that the power would last.", status.deadline_seconds) +
         format_metric("write_stall_seconds_total", "Time that writers stalled.", status.write_stall_seconds) +
         format_family("ups_on_battery", "1 during an outage.", power.ups, &wire::UpsReportT::is_on_battery) +
         format_family("ups_silent", "1 if the server gives no data.", power.ups, &wire::UpsReportT::is_silent);
}

std::string format_job_metrics(const wire::StatusReplyT& status) {
  using Job = wire::JobSummaryT;
  return format_family("job_step", "The job's step index.", status.jobs, &Job::step_index) +
         format_family(
             "job_seconds_since_step", "The time since a running job ended a step, or else 0.", status.jobs,
             [](const Job& job) { return job.state == wire::JobState::kRunning ? job.seconds_since_step : 0; }) +
         format_family("job_waiting", "1 if the job waits for silent nodes, or for pages that are reloaded or moved.",
                       status.jobs, [](const Job& job) { return job.wait_cause != wire::JobWaitCause::kNone; }) +
         format_family("job_paused", "1 if the job is paused.", status.jobs,
                       [](const Job& job) { return job.state == wire::JobState::kPaused; }) +
         format_family("job_failed", "1 if the job is interrupted, or failed and not cancelled.", status.jobs,
                       [](const auto& job) {
                         return (job.state == wire::JobState::kFailed && !is_cancelled(job)) ||
                                job.state == wire::JobState::kInterrupted;
                       });
}

std::string format_node_metrics(const wire::StatusReplyT& status) {
  using Node = wire::NodeStatusT;
  return format_family(
             "node_unreachable", "1 if the node does not answer, until it returns or is detached.", status.nodes,
             [](const Node& node) { return node.state == wire::NodeState::kUnreachable || node.is_dropped; }) +
         format_family("node_dirty_bytes", "Bytes with no durable copy.", status.nodes, &Node::dirty_bytes) +
         format_family("node_dirty_limit_bytes", "The dirty limit.", status.nodes, &Node::dirty_limit_bytes) +
         format_family("node_resident_bytes", "Bytes of page frames.", status.nodes, &Node::resident_bytes) +
         format_family("node_disk_used_bytes", "Bytes of the store's files.", status.nodes, &Node::disk_used_bytes) +
         format_family("node_tasks", "The tasks on the node.", status.nodes, &Node::task_count);
}

/// Empty while the node takes part in no generation.
std::string collect_page_metrics(NodeConnection& connection) {
  const auto counts = connection.call<wire::PageCountsReplyT>(wire::PageCountsRequestT{}, kReplyTimeout);
  if (!counts) {
    return "";
  }
  std::string text = format_heading("received_pages_total", "Pages that have arrived from other nodes.");
  for (const auto& [kind, count] : {std::pair("fetch", counts->fetch_count), std::pair("push", counts->push_count),
                                    std::pair("transfer", counts->transfer_count)}) {
    text += fmt::format("floe_received_pages_total{{{}}} {}\n", format_label("kind", kind), count);
  }
  return text;
}

Result<std::string> collect_metrics(const Path& socket) {
  const Result<std::unique_ptr<NodeConnection>> connection = NodeConnection::open(socket);
  FLOE_RETURN_IF_ERROR(connection);
  const auto safety = (*connection)->call<wire::SafetyReplyT>(wire::SafetyRequestT{}, kReplyTimeout);
  FLOE_RETURN_IF_ERROR(safety);
  std::string text = format_metric("leader", "1 if this node leads.", safety->is_leader) +
                     format_metric("safe_to_power_off", "1 if `floe wait-safe` would succeed.", safety->is_safe) +
                     collect_page_metrics(**connection);
  if (!safety->is_leader) {
    return text;
  }
  const auto status = (*connection)->call<wire::StatusReplyT>(wire::StatusRequestT{}, kReplyTimeout);
  FLOE_RETURN_IF_ERROR(status);
  return text + format_cluster_metrics(*status) + format_job_metrics(*status) + format_node_metrics(*status);
}

}  // namespace

Result<> start_metrics_server(const std::string& address, const Path& socket) {
  return start_http_server(address, [socket] { return collect_metrics(socket); });
}

}  // namespace floe::cli
