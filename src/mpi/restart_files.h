// Copies the restart files of one rank between its directory and its part of a save.
//
// Unpacking reproduces the names, contents, modes, modification times, symbolic links and hard links of the tree.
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
  /// Equal for the hard links of one file. 0 in a PackedEntry.
  uint64_t inode = 0;

  bool is_shared() const;
  bool operator==(const RestartFile&) const = default;
};

/// Whether the entry kSharedDirectoryName of `directory` is a symbolic link to `shared_copy`.
bool has_shared_link(const std::filesystem::path& directory, const std::filesystem::path& shared_copy);

/// Returns them in ascending order of their paths. It follows only a link for which `has_shared_link` holds.
Result<std::vector<RestartFile>> list_restart_files(const std::filesystem::path& directory,
                                                    const std::filesystem::path& shared_copy = {});

/// Moves the entries of `source` to the empty or absent directory `destination`.
Result<> move_restart_files(const std::filesystem::path& source, const std::filesystem::path& destination);
/// Copies `files` from `source` to `destination`, and replaces those that it has.
Result<> copy_restart_files(const std::filesystem::path& source, std::span<const RestartFile> files,
                            const std::filesystem::path& destination);
/// Whether no process has one of `files` open for writing, or can reach it by another name.
bool are_files_private(const std::filesystem::path& directory, std::span<const RestartFile> files);

/// The bytes that count towards --state-size.
uint64_t sum_file_sizes(std::span<const RestartFile> files);
uint64_t get_packed_size(std::span<const RestartFile> files);

/// `part` has `get_packed_size(files)` bytes. Deletes the regular files. It frees the memory of a file during the copy
/// if no process can read that file any more.
Result<> pack_files(const std::filesystem::path& directory, std::span<const RestartFile> files,
                    std::span<std::byte> part);

struct PackedEntry {
  RestartFile file;
  /// The hard links of one file have the same address here.
  std::span<const std::byte> contents;
  size_t part_index = 0;
};

enum class FileSelection : uint8_t { kOwn, kShared };
/// Returns the selected files of `parts` in ascending order of their paths. For each path the first part counts.
Result<std::vector<PackedEntry>> list_packed_files(std::span<const std::span<const std::byte>> parts,
                                                   FileSelection selection);
/// Creates `entries` below `directory`.
Result<> unpack_files(std::span<const PackedEntry> entries, const std::filesystem::path& directory);

}  // namespace floe::mpi
