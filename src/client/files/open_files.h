// The regular files that a process has open, as /proc shows them.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace floe {

struct OpenFile {
  /// Those that are open for writing.
  std::vector<int> descriptors;
  /// The links in /proc of all of its descriptors.
  std::vector<std::filesystem::path> links;
};
using OpenFileMap = std::map<std::string, OpenFile>;

/// `directory` is that of the process in /proc. The keys are paths.
OpenFileMap list_regular_files(const std::filesystem::path& directory);
/// Returns the /proc directories of its children.
std::vector<std::filesystem::path> list_child_directories(const std::filesystem::path& directory);

/// Whether the program links libfloe, and had the file open as `descriptor` before `main`, as after `exec 7>>log`.
bool is_inherited_descriptor(int descriptor);

/// Whether this process has locked the file for writing with `fcntl`.
bool has_write_lock(const OpenFile& file);

/// Each reads a few bytes of a file of this process. The result is empty if that would release a lock.
std::string read_first_bytes(const OpenFile& file);
std::string read_last_bytes(const OpenFile& file);

}  // namespace floe
