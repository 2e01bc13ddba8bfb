// The blocking system calls behind TaskLauncher::roll_back_files and TaskLauncher::expire_undo_logs.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "env/task_file_log.h"

namespace floe {

/// Gives each file that the job has changed its state at `rollback.target_version`. Returns those that it leaves as
/// they are, because the logs lack some of their bytes or another program has written to them, and those whose replaced
/// bytes it keeps in a copy. A repetition completes
/// a rollback that has failed or was cut short.
Result<std::vector<std::string>> roll_back_files(const std::filesystem::path& configured_directory,
                                                 const FileRollback& rollback);

/// Deletes the job's logs before `first_version`, and their directory once it is empty.
void expire_undo_logs(const std::filesystem::path& configured_directory, const UndoLogLocation& location,
                      FileVersion first_version);

/// Whether a job that was restored from a backup has taken over the files of the job that has these log `directories`.
bool has_restore_marker(const std::vector<std::filesystem::path>& directories);

}  // namespace floe
