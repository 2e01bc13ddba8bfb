// The *index* of a job's undo logs proves that a rollback has all of them. It is a directory `.index.floe-undo-JOB_ID`
// beside each log directory, with an empty file, an *entry*, for each log. An entry is durable before the first change
// that its log undoes, and the log's first record is durable before the entry.
//
// The expiry keeps the latest of the expired entries. So an index that has no entry from before a cut, although the job
// had logged a change by then, has been deleted or replaced since, or is not mounted.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "env/task_file_log.h"
#include "linux/files/pinned_path.h"

namespace floe {

/// Durably adds the entry of the log with `log_name`.
Result<> add_index_entry(const std::filesystem::path& log_directory, const std::string& log_name);
/// Durably adds an entry without a log, which says that a task may have made unlogged changes in `version`.
Result<> add_inexact_entry(const std::filesystem::path& log_directory, FileVersion version);

/// The open log directories of a job, and what their indexes say of the logs from some version on.
struct IndexedLogs {
  /// Those that exist and belong to this account, each once.
  std::vector<PinnedDirectory> directories;
  std::set<std::string> log_names;
  /// The lowest of any entry, or UINT64_MAX.
  FileVersion first_entry_version = UINT64_MAX;
  bool has_inexact_version = false;
  /// If not empty, it names a log or a directory that is absent or cannot be trusted.
  std::string missing_log_reason;
};

Result<IndexedLogs> open_indexed_logs(const std::vector<std::filesystem::path>& log_directories,
                                      FileVersion first_version);

/// Deletes the entries before `first_version`, except for the latest with `keeps_last_entry`, and an empty index.
void expire_index_entries(const std::filesystem::path& log_directory, FileVersion first_version, bool keeps_last_entry);

}  // namespace floe
