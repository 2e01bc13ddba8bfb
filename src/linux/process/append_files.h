// The blocking system calls behind TaskLauncher::measure_files.
#pragma once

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

}  // namespace floe
