// The blocking system calls behind TaskLauncher::measure_files.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "env/append_file.h"
#include "linux/files/file_fence.h"

namespace floe {

/// Fails if `path` exists, and is no regular file or cannot be read.
Result<AppendFileStatus> measure_append_file(const std::string& path);
/// As TaskLauncher::measure_files. `undo_directory` is the `configured_directory` of `list_undo_directories`.
Result<std::vector<AppendFileStatus>> measure_append_files(const std::vector<std::string>& paths,
                                                           const std::vector<AppendFileTruncation>& truncations,
                                                           const std::filesystem::path& undo_directory,
                                                           const FileFence& fence);

}  // namespace floe
