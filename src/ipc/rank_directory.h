// The directory in memory that holds the restart files of one MPI rank.
#pragma once

#include <filesystem>

#include "base/duration.h"
#include "base/file_descriptor.h"
#include "base/result.h"

namespace floe::ipc {

/// The path of every such directory starts with this.
inline constexpr const char* kRankDirectoryPrefix = "/dev/shm/floe-mpi-";

/// The locks that keep a rank directory.
struct RankDirectoryLock {
  FileDescriptor directory;
  /// Its POSIX lock tells other processes the id of the holder.
  FileDescriptor owner_file;
};

/// Creates the private directory `path`, which lasts until the returned lock is closed. It replaces one that no process
/// has locked. It kills a holder that is suspended, as are the tasks of a node that the cluster has dropped. Fails with
/// kConflict if another holder keeps `path` for `timeout`.
Result<RankDirectoryLock> create_rank_directory(const std::filesystem::path& path, Duration timeout);

/// Gives the owner every permission on `path` and the directories below it. It follows no link.
void make_directories_writable(const std::filesystem::path& path);
/// Deletes `path` and what is below it, also if a directory is read-only. Ignores errors.
void remove_tree(const std::filesystem::path& path);

/// Deletes this account's rank directories that no process has locked, such as those of killed tasks.
void remove_unused_rank_directories();

/// The bytes that the rank directories of this machine can still take.
uint64_t measure_rank_directory_space();

}  // namespace floe::ipc
