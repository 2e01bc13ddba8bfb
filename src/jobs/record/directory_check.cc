#include "jobs/record/directory_check.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <climits>
#include <map>
#include <set>

#include "base/ids.h"

namespace floe {
namespace {

/// Each costs a host several lookups, perhaps on a file server.
constexpr size_t kMaxArgumentPathCount = 256;

bool is_ancestor_path(const std::string& ancestor, const std::string& path) {
  return path != ancestor && path.starts_with(ancestor == "/" ? ancestor : ancestor + "/");
}

bool is_new_node(const wire::JobRecordT& record, NodeId node) {
  return std::ranges::count(record.directories, node, &wire::DirectoryRecordT::node) == 0;
}

Error make_wait_error(const wire::JobRecordT& record, NodeId node, const std::string& path, const std::string& cause) {
  return make_error(ErrorCode::kConflict,
                    "waiting until directory {} is mounted on node {} ({}); to use it as it is, run "
                    "`floe resume --accept-program {}`",
                    path, node, cause, record.request->name);
}

}  // namespace

bool may_have_own_copy(const wire::RunJobRequestT& request, const std::string& mount_point) {
  const auto is_below = [&](const std::string& path) { return is_ancestor_path(mount_point, path + "/"); };
  return std::ranges::any_of(std::array{"/boot", "/opt", "/tmp", "/usr", "/var/tmp"}, is_below) ||
         is_below(request.working_directory) || is_below(request.program) ||
         std::ranges::any_of(request.program_files, is_below);
}

std::vector<std::string> list_used_paths(const wire::JobRecordT& record, NodeId node) {
  std::set<std::string> paths;
  for (const std::string& argument : record.request->arguments) {
    // A path is an argument, the value of an option, or a word of a shell command.
    for (const char* separators : {"=", "=,;<>'\" \t\n"}) {
      for (const auto word : absl::StrSplit(argument, absl::ByAnyChar(separators))) {
        if (std::ranges::count(word, '/') != 0 && paths.size() < kMaxArgumentPathCount) {
          paths.emplace(word);
        }
      }
    }
  }
  // An argument or an option's value may also name an entry of the working directory.
  for (size_t index = 1; index < record.request->arguments.size() && paths.size() < kMaxArgumentPathCount; ++index) {
    const std::string& argument = record.request->arguments[index];
    const std::string name = argument.substr(argument.find('=') + 1);
    if (!name.empty() && name.size() <= NAME_MAX && !name.starts_with('-') && std::ranges::count(name, '/') == 0) {
      paths.insert(name);
    }
  }
  paths.insert(record.request->append_files.begin(), record.request->append_files.end());
  const bool is_new = is_new_node(record, node);
  for (const auto& entry : record.directories) {
    if (is_new || entry->node == node) {
      paths.insert(entry->used_mount_points.begin(), entry->used_mount_points.end());
    }
  }
  return {paths.begin(), paths.end()};
}

std::vector<std::string> select_named_mount_points(std::vector<std::string> mount_points,
                                                   const std::vector<std::string>& resolved_paths) {
  std::erase_if(mount_points, [&](const std::string& mount_point) {
    return std::ranges::none_of(resolved_paths,
                                [&](const std::string& path) { return is_ancestor_path(mount_point, path + "/"); });
  });
  return mount_points;
}

Result<> check_directory_mounted(const wire::JobRecordT& record, const wire::DirectoryRecordT& directory,
                                 bool is_empty) {
  const std::string& path = record.request->working_directory;
  const auto& entries = record.directories;
  const auto earlier = std::ranges::find(entries, directory.node, &wire::DirectoryRecordT::node);
  if (earlier != entries.end()) {
    if (is_ancestor_path(directory.mount_point, (*earlier)->mount_point)) {
      return make_wait_error(record, directory.node, path, (*earlier)->mount_point + " is no longer a mount point");
    }
    if (is_empty && directory.inode != (*earlier)->inode) {
      return make_wait_error(record, directory.node, path, "an empty directory has replaced it");
    }
    for (const std::string& mount_point : (*earlier)->used_mount_points) {
      if (std::ranges::count(directory.used_mount_points, mount_point) == 0) {
        return make_wait_error(record, directory.node, mount_point, "it is no longer a mount point");
      }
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
  if (is_mounted_elsewhere && directory.inode != mounted.inode && (is_empty || mounted.mount_point == path)) {
    return make_wait_error(record, directory.node, path, mounted.mount_point + " is a mount point on other machines");
  }
  return Ok{};
}

Result<> check_new_node_mounts(const wire::JobRecordT& record, const wire::InspectFilesReplyT& files) {
  if (!is_new_node(record, files.directory->node)) {
    return Ok{};
  }
  for (const std::string& path : files.empty_paths) {
    const auto has_mount = [&](const auto& entry) { return std::ranges::count(entry->used_mount_points, path) != 0; };
    if (!has_mount(files.directory) && std::ranges::any_of(record.directories, has_mount)) {
      return make_wait_error(record, files.directory->node, path, "it is a mount point on other machines");
    }
  }
  // A directory that is not empty may hold only stray files. On its file server it has the inode that the clients see.
  const std::vector<std::string> used_paths = list_used_paths(record, files.directory->node);
  std::map<std::string, uint64_t> inode_by_path;
  for (size_t index = 0; index < std::min(used_paths.size(), files.path_inodes.size()); ++index) {
    inode_by_path[used_paths[index]] = files.path_inodes[index];
  }
  for (const auto& entry : record.directories) {
    for (size_t index = 0; index < std::min(entry->used_mount_points.size(), entry->used_mount_inodes.size());
         ++index) {
      const std::string& path = entry->used_mount_points[index];
      if (std::ranges::count(files.directory->used_mount_points, path) == 0 &&
          inode_by_path[path] != entry->used_mount_inodes[index] && !may_have_own_copy(*record.request, path)) {
        return make_wait_error(record, files.directory->node, path, "it is a mount point on other machines");
      }
    }
  }
  return Ok{};
}

const wire::DirectoryRecordT* find_reference_directory(const wire::JobRecordT& record,
                                                       const std::vector<wire::DirectoryRecordT>& directories) {
  std::map<std::string, std::vector<const wire::DirectoryRecordT*>> directories_by_mount;
  size_t new_node_count = 0;
  for (const wire::DirectoryRecordT& directory : directories) {
    if (is_new_node(record, directory.node)) {
      ++new_node_count;
      for (const std::string& mount_point : directory.used_mount_points) {
        directories_by_mount[mount_point].push_back(&directory);
      }
    }
  }
  std::erase_if(directories_by_mount, [&](const auto& entry) {
    return entry.second.size() == new_node_count || may_have_own_copy(*record.request, entry.first);
  });
  for (const auto& [mount_point, mounted] : directories_by_mount) {
    if (std::ranges::count(mounted.front()->named_mount_points, mount_point) > 0 ||
        (record.request->working_directory != "/" &&
         is_ancestor_path(record.request->working_directory, mount_point))) {
      return mounted.front();
    }
  }
  return nullptr;
}

void record_directories(wire::JobRecordT& record, const std::vector<wire::DirectoryRecordT>& directories) {
  for (const wire::DirectoryRecordT& directory : directories) {
    std::erase_if(record.directories, [&](const auto& entry) { return entry->node == directory.node; });
    record.directories.push_back(std::make_unique<wire::DirectoryRecordT>(directory));
  }
}

}  // namespace floe
