#include "jobs/directory_check.h"

#include <algorithm>

#include "base/ids.h"

namespace floe {
namespace {

bool is_ancestor_path(const std::string& ancestor, const std::string& path) {
  return path != ancestor && path.starts_with(ancestor == "/" ? ancestor : ancestor + "/");
}

Error make_wait_error(const wire::JobRecordT& record, NodeId node, const std::string& cause) {
  return make_error(ErrorCode::kConflict,
                    "waiting until directory {} is mounted on node {} ({}); to use it as it is, run "
                    "`floe resume --accept-program {}`",
                    record.request->working_directory, node, cause, record.request->name);
}

}  // namespace

Result<> check_directory_mounted(const wire::JobRecordT& record, const wire::DirectoryRecordT& directory,
                                 bool is_empty) {
  const auto& entries = record.directories;
  const auto earlier = std::ranges::find(entries, directory.node, &wire::DirectoryRecordT::node);
  if (earlier != entries.end()) {
    if (is_ancestor_path(directory.mount_point, (*earlier)->mount_point)) {
      return make_wait_error(record, directory.node, (*earlier)->mount_point + " is no longer a mount point");
    }
    if (is_empty && directory.inode != (*earlier)->inode) {
      return make_wait_error(record, directory.node, "an empty directory has replaced it");
    }
    return Ok{};
  }
  const auto has_missing_mount = [&](const auto& entry) {
    return is_ancestor_path(directory.mount_point, entry->mount_point);
  };
  const auto found = std::ranges::find_if(entries, has_missing_mount);
  if (found == entries.end()) {
    return Ok{};
  }
  // Machines may mount differently. A file server has the directory on its own disk, with the inode that its clients
  // see. A directory with files in it below the missing mount point may be this machine's own copy.
  const wire::DirectoryRecordT& mounted = **found;
  const bool is_mounted_elsewhere = std::ranges::all_of(
      entries, [&](const auto& entry) { return has_missing_mount(entry) || entry->inode == mounted.inode; });
  if (is_mounted_elsewhere && directory.inode != mounted.inode &&
      (is_empty || mounted.mount_point == record.request->working_directory)) {
    return make_wait_error(record, directory.node, mounted.mount_point + " is a mount point on other machines");
  }
  return Ok{};
}

void record_directories(wire::JobRecordT& record, const std::vector<wire::DirectoryRecordT>& directories) {
  for (const wire::DirectoryRecordT& directory : directories) {
    std::erase_if(record.directories, [&](const auto& entry) { return entry->node == directory.node; });
    record.directories.push_back(std::make_unique<wire::DirectoryRecordT>(directory));
  }
}

}  // namespace floe
