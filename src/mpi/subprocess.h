#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace floe::mpi {

/// Values by name.
using Variables = std::map<std::string, std::string>;

/// Returns the NAME=VALUE entries of this process.
std::vector<std::string> list_environment();
Variables parse_environment(const std::vector<std::string>& entries);

/// A child of this process, in its process group and working directory. Its node ends it with the task.
class Subprocess {
 public:
  struct Options {
    std::string program;
    /// Includes argument 0.
    std::vector<std::string> arguments;
    Variables environment = parse_environment(list_environment());
    /// Optional. The child gets it under the same number.
    int inherited_descriptor = -1;
    /// Optional. It becomes the child's stdout.
    int output_descriptor = -1;
  };

  static Result<Subprocess> start(const Options& options);
  /// Runs the child until it exits, and returns the first `max_size` bytes of its stdout. Fails unless its status is 0.
  static Result<std::string> read_output(Options options, size_t max_size = 4096);

  pid_t get_process_id() const { return process_id_; }
  /// Whether its status has been taken.
  bool has_exited() const { return status_.has_value(); }
  /// Returns the status of `waitpid` once the child has exited.
  std::optional<int> poll_status();
  int wait_for_status();

 private:
  explicit Subprocess(pid_t process_id) : process_id_(process_id) {}

  pid_t process_id_;
  std::optional<int> status_;
};

/// Returns, for example, "exited with status 1".
std::string describe_status(int status);

}  // namespace floe::mpi
