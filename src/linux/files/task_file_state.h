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
  uint64_t inode = 0;
};

/// What the thread that observes a task shares with the event loop.
struct TaskFileState {
  std::shared_ptr<WrittenFiles> written_files;
  pid_t process_id = 0;
  std::atomic<FileVersion> version = 0;
  /// Whether the process has called floe_run_task.
  std::atomic<bool> has_started = false;
  /// As in TaskProcess::mark_stopped.
  std::atomic<bool> is_stopped = false;
  std::atomic<uint64_t> write_count = 0;
  std::atomic<bool> has_events = false;
  /// The task has changed a file other than through a redirection of a plain pipeline. A second process may then leave
  /// other files than a single one.
  std::atomic<bool> has_own_files = false;
  /// The start has printed to a filter, whose file would get that text again from a second process.
  std::atomic<bool> has_filtered_start_text = false;

  std::mutex mutex;  ///< Guards the members below.
  std::vector<FileEvent> events;
  /// Empty for an MPI rank, whose task has one step for each save.
  std::function<uint64_t()> step_reader;
  /// The files that a step has truncated or created as a Fortran unit, and that no FileEvent has reported as
  /// continuable yet.
  std::set<std::string> step_truncated_paths;
  /// The files that the step `creation_step_index` has created or truncated, which hold no record of an earlier step.
  std::set<std::string> created_paths;
  uint64_t creation_step_index = 0;
  /// The files that a thread has mapped and may write, with that thread.
  std::map<uint64_t, pid_t> mapper_by_inode;
  /// The paths of recently changed files, by inode number. /proc omits the mount point after a lazy unmount.
  std::map<uint64_t, std::string> path_by_inode;
  /// The threads that have opened a path such as /dev/stdout for writing.
  std::set<pid_t> output_opener_ids;
  /// The files that the start of a resumed task has deleted and not created again. Earlier steps may have written them.
  std::set<std::string> deleted_paths;

  void add_event(FileEventKind kind, std::string path = {});
  std::optional<uint64_t> read_step_index();
  void add_created_file(const std::string& path);
  void add_deleted_file(const std::string& path);
  void forget_deleted_file(const std::string& path);
  /// Ends the start, and reports `deleted_paths` as damaged.
  void mark_started();
};

/// Whether a cut is responsible for the file at the canonical `path`. It is not for kernel objects, Python's bytecode
/// and the files in a directory `.cache` that does not hold the job's `working_directory`.
bool is_job_file(std::string_view path, std::string_view working_directory);

/// Whether an earlier process of the job has reported `key` in a FileEventKind::kContinuable event.
bool has_file_key(const FileObservation& observation, const std::string& key);
/// Whether the job's steps have run only under a release that reported no keys, and so may have written any file.
bool lacks_file_keys(const FileObservation& observation);

/// Whether the descriptor `link`, as /proc/ID/fd/NUMBER, of the file at `path` seems to belong to a compressor, to
/// libgfortran or to a library that rewrites its file. libfloe flushes none of those after a step.
bool may_buffer_records(const std::filesystem::path& path, const std::filesystem::path& link);

/// Whether a line of /proc/ID/maps in `process_directory` contains `text`.
bool has_mapping(const std::filesystem::path& process_directory, std::string_view text);

}  // namespace floe
