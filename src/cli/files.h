#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace floe::cli {

using Path = std::filesystem::path;

/// The size limit of a host file or a configuration file.
inline constexpr size_t kMaxConfigurationSize = size_t{1} << 20;

/// Fails as soon as it has read more than `max_size` bytes.
Result<std::string> read_text_file(const Path& path, size_t max_size = size_t{256} << 20);

/// Replaces the file atomically: a power cut leaves the old text or the new one. A new file is not synced.
Result<> write_text_file(const Path& path, std::string_view text, mode_t mode = 0644);

/// Makes the file or directory `path`, and its name, durable.
Result<> sync_file(const Path& path);

/// Writes all of `bytes` to `descriptor`. `path` names the file in errors.
Result<> write_all(int descriptor, std::string_view bytes, const Path& path);

/// Creates the directory, with mode 0700, and its parents. Does nothing if it exists.
Result<> create_private_directory(const Path& path);

/// Returns the path of this process's executable.
Path get_executable_path();

}  // namespace floe::cli
