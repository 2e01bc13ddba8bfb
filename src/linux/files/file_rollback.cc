#include "linux/files/file_rollback.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <list>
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

/// Logs expire in the order of their versions, so none from `version` on has if an earlier one or its own exists.
bool are_logs_complete(const std::vector<fs::path>& directories, FileVersion version) {
  return std::ranges::any_of(directories, [version](const fs::path& directory) {
    const auto logs = list_undo_logs(directory);
    return logs && !logs->empty() && logs->begin()->first <= version;
  });
}

/// Each restore of a backup leaves a marker among the logs of its source, since those lack the restored job's changes.
constexpr std::string_view kRestoreMarkerPrefix = "restored-";
/// They share this one, which the source's processes find without a listing.
constexpr std::string_view kAnyRestoreMarkerName = "restored";

/// Adds the marker of a source's `rollback`. Returns whether that has succeeded, and no other restore has left one.
bool claim_undo_logs(const std::vector<fs::path>& directories, const FileRollback& rollback) {
  const std::string own_name = fmt::format("{}{}", kRestoreMarkerPrefix, rollback.own_version);
  bool is_sole_user = true;
  for (const fs::path& directory : directories) {
    if (rollback.source_write_version != 0) {
      if (directory == directories.front()) {
        ::mkdir(directory.c_str(), 0700);  // The source has no logs if it has not run since its oldest cut.
      }
      for (const fs::path& path : {directory / own_name, directory / kAnyRestoreMarkerName}) {
        const FileDescriptor marker(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
        is_sole_user &= marker ? ::fsync(marker.get()) == 0 : errno == ENOENT;
      }
    }
    std::error_code error;
    for (fs::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
      const std::string name = entry->path().filename();
      is_sole_user &= !name.starts_with(kRestoreMarkerPrefix) || name == own_name;
    }
  }
  return is_sole_user;
}

/// The source of a backup may never repeat the steps whose output the rollback removes.
Result<> copy_changed_files(const std::map<std::string, FileHistory>& histories) {
  for (const auto& [path, history] : histories) {
    const DirectoryEntry entry = open_directory_entry(path);
    const auto size = static_cast<uint64_t>(entry.status.st_size);
    if (entry.file && size > 0 && (size != history.get_origin().size || history.sum_digests().weighted_sum != 0)) {
      FLOE_RETURN_IF_ERROR(copy_to_numbered_file(path, entry));
    }
  }
  return Ok{};
}

/// Decides which paths are restored, and then restores them in an order that loses no file if it is cut short.
class RollbackPlan {
 public:
  using Histories = std::map<std::string, FileHistory>;

  /// The arguments outlive this object.
  RollbackPlan(const Histories& histories, ReferencedFiles& referenced_files, UndoLogWriter& log, bool must_log_changes)
      : named_paths_(find_aliased_paths(histories)) {
    for (const auto& [path, history] : histories) {
      restorers_.emplace_back(path, history, referenced_files, log, must_log_changes);
    }
  }

  /// Returns the paths to name.
  Result<std::vector<std::string>> restore_paths(bool is_listing_only) {
    select_restorable_paths(is_listing_only);
    keep_renamed_files();
    preserve_removed_files();
    for (auto restorer = restorers_.begin(); restorer != restorers_.end();) {
      FLOE_RETURN_IF_ERROR(name_conflict(restorer->retain_referenced_file(), *restorer));
      restorer = named_paths_.contains(restorer->get_path()) ? restorers_.erase(restorer) : std::next(restorer);
    }
    FLOE_RETURN_IF_ERROR(restore_entries());
    return std::vector(named_paths_.begin(), named_paths_.end());
  }

 private:
  using Restorers = std::list<FileRestorer>;

  void keep_path(Restorers::iterator restorer) {
    named_paths_.insert(restorer->get_path());
    kept_restorers_.splice(kept_restorers_.end(), restorers_, restorer);
  }

  void select_restorable_paths(bool is_listing_only) {
    std::set<std::string> replaced_paths;
    // The paths that are no directory now.
    std::set<std::string> present_files;
    for (auto next = restorers_.begin(); next != restorers_.end();) {  // A directory precedes its files.
      const auto restorer = next++;
      const std::string& path = restorer->get_path();
      const FileHistory& history = restorer->get_history();
      const bool is_absent = has_ancestor(present_files, path);
      if (is_marker(path, history, replaced_paths)) {
        restorers_.erase(restorer);
      } else if (is_listing_only || history.has_flag(kHasUnloggedFiles) || named_paths_.contains(path) ||
                 has_ancestor(named_paths_, path) || (is_absent && !restorer->check_restorable(true))) {
        named_paths_.insert(path);
        is_removed_file_lost_ |= restorer->was_removed();
        restorers_.erase(restorer);
      } else if (!is_absent && !restorer->check_restorable(false)) {
        keep_path(restorer);
      } else {
        const mode_t original_mode = restorer->get_origin().mode;
        if (original_mode == 0 || history.has_removal()) {
          replaced_paths.insert(path);
        }
        if (restorer->get_present_mode() != 0 && !S_ISDIR(restorer->get_present_mode())) {
          present_files.insert(path);
        }
        if (original_mode != 0 && !S_ISDIR(original_mode)) {
          original_files_.insert(path);
        }
        if (original_mode == 0 && is_absent) {
          restorers_.erase(restorer);
        }
      }
    }
  }

  /// A file that has left a path that is not restored stays where it is, so that path is not restored either.
  void keep_renamed_files() {
    std::multimap<uint64_t, Restorers::iterator> restorers_by_identity;
    for (auto restorer = restorers_.begin(); restorer != restorers_.end(); ++restorer) {
      const uint64_t identity = restorer->get_present_identity();
      if (identity != 0 && !restorer->get_history().is_original_file(identity)) {
        restorers_by_identity.emplace(identity, restorer);
      }
    }
    for (const FileRestorer& kept : kept_restorers_) {  // It grows.
      if (!kept.get_history().has_flag(kHasMoved)) {
        continue;
      }
      for (const HistoryEntry& entry : kept.get_history().get_entries()) {
        for (const uint64_t identity : entry.file.identities) {
          while (const auto node = restorers_by_identity.extract(identity)) {
            keep_path(node.mapped());
          }
        }
      }
    }
  }

  /// If the bytes of a removed file are lost, any file that was created or overwritten may hold their only copy.
  void preserve_removed_files() {
    std::set<uint64_t> kept_identities;
    for (const FileRestorer& kept : kept_restorers_) {
      kept_identities.insert(kept.get_present_identity());
    }
    for (const FileRestorer& kept : kept_restorers_) {
      is_removed_file_lost_ |= kept.was_removed() && !kept.preserve_original(kept_identities);
    }
    for (auto next = restorers_.begin(); is_removed_file_lost_ && next != restorers_.end();) {
      if (const auto restorer = next++; restorer->was_created_or_overwritten()) {
        keep_path(restorer);
      }
    }
  }

  /// Names the path if `result` is kConflict. Returns any other error.
  Result<> name_conflict(const Result<>& result, const FileRestorer& restorer) {
    if (result.has_error(ErrorCode::kConflict)) {
      named_paths_.insert(restorer.get_path());
      return Ok{};
    }
    return result;
  }

  Result<> restore_entry(FileRestorer& restorer) {
    const bool must_keep = has_ancestor(named_paths_, restorer.get_path());
    return name_conflict(must_keep ? make_error(ErrorCode::kConflict, "") : restorer.restore_entry(), restorer);
  }

  // A directory is emptied before a file returns to its place. Other deletions come last, so that no failure leaves a
  // renamed file under neither of its names.
  Result<> restore_entries() {
    const auto is_below_file = [&](const FileRestorer& restorer) {
      return has_ancestor(original_files_, restorer.get_path());
    };
    for (FileRestorer& restorer : restorers_ | std::views::reverse) {
      if (is_below_file(restorer)) {
        FLOE_RETURN_IF_ERROR(restore_entry(restorer));
      }
    }
    for (FileRestorer& restorer : restorers_) {
      if (restorer.get_origin().mode != 0 && !is_below_file(restorer)) {
        FLOE_RETURN_IF_ERROR(restore_entry(restorer));
      }
    }
    for (FileRestorer& restorer : restorers_ | std::views::reverse) {
      if (!is_below_file(restorer)) {
        FLOE_RETURN_IF_ERROR(restorer.get_origin().mode == 0 ? restore_entry(restorer)
                                                             : name_conflict(restorer.restore_attributes(), restorer));
      }
    }
    return Ok{};
  }

  /// By path.
  Restorers restorers_;
  /// Of the paths that have been examined and are left as they are.
  Restorers kept_restorers_;
  std::set<std::string> named_paths_;
  /// The paths that were no directory at the cut.
  std::set<std::string> original_files_;
  bool is_removed_file_lost_ = false;
};

}  // namespace

Result<std::vector<std::string>> roll_back_files(const fs::path& configured_directory, const FileRollback& rollback) {
  const bool is_of_source = rollback.source_write_version != 0;
  const std::vector<fs::path> directories = list_undo_directories(
      is_of_source ? fs::path(rollback.source_undo_directory) : configured_directory, rollback.location);
  const Result<std::map<std::string, FileHistory>> histories = read_file_histories(directories, rollback);
  FLOE_RETURN_IF_ERROR(histories);
  Result<ReferencedFiles> referenced_files =
      rollback.is_listing_only ? ReferencedFiles() : find_referenced_files(directories, *histories);
  FLOE_RETURN_IF_ERROR(referenced_files);
  const bool are_changes_known =
      rollback.omits_shared_files || (claim_undo_logs(directories, rollback) &&
                                      (!is_of_source || are_logs_complete(directories, rollback.source_write_version)));
  if (is_of_source && !rollback.is_listing_only) {
    FLOE_RETURN_IF_ERROR(copy_changed_files(*histories));
  }
  UndoLogWriter log(
      directories.front(), rollback.own_version,
      rollback.must_log_changes ? UndoLogWriter::Limits{UINT64_MAX, UINT64_MAX} : UndoLogWriter::Limits());
  Result<std::vector<std::string>> paths = RollbackPlan(*histories, *referenced_files, log, rollback.must_log_changes)
                                               .restore_paths(rollback.is_listing_only);
  FLOE_RETURN_IF_ERROR(paths);
  // No lease fences a store to a mapping, so a process of a dropped machine may still change the restored file.
  for (const auto& [path, history] : *histories) {
    if (history.has_flag(kWasMapped) && S_ISREG(history.get_origin().mode) && std::ranges::count(*paths, path) == 0) {
      paths->push_back(path);
    }
  }
  if (!are_changes_known) {
    paths->push_back(rollback.location.working_directory + "/");
  }
  return paths;
}

bool has_restore_marker(const std::vector<fs::path>& directories) {
  return std::ranges::any_of(directories, [](const fs::path& directory) {
    return ::access((directory / kAnyRestoreMarkerName).c_str(), F_OK) == 0;
  });
}

void expire_undo_logs(const fs::path& configured_directory, const UndoLogLocation& location,
                      FileVersion first_version) {
  for (const fs::path& directory : list_undo_directories(configured_directory, location)) {
    if (const auto logs = list_undo_logs(directory)) {
      for (const auto& [version, path] : std::ranges::subrange(logs->begin(), logs->lower_bound(first_version))) {
        ::unlink(path.c_str());
      }
    }
    expire_retained_files(directory, first_version);
    ::rmdir(directory.c_str());
  }
}

}  // namespace floe
