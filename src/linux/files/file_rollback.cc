#include "linux/files/file_rollback.h"

#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "linux/files/file_restorer.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

/// Whether one of `paths` is a directory above `path`.
bool has_ancestor(const std::set<std::string>& paths, fs::path path) {
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (paths.contains(path)) {
      return true;
    }
  }
  return false;
}

/// Programs use empty files as markers that outlive a rollback, so one is rolled back only with its directory.
bool is_marker(const std::string& path, const FileHistory& history, const std::set<std::string>& replaced_paths) {
  const FileOrigin origin = history.get_origin();
  return !history.has_flag(kHasChangedContents) && origin.size == 0 && (origin.mode == 0 || S_ISREG(origin.mode)) &&
         !has_ancestor(replaced_paths, path);
}

/// Returns the names of each file that the job has linked and also changed. No name's history has all of its changes.
std::set<std::string> find_aliased_paths(const std::map<std::string, FileHistory>& histories) {
  struct Names {
    std::vector<std::string> paths;
    bool is_linked = false;
    bool is_changed = false;
  };
  std::map<uint64_t, Names> names_by_identity;
  for (const auto& [path, history] : histories) {
    for (const HistoryEntry& entry : history.get_entries()) {
      for (const uint64_t identity : entry.file.identities) {
        Names& names = names_by_identity[identity];
        names.paths.push_back(path);
        names.is_linked |= (entry.file.summary.flags & kHasLinked) != 0;
        names.is_changed |= (entry.file.summary.flags & kHasChangedOtherNames) != 0;
      }
    }
  }
  std::set<std::string> paths;
  for (const auto& [identity, names] : names_by_identity) {
    if (names.is_linked && names.is_changed && identity != compute_entry_identity(0)) {
      paths.insert(names.paths.begin(), names.paths.end());
    }
  }
  return paths;
}

/// Adds `path` to `named_paths` if `result` is kConflict. Returns any other error.
Result<> name_conflict(const Result<>& result, const std::string& path, std::set<std::string>& named_paths) {
  if (result.has_error(ErrorCode::kConflict)) {
    named_paths.insert(path);
    return Ok{};
  }
  return result;
}

}  // namespace

Result<std::vector<std::string>> roll_back_files(const fs::path& configured_directory, const FileRollback& rollback) {
  const std::vector<fs::path> directories = list_undo_directories(configured_directory, rollback.location);
  const Result<std::map<std::string, FileHistory>> histories = read_file_histories(directories, rollback);
  FLOE_RETURN_IF_ERROR(histories);
  UndoLogWriter log(
      directories.front(), rollback.own_version,
      rollback.must_log_changes ? UndoLogWriter::Limits{UINT64_MAX, UINT64_MAX} : UndoLogWriter::Limits());
  std::set<std::string> named_paths = find_aliased_paths(*histories);
  std::set<std::string> replaced_paths;
  // The paths that are no directory now, and those that were none at the cut.
  std::set<std::string> present_files;
  std::set<std::string> original_files;
  std::vector<FileRestorer> restorers;
  bool is_removed_file_lost = false;
  for (const auto& [path, history] : *histories) {  // A directory precedes its files.
    if (is_marker(path, history, replaced_paths)) {
      continue;
    }
    FileRestorer restorer(path, history, log, rollback.must_log_changes);
    const bool is_absent = has_ancestor(present_files, path);
    if (rollback.is_listing_only || history.has_flag(kHasUnloggedFiles) || named_paths.contains(path) ||
        has_ancestor(named_paths, path) || !restorer.check_restorable(is_absent)) {
      named_paths.insert(path);
      is_removed_file_lost |= restorer.was_removed();
      continue;
    }
    const mode_t original_mode = restorer.get_origin().mode;
    if (original_mode == 0 || history.has_removal()) {
      replaced_paths.insert(path);
    }
    if (restorer.get_present_mode() != 0 && !S_ISDIR(restorer.get_present_mode())) {
      present_files.insert(path);
    }
    if (original_mode != 0 && !S_ISDIR(original_mode)) {
      original_files.insert(path);
    }
    if (original_mode != 0 || !is_absent) {
      restorers.push_back(std::move(restorer));
    }
  }
  const auto restore_entry = [&](FileRestorer& restorer) {
    // Any file that was created or overwritten may hold the only copy of a removed one.
    const bool must_keep = (is_removed_file_lost && (restorer.get_origin().mode == 0 || restorer.has_saved_blocks())) ||
                           has_ancestor(named_paths, restorer.get_path());
    return name_conflict(must_keep ? make_error(ErrorCode::kConflict, "") : restorer.restore_entry(),
                         restorer.get_path(), named_paths);
  };
  // A directory is emptied before a file returns to its place. Other deletions come last, so that no failure leaves a
  // renamed file under neither of its names.
  const auto is_below_file = [&](const FileRestorer& restorer) {
    return has_ancestor(original_files, restorer.get_path());
  };
  for (FileRestorer& restorer : restorers | std::views::reverse) {
    if (is_below_file(restorer)) {
      FLOE_RETURN_IF_ERROR(restore_entry(restorer));
    }
  }
  for (FileRestorer& restorer : restorers) {
    if (restorer.get_origin().mode != 0 && !is_below_file(restorer)) {
      FLOE_RETURN_IF_ERROR(restore_entry(restorer));
    }
  }
  for (FileRestorer& restorer : restorers | std::views::reverse) {
    if (is_below_file(restorer)) {
      continue;
    }
    FLOE_RETURN_IF_ERROR(restorer.get_origin().mode == 0
                             ? restore_entry(restorer)
                             : name_conflict(restorer.restore_attributes(), restorer.get_path(), named_paths));
  }
  return std::vector(named_paths.begin(), named_paths.end());
}

void expire_undo_logs(const fs::path& configured_directory, const UndoLogLocation& location,
                      FileVersion first_version) {
  for (const fs::path& directory : list_undo_directories(configured_directory, location)) {
    if (const auto logs = list_undo_logs(directory)) {
      for (const auto& [version, path] : std::ranges::subrange(logs->begin(), logs->lower_bound(first_version))) {
        ::unlink(path.c_str());
      }
    }
    ::rmdir(directory.c_str());
  }
}

}  // namespace floe
