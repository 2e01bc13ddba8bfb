#pragma once

#include <sys/types.h>

#include <string_view>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "env/task_launcher.h"

namespace floe {

/// A shell in a session of its own, which waits for the end of this object or of this process. It then kills every
/// process that has inherited a task's token or the marker limit, even one that has left the node's process group.
class TaskSweeper {
 public:
  static Result<TaskSweeper> spawn();

  pid_t get_process_id() const { return process_id_; }
  void add_task_token(std::string_view token) const;
  /// A random value of RLIMIT_LOCKS, which Linux does not enforce. Unlike the environment, every child inherits it.
  ResourceLimit get_marker_limit() const;

 private:
  TaskSweeper(pid_t process_id, FileDescriptor socket, uint64_t marker)
      : process_id_(process_id), socket_(std::move(socket)), marker_(marker) {}

  pid_t process_id_;
  FileDescriptor socket_;
  uint64_t marker_;
};

}  // namespace floe
