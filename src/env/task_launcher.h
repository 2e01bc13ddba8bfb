#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/executor.h"
#include "base/future.h"
#include "base/result.h"
#include "env/append_file.h"
#include "env/shared_memory.h"
#include "env/task_file_log.h"

namespace floe {

/// The arguments of setrlimit.
struct ResourceLimit {
  int resource = 0;
  uint64_t soft_limit = 0;
  uint64_t hard_limit = 0;
};

struct TaskCommand {
  /// An absolute path.
  std::string program;
  /// Includes argument 0.
  std::vector<std::string> arguments;
  /// NAME=VALUE entries: the whole environment, except that the launcher sets FLOE_SOCKET.
  std::vector<std::string> environment;
  std::string working_directory;
  /// The process has the node's values for those that are absent, and no limit above the node's hard limit.
  std::vector<ResourceLimit> resource_limits;
  std::optional<uint32_t> umask;
  uint64_t job_id = 0;
  uint32_t task_index = 0;
  /// The tasks of the job on this node, including those that have not started.
  uint32_t local_task_count = 1;
  /// The absolute paths of the files that the task is declared to write.
  std::vector<std::string> append_files;
  FileObservation files;
};

/// Returns the outermost level of OMP_NUM_THREADS in the NAME=VALUE entries of `environment`, or else 1.
uint32_t get_thread_count(const std::vector<std::string>& environment);

struct TaskProcessStatus {
  uint32_t task_index = 0;
  int32_t process_id = 0;
  /// The CPU time of its threads divided by its age.
  double used_core_count = 0;
};

/// Distinguishes a directory on a mounted file system from the directory that has its path before the mount.
struct DirectoryIdentity {
  /// Where the file system that holds the directory is mounted.
  std::string mount_point;
  uint64_t inode = 0;
  bool is_empty = false;
};

/// A job's files as one machine sees them.
struct JobFiles {
  DirectoryIdentity directory;
  /// The SHA-256 of each file in hexadecimal.
  std::vector<std::string> digests;
  /// Where the file systems are mounted that hold `used_paths` and the entries of the directory.
  std::vector<std::string> used_mount_points;
  /// Those of `used_paths` that are empty or do not exist.
  std::vector<std::string> empty_paths;
  /// The inode number of each of `used_mount_points` and of `used_paths`, or 0.
  std::vector<uint64_t> used_mount_inodes;
  std::vector<uint64_t> path_inodes;
  /// Each of `used_paths`, absolute and without symbolic links, or "" if it cannot be resolved.
  std::vector<std::string> resolved_paths;
  /// "SHA256 PATH" for each of `loaded_paths` that exists.
  std::vector<std::string> loaded_files;
  std::vector<JobMount> mounts;
};

struct ExitStatus {
  /// Meaningful only if `signal` is 0.
  int exit_code = 0;
  /// The signal that terminated the process, or 0.
  int signal = 0;
  /// The node has got SIGTERM, which may also have reached the process.
  bool is_node_exiting = false;
  /// A descendant was killed while it held the process's stdout or stderr open.
  bool has_killed_writer = false;
  /// A descendant was killed whose stdin was a pipe.
  bool has_killed_filter = false;

  bool is_success() const { return signal == 0 && exit_code == 0; }
};

/// Called on the event loop, never from inside `launch`, and never after the TaskProcess is destroyed.
struct TaskCallbacks {
  /// Receives the bytes of stdout or stderr in order, split at any offset. Must not destroy the TaskProcess.
  Function<void(bool is_stderr, std::string_view text)> on_output;
  /// Called before the bytes of an `on_output` leave their pipe.
  Callback on_read_start = [] {};
  /// Called once and last, after all the output that the process wrote. May destroy the TaskProcess.
  Function<void(ExitStatus status)> on_exit;
  /// Called after `on_output`. Until it completes, only `drain_output` and the exit need read that stream, so that a
  /// process that keeps writing blocks.
  Function<Future<>()> wait_for_capacity = []() -> Future<> { return Ok{}; };
  /// Whether the task continues in another process, so that the exit need not wait long for this one's helpers.
  Function<bool()> is_retired = [] { return false; };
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

  /// The version under which the changes to files are logged from now on.
  virtual void set_file_version(FileVersion version) = 0;
  /// Call it once the process has called floe_run_task.
  virtual void mark_started() = 0;
  /// Call it once the process has flushed its streams and is told to exit.
  virtual void mark_stopped() {}
  /// Any thread may call `read_step_index`, until it is replaced or this object is destroyed.
  virtual void set_step_reader(std::function<uint64_t()> read_step_index) = 0;
  /// Returns the events since the last call. Called at every step, so it must be cheap.
  virtual std::vector<FileEvent> take_file_events() = 0;
  /// Includes the files of descendants. The process has flushed the files at `flushed_paths`, if they are open.
  virtual OpenFiles list_open_files(const std::vector<std::string>& flushed_paths) const = 0;
  /// Increases with each write to a file.
  virtual uint64_t get_file_write_count() const = 0;
};

/// Starts and supervises the processes of tasks. It outlives them.
class TaskLauncher {
 public:
  virtual ~TaskLauncher() = default;

  /// Fails, naming the path, if the program cannot be executed or the working directory cannot be entered.
  virtual Result<std::unique_ptr<TaskProcess>> launch(const TaskCommand& command, TaskCallbacks callbacks) = 0;
  /// Completes once the processes of every destroyed TaskProcess have released their files, or after a timeout.
  virtual Future<> wait_for_killed_processes() { return Ok{}; }
  /// Returns memory that this machine's tasks can map. `on_notification` runs on the event loop after their calls of
  /// `notify_node`.
  virtual Result<std::shared_ptr<SharedMemory>> create_shared_memory(size_t size, Callback on_notification) = 0;
  /// A power of two, which is the same on all nodes. See sync/channel_memory.h.
  virtual size_t get_max_ring_size() const { return size_t{1} << 30; }
  /// Fails, naming the path, if a file of `paths` cannot be read or `working_directory` cannot be entered. May never
  /// complete, as on a network file system whose server is down.
  virtual Future<JobFiles> inspect_files(std::string working_directory, std::vector<std::string> paths,
                                         std::vector<std::string> used_paths,
                                         std::vector<std::string> loaded_paths) = 0;
  /// Returns the status of each file. Unless `truncations` is empty, first applies its entry for each file, and fails
  /// if a file cannot be examined. May never complete.
  virtual Future<std::vector<AppendFileStatus>> measure_files(std::vector<std::string> paths,
                                                              std::vector<AppendFileTruncation> truncations) = 0;
  /// Fails with kDataLoss if a log is damaged, and then changes no file. May never complete.
  virtual Future<FileRollbackResult> roll_back_files(FileRollback rollback) = 0;
  /// Makes the rollbacks and truncations of the jobs of `group`, or of all, end before their next change.
  /// `wait_for_killed_processes` waits for that.
  virtual void cancel_file_changes(const std::optional<std::string>& /*group*/) {}
  /// Deletes the job's undo logs before `expiry.first_version`. May never complete.
  virtual Future<> expire_undo_logs(UndoLogExpiry expiry) = 0;

  /// The bytes that the restart directories of MPI ranks can still take.
  virtual uint64_t measure_free_memory() const { return UINT64_MAX; }
  /// The numbers of this machine's cores on which tasks may run, in ascending order.
  virtual std::vector<uint32_t> list_cores() const = 0;
  /// The processes of the job that have not exited, by ascending task index.
  virtual std::vector<TaskProcessStatus> list_processes(uint64_t job_id) const = 0;
};

}  // namespace floe
