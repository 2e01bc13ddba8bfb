#pragma once

#include <filesystem>
#include <memory>

#include "env/task_launcher.h"
#include "linux/files/file_call_handler.h"
#include "linux/mapping/mapping_lease.h"

namespace floe {

/// Observes the files of one task's processes, whichever libraries they use.
///
/// A thread of its own receives each call of the task's CallFilter, has a FileCallHandler log it, and lets it continue
/// only while the node has its lease. So a task of a node that has been dropped changes no file, even if it wakes
/// before the node. The thread ends with the task's last process, and a hung file server blocks no other task.
class FileObserver {
 public:
  /// Call it before the process is started.
  static Result<std::unique_ptr<FileObserver>> create(const TaskCommand& command,
                                                      std::shared_ptr<WrittenFiles> written_files);

  ~FileObserver() { set_step_reader(nullptr); }

  /// Returns what the new process must run before it executes the program.
  std::function<void()> get_child_setup() const;
  /// Call it once that process has been started. `undo_directory` is as in `list_undo_directories`.
  void start_observing(pid_t process_id, const MappingLease& lease, std::filesystem::path undo_directory);

  // As in TaskProcess.
  void set_file_version(FileVersion version) { state_->version = version; }
  void mark_started() { state_->mark_started(); }
  void mark_stopped() { state_->is_stopped = true; }
  void set_step_reader(std::function<uint64_t()> read_step_index);
  uint64_t get_write_count() const { return state_->write_count; }
  std::vector<FileEvent> take_events();
  OpenFiles list_open_files(const std::vector<std::string>& flushed_paths) const;

 private:
  explicit FileObserver(TaskCommand command)
      : command_(std::move(command)), working_directory_(command_.working_directory) {}

  /// Until the thread takes it.
  TaskCommand command_;
  const std::string working_directory_;
  const std::shared_ptr<TaskFileState> state_ = std::make_shared<TaskFileState>();
  /// The process sends its listener from the first to the second.
  FileDescriptor child_socket_;
  FileDescriptor node_socket_;
};

}  // namespace floe
