#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>
#include <set>

#include "env/task_launcher.h"
#include "linux/files/call_filter.h"
#include "linux/files/restart_tracker.h"
#include "linux/files/task_undo_log.h"

namespace floe {

/// The result of a call that the kernel must not run. By default the kernel runs it.
struct CallResult {
  FileDescriptor descriptor;
  int error_number = 0;
  /// The result of a call that succeeds without effect, such as a write whose bytes the file already has.
  std::optional<uint64_t> value;
};

/// Logs how to undo each call of one task's processes, and reports the code that they load. For one thread. Its calls
/// block on the task's file systems.
class FileCallHandler {
 public:
  /// `state` outlives this object. `configured_directory` is as in `list_undo_directories`.
  FileCallHandler(TaskCommand command, std::filesystem::path configured_directory, TaskFileState& state);

  /// Fails if the call would destroy bytes that cannot be kept. It must then not run, but may be handled again.
  Result<CallResult> handle_call(const FileCall& call);
  /// As UndoLogWriter::start_writeback.
  void start_log_writeback();

 private:
  /// Whether a file's size may come from the attribute cache of a file server's client.
  enum class Freshness : uint8_t { kCached, kRevalidated };

  /// Each returns nothing if the path is invalid, or is no file of a job. `is_process_link` is as in ResolvedPath.
  std::optional<ObservedFile> find_file(const PathArgument& path, bool follows_link, bool* is_process_link = nullptr);
  std::optional<ObservedFile> find_open_file(const std::string& link, Freshness freshness);
  /// Whether the node finds the file with `status` at `path`. It may not if the caller has its own mounts or root.
  bool check_file_reachable(const std::string& path, const struct statx& status);

  Result<CallResult> dispatch_call(const FileCall& call);
  Result<CallResult> handle_open(const FileCall& call);
  void report_code_file(const std::string& directory, const std::string& name);
  Result<CallResult> handle_write(const FileCall& call, ObservedFile file);
  Result<CallResult> handle_resize(const FileCall& call, ObservedFile file);
  Result<> handle_removal(const ObservedFile& file);
  Result<> handle_rename(const FileCall& call);
  void handle_creation(const FileCall& call);
  void handle_asynchronous_setup(const FileCall& call);
  /// Applies the `truncated_size` of `outcome`, and updates `file`.
  void apply_truncation(const RestartTracker::Outcome& outcome, ObservedFile& file);
  /// A store to a mapping makes no call, so each FileVersion needs the mapped bytes before the program runs in it.
  void log_mapped_files();
  // Each updates what TaskFileState says of a second process. `note_output` is for a write to no file of the job.
  void note_open_for_writing();
  void note_output(const FileCall& call);
  /// Whether the job has named the file with `--append-file`, which has its own rollback.
  bool is_declared_file(const std::string& path);
  void log_open(int flags, const ObservedFile& file);
  /// Sets the path, the previous size and the identity of `change` from `file`.
  void log_change(const ObservedFile& file, FileChange change);
  void log_changes(std::vector<FileChange> changes);
  void report_unlogged_files();
  /// Reports an event that has no path, once.
  void report_condition(FileEventKind kind);

  const TaskCommand command_;
  TaskFileState& state_;
  TaskUndoLog undo_log_;
  RestartTracker restart_tracker_;
  /// The thread whose call is being handled.
  pid_t caller_id_ = 0;
  /// The first failure of the undo log during that call.
  Result<> log_result_ = Ok{};
  /// The version under which the mapped files are logged.
  FileVersion mapping_version_;
  /// A process of the task has set up io_uring or AIO, whose writes are not observed.
  bool has_asynchronous_writes_ = false;
  std::optional<std::set<std::string>> declared_paths_;
  const std::vector<std::string> bare_mount_points_;
  /// The code files that have been reported, and those that the task has written itself.
  std::set<std::string> known_code_paths_;
  std::set<std::string> generated_paths_;
  std::set<FileEventKind> reported_conditions_;
};

}  // namespace floe
