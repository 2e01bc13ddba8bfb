#include "cli/status/status_command.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/groups.h"
#include "base/pages.h"
#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/quoting.h"
#include "cli/status/protection.h"
#include "cli/status/region_report.h"
#include "cli/status/throttle_report.h"
#include "jobs/record/job_record.h"

namespace floe::cli {
namespace {

/// Of nodes, of jobs and of regions. The verdict is the first line, and must stay on the screen.
constexpr size_t kMaxRowCount = 20;

/// Converts kRunning to running. FlatBuffers names an unknown value with an empty string.
std::string convert_enumerator_name(const char* name) {
  return *name == '\0' ? "unknown" : absl::AsciiStrToLower(name + 1);
}

// The JSON has no state for a dropped node, and "detached" promises that its disk may be wiped.
Json convert_node_to_json(const wire::NodeStatusT& node) {
  return {{"id", to_index(node.id)},
          {"state", get_name(node.is_disk_needed ? wire::NodeState::kUnreachable : node.state)},
          {"dropped", node.is_dropped},
          {"address", node.address},
          {"controller", node.is_controller},
          {"dirty_bytes", node.dirty_bytes},
          {"dirty_peak_bytes", node.dirty_peak_bytes},
          {"dirty_limit_bytes", node.dirty_limit_bytes},
          {"dirty_lifetime_peak_bytes", node.dirty_lifetime_peak_bytes},
          {"dirty_overrun_bytes", node.dirty_overrun_bytes},
          {"owned_pages", node.owned_pages},
          {"resident_bytes", node.resident_bytes},
          {"disk_used_bytes", node.disk_used_bytes},
          {"task_count", node.task_count},
          {"battery_charge", node.battery_charge < 0 ? Json() : Json(node.battery_charge)}};
}

std::string format_node_state(const wire::NodeStatusT& node) {
  return node.is_dropped ? "dropped" : get_name(node.state);
}

std::string format_inactive_nodes(const wire::StatusReplyT& status) {
  std::map<std::string, std::vector<NodeId>> nodes_by_label;
  for (const auto& node : status.nodes) {
    if (node->state != wire::NodeState::kActive) {
      nodes_by_label[format_node_state(*node) +
                     (node->is_disk_needed ? ", but the disk is needed until the rebuild ends" : "")]
          .push_back(node->id);
    }
  }
  std::string text;
  for (const auto& [label, nodes] : nodes_by_label) {
    text += fmt::format("{}: node {}\n", label, format_node_list(nodes));
  }
  return text;
}

std::string join_rows(const std::vector<std::string>& rows) {
  std::string text;
  for (size_t index = 0; index < std::min(rows.size(), kMaxRowCount); ++index) {
    text += rows[index] + "\n";
  }
  return rows.size() > kMaxRowCount ? fmt::format("{}{} more; --json lists all\n", text, rows.size() - kMaxRowCount)
                                    : text;
}

/// Jobs that are done come last.
std::string describe_wait(const wire::JobSummaryT& job) {
  const std::string nodes = format_node_list(job.awaited_nodes);
  switch (job.wait_cause) {
    case wire::JobWaitCause::kReload:
      return fmt::format("node {} is reloading pages from the disks; {:.0f}% are in memory", nodes,
                         std::floor(100 * job.wait_progress));
    case wire::JobWaitCause::kMovedPages:
      return fmt::format("node {} is transferring the pages of moved tasks", nodes);
    default:
      return fmt::format("node {} does not answer, or has restarted", nodes);
  }
}

Json convert_wait_to_json(const wire::JobSummaryT& job) {
  std::vector<size_t> nodes;
  std::ranges::transform(job.awaited_nodes, std::back_inserter(nodes), [](NodeId node) { return to_index(node); });
  return {{"cause", job.wait_cause == wire::JobWaitCause::kReload       ? "reload"
                    : job.wait_cause == wire::JobWaitCause::kMovedPages ? "moved_pages"
                                                                        : "silent_nodes"},
          {"nodes", nodes},
          {"progress", job.wait_progress < 0 ? Json() : Json(job.wait_progress)},
          {"reason", describe_wait(job)}};
}

Json convert_saves_to_json(const wire::JobSummaryT& job) {
  return {{"state_size_bytes", job.state_size},
          {"saved_step_index", job.has_saved ? Json(job.saved_step_index) : Json()},
          {"failure", job.save_failure}};
}

std::string format_jobs(const wire::StatusReplyT& status) {
  std::vector<std::string> rows;
  for (const bool is_done : {false, true}) {
    for (const auto& job : status.jobs) {
      if ((job->state == wire::JobState::kDone) == is_done) {
        rows.push_back(describe_job(*job));
        if (!job->untruncated_files.empty()) {
          rows.back() +=
              fmt::format("; records may repeat or be missing in {}", fmt::join(job->untruncated_files, ", "));
        }
      }
    }
  }
  return join_rows(rows);
}

std::string format_group_rows(const wire::StatusReplyT& status) {
  std::vector<std::string> rows;
  if (!status.unsaved_groups.empty()) {
    rows.push_back(
        fmt::format("the alarm has not saved the last writes of {}", describe_groups(status.unsaved_groups)));
  }
  for (const auto& group : status.groups) {
    std::vector<std::string> jobs;
    for (const auto& job : status.jobs) {
      if (job->group == group->name) {
        jobs.push_back(job->name);
      }
    }
    rows.push_back(fmt::format("group {} has {}{}{}", format_group(group->name),
                               group->last_cut == kNoCut ? "no cut" : fmt::format("last cut {}", group->last_cut),
                               jobs.empty() ? "" : "; jobs: ", fmt::join(jobs, ", ")));
  }
  return status.groups.size() > 1 ? join_rows(rows) : "";
}

}  // namespace

std::string get_name(wire::ClusterState state) { return convert_enumerator_name(wire::EnumNameClusterState(state)); }
std::string get_name(wire::NodeState state) { return convert_enumerator_name(wire::EnumNameNodeState(state)); }
std::string get_name(wire::JobState state) { return convert_enumerator_name(wire::EnumNameJobState(state)); }
std::string get_name(wire::CutKind kind) { return convert_enumerator_name(wire::EnumNameCutKind(kind)); }
std::string get_name(wire::CutCause cause) { return convert_enumerator_name(wire::EnumNameCutCause(cause)); }
std::string get_name(wire::CutOutcome outcome) { return convert_enumerator_name(wire::EnumNameCutOutcome(outcome)); }

std::vector<NodeId> select_nodes(const wire::StatusReplyT& status, wire::NodeState state) {
  std::vector<NodeId> nodes;
  for (const auto& node : status.nodes) {
    if (node->state == state) {
      nodes.push_back(node->id);
    }
  }
  std::ranges::sort(nodes);
  return nodes;
}

std::string format_verdict(const wire::StatusReplyT& status) {
  return fmt::format("{}: {} of {} active, generation {}, {}\n{}{}", get_name(status.state),
                     select_nodes(status, wire::NodeState::kActive).size(), format_count(status.nodes.size(), "node"),
                     status.generation,
                     status.last_cut == kNoCut ? "no cut yet" : fmt::format("last cut {}", status.last_cut),
                     make_printable(status.reason), status.reason.empty() ? "" : "\n");
}

std::string format_node_table(const wire::StatusReplyT& status, size_t max_row_count, bool is_always_sorted) {
  std::vector<const wire::NodeStatusT*> nodes;
  std::ranges::transform(status.nodes, std::back_inserter(nodes), [](const auto& node) { return node.get(); });
  if (is_always_sorted || nodes.size() > max_row_count) {
    std::ranges::stable_sort(nodes, std::greater(), &wire::NodeStatusT::dirty_bytes);
    nodes.resize(std::min(nodes.size(), max_row_count));
  }
  constexpr std::string_view kRow = "{:>5}  {:<11}  {:<21}  {:>9}  {:>9}  {:>9}  {:>9}  {:>9}  {:>5}{}\n";
  std::string text =
      fmt::format(kRow, "NODE", "STATE", "ADDRESS", "DIRTY", "PEAK", "LIMIT", "OWNED", "DISK", "TASKS", "");
  for (const wire::NodeStatusT* node : nodes) {
    std::string role = node->id == status.leader ? "  leader" : node->is_controller ? "  controller" : "";
    role += node->battery_charge < 0 ? "" : fmt::format("  battery {:.0f}%", 100 * node->battery_charge);
    text += fmt::format(kRow, node->id, format_node_state(*node), make_printable(node->address),
                        format_size(node->dirty_bytes), format_size(node->dirty_peak_bytes),
                        format_size(node->dirty_limit_bytes), format_size(node->owned_pages * kPageSize),
                        format_size(node->disk_used_bytes), node->task_count, role);
  }
  if (nodes.size() < status.nodes.size()) {
    text += fmt::format("{} more, with no more dirty bytes than these; --json lists all\n",
                        status.nodes.size() - nodes.size());
  }
  return text;
}

std::string format_overview(const wire::StatusReplyT& status) {
  std::string text =
      format_protection(status) + format_verdict(status) + format_inactive_nodes(status) + format_redundancy(status);
  text += fmt::format("{} dirty; writers have stalled {:.1f} s\n", format_size(status.dirty_bytes),
                      status.write_stall_seconds);
  text += format_throttle(status);
  return text + format_group_rows(status) + format_jobs(status);
}

bool is_cancelled(const wire::JobSummaryT& job) {
  return job.state == wire::JobState::kFailed && job.reason == kCancelledReason;
}

std::string describe_job(const wire::JobSummaryT& job) {
  if (is_cancelled(job)) {
    return fmt::format("job {} was cancelled at step {}", job.name, job.step_index);
  }
  if (job.wait_cause != wire::JobWaitCause::kNone) {
    return fmt::format("job {} is waiting at step {}: {}", job.name, job.step_index, describe_wait(job));
  }
  if (job.state_size > 0 && job.state == wire::JobState::kRunning) {
    return fmt::format("job {} is running at step {}{}; {}", job.name, job.step_index,
                       job.steps_per_second > 0 ? fmt::format(", {:.4g} steps/s", job.steps_per_second) : "",
                       job.has_saved ? fmt::format("last save: step {}", job.saved_step_index) : "no save yet");
  }
  if (const auto& task = job.slowest_task; job.steps_per_second > 0) {
    return fmt::format("job {} is running at step {}, {:.{}f} steps/s; slowest: task {} on node {}, {:.3f} ms a step",
                       job.name, job.step_index, job.steps_per_second, job.steps_per_second < 1 ? 4 : 1, task.index(),
                       task.node(), 1e3 * task.compute_seconds());
  }
  return fmt::format("job {} is {} at step {}{}{}", job.name, get_name(job.state), job.step_index,
                     job.reason.empty() ? "" : ": ", make_printable(job.reason));
}

Json convert_to_json(const wire::JobSummaryT& job) {
  const bool is_measured = job.steps_per_second > 0;
  const auto& task = job.slowest_task;
  return {{"name", job.name},
          {"group", format_group(job.group)},
          {"state", get_name(job.state)},
          {"step_index", job.step_index},
          {"task_count", job.task_count},
          {"reason", job.reason},
          {"waiting", job.wait_cause != wire::JobWaitCause::kNone ? convert_wait_to_json(job) : Json()},
          {"cancelled", is_cancelled(job)},
          {"output_incomplete", job.has_killed_writer},
          {"untruncated_files", job.untruncated_files},
          {"steps_per_second", is_measured ? Json(job.steps_per_second) : Json()},
          {"saves", job.state_size > 0 ? convert_saves_to_json(job) : Json()},
          {"slowest_task", is_measured && job.state_size == 0 ? Json{{"index", task.index()},
                                                                     {"node", to_index(task.node())},
                                                                     {"compute_seconds", task.compute_seconds()}}
                                                              : Json()}};
}

Json convert_to_json(const std::vector<std::unique_ptr<wire::JobSummaryT>>& jobs) {
  return convert_to_json_array(jobs, [](const wire::JobSummaryT& job) { return convert_to_json(job); });
}

Json convert_to_json(const wire::StatusReplyT& status) {
  Json json = {
      {"state", get_name(status.state)},
      {"reason", status.reason},
      {"generation", status.generation},
      {"last_cut", convert_cut_to_json(status.last_cut)},
      {"leader", status.leader == NodeId::kNone ? Json() : Json(to_index(status.leader))},
      {"deadline_seconds", status.deadline_seconds},
      {"dirty_bytes", status.dirty_bytes},
      {"predicted_freeze_seconds", status.predicted_freeze_seconds},
      {"expected_freeze_seconds", status.expected_freeze_seconds},
      {"predicted_degraded_freeze_seconds", status.predicted_degraded_freeze_seconds},
      {"write_stall_seconds", status.write_stall_seconds},
      {"throttle", status.throttle ? convert_throttle_to_json(*status.throttle) : Json()},
      {"nodes", convert_to_json_array(status.nodes, convert_node_to_json)},
      {"jobs", convert_to_json(status.jobs)},
      {"regions", convert_regions_to_json(status)},
      {"groups", convert_to_json_array(
                     status.groups,
                     [](const wire::GroupStatusT& group) -> Json {
                       return {{"name", format_group(group.name)}, {"last_cut", convert_cut_to_json(group.last_cut)}};
                     })},
      {"unsaved_groups", format_groups(status.unsaved_groups)}};
  add_protection_to_json(status, json);
  return json;
}

Result<Report> show_status(const ClusterDirectory& cluster) {
  const Result<wire::StatusReplyT> status = ClusterClient(cluster).get_status();
  FLOE_RETURN_IF_ERROR(status);
  return Report{.text = format_overview(*status) + join_rows(describe_regions(*status)) + "\n" +
                        format_node_table(*status, kMaxRowCount, false),
                .json = convert_to_json(*status)};
}

}  // namespace floe::cli
