#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace floe::cli {

using Path = std::filesystem::path;

Result<std::string> read_text_file(const Path& path);

/// Replaces the file atomically. It is not synced.
Result<> write_text_file(const Path& path, std::string_view text, mode_t mode = 0644);

/// Writes all of `bytes` to `descriptor`. `path` names the file in errors.
Result<> write_all(int descriptor, std::string_view bytes, const Path& path);

/// Creates the directory, with mode 0700, and its parents. Does nothing if it exists.
Result<> create_private_directory(const Path& path);

/// Returns the path of this process's executable.
Path get_executable_path();

}  // namespace floe::cli
