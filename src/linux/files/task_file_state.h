#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "env/task_file_log.h"
#include "linux/files/written_files.h"

namespace floe {

/// Bounds each set of paths that only improves a report.
inline constexpr size_t kMaxRememberedPathCount = 1024;

/// A file as it is before a call.
struct ObservedFile {
  /// Canonical.
  std::string path;
  /// 0 if the file is absent.
  mode_t mode = 0;
  uint64_t size = 0;
  uint64_t identity = 0;
  uint32_t link_count = 0;
};

/// What the thread that observes a task shares with the event loop.
struct TaskFileState {
  std::shared_ptr<WrittenFiles> written_files;
  std::atomic<FileVersion> version = 0;
  /// Whether the process has called floe_run_task.
  std::atomic<bool> has_started = false;
  std::atomic<uint64_t> write_count = 0;
  /// As in OpenFiles.
  std::atomic<uint64_t> start_change_count = 0;
  std::atomic<bool> has_events = false;
  /// A new process is likely to change files that are not open: the start has renamed or deleted one, or appended text.
  std::atomic<bool> has_destructive_start = false;

  std::mutex mutex;  ///< Guards the members below.
  std::vector<FileEvent> events;
  /// Empty for an MPI rank, whose task has one step for each save.
  std::function<uint64_t()> step_reader;
  /// The files that the task truncated at its start, and that a new process could not continue.
  std::set<std::string> recreated_paths;
  /// Those that it opened at its start, or in a step in a way that keeps their contents.
  std::set<std::string> continuable_paths;
  /// Those that it created at its start, which does not show what it does with an existing file.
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
  /// The files that the start of a resumed task has deleted and not created again. Earlier steps may have written them.
  std::set<std::string> deleted_paths;

  void add_event(FileEventKind kind, std::string path = {});
  std::optional<uint64_t> read_step_index();
  void add_deleted_file(const std::string& path);
  void forget_deleted_file(const std::string& path);
  /// Ends the start, and reports `deleted_paths` as damaged.
  void mark_started();
};

/// Whether a cut is responsible for the file at the canonical `path`. It is not for kernel objects and caches.
bool is_job_file(std::string_view path);

/// Whether the descriptor `link`, as /proc/ID/fd/NUMBER, of the file at `path` seems to belong to a compressor, to
/// libgfortran or to a library that rewrites its file. libfloe flushes none of those after a step.
bool may_buffer_records(const std::filesystem::path& path, const std::filesystem::path& link);

/// Whether a line of /proc/ID/maps in `process_directory` contains `text`.
bool has_mapping(const std::filesystem::path& process_directory, std::string_view text);

}  // namespace floe
