// A *retained file* is one that was deleted, but whose bytes no undo log has. It keeps a name VERSION-RANDOM in the
// subdirectory `retained` of the job's log directory, and expires with the logs of that version.
//
// No name can be on another file system than its file. Then the entry is a symbolic link to a name below the highest
// writable directory above the file, which the job can neither delete nor rename.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "env/task_file_log.h"

namespace floe {

/// Both paths are canonical, except for the last component.
struct RetainedFile {
  /// In the log directory.
  std::filesystem::path entry_path;
  /// Where the entry leads.
  std::filesystem::path path;
};

/// With kRename the file has no other name, so it does not expire before `allow_retained_file_expiry`.
enum class RetentionMode : uint8_t { kLink, kRename };

/// Gives the regular file at the canonical `path` a durable name as a retained file.
Result<RetainedFile> retain_file(const std::filesystem::path& log_directory, FileVersion version,
                                 const std::filesystem::path& path, RetentionMode mode);
/// Renames `file` to the canonical `path`.
Result<> release_retained_file(const RetainedFile& file, const std::filesystem::path& path);
/// `file` is invalid afterwards.
void allow_retained_file_expiry(const RetainedFile& file);
/// Omits those that another account may have put there.
Result<std::vector<RetainedFile>> list_retained_files(const std::filesystem::path& log_directory);
/// Deletes those before `first_version`, and their directories once they are empty.
void expire_retained_files(const std::filesystem::path& log_directory, FileVersion first_version);

}  // namespace floe
