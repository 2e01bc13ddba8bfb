#pragma once

#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "env/task_launcher.h"
#include "linux/files/call_filter.h"
#include "linux/files/undo_log_writer.h"
#include "linux/files/written_files.h"

namespace floe {

/// What the thread that observes a task shares with the event loop.
struct TaskFileState {
  std::shared_ptr<WrittenFiles> written_files;
  std::atomic<FileVersion> version = 0;
  /// Whether the process has called floe_run_task.
  std::atomic<bool> has_started = false;
  std::atomic<uint64_t> write_count = 0;
  std::atomic<bool> has_events = false;

  std::mutex mutex;  ///< Guards the members below.
  std::vector<FileEvent> events;
  /// The files that the task truncated at its start, and that a new process could not continue.
  std::set<std::string> recreated_paths;
  /// Those that it created at its start in a way that may or may not erase an existing file.
  std::set<std::string> untested_paths;
  /// Those that a step has truncated or created as a Fortran unit, and that no FileEvent has reported as continuable
  /// yet.
  std::set<std::string> step_truncated_paths;
  /// The files that a thread has mapped for writing, with that thread.
  std::map<std::string, pid_t> mapper_by_path;
  /// Those that the start has opened through zlib, which no exit closes.
  std::set<std::string> zlib_paths;
  /// The paths of recently changed files, by inode number. /proc omits the mount point after a lazy unmount.
  std::map<uint64_t, std::string> path_by_inode;
  /// The threads that have opened a path such as /dev/stdout for writing.
  std::set<pid_t> output_opener_ids;

  void add_event(FileEventKind kind, std::string path = {});
};

/// Whether a cut is responsible for the file at the canonical `path`. It is not for kernel objects and caches.
bool is_job_file(std::string_view path);

/// Whether the descriptor `link`, as /proc/ID/fd/NUMBER, of the file at `path` seems to belong to a compressor, to
/// libgfortran or to a library that rewrites its file. libfloe flushes none of those after a step.
bool may_buffer_records(const std::filesystem::path& path, const std::filesystem::path& link);

/// Whether a line of /proc/ID/maps in `process_directory` contains `text`.
bool has_mapping(const std::filesystem::path& process_directory, std::string_view text);

/// The result of a call that the kernel must not run. By default the kernel runs it.
struct CallResult {
  FileDescriptor descriptor;
  int error_number = 0;
  /// The result of a write whose bytes the file already has.
  uint64_t byte_count = 0;
};

/// Logs how to undo each call of one task's processes, and reports the code that they load. For one thread. Its calls
/// block on the task's file systems.
class FileCallHandler {
 public:
  /// `state` outlives this object. `configured_directory` is as in `list_undo_directories`.
  FileCallHandler(TaskCommand command, std::filesystem::path configured_directory, TaskFileState& state);

  CallResult handle_call(const FileCall& call);
  /// As UndoLogWriter::start_writeback.
  void start_log_writeback();

 private:
  struct File {
    /// Canonical.
    std::string path;
    /// 0 if the file is absent.
    mode_t mode = 0;
    uint64_t size = 0;
    uint64_t identity = 0;
    uint32_t link_count = 0;
  };

  /// A file that the task opened for writing before its first step.
  struct InitialFile {
    bool is_truncated = false;
    /// The bytes that earlier processes of the task had written, if the open has kept them despite O_TRUNC.
    uint64_t continued_size = 0;
    /// How many of those the start has written again. It is `continued_size` once a write has differed.
    uint64_t repeated_size = 0;
    bool is_reported = false;
    /// The records of an earlier process are no longer at this path.
    bool has_lost_records = false;
    /// The task has deleted an earlier file at this path.
    bool is_replaced = false;
    /// It is a sequential Fortran unit at its first record, or the start has overwritten its first byte.
    bool is_rewound = false;
  };

  /// Each returns nothing if the path is invalid, or is no file of a job. Then errno is ELOOP for a link in /proc.
  std::optional<File> find_file(const PathArgument& path, bool follows_link);
  std::optional<File> find_open_file(const std::string& link);
  /// Whether the node finds the file with `status` at `path`. It may not if the caller has its own mounts or root.
  bool check_file_reachable(const std::string& path, const struct statx& status);

  CallResult handle_open(const FileCall& call);
  void report_code_file(const std::string& directory, const std::string& name);
  /// Handles an open before the first step. Returns a descriptor if it replaces that call.
  FileDescriptor handle_initial_open(const FileCall& call, const File& file);
  /// Whether the steps of an earlier process have appended to the file, after its start had truncated it.
  bool has_earlier_records(const File& file) const;
  /// Whether an earlier process of the task has had records in the file at `path`.
  bool was_continuable(const std::string& path) const;
  /// Names the file, whose records the call would erase, and copies it to PATH.floe-N.
  void keep_earlier_records(const File& file);
  void note_step_file(const std::string& path);
  void handle_step_truncation(const File& file);
  /// Whether the write `call` of the start has the next lines of a continued file, such as its header.
  bool match_repeated_lines(const FileCall& call, const File& file);
  void mark_recreated(const std::string& path);
  void handle_write(const FileCall& call, const File& file);
  void handle_rename(const FileCall& call);
  void handle_creation(const FileCall& call);
  void handle_asynchronous_setup(const FileCall& call);
  /// Follows a change of the bytes from `offset` on to a file that may be in `initial_files_`.
  void update_initial_file(const File& file, uint64_t offset, bool is_truncation);
  /// Whether the job has named the file with `--append-file`, which has its own rollback.
  bool is_declared_file(const std::string& path);
  UndoLogWriter& get_log();
  void log_open(int flags, const File& file);
  /// Sets the path, the previous size and the identity of `change` from `file`.
  void log_change(const File& file, FileChange change);
  void log_changes(std::vector<FileChange> changes);
  void report_unlogged_files();
  /// Reports an event that has no path, once.
  void report_condition(FileEventKind kind);

  const TaskCommand command_;
  const std::filesystem::path configured_directory_;
  TaskFileState& state_;
  /// The thread whose call is being handled.
  pid_t caller_id_ = 0;
  /// A process of the task has set up io_uring or AIO, whose writes are not observed.
  bool has_asynchronous_writes_ = false;
  std::optional<std::set<std::string>> declared_paths_;
  std::optional<UndoLogWriter> log_;
  const std::vector<std::string> bare_mount_points_;
  /// The code files that have been reported, and those that the task has written itself.
  std::set<std::string> known_code_paths_;
  std::set<std::string> generated_paths_;
  std::map<std::string, InitialFile> initial_files_;
  /// Those of `was_continuable` that this process has opened for writing.
  std::set<std::string> reopened_paths_;
  /// Those of them that a step has shortened to less than half.
  std::set<std::string> rewound_paths_;
  std::set<FileEventKind> reported_conditions_;
};

}  // namespace floe
