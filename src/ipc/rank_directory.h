// The directory in memory that holds the restart files of one MPI rank.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace floe::ipc {

/// The path of every such directory starts with this.
inline constexpr const char* kRankDirectoryPrefix = "/dev/shm/floe-mpi-";

/// Creates the private directory `path`, which lasts until the returned lock is closed.
Result<FileDescriptor> create_rank_directory(const std::filesystem::path& path);

/// Deletes this account's rank directories that no process has locked, such as those of killed tasks.
void remove_unused_rank_directories();

/// The bytes that the rank directories of this machine can still take.
uint64_t measure_rank_directory_space();

}  // namespace floe::ipc
