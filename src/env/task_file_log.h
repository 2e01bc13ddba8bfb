// What a machine observes of the files of its tasks, and how it undoes their changes.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace floe {

/// Orders the changes to a job's files in time, across restores. A cut stores the first version that it does not hold.
using FileVersion = uint64_t;

/// The version of a cut whose stop point has `epoch`, and of a rollback before the next stop point.
constexpr FileVersion make_file_version(uint64_t generation, uint32_t epoch) {
  return generation << 33 | uint64_t{epoch} << 1;
}
/// The version of the writes that tasks make after that cut or rollback.
constexpr FileVersion make_write_version(uint64_t generation, uint32_t epoch) {
  return make_file_version(generation, epoch) + 1;
}
constexpr bool is_write_version(FileVersion version) { return version % 2 == 1; }

inline bool has_compressed_suffix(std::string_view path) {
  return std::ranges::any_of(std::array{".gz", ".bz2", ".xz", ".zst", ".zip"},
                             [&](const char* suffix) { return path.ends_with(suffix); });
}

/// Whether `bytes` begin a file of gzip, bzip2, xz or zstd. Each format lets another member follow the last.
inline bool has_compressed_signature(std::string_view bytes) {
  return std::ranges::any_of(std::array{"\x1f\x8b", "BZh", "\xfd\x37zX", "\x28\xb5\x2f\xfd"},
                             [&](const char* signature) { return bytes.starts_with(signature); });
}

/// A *file key* is the path of a file and one of these suffixes. See StepOutputTracker. Beyond about kMaxFileKeyCount
/// keys, a job stores only the suffix, which stands for every file that has changed since the job was submitted.
inline constexpr const char* kExtendedFileSuffix = "/";
inline constexpr const char* kWrittenFileSuffix = "//";
inline constexpr const char* kReplacedFileSuffix = "///";
inline constexpr const char* kRewrittenFileSuffix = "////";
inline constexpr size_t kMaxFileKeyCount = 2048;
/// One of these and the path are the key of a file that a start has opened. See StreamContinuation.
inline constexpr const char* kStreamKeyPrefix = "stream:";
inline constexpr const char* kIrregularKeyPrefix = "irregular:";
inline constexpr const char* kMultistepKeyPrefix = "multistep:";
/// The job's steps have run under a release that reports kRewrittenFileSuffix.
inline constexpr const char* kRewriteTrackingKey = "rewrites";
/// A task has had a NetCDF dataset without a descriptor.
inline constexpr const char* kHiddenDatasetKey = "hidden dataset";

enum class FileEventKind : uint8_t {
  /// The task may buffer data for a file. It has no path, and is reported once for each process.
  kOpened,
  /// The task truncated the file before its first step, and has appended to it since. Or the path is a file key.
  kContinuable,
  /// The file has lost records.
  kDamaged,
  /// The task may change files without an undo log. It has no path.
  kUnlogged,
  /// The task has added an entry to the index of the undo logs. The path is "VERSION DIRECTORY".
  kLogged,
  /// The task has loaded code. The path is "SHA256 PATH".
  kCodeLoaded,
  /// A write below this path was refused, since it is one of the job's `mounts` but is not mounted here.
  kMountMissing,
  /// A call waits, because the bytes that it would destroy cannot be kept. The path is the cause.
  kCallRefused
};

struct FileEvent {
  FileEventKind kind = FileEventKind::kOpened;
  std::string path;
};

/// The files that the processes of a task have open for writing.
struct OpenFiles {
  /// Those for which a library may hold records.
  std::vector<std::string> paths;
  /// The others.
  std::vector<std::string> flushed_paths;
  /// Those that are mapped for writing, which are in neither list.
  std::vector<std::string> mapped_paths;
  /// A new process of the task may change its files, so a checkpoint keeps this one.
  bool is_restart_destructive = false;
  /// A library is likely to hold records of finished steps for one of `paths`.
  bool may_have_buffers = false;
};

/// A mount of one of a job's hosts.
struct JobMount {
  std::string path;
  /// Of its root, which has the same on its file server.
  uint64_t inode = 0;
  bool is_remote = false;
};

/// How the files of one task's process are observed.
struct FileObservation {
  FileVersion version = 0;
  /// An earlier process of the task has called floe_run_task.
  bool is_resumed = false;
  /// The `hash_bytes` of the path of each of the job's kContinuable events, in ascending order.
  std::vector<uint64_t> continued_files;
  std::vector<JobMount> mounts;
  /// The process is not observed if that would keep setuid programs from gaining privileges.
  bool allows_setuid = false;
  /// If not 0, it replaces the job's id in the UndoLogLocation.
  uint64_t undo_log_id = 0;
  /// 0 if a release without file keys has started the job.
  int64_t submission_unix_seconds = 0;
  /// The process runs an MPI rank that calls floe_should_save.
  bool has_rank_steps = false;
};

/// Determines the directory of a job's undo logs.
struct UndoLogLocation {
  uint64_t job_id = 0;
  std::string working_directory;
  /// The job's $HOME, or empty.
  std::string home_directory;
  /// The parents of the log directories that the job is known to have used, whatever is configured now.
  std::vector<std::string> used_directories;
  /// That of the job. Its rollback cancels the changes to the job's files that are under way.
  std::string group;
};

/// `environment` has NAME=VALUE entries.
inline UndoLogLocation make_undo_log_location(uint64_t job_id, std::string working_directory,
                                              const std::vector<std::string>& environment) {
  constexpr std::string_view kPrefix = "HOME=";
  const auto home =
      std::ranges::find_if(environment, [&](const std::string& entry) { return entry.starts_with(kPrefix); });
  return {job_id, std::move(working_directory), home == environment.end() ? "" : home->substr(kPrefix.size())};
}

/// Undoes the changes from `target_version` on.
struct FileRollback {
  UndoLogLocation location;
  FileVersion target_version = 0;
  /// The version under which the rollback logs its own changes.
  FileVersion own_version = 0;
  /// No file is changed, and each that the logs name counts as not restored.
  bool is_listing_only = false;
  /// A retained cut needs the present contents, so the rollback fails if it cannot log them.
  bool must_log_changes = false;
  /// Another machine has already restored the files that all machines share.
  bool omits_shared_files = false;
  /// If not 0, the logs are those of a backup's source, and its first after the cut has this version. No retained cut
  /// has kept them, so the working directory is named unless they reach back that far.
  FileVersion source_write_version = 0;
  /// That cluster's `undo_directory`, which may be empty.
  std::string source_undo_directory;
  /// If not 0, the index of the logs has had an entry of this version.
  FileVersion first_log_version = 0;
  /// The remaining logs are applied, and the working directory is named, if some are absent or damaged.
  bool accepts_missing_logs = false;
  /// The rollback precedes a launch, and is no part of a restore. So it proceeds only under the node's lease.
  bool needs_lease = false;
  /// Only `missing_log_reason` is determined.
  bool is_check_only = false;
  /// With `omits_shared_files`, those of the other machine's result.
  std::vector<std::string> shared_paths;
  /// The path and the recorded size of each `--append-file` whose size precedes the cut.
  std::vector<std::pair<std::string, uint64_t>> append_files;
  /// The id and the version of each other job that the same cut restores.
  std::vector<std::pair<uint64_t, FileVersion>> other_jobs;
};

struct FileRollbackResult {
  /// The paths that may differ from the cut, or whose replaced bytes may be another program's and are in PATH.floe-N.
  std::vector<std::string> named_paths;
  /// Those of them with which the job must not run on unattended.
  std::vector<std::string> inexact_paths;
  /// They have the bytes that the rollback has replaced.
  std::vector<std::string> kept_directories;
  /// What other machines may have cached, and must not restore as their local files. A directory ends in a slash.
  std::vector<std::string> shared_paths;
  /// Those of FileRollback::append_files to which another program has appended.
  std::vector<std::string> shared_append_files;
  /// If not empty, it names logs that are absent or cannot be trusted, and no file has been changed.
  std::string missing_log_reason;
};

struct UndoLogExpiry {
  UndoLogLocation location;
  FileVersion first_version = 0;
  /// The job has ended, and no retained cut can revive it, so no rollback needs the index.
  bool is_final = false;
};

}  // namespace floe
