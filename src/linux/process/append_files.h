// The blocking system calls behind TaskLauncher::measure_files and TaskLauncher::list_appended_files.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "env/append_file.h"

namespace floe {

/// Fails if `path` exists, and is no regular file or cannot be read.
Result<AppendFileStatus> measure_append_file(const std::string& path);
/// As TaskLauncher::measure_files.
Result<std::vector<AppendFileStatus>> measure_append_files(const std::vector<std::string>& paths,
                                                           const std::vector<AppendFileTruncation>& truncations);

/// Returns the regular files that are not empty, and that `process_ids` or their descendants have open for writing with
/// O_APPEND or at their end. Omits the files that `excluded_paths` name.
std::vector<std::string> find_appended_files(const std::vector<pid_t>& process_ids,
                                             const std::vector<std::string>& excluded_paths);

}  // namespace floe
