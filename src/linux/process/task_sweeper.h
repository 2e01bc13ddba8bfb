#pragma once

#include <sys/types.h>

#include <optional>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "env/task_launcher.h"

namespace floe {

/// A shell in a session of its own, which waits for the end of this object or of this process. It then kills every
/// process that has inherited a task's token or the marker limit, even one that has left the node's process group.
/// At last it removes the file `exit_marker_path`.
class TaskSweeper {
 public:
  static Result<TaskSweeper> spawn(const std::string& exit_marker_path);

  pid_t get_process_id() const { return process_id_; }
  void add_task_token(std::string_view token) const;
  /// A random value of RLIMIT_LOCKS, which Linux does not enforce. Unlike the environment, every child inherits it.
  /// The last six digits of this marker differ from call to call.
  ResourceLimit make_marker_limit();
  /// Returns the marker that the process has inherited, unless it has replaced the limit or belongs to another account.
  std::optional<uint64_t> read_marker(pid_t process_id) const;

 private:
  TaskSweeper(pid_t process_id, FileDescriptor socket, uint64_t marker_prefix)
      : process_id_(process_id), socket_(std::move(socket)), marker_prefix_(marker_prefix) {}

  pid_t process_id_;
  FileDescriptor socket_;
  uint64_t marker_prefix_;
  uint64_t marker_count_ = 0;
};

}  // namespace floe
