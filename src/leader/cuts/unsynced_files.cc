#include "leader/cuts/unsynced_files.h"

#include "control/file_sync_agent.h"

namespace floe {
namespace {

bool is_process_attached(const ClusterRecord& record, const wire::UnsyncedTaskFilesT& files) {
  const wire::MemberT* member = find_member(record, files.node);
  return member != nullptr && is_participant(*member) && member->process_id == files.process_id;
}

void add_files(wire::StoredCutT& cut, NodeId node, const std::vector<std::string>& paths) {
  cut.unsynced_file_nodes.insert(std::ranges::lower_bound(cut.unsynced_file_nodes, node), node);
  add_paths(paths, cut.unsynced_files);
}

}  // namespace

void add_paths(const std::vector<std::string>& new_paths, std::vector<std::string>& paths) {
  for (const std::string& path : new_paths) {
    if (paths.size() < kMaxUnsyncedFileCount && std::ranges::count(paths, path) == 0) {
      paths.push_back(path);
    }
  }
}

Result<> set_unsynced_files(ClusterRecord& record, NodeId node, const std::vector<std::string>& paths) {
  if (!contains_node(list_participants(record), node)) {
    return make_error(ErrorCode::kUnavailable, "node {} has been dropped", node);
  }
  const wire::UnsyncedTaskFilesT files{
      .node = node, .process_id = find_member(record, node)->process_id, .paths = paths};
  std::erase_if(record.unsynced_task_files, [&](const auto& other) { return other->process_id == files.process_id; });
  if (!paths.empty()) {
    record.unsynced_task_files.push_back(std::make_unique<wire::UnsyncedTaskFilesT>(files));
  }
  return Ok{};
}

void add_files_of_omitted_nodes(const LeaderContext& context, const std::vector<NodeId>& stopped_nodes,
                                wire::StoredCutT& cut) {
  const ClusterRecord& record = context.get_record();
  for (const auto& files : record.unsynced_task_files) {
    if (!is_process_attached(record, *files) || !contains_node(stopped_nodes, files->node)) {
      add_files(cut, files->node, files->paths);
    }
  }
  for (const NodeId node : subtract_nodes(list_participants(record), stopped_nodes)) {
    if (context.monitor.get_health(node).last_task_count > 0) {
      add_files(cut, node, {"/"});
    }
  }
}

void add_unflushed_files(const wire::StoredCutT& cut, std::vector<std::string>& paths) {
  for (const auto& job : cut.jobs) {
    add_paths(job->unflushed_files, paths);
  }
}

void erase_named_files(ClusterRecord& record, const wire::StoredCutT& cut) {
  std::erase_if(record.unsynced_task_files, [&](const auto& files) {
    return !is_process_attached(record, *files) && contains_node(cut.unsynced_file_nodes, files->node);
  });
}

}  // namespace floe
