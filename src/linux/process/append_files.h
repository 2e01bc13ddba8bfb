// The blocking system calls behind TaskLauncher::measure_files and TaskLauncher::list_appended_files.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace floe {

/// Returns the size of each regular file, or 0 if it is absent. Unless `max_sizes` is empty, first truncates each file
/// that is longer than its entry.
Result<std::vector<uint64_t>> measure_file_sizes(const std::vector<std::string>& paths,
                                                 const std::vector<uint64_t>& max_sizes);

/// Returns the regular files that are not empty, and that `process_ids` or their descendants have open for writing with
/// O_APPEND or at their end. Omits the files that `excluded_paths` name.
std::vector<std::string> find_appended_files(const std::vector<pid_t>& process_ids,
                                             const std::vector<std::string>& excluded_paths);

}  // namespace floe
