// Resolves a path argument as its caller's system call will. The node's own resolution would take /proc/self, and so
// /dev/stdout and /dev/fd, to the node's descriptors.
#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "linux/files/call_filter.h"

namespace floe {

/// The descriptors have O_PATH.
struct ResolvedPath {
  /// Empty if the path is absent or invalid.
  FileDescriptor file;
  /// Set only if `name` is absent from this directory. They are where a dangling symbolic link points.
  FileDescriptor parent;
  std::string name;
  /// The last component is a link in /proc, such as /proc/ID/fd/1.
  bool is_process_link = false;
};

/// `follows_link` applies to the last component. `thread_id` is the caller.
ResolvedPath resolve_caller_path(pid_t thread_id, const PathArgument& path, bool follows_link);

/// As `readlinkat`. Returns an empty string on failure.
std::string read_link_target(const FileDescriptor& directory, const std::string& name);

/// Returns the link in /proc to a descriptor of the calling thread.
std::string get_own_link(const FileDescriptor& file);

}  // namespace floe
