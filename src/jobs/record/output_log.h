#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/job_protocol.fbs.h"

namespace floe {

/// The newest output of a job and all that its attached reader has not consumed, addressed by byte offset. It assembles
/// each task's bytes into lines, so that no line holds the text of two tasks.
class OutputLog {
 public:
  static constexpr size_t kMaxRetainedSize = size_t{4} << 20;
  /// Replaces kMaxRetainedSize for output that the reader has not consumed. It must fit in one packet.
  static constexpr size_t kMaxSpoolSize = size_t{128} << 20;
  /// A longer line is appended in pieces, and is broken if another task prints between them.
  static constexpr size_t kMaxLineSize = size_t{64} << 10;

  OutputLog() = default;
  explicit OutputLog(const wire::StoredOutputT& stored) { append_stored(stored); }
  /// Returns at most the newest `max_size` bytes, and none before `min_offset`.
  wire::StoredOutputT to_stored(size_t max_size = kMaxRetainedSize, uint64_t min_offset = 0) const;
  /// Takes the state of `stored`, but keeps the present bytes if those of `stored` continue them.
  void append_stored(const wire::StoredOutputT& stored);

  /// Returns the end offset and the unterminated lines. It first appends those if they exceed kMaxLineSize together.
  wire::StoredOutputT mark_position();
  /// Removes the output that follows `position`, which is from `mark_position`.
  void truncate_to(const wire::StoredOutputT& position);

  void append_output(uint32_t task_index, bool is_stderr, std::string_view text);
  /// Appends a line of Floe's own to stderr, and first ends an unterminated line of either stream.
  void append_notice(std::string_view text);
  /// Appends the unterminated lines of one task, or of all.
  void flush_task(uint32_t task_index);
  void flush_all_tasks();

  /// Sets the offset up to which the attached reader has consumed the output. Without one there is no reader.
  void set_reader_cursor(std::optional<uint64_t> cursor);
  /// Drops the oldest output beyond `max_size` that the reader, if any, has consumed.
  void drop_old_chunks(size_t max_size = kMaxRetainedSize);
  bool has_reader() const { return reader_cursor_.has_value(); }
  uint64_t get_unread_size() const { return end_offset_ - std::min(reader_cursor_.value_or(end_offset_), end_offset_); }

  /// About the size of the result of `to_stored()`.
  uint64_t get_stored_size() const {
    return std::min<uint64_t>(chunks_.empty() ? 0 : get_charged_size(0), kMaxRetainedSize) + partial_byte_count_;
  }
  uint64_t get_start_offset() const { return chunks_.empty() ? end_offset_ : chunks_.front().offset; }
  uint64_t get_end_offset() const { return end_offset_; }
  /// Returns only the chunks between two offsets of retained output.
  wire::StoredOutputT copy_range(uint64_t start_offset, uint64_t end_offset) const;
  /// Sets the output and cursor fields of `reply` to a bounded amount of output between `cursor` and `max_offset`.
  void read_output(uint64_t cursor, wire::WatchJobReplyT& reply, uint64_t max_offset = UINT64_MAX) const;

 private:
  static constexpr int32_t kNoTask = -1;

  struct Chunk {
    uint64_t offset;
    bool is_stderr;
    std::string text;
  };
  /// A task index, and whether the stream is stderr.
  using Stream = std::pair<uint32_t, bool>;

  void flush_stream(Stream stream);
  void append_text(int32_t task_index, bool is_stderr, std::string_view text);
  void append_bytes(bool is_stderr, std::string_view text);
  /// The memory that the chunks from `chunk_index` on are charged for.
  uint64_t get_charged_size(size_t chunk_index) const;

  std::deque<Chunk> chunks_;
  uint64_t end_offset_ = 0;
  std::optional<uint64_t> reader_cursor_;
  absl::btree_map<Stream, std::string> partial_lines_;
  size_t partial_byte_count_ = 0;
  /// For stdout and stderr, the task whose unterminated line ends `chunks_`.
  std::array<int32_t, 2> open_line_tasks_{kNoTask, kNoTask};
};

/// Returns the highest `max_size` for `to_stored` with which logs of `sizes` take at most `total_limit` bytes together.
size_t compute_output_limit(std::vector<uint64_t> sizes, uint64_t total_limit);

}  // namespace floe
