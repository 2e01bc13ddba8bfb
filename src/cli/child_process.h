#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace floe::cli {

/// The number that ChildOptions::extra_descriptor has in the child.
inline constexpr int kExtraDescriptor = 3;

struct ChildOptions {
  std::vector<std::string> arguments;  ///< The first is the absolute path of the program.
  std::vector<std::string> environment;
  int output_descriptor = -1;  ///< Becomes stdout and stderr.
  int extra_descriptor = -1;   ///< Optional.
  /// A daemon leads a new session. Any other child is killed when the calling thread ends.
  bool is_daemon = false;
};

/// Starts a process in the root directory, with default signal handling, stdin from /dev/null and no other descriptor
/// of this process. Returns after the program has replaced it, or has failed to: then it exits with code 127.
Result<pid_t> start_child(const ChildOptions& options);

/// Reaps `child` and returns its wait status, or returns nothing if it is running.
std::optional<int> poll_child(pid_t child);

/// Returns, for example, "exited with code 1".
std::string describe_wait_status(int status);

/// Returns the NAME=VALUE entries of this process.
std::vector<std::string> get_environment();

}  // namespace floe::cli
