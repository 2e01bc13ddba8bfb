#pragma once

#include <map>
#include <set>

#include "base/file_descriptor.h"
#include "linux/files/call_filter.h"
#include "linux/files/step_output_tracker.h"
#include "linux/files/task_file_state.h"

namespace floe {

/// Follows what one process does to its files, in order to predict what the task's next process would do, and to keep
/// the records of the previous one. The *start* is what a process does before its first step. For one thread.
class RestartTracker {
 public:
  /// Both outlive this object.
  RestartTracker(const FileObservation& observation, TaskFileState& state) : observation_(observation), state_(state) {}

  // Call each before the kernel runs the call.
  /// For an open for writing. Returns a descriptor if it replaces that call.
  FileDescriptor handle_open(const FileCall& call, const ObservedFile& file);
  void handle_read_only_open(const FileCall& call);
  void handle_write(const FileCall& call, const ObservedFile& file, uint64_t offset);
  void handle_resize(const FileCall& call, const ObservedFile& file);
  void handle_removal(const ObservedFile& file);
  void handle_rename(const FileCall& call, const ObservedFile& source, const ObservedFile& target);
  /// Whether the write `call` of the start repeats lines that the file has, such as its header.
  bool match_repeated_lines(const FileCall& call, const ObservedFile& file);
  /// Whether the file exists only because the start has run in a trial.
  bool is_left_by_trial(const ObservedFile& file) const;

 private:
  /// A file that the task opened for writing before its first step.
  struct InitialFile {
    bool is_truncated = false;
    /// The bytes that earlier processes of the task had written, if the open has kept them despite O_TRUNC.
    uint64_t continued_size = 0;
    /// How many of those the start has written again. It is `continued_size` once a write has differed.
    uint64_t repeated_size = 0;
    bool is_reported = false;
    /// The start has already written to it in a trial.
    bool has_trial_text = false;
    /// The records of an earlier process are no longer at this path.
    bool has_lost_records = false;
    /// The task has deleted an earlier file at this path.
    bool is_replaced = false;
    /// It is a sequential Fortran unit at its first record, or the start has overwritten its first byte.
    bool is_rewound = false;
  };

  /// Handles an open before the first step. Returns a descriptor if it replaces that call.
  FileDescriptor handle_initial_open(const FileCall& call, const ObservedFile& file);
  /// Whether the file is not empty, and has records of an earlier process.
  bool has_earlier_records(const ObservedFile& file) const;
  /// Whether the steps of an earlier process have appended to the file at `path`, after that process had truncated it.
  bool was_continuable(const std::string& path) const;
  bool has_records_of_several_steps(const std::string& path) const;
  /// Names the file, whose records the call would erase, and copies it to PATH.floe-N.
  void keep_earlier_records(const ObservedFile& file);
  void handle_step_open(const FileCall& call, const ObservedFile& file);
  /// Call it before a step empties or replaces the file.
  void handle_step_erasure(const ObservedFile& file);
  void note_step_file(const std::string& path);
  void set_continuable(const std::string& path, bool is_continuable);
  /// Call it before the file is renamed or deleted.
  void note_removal(const ObservedFile& file);
  void mark_recreated(const std::string& path);
  /// Follows a change of the bytes from `offset` on to a file that may be in `initial_files_`.
  void update_initial_file(const ObservedFile& file, uint64_t offset, bool is_truncation);

  const FileObservation& observation_;
  TaskFileState& state_;
  StepOutputTracker step_outputs_{observation_, state_};
  std::map<std::string, InitialFile> initial_files_;
  /// The last files that steps have created or truncated.
  std::set<std::string> step_created_paths_;
  /// The files with earlier records that a step has deleted.
  std::set<std::string> step_deleted_paths_;
};

}  // namespace floe
