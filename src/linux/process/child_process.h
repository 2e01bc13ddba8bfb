#pragma once

#include <sys/types.h>

#include <asio/posix/stream_descriptor.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/future.h"
#include "env/task_launcher.h"
#include "linux/event_loop.h"
#include "linux/process/cores.h"

namespace floe {

/// Returns a pidfd, which is empty on failure. Unlike a process id, it can never refer to another process later.
FileDescriptor open_process(pid_t process_id);

/// Returns a variable of the environment with which the process started, if that is readable.
std::optional<std::string> read_process_variable(pid_t process_id, std::string_view name);

/// A program that the node runs. It is in the node's session, starts with default signal dispositions and only
/// its three standard streams, and receives SIGKILL when the event loop's thread ends. For the event loop's thread.
class ChildProcess : public AsyncScope {
 public:
  struct Options {
    /// A name without a slash is searched in the node's PATH.
    std::string program;
    std::vector<std::string> arguments;       ///< Includes argument 0.
    std::vector<std::string> environment;     ///< NAME=VALUE entries. Nothing is inherited.
    std::filesystem::path working_directory;  ///< If empty, the node's.
    /// Borrowed descriptors of pipes or files. A negative one means /dev/null, which is also the standard input.
    int output_descriptor = -1;
    int error_descriptor = -1;
    /// Makes `kill` end the processes that the child started, too. The child adopts its orphaned descendants.
    bool kills_descendants = false;
    /// Otherwise the child is in the node's process group.
    bool has_own_process_group = false;
    /// The kernel's OOM killer selects the child and its descendants before the node and etcd, whatever their sizes.
    bool is_preferred_oom_victim = false;
    /// The child's `fallocate` fails with EOPNOTSUPP, if the kernel accepts a seccomp filter.
    bool disables_preallocation = false;
    /// Each is lowered to the node's hard limit.
    std::vector<ResourceLimit> resource_limits;
    std::optional<mode_t> umask;
    CoreList cores;  ///< If empty, the node's.
    /// Runs in the child before it loses the node's descriptors. It must not allocate.
    std::function<void()> set_up_child;
  };

  /// Returns once the program is executing. A missing program or working directory is kNotFound.
  static Result<std::unique_ptr<ChildProcess>> spawn(EventLoop& loop, const Options& options);
  /// Returns the children of the main thread that have no ChildProcess, such as the orphans of a child subreaper.
  static std::set<pid_t> list_unowned_children();
  /// Takes over such a child, with `kills_descendants`. Returns null if it no longer exists.
  static std::unique_ptr<ChildProcess> adopt(EventLoop& loop, pid_t process_id);
  /// Kills the process, and reaps it in the background.
  ~ChildProcess();

  pid_t get_process_id() const { return process_id_; }
  bool is_running() const { return !exit_status_; }
  /// Completes once the process has exited and has been reaped.
  Future<ExitStatus> wait_for_exit();
  /// Sends SIGKILL, unless the process has exited. Does not block.
  void kill();

 private:
  ChildProcess(EventLoop& loop, pid_t process_id, int process_descriptor, bool kills_descendants);
  /// Asio may deliver a queued event of a closed descriptor to a new one, so a wake-up does not prove an exit.
  void watch_for_exit();

  const pid_t process_id_;
  const bool kills_descendants_;
  asio::posix::stream_descriptor process_descriptor_;
  std::optional<ExitStatus> exit_status_;
  Condition exited_;
};

}  // namespace floe
