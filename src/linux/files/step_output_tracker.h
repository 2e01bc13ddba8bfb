#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/file_descriptor.h"
#include "linux/files/call_filter.h"
#include "linux/files/task_file_state.h"

namespace floe {

/// Reports the files that the steps of one process write, and answers the same for the job's earlier processes.
///
/// Every such file has records that a new process must not erase, unless it is a *snapshot*: no step has extended it,
/// and a process has replaced contents that it had written in one step. For one thread.
class StepOutputTracker {
 public:
  /// Both outlive this object.
  StepOutputTracker(const FileObservation& observation, TaskFileState& state)
      : observation_(observation), state_(state) {}

  // Call each before the kernel runs a call that follows the process's start.
  void note_open(const ObservedFile& file);
  void note_write(const FileCall& call, const ObservedFile& file, uint64_t offset);
  /// The call empties the file, or cuts it after what the process has just overwritten from offset 0 on.
  void note_truncation(const FileCall& call, const ObservedFile& file);
  void note_rename(const FileCall& call, const ObservedFile& source, const ObservedFile& target);

  /// The process has read the earlier contents, so it may replace them without a loss.
  void adopt_contents(const std::string& path) { get_output(path).is_adopted = true; }
  /// Reports kRewriteTrackingKey, once.
  void report_tracking();
  /// Makes later processes keep the file, even if it looks like a snapshot.
  void report_extension(const std::string& path);

  /// Whether an earlier process has reported the file with `report_extension`.
  bool was_extended(const std::string& path) const { return has_key(path + kExtendedFileSuffix); }
  /// Whether the steps of an earlier process may have written the file, and it is no snapshot.
  bool had_records(const std::string& path) const;
  /// The same, also for a snapshot.
  bool was_written(const std::string& path) const;
  /// Whether no step of an earlier process has overwritten a part of the file.
  bool was_only_appended(const std::string& path) const;
  /// Whether this process has written to the file in a step, or has truncated or adopted it.
  bool has_changed(const std::string& path) const { return find_output(path) != nullptr; }
  /// Whether it has emptied the file, or found it empty.
  bool has_created(const std::string& path) const;
  /// Whether it has done so, or has adopted the file.
  bool owns_contents(const std::string& path) const;
  /// The number of bytes from offset 0 on that it has written in sequence since it last opened the file.
  uint64_t get_overwritten_size(const std::string& path) const;

 private:
  struct Output {
    /// The last step that has written the present contents, and the number of such steps.
    uint64_t last_step = 0;
    uint64_t step_count = 0;
    uint64_t open_count = 0;
    uint64_t overwritten_size = 0;
    bool is_created = false;
    bool is_adopted = false;
    bool is_reported_as_written = false;
    bool is_reported_as_extended = false;
    bool is_reported_as_replaced = false;
    bool is_reported_as_rewritten = false;
  };

  const Output* find_output(const std::string& path) const;
  /// Invalidates earlier results.
  Output& get_output(const std::string& path);
  /// Returns a number that changes with each step of the caller, or nothing before the first step of an MPI rank.
  /// Where the steps are unknown, each open of the file counts as one.
  std::optional<uint64_t> read_step(const FileCall& call, const std::string& path);
  /// The process replaces the contents in `step`.
  void replace_contents(const std::string& path, Output& output, uint64_t step);
  void add_step(const std::string& path, Output& output, uint64_t step);
  void report_key(const std::string& path, const char* suffix, bool& is_reported);
  bool has_key(const std::string& key) const { return has_file_key(observation_, key); }
  /// Whether the job has the key of `path` and `suffix`, or may have omitted it for lack of room.
  bool may_have_key(const std::string& path, const char* suffix) const;

  const FileObservation& observation_;
  TaskFileState& state_;
  /// By the hash of the path.
  absl::flat_hash_map<uint64_t, Output> outputs_;
  size_t reported_key_count_ = 0;
  bool has_reported_tracking_ = false;
  /// The ipc::RankControl of an MPI rank.
  FileDescriptor rank_control_;
};

}  // namespace floe
