#pragma once

#include <filesystem>

#include "env/task_launcher.h"
#include "linux/event_loop.h"

namespace floe {

/// The TaskLauncher of a real node. A task is a ChildProcess whose stdout and stderr are pipes to the node.
/// Killing a task also kills the processes that it started; those that outlive its own exit are left running.
class ProcessLauncher final : public TaskLauncher {
 public:
  /// Tasks find `socket_path` in FLOE_SOCKET, as an absolute path.
  ProcessLauncher(EventLoop& loop, std::filesystem::path socket_path)
      : loop_(loop), socket_path_(std::filesystem::absolute(socket_path)) {}

  Result<std::unique_ptr<TaskProcess>> launch(const TaskCommand& command, TaskCallbacks callbacks) override;

 private:
  EventLoop& loop_;
  const std::filesystem::path socket_path_;
};

}  // namespace floe
