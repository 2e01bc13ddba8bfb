#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/executor.h"
#include "base/future.h"
#include "base/result.h"

namespace floe {

struct TaskCommand {
  /// An absolute path.
  std::string program;
  /// Includes argument 0.
  std::vector<std::string> arguments;
  /// NAME=VALUE entries: the whole environment, except that the launcher sets FLOE_SOCKET.
  std::vector<std::string> environment;
  std::string working_directory;
};

struct ExitStatus {
  /// Meaningful only if `signal` is 0.
  int exit_code = 0;
  /// The signal that terminated the process, or 0.
  int signal = 0;

  bool is_success() const { return signal == 0 && exit_code == 0; }
};

/// Called on the event loop, never from inside `launch`, and never after the TaskProcess is destroyed.
struct TaskCallbacks {
  /// Receives the bytes of stdout or stderr in order, split at any offset. Must not destroy the TaskProcess.
  Function<void(bool is_stderr, std::string_view text)> on_output;
  /// Called once and last, after all the output that the process wrote. May destroy the TaskProcess.
  Function<void(ExitStatus status)> on_exit;
};

/// A started process, whose stdin is empty. The destructor kills it, if it is still running, and does not block.
class TaskProcess {
 public:
  virtual ~TaskProcess() = default;

  /// Before it returns, passes to `on_output` everything that the process had written before the call. Reads a bounded
  /// amount even if the process keeps writing. Never calls `on_exit`. Called at every step, so it must be cheap.
  virtual void drain_output() = 0;
  /// Sends SIGKILL. `on_exit` follows.
  virtual void kill() = 0;
};

/// Starts and supervises the processes of tasks. It outlives them.
class TaskLauncher {
 public:
  virtual ~TaskLauncher() = default;

  /// Fails, naming the path, if the program cannot be executed or the working directory cannot be entered.
  virtual Result<std::unique_ptr<TaskProcess>> launch(const TaskCommand& command, TaskCallbacks callbacks) = 0;
  /// Returns the SHA-256 of each file in hexadecimal. Fails, naming the path, if a file cannot be read or
  /// `working_directory` cannot be entered. May never complete, as on a network file system whose server is down.
  virtual Future<std::vector<std::string>> digest_files(std::string working_directory,
                                                        std::vector<std::string> paths) = 0;
};

}  // namespace floe
