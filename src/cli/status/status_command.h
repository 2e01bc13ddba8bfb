// `floe status`, and the presentation of its parts for other commands.
#pragma once

#include "cli/cluster/cluster_directory.h"
#include "cli/report.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

Result<Report> show_status(const ClusterDirectory& cluster);

// The names of enumerators in JSON and text.
std::string get_name(wire::ClusterState state);
std::string get_name(wire::NodeState state);
std::string get_name(wire::JobState state);
std::string get_name(wire::CutKind kind);
std::string get_name(wire::CutCause cause);
std::string get_name(wire::CutOutcome outcome);

/// Returns the nodes in `state`, in ascending order.
std::vector<NodeId> select_nodes(const wire::StatusReplyT& status, wire::NodeState state);

/// Returns the line with the cluster's state, and the line with the reason if there is one.
std::string format_verdict(const wire::StatusReplyT& status);
/// Returns the lines of `floe status` that precede the regions and the table of nodes.
std::string format_overview(const wire::StatusReplyT& status);
/// The nodes with the most dirty bytes, which determine the time of a freeze, come first if not all nodes fit.
std::string format_node_table(const wire::StatusReplyT& status, size_t max_row_count, bool is_always_sorted);
bool is_cancelled(const wire::JobSummaryT& job);
/// Returns, for example, "job ocean is running at step 7".
std::string describe_job(const wire::JobSummaryT& job);

Json convert_to_json(const wire::StatusReplyT& status);
Json convert_to_json(const wire::JobSummaryT& job);
/// Returns null for kNoCut.
inline Json convert_cut_to_json(CutId cut) { return cut == kNoCut ? Json() : Json(cut); }

/// Converts each element of a FlatBuffers vector of tables.
template <typename Table, typename Converter>
Json convert_to_json_array(const std::vector<std::unique_ptr<Table>>& tables, Converter convert) {
  Json array = Json::array();
  for (const auto& table : tables) {
    array.push_back(convert(*table));
  }
  return array;
}

Json convert_to_json(const std::vector<std::unique_ptr<wire::JobSummaryT>>& jobs);

}  // namespace floe::cli
