#pragma once

#include <map>
#include <optional>

#include "base/file_descriptor.h"
#include "linux/files/call_filter.h"
#include "linux/files/task_file_state.h"

namespace floe {

/// Continues the *streams* of a task: the files that its start opens, and to which its steps only append.
///
/// The start of a resumed process would truncate such a file or leave its position at the beginning. Instead the file
/// keeps its bytes, the start's writes must repeat the first of them, and the position then moves to the end. So
/// the file equals that of a single process. For one thread.
class StreamContinuation {
 public:
  enum class Verdict : uint8_t {
    /// The call is none of this class's concern.
    kNotContinued,
    /// The kernel may run the call, which destroys no byte.
    kHarmless,
    /// The call must succeed without effect.
    kSkipped,
    /// The call would destroy records. Preserve them, and then call `abandon_stream`.
    kDestructive
  };

  /// Both outlive this object.
  StreamContinuation(const FileObservation& observation, TaskFileState& state)
      : observation_(observation), state_(state) {}

  // Call each before the kernel runs the call.
  /// For an open for writing by the start, or for a filter's first. Returns a descriptor if it replaces that call.
  FileDescriptor handle_initial_open(const FileCall& call, const ObservedFile& file);
  void handle_step_open(const FileCall& call, const ObservedFile& file);
  /// It may move the position of the caller's descriptor.
  Verdict handle_write(const FileCall& call, const ObservedFile& file);
  Verdict handle_resize(const FileCall& call, const ObservedFile& file);
  /// Reports whether the file is a stream, for later processes. It is one that the start has opened.
  void note_step_write(const FileCall& call, const ObservedFile& file, uint64_t offset);
  void note_irregular_change(const std::string& path);

  /// Call it when the process is about to begin its steps. Moves its descriptor to the end of the file, so that a step
  /// sees that position and can seek elsewhere. Returns the offset to which it must move a Fortran unit itself, or 0.
  /// A descriptor through which the step may read earlier records moves at its first write instead, if several steps
  /// have appended. With `is_plain_descriptor`, the process has found that the descriptor has no unit.
  uint64_t position_stream(const ObservedFile& file, bool is_plain_descriptor);
  /// Whether a write at offset 0 is known to follow a seek, with which the program means to rewrite the file.
  bool is_positioned(const std::string& path) const;
  /// Closes its copies of the descriptors that the task has closed, since each would keep the task's `flock`.
  void release_closed_descriptors();
  /// Returns the size that the file would have without the continuation, if the start has truncated it.
  std::optional<uint64_t> abandon_stream(const std::string& path);

 private:
  struct Stream {
    /// Of the file when the start opened it.
    uint64_t earlier_size = 0;
    /// How many of those bytes the start has written again.
    uint64_t repeated_size = 0;
    /// Shares its position with the process's descriptor. Empty once that position is no longer behind.
    FileDescriptor descriptor;
    bool is_truncation_skipped = false;
    /// The next write of the process goes to the end of the file.
    bool is_at_end = false;
    bool is_positioned = false;
    /// libgfortran counts its position itself, so only the process can move it.
    bool may_be_unit = false;
  };

  bool was_stream(const std::string& path) const;
  /// Whether `offset` is where the start leaves the descriptor of a file that has no record yet.
  bool is_first_record_offset(const std::string& path, const Stream& stream, uint64_t offset) const;
  Verdict handle_initial_write(const FileCall& call, const ObservedFile& file, Stream& stream, bool is_append);
  static void move_to_end(Stream& stream);

  const FileObservation& observation_;
  TaskFileState& state_;
  std::map<std::string, Stream> streams_;
  /// By path: whether the last report has called the file irregular.
  std::map<std::string, bool> reported_paths_;
  /// By path: the first step that has appended to the file. Empty once a second one has been reported.
  std::map<std::string, std::optional<uint64_t>> first_step_by_path_;
};

/// Unlike C and C++ streams libgfortran sets O_CLOEXEC, but so does Python. It may be linked statically.
bool may_be_fortran_open(const FileCall& call);

}  // namespace floe
