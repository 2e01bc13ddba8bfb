#pragma once

#include <map>
#include <set>

#include "base/file_descriptor.h"
#include "linux/files/call_filter.h"
#include "linux/files/preserved_bytes.h"
#include "linux/files/step_output_tracker.h"
#include "linux/files/stream_continuation.h"
#include "linux/files/task_file_state.h"

namespace floe {

/// Keeps the records that the earlier processes of a task have written. The *start* is what a process does before its
/// first step. For one thread.
///
/// Invariant: a resumed process truncates, replaces, deletes or rewrites from offset 0 a file of an earlier process
/// only after `preserve_bytes` has succeeded. What the job's record knows of the file decides only whether it is named.
class RestartTracker {
 public:
  /// What happens in place of, or before, the kernel's run of a write or a truncation.
  struct Outcome {
    bool is_skipped = false;
    /// The file must first be truncated, as the start had asked.
    std::optional<uint64_t> truncated_size;
  };

  /// The first two outlive this object. `list_log_directories` is for `preserve_job_bytes`.
  RestartTracker(const FileObservation& observation, TaskFileState& state,
                 std::function<std::vector<std::filesystem::path>()> list_log_directories)
      : observation_(observation), state_(state), list_log_directories_(std::move(list_log_directories)) {}

  // Call each before the kernel runs the call. After a failure the call must not run, but may be handled again.
  /// For an open for writing. Returns a descriptor if it replaces that call.
  Result<FileDescriptor> handle_open(const FileCall& call, const ObservedFile& file);
  void handle_read_only_open(const FileCall& call);
  /// It may move the position of the caller's descriptor. Unless the call is skipped, `note_write` follows.
  Result<Outcome> handle_write(const FileCall& call, const ObservedFile& file);
  void note_write(const FileCall& call, const ObservedFile& file, uint64_t offset);
  Result<Outcome> handle_resize(const FileCall& call, const ObservedFile& file);
  Result<> handle_removal(const ObservedFile& file);
  Result<> handle_rename(const FileCall& call, const ObservedFile& source, const ObservedFile& target);

  /// As in StreamContinuation.
  uint64_t position_stream(const ObservedFile& file, bool is_plain_descriptor) {
    return streams_.position_stream(file, is_plain_descriptor);
  }

 private:
  /// A file that the task opened for writing before its first step.
  struct InitialFile {
    bool is_truncated = false;
    bool is_reported = false;
    /// The records of an earlier process are no longer at this path.
    bool has_lost_records = false;
  };

  /// Whether a filter of the task's output opens, for the first time, a file that an earlier one has kept open.
  bool is_late_filter_open(const FileCall& call, const ObservedFile& file) const;
  Result<FileDescriptor> handle_initial_open(const FileCall& call, const ObservedFile& file);
  Result<> handle_step_open(const FileCall& call, const ObservedFile& file);
  /// Call it before a step empties or replaces the file.
  Result<> handle_step_erasure(const ObservedFile& file, bool may_link);
  /// For a write through the descriptor's position to a file that is not continued.
  Result<> handle_overwrite(const FileCall& call, const ObservedFile& file);
  Result<Outcome> apply_verdict(StreamContinuation::Verdict verdict, const ObservedFile& file);

  /// Whether the file is not empty, and has records of an earlier process.
  bool has_earlier_records(const ObservedFile& file) const;
  /// Whether the steps of an earlier process have appended to the file at `path`, after that process had truncated it.
  bool was_continuable(const std::string& path) const { return has_file_key(observation_, path); }
  /// Whether the start has opened the file, and an earlier release may have omitted the key of its only write.
  bool may_lack_key(const std::string& path) const;
  bool has_records_of_several_steps(const std::string& path) const;
  /// Whether the file may have bytes of an earlier process that this one has not preserved.
  bool has_unpreserved_bytes(const ObservedFile& file) const;
  /// Names the file, and keeps it as PATH.floe-N.
  Result<> keep_earlier_records(const ObservedFile& file, bool may_link = false);
  /// Keeps the bytes in the job's directory, if `has_unpreserved_bytes`.
  Result<> keep_earlier_bytes(const ObservedFile& file, const Preservation& preservation = {});
  void note_step_file(const std::string& path);

  const FileObservation& observation_;
  TaskFileState& state_;
  const std::function<std::vector<std::filesystem::path>()> list_log_directories_;
  StepOutputTracker step_outputs_{observation_, state_};
  StreamContinuation streams_{observation_, state_};
  std::map<std::string, InitialFile> initial_files_;
  /// The paths whose file has no byte of an earlier process that is not preserved. Only for a resumed process.
  std::set<std::string> preserved_paths_;
  /// By path: the bytes from offset 0 on that this process has overwritten in sequence.
  std::map<std::string, uint64_t> overwritten_sizes_;
  /// The paths of which a truncation has preserved only the end.
  std::set<std::string> shortened_paths_;
  /// The files with earlier records that a step has deleted.
  std::set<std::string> step_deleted_paths_;
};

}  // namespace floe
