#include "linux/files/task_undo_log.h"

#include <spdlog/spdlog.h>

#include "linux/files/file_rollback.h"
#include "linux/files/undo_log_index.h"
#include "wire/task_protocol.h"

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
    directories_ = list_directories();
    directory_index_ = 0;
    writer_.emplace(directories_.front(), version, UndoLogWriter::Limits());
    is_version_inexact_ = false;
    if (has_restore_marker(directories_)) {
      state_.add_event(FileEventKind::kDamaged, command_.working_directory + "/");
    }
  }
}

void TaskUndoLog::report_directory(const std::filesystem::path& log_directory) {
  if (reported_directories_.insert(log_directory).second) {
    std::error_code error;
    const std::filesystem::path parent = std::filesystem::canonical(log_directory.parent_path(), error);
    state_.add_event(FileEventKind::kLogged, fmt::format("{} {}", writer_->get_version(), parent.native()));
  }
}

Result<> TaskUndoLog::record_changes(std::span<const FileChange> changes) {
  update_version();
  Result<bool> result = writer_->record_changes(changes);
  while (!result && directory_index_ + 1 < directories_.size()) {
    spdlog::warn("the undo log continues in {}: {}", directories_[++directory_index_].native(), result.error().message);
    const FileVersion version = writer_->get_version();
    writer_.emplace(directories_[directory_index_], version, UndoLogWriter::Limits());
    result = writer_->record_changes(changes);
  }
  if (result) {
    report_directory(writer_->get_directory());
    return Ok{};
  }
  if (is_version_inexact_ || std::ranges::all_of(changes, [](const FileChange& change) { return change.flags == 0; })) {
    return Ok{};
  }
  spdlog::warn("a restore will not roll back {}: {}", changes.front().path, result.error().message);
  return mark_version_inexact();
}

Result<> TaskUndoLog::record_append_file_change(const FileChange& change) {
  if (command_.program != kRankAgentProgram || change.growth == 0) {
    return Ok{};
  }
  const FileChange append{.path = change.path,
                          .growth = change.growth,
                          .previous_size = change.previous_size,
                          .flags = kHasChangedContents | kIsAppendOnly,
                          .is_digested = false};
  return record_changes({&append, 1});
}

Result<> TaskUndoLog::mark_version_inexact() {
  update_version();
  std::optional<Error> first_error;
  for (size_t index = 0; !is_version_inexact_ && index < directories_.size(); ++index) {
    if (const Result<> result = add_inexact_entry(directories_[index], writer_->get_version())) {
      is_version_inexact_ = true;
      report_directory(directories_[index]);
      state_.add_event(FileEventKind::kUnlogged);
    } else {
      first_error = first_error.value_or(result.error());
    }
  }
  if (first_error && !is_version_inexact_) {
    return make_error(first_error->code, "no undo log can be written (see `undo_directory`): {}", first_error->message);
  }
  return Ok{};
}

void TaskUndoLog::start_writeback() {
  if (writer_) {
    writer_->start_writeback();
  }
}

}  // namespace floe
