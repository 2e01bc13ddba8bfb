// The blocking system calls behind TaskLauncher::roll_back_files and TaskLauncher::expire_undo_logs.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "env/task_file_log.h"
#include "linux/files/file_fence.h"

namespace floe {

/// Gives each file that the job has changed its state at `rollback.target_version`, and preserves the bytes that this
/// replaces. It leaves a file as it is if the logs lack some of its bytes or another program has written to it. A
/// repetition completes a rollback that has failed or was cut short.
Result<FileRollbackResult> roll_back_files(const std::filesystem::path& configured_directory,
                                           const FileRollback& rollback, const FileFence& fence = permit_any_change);

/// Deletes the job's logs before `expiry.first_version`, and their directory once it is empty.
void expire_undo_logs(const std::filesystem::path& configured_directory, const UndoLogExpiry& expiry);

/// Whether a job that was restored from a backup has taken over the files of the job that has these log `directories`.
bool has_restore_marker(const std::vector<std::filesystem::path>& directories);

}  // namespace floe
