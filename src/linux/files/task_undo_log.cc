#include "linux/files/task_undo_log.h"

#include <spdlog/spdlog.h>

#include "linux/files/file_rollback.h"

namespace floe {

TaskUndoLog::TaskUndoLog(const TaskCommand& command, std::filesystem::path configured_directory, TaskFileState& state)
    : command_(command), configured_directory_(std::move(configured_directory)), state_(state) {}

std::vector<std::filesystem::path> TaskUndoLog::list_directories() const {
  const uint64_t log_id = command_.files.undo_log_id != 0 ? command_.files.undo_log_id : command_.job_id;
  return list_undo_directories(configured_directory_,
                               make_undo_log_location(log_id, command_.working_directory, command_.environment));
}

void TaskUndoLog::update_version() {
  if (const FileVersion version = state_.version; !writer_ || writer_->get_version() != version) {
    const std::vector<std::filesystem::path> directories = list_directories();
    writer_.emplace(directories.front(), version, UndoLogWriter::Limits());
    is_version_inexact_ = false;
    if (has_restore_marker(directories)) {
      state_.add_event(FileEventKind::kDamaged, command_.working_directory + "/");
    }
  }
  if (!std::exchange(has_reported_log_, true)) {
    state_.add_event(FileEventKind::kLogged);
  }
}

Result<> TaskUndoLog::record_changes(std::span<const FileChange> changes) {
  update_version();
  const Result<bool> result = writer_->record_changes(changes);
  if (result || is_version_inexact_ ||
      std::ranges::all_of(changes, [](const FileChange& change) { return change.flags == 0; })) {
    return Ok{};
  }
  spdlog::warn("a restore will not roll back {}: {}", changes.front().path, result.error().message);
  return mark_version_inexact();
}

Result<> TaskUndoLog::mark_version_inexact() {
  update_version();
  if (!std::exchange(is_version_inexact_, true)) {
    std::ignore = writer_->record_change(
        {.path = command_.working_directory + "/", .flags = kHasChangedContents | kHasUnloggedFiles});
    state_.add_event(FileEventKind::kUnlogged);
  }
  return Ok{};
}

void TaskUndoLog::start_writeback() {
  if (writer_) {
    writer_->start_writeback();
  }
}

}  // namespace floe
