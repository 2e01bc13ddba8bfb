// Copies the restart files of one rank between its directory and its part of a save.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/result.h"

namespace floe::mpi {

/// What a rank writes below this entry of its directory, every rank finds there at a restart.
inline constexpr const char* kSharedDirectoryName = "floe-shared";

/// A regular file, a directory or a symbolic link.
struct RestartFile {
  /// Relative to the rank's directory.
  std::string path;
  uint64_t mode = 0;
  /// Of the contents, or of a link's target.
  uint64_t size = 0;
  /// In nanoseconds since 1970.
  int64_t modification_time = 0;

  bool operator==(const RestartFile&) const = default;
};

/// Returns them in ascending order of their paths. It omits a link named kSharedDirectoryName.
Result<std::vector<RestartFile>> list_restart_files(const std::filesystem::path& directory);

/// Moves the entries of `source` to the empty or absent directory `destination`.
Result<> move_restart_files(const std::filesystem::path& source, const std::filesystem::path& destination);
/// Whether no process has one of `files` open for writing, or can reach it by another name.
bool are_files_private(const std::filesystem::path& directory, std::span<const RestartFile> files);

/// The bytes that count towards --state-size.
uint64_t sum_file_sizes(std::span<const RestartFile> files);
uint64_t get_packed_size(std::span<const RestartFile> files);
bool has_shared_files(std::span<const RestartFile> files);

/// `part` has `get_packed_size(files)` bytes. Frees the memory of each file while it copies it.
Result<> pack_files(const std::filesystem::path& directory, std::span<const RestartFile> files,
                    std::span<std::byte> part);

enum class FileSelection : uint8_t { kOwn, kShared };
/// Creates the selected files of `part` below `directory`. It keeps a shared file that another part has created.
Result<> unpack_files(std::span<const std::byte> part, FileSelection selection, const std::filesystem::path& directory);

}  // namespace floe::mpi
