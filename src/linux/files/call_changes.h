// Predicts what a system call will change, in the form that an undo log records.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "linux/files/call_filter.h"
#include "linux/files/undo_log_writer.h"

namespace floe {

struct DescriptorState {
  uint64_t position = 0;
  int flags = 0;
};

/// `link` is /proc/ID/fd/NUMBER.
DescriptorState read_descriptor_state(const std::filesystem::path& link);

/// Returns the change of the kWrite or kMap `call` to a file of `file_size`, without its path, or nothing if it writes
/// no byte. The change refers to `call`.
std::optional<FileChange> describe_write(const FileCall& call, uint64_t file_size);

/// Any byte of the file may change at any time, unless its descriptor has O_APPEND in `open_flags`.
FileChange describe_asynchronous_writes(int open_flags);

/// The renaming of a directory is that of each path below it. Returns nothing if the call will fail or do nothing.
/// `flags` are those of `renameat2`.
std::vector<FileChange> describe_rename(const std::string& source_path, const std::string& target_path, int flags);

/// The kLink `call` creates the absent `path`.
std::optional<FileChange> describe_link(const FileCall& call, const std::string& path);

}  // namespace floe
