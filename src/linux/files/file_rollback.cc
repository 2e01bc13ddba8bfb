#include "linux/files/file_rollback.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "linux/files/rollback_plan.h"
#include "linux/files/shared_mounts.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

/// Beyond this many paths, the other hosts revalidate only directories.
constexpr size_t kMaxRevalidatedFileCount = 4096;
/// Each restore of a backup leaves a marker among the logs of its source, since those lack the restored job's changes.
constexpr std::string_view kRestoreMarkerPrefix = "restored-";
/// They share this one, which the source's processes find without a listing.
constexpr std::string_view kAnyRestoreMarkerName = "restored";

/// Logs expire in the order of their versions, so none from `version` on has if an earlier one or its own exists.
bool are_logs_complete(const IndexedLogs& logs, FileVersion version) {
  return logs.missing_log_reason.empty() &&
         (logs.first_entry_version <= version ||
          std::ranges::any_of(logs.directories, [version](const PinnedDirectory& directory) {
            const auto paths = list_undo_logs(directory);  // Logs of format 1 have no index.
            return paths && !paths->empty() && paths->begin()->first <= version;
          }));
}

/// Adds the marker of a source's `rollback`. Returns whether that has succeeded, and no other restore has left one.
bool claim_undo_logs(const std::vector<fs::path>& directories, const FileRollback& rollback) {
  const std::string own_name = fmt::format("{}{}", kRestoreMarkerPrefix, rollback.own_version);
  const bool is_of_source = rollback.source_write_version != 0;
  bool is_sole_user = true;
  for (const fs::path& path : directories) {
    // The source has no logs if it has not run since its oldest cut.
    const Result<PinnedDirectory> directory = PinnedDirectory::open_owned(
        path, is_of_source && path == directories.front() ? CreationMode::kCreateMissing : CreationMode::kOpenExisting);
    if (!directory) {
      continue;
    }
    for (const std::string& name :
         is_of_source ? std::vector{own_name, std::string(kAnyRestoreMarkerName)} : std::vector<std::string>()) {
      const FileDescriptor marker(::openat(directory->get_descriptor(), name.c_str(),
                                           O_WRONLY | O_CREAT | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC, 0600));
      is_sole_user &= marker && ::fsync(marker.get()) == 0;
    }
    std::error_code error;
    for (fs::directory_iterator entry(directory->get_entry_path(), error), end; !error && entry != end;
         entry.increment(error)) {
      const std::string name = entry->path().filename();
      is_sole_user &= !name.starts_with(kRestoreMarkerPrefix) || name == own_name;
    }
  }
  return is_sole_user;
}

/// The source of a backup may never repeat the steps whose output the rollback removes.
Result<> copy_changed_files(const FileHistories& histories) {
  for (const auto& [path, history] : histories) {
    const DirectoryEntry entry = open_logged_entry(path);
    const uint64_t size = entry.get_size();
    if (entry.file && size > 0 && (size != history.get_origin().size || history.sum_digests().weighted_sum != 0)) {
      FLOE_RETURN_IF_ERROR(preserve_bytes(path));
    }
  }
  return Ok{};
}

/// Makes an NFS client forget what it has cached of `paths`, and of the directories above them.
void revalidate_paths(const std::vector<std::string>& paths) {
  std::set<fs::path> directories;
  for (fs::path path : paths) {
    while (path.has_relative_path() && directories.insert(path.parent_path()).second) {
      path = path.parent_path();
    }
  }
  std::ranges::for_each(directories, revalidate_directory);  // A directory precedes those below it.
  for (const std::string& path : paths) {
    if (!path.ends_with('/')) {
      open_logged_entry(path);
    }
  }
}

/// As FileRollbackResult::shared_paths.
std::vector<std::string> list_shared_paths(const FileHistories& histories) {
  std::set<std::string> paths;
  for (const auto& [path, history] : histories) {
    const auto is_local = [](const HistoryEntry& entry) { return entry.file.is_machine_local; };
    const bool has_local_entry = std::ranges::any_of(history.get_entries(), is_local);
    if (has_local_entry && std::ranges::all_of(history.get_entries(), is_local) && !is_on_file_server(path)) {
      continue;
    }
    paths.insert(fs::path(path).parent_path() / "");
    if (has_local_entry || (history.get_origin().mode != 0 && paths.size() < kMaxRevalidatedFileCount)) {
      paths.insert(path);
    }
  }
  return {paths.begin(), paths.end()};
}

/// Returns those of `rollback.append_files` that have bytes which the job has not appended.
std::vector<std::string> find_shared_append_files(const FileHistories& histories, const FileRollback& rollback) {
  std::vector<std::string> paths;
  for (const auto& [path, size] : rollback.append_files) {
    std::error_code error;
    const std::string canonical_path = fs::weakly_canonical(path, error);
    const uint64_t present_size = open_logged_entry(canonical_path).get_size();
    const auto history = histories.find(canonical_path);
    if (present_size > size &&
        (history == histories.end() || !history->second.explains_appended_bytes(size, present_size))) {
      paths.push_back(path);
    }
  }
  return paths;
}

/// Omits each path that another job of the cut has created since. It was absent at the cut, and is that job's to
/// delete.
void omit_paths_of_other_jobs(FileHistories& histories, const fs::path& configured_directory,
                              const FileRollback& rollback) {
  const auto was_removed = [](const auto& entry) { return entry.second.has_removal(); };
  for (const auto& [job_id, version] : rollback.other_jobs) {
    if (std::ranges::none_of(histories, was_removed)) {
      return;
    }
    FileRollback other{.location = rollback.location, .target_version = version, .accepts_missing_logs = true};
    other.location.job_id = job_id;
    Result<IndexedLogs> logs = open_indexed_logs(list_undo_directories(configured_directory, other.location), version);
    const Result<FileHistories> other_histories = logs ? read_file_histories(*logs, other) : logs.error();
    for (const auto& [path, other_history] : other_histories ? *other_histories : FileHistories()) {
      if (const auto own = histories.find(path);
          own != histories.end() && was_removed(*own) && other_history.get_origin().mode == 0 &&
          other_history.get_entries().front().file.time < own->second.get_entries().front().file.time) {
        histories.erase(own);
      }
    }
  }
}

Result<FileRollbackResult> restore_histories(FileHistories histories, const std::vector<fs::path>& directories,
                                             const FileRollback& rollback, const FileFence& fence) {
  FileRollbackResult result;
  result.shared_append_files = find_shared_append_files(histories, rollback);
  std::erase_if(histories, [](const auto& entry) { return entry.second.has_flag(kIsAppendOnly); });
  if (rollback.source_write_version != 0 && !rollback.is_listing_only) {
    FLOE_RETURN_IF_ERROR(copy_changed_files(histories));
  }
  Result<ReferencedFiles> referenced_files =
      rollback.is_listing_only ? ReferencedFiles() : find_referenced_files(directories, histories);
  FLOE_RETURN_IF_ERROR(referenced_files);
  // Unless a later cut needs them, the replaced bytes of large files are only preserved.
  const UndoLogWriter::Limits limits = rollback.must_log_changes
                                           ? UndoLogWriter::Limits()
                                           : UndoLogWriter::Limits{kMaxCopiedFileSize, 4 * kMaxCopiedFileSize};
  RollbackContext context{.log_directories = directories,
                          .referenced_files = *std::move(referenced_files),
                          .log = UndoLogWriter(directories.front(), rollback.own_version, limits, fence),
                          .fence = fence,
                          .must_log_changes = rollback.must_log_changes};
  Result<RestoredPaths> paths = restore_logged_paths(histories, context, rollback.is_listing_only);
  FLOE_RETURN_IF_ERROR(paths);
  result.named_paths.assign(paths->named_paths.begin(), paths->named_paths.end());
  result.inexact_paths.assign(paths->inexact_paths.begin(), paths->inexact_paths.end());
  result.kept_directories.assign(context.kept_directories.begin(), context.kept_directories.end());
  return result;
}

}  // namespace

Result<FileRollbackResult> roll_back_files(const fs::path& configured_directory, const FileRollback& rollback,
                                           const FileFence& fence) {
  const bool is_of_source = rollback.source_write_version != 0;
  const std::vector<fs::path> directories = list_undo_directories(
      is_of_source ? fs::path(rollback.source_undo_directory) : configured_directory, rollback.location);
  revalidate_paths(rollback.shared_paths);
  Result<IndexedLogs> logs = open_indexed_logs(directories, rollback.target_version);
  FLOE_RETURN_IF_ERROR(logs);
  if (rollback.first_log_version != 0 && logs->missing_log_reason.empty() &&
      logs->first_entry_version > std::max(rollback.target_version, rollback.first_log_version)) {
    const fs::path index_path = get_sibling_directory(directories.back(), kIndexDirectoryPrefix);
    logs->missing_log_reason =
        fmt::format("the index of the undo logs, {}, is absent or has been replaced", index_path.native());
  }
  if (rollback.is_check_only || (!logs->missing_log_reason.empty() && !rollback.accepts_missing_logs)) {
    return FileRollbackResult{.missing_log_reason = logs->missing_log_reason};
  }
  Result<FileHistories> histories = read_file_histories(*logs, rollback);
  FLOE_RETURN_IF_ERROR(histories);
  for (const std::string& path : rollback.shared_paths) {
    histories->erase(path);
  }
  if (rollback.omits_shared_files) {
    return restore_histories(*std::move(histories), directories, rollback, fence);
  }
  std::vector<std::string> shared_paths = list_shared_paths(*histories);
  revalidate_paths(shared_paths);
  const bool are_changes_known =
      claim_undo_logs(directories, rollback) &&
      (is_of_source ? are_logs_complete(*logs, rollback.source_write_version) : logs->missing_log_reason.empty());
  omit_paths_of_other_jobs(*histories, configured_directory, rollback);
  Result<FileRollbackResult> result = restore_histories(*std::move(histories), directories, rollback, fence);
  FLOE_RETURN_IF_ERROR(result);
  result->shared_paths = std::move(shared_paths);
  const std::string directory = rollback.location.working_directory + "/";
  if (!are_changes_known || logs->has_inexact_version) {
    result->named_paths.push_back(directory);
  }
  if ((logs->has_inexact_version || (is_of_source && !are_changes_known)) && !rollback.is_listing_only) {
    result->inexact_paths.push_back(directory);
  }
  return result;
}

bool has_restore_marker(const std::vector<fs::path>& directories) {
  return std::ranges::any_of(directories, [](const fs::path& directory) {
    return ::access((directory / kAnyRestoreMarkerName).c_str(), F_OK) == 0;
  });
}

// A log goes after its entry in the index.
void expire_undo_logs(const fs::path& configured_directory, const UndoLogExpiry& expiry) {
  for (const fs::path& path : list_undo_directories(configured_directory, expiry.location)) {
    expire_index_entries(path, expiry.first_version, !expiry.is_final);
    const Result<PinnedDirectory> directory = PinnedDirectory::open_owned(path, CreationMode::kOpenExisting);
    if (const auto logs = directory ? list_undo_logs(*directory) : directory.error()) {
      for (const auto& [version, log_path] :
           std::ranges::subrange(logs->begin(), logs->lower_bound(expiry.first_version))) {
        ::unlink(log_path.c_str());
      }
      expire_retained_files(path, expiry.first_version);
      ::rmdir(path.c_str());
    }
  }
}

}  // namespace floe
