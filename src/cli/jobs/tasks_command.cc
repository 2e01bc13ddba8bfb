#include "cli/jobs/tasks_command.h"

#include "cli/cluster_client.h"
#include "cli/quoting.h"

namespace floe::cli {
namespace {

std::string format_task_cell(const Json& value) {
  if (value.is_number_float()) {
    return fmt::format("{:.3f} ms", 1e3 * value.get<double>());
  }
  return value.is_null() ? "-" : value.is_string() ? make_printable(value.get<std::string>()) : value.dump();
}

}  // namespace

Result<Report> list_job_tasks(const ClusterDirectory& cluster, const std::string& name) {
  const Result<wire::ListTasksReplyT> reply = ClusterClient(cluster).call<wire::ListTasksReplyT>(
      wire::ListTasksRequestT{.name = name}, {.is_idempotent = true});
  FLOE_RETURN_IF_ERROR(reply);
  constexpr std::string_view kRow = "{:>5}  {:>5}  {:<24}  {:>8}  {:>14}\n";
  Report report{.text = fmt::format(kRow, "TASK", "NODE", "HOST", "PID", "COMPUTE/STEP"),
                .json = {{"name", name}, {"tasks", Json::array()}}};
  for (size_t index = 0; index < reply->tasks.size(); ++index) {
    const wire::TaskStatusT& task = *reply->tasks[index];
    const Json row = {{"index", index},
                      {"node", task.node == NodeId::kNone ? Json() : Json(to_index(task.node))},
                      {"host", task.machine_name.empty() ? Json() : Json(task.machine_name)},
                      {"pid", task.process_id == 0 ? Json() : Json(task.process_id)},
                      {"done", task.is_done},
                      {"compute_seconds", task.compute_seconds < 0 ? Json() : Json(task.compute_seconds)}};
    report.text +=
        fmt::format(kRow, index, format_task_cell(row["node"]), format_task_cell(row["host"]),
                    format_task_cell(row["pid"]), task.is_done ? "done" : format_task_cell(row["compute_seconds"]));
    report.json["tasks"].push_back(row);
  }
  return report;
}

}  // namespace floe::cli
