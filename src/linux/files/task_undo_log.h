#pragma once

#include <optional>
#include <set>
#include <span>

#include "env/task_launcher.h"
#include "linux/files/task_file_state.h"
#include "linux/files/undo_log_writer.h"

namespace floe {

/// The undo logs of one task's process, one for each FileVersion. For one thread. Its calls block.
class TaskUndoLog {
 public:
  /// `command` and `state` outlive this object. `configured_directory` is as in `list_undo_directories`.
  TaskUndoLog(const TaskCommand& command, std::filesystem::path configured_directory, TaskFileState& state);

  /// Call it before a system call makes `changes`. Fails if a rollback could neither undo them nor learn that it
  /// cannot. The call must then not run.
  Result<> record_changes(std::span<const FileChange> changes);
  /// The same for a `change` to an `--append-file`. Only a rollback of an MPI job needs it.
  Result<> record_append_file_change(const FileChange& change);
  /// Durably records that the task may change files without a log in the present version. A rollback across that
  /// version names the working directory and pauses the job. Only the first call in a version blocks. Fails as
  /// `record_changes`.
  Result<> mark_version_inexact();
  /// The `log_directories` of `preserve_job_bytes`.
  std::vector<std::filesystem::path> list_directories() const;
  /// As UndoLogWriter::start_writeback.
  void start_writeback();

 private:
  void update_version();
  /// Call it once the index beside `log_directory` has an entry of the present version.
  void report_directory(const std::filesystem::path& log_directory);

  const TaskCommand& command_;
  const std::filesystem::path configured_directory_;
  TaskFileState& state_;
  /// For the present version. `writer_` moves to the next directory when it fails.
  std::vector<std::filesystem::path> directories_;
  size_t directory_index_ = 0;
  std::optional<UndoLogWriter> writer_;
  bool is_version_inexact_ = false;
  std::set<std::filesystem::path> reported_directories_;
};

}  // namespace floe
