#include "jobs/record/output_log.h"

#include <fmt/format.h>

#include <algorithm>

namespace floe {
namespace {

constexpr size_t kTargetChunkSize = size_t{16} << 10;
/// Charged for each chunk, which bounds their number when stdout and stderr alternate.
constexpr size_t kChunkOverhead = 64;
/// FlatBuffers verifies at most 1,000,000 tables in a message.
constexpr size_t kMaxChunkCount = 900'000;
/// A hand-over sends the unterminated lines in one packet with the spool.
constexpr size_t kMaxPartialByteCount = size_t{64} << 20;
constexpr size_t kTargetReplySize = size_t{64} << 10;

std::unique_ptr<wire::OutputChunkT> make_chunk(bool is_stderr, std::string text) {
  return std::make_unique<wire::OutputChunkT>(wire::OutputChunkT{.is_stderr = is_stderr, .text = std::move(text)});
}

}  // namespace

void OutputLog::append_stored(const wire::StoredOutputT& stored) {
  if (std::exchange(end_offset_, stored.dropped_byte_count) != stored.dropped_byte_count) {
    chunks_.clear();
  }
  partial_lines_.clear();
  partial_byte_count_ = 0;
  reader_cursor_ = stored.reader_cursor >= 0 ? std::optional<uint64_t>(stored.reader_cursor) : std::nullopt;
  for (const auto& chunk : stored.chunks) {
    append_bytes(chunk->is_stderr, chunk->text);
  }
  std::copy_n(stored.open_line_tasks.begin(), std::min(stored.open_line_tasks.size(), open_line_tasks_.size()),
              open_line_tasks_.begin());
  for (const auto& line : stored.partial_lines) {
    append_output(line->task_index, line->is_stderr, line->text);
  }
}

wire::StoredOutputT OutputLog::to_stored(size_t max_size, uint64_t min_offset) const {
  if (partial_byte_count_ > max_size) {
    // Only appended bytes have offsets, from which a reader learns how many were dropped.
    OutputLog flushed_log = *this;
    flushed_log.flush_all_tasks();
    return flushed_log.to_stored(max_size, min_offset);
  }
  if (max_size < kMaxSpoolSize) {  // A hand-over keeps the whole spool besides the unterminated lines.
    max_size = std::min(max_size - partial_byte_count_, kMaxRetainedSize);
  }
  wire::StoredOutputT stored;
  stored.dropped_byte_count = get_start_offset();
  stored.reader_cursor = reader_cursor_ ? static_cast<int64_t>(*reader_cursor_) : -1;
  for (size_t index = 0; index < chunks_.size(); ++index) {
    const Chunk& chunk = chunks_[index];
    const uint64_t skipped_size = std::max(min_offset, chunk.offset) - chunk.offset;
    if (skipped_size >= chunk.text.size() || get_charged_size(index) > max_size) {
      stored.dropped_byte_count += chunk.text.size();
    } else {
      stored.dropped_byte_count += skipped_size;
      stored.chunks.push_back(make_chunk(chunk.is_stderr, chunk.text.substr(skipped_size)));
    }
  }
  for (const auto& [stream, text] : partial_lines_) {
    stored.partial_lines.push_back(std::make_unique<wire::PartialLineT>(
        wire::PartialLineT{.task_index = stream.first, .is_stderr = stream.second, .text = text}));
  }
  stored.open_line_tasks.assign(open_line_tasks_.begin(), open_line_tasks_.end());
  return stored;
}

wire::StoredOutputT OutputLog::mark_position() {
  if (partial_byte_count_ > kMaxLineSize) {
    flush_all_tasks();
  }
  return to_stored(kMaxRetainedSize, end_offset_);
}

void OutputLog::truncate_to(const wire::StoredOutputT& position) {
  end_offset_ = position.dropped_byte_count;
  while (!chunks_.empty() && chunks_.back().offset >= end_offset_) {
    chunks_.pop_back();
  }
  if (!chunks_.empty()) {
    chunks_.back().text.resize(end_offset_ - chunks_.back().offset);
  }
  const std::optional<uint64_t> cursor = reader_cursor_;
  open_line_tasks_.fill(kNoTask);
  append_stored(position);
  reader_cursor_ = cursor ? std::optional(std::min(*cursor, end_offset_)) : std::nullopt;
}

wire::StoredOutputT OutputLog::copy_range(uint64_t start_offset, uint64_t end_offset) const {
  wire::WatchJobReplyT reply;
  for (reply.next_cursor = start_offset; reply.next_cursor < end_offset;) {
    read_output(reply.next_cursor, reply, end_offset);
  }
  wire::StoredOutputT stored;
  stored.dropped_byte_count = start_offset;
  stored.chunks = std::move(reply.output);
  return stored;
}

void OutputLog::append_output(uint32_t task_index, bool is_stderr, std::string_view text) {
  const Stream stream{task_index, is_stderr};
  if (const size_t last_newline = text.rfind('\n'); last_newline != std::string_view::npos) {
    const std::string_view lines = text.substr(0, last_newline + 1);
    partial_lines_[stream] += lines;
    partial_byte_count_ += lines.size();
    flush_stream(stream);
    text.remove_prefix(lines.size());
  }
  if (text.empty()) {
    return;
  }
  const size_t line_size = partial_lines_[stream].append(text).size();
  partial_byte_count_ += text.size();
  if (line_size > kMaxLineSize || partial_byte_count_ > kMaxPartialByteCount) {
    flush_stream(stream);
  }
}

void OutputLog::append_notice(std::string_view text) {
  for (const bool is_stderr : {false, true}) {
    if (std::exchange(open_line_tasks_[is_stderr ? 1 : 0], kNoTask) != kNoTask) {
      append_bytes(is_stderr, "\n");
    }
  }
  append_bytes(true, fmt::format("[floe: {}]\n", text));
}

void OutputLog::set_reader_cursor(std::optional<uint64_t> cursor) {
  reader_cursor_ = cursor;
  drop_old_chunks();
}

void OutputLog::flush_task(uint32_t task_index) {
  flush_stream({task_index, false});
  flush_stream({task_index, true});
}

void OutputLog::flush_all_tasks() {
  while (!partial_lines_.empty()) {
    flush_stream(partial_lines_.begin()->first);
  }
}

void OutputLog::flush_stream(Stream stream) {
  if (const auto line = partial_lines_.extract(stream)) {
    partial_byte_count_ -= line.mapped().size();
    append_text(static_cast<int32_t>(stream.first), stream.second, line.mapped());
  }
}

void OutputLog::append_text(int32_t task_index, bool is_stderr, std::string_view text) {
  int32_t& open_line_task = open_line_tasks_[is_stderr ? 1 : 0];
  if (open_line_task != kNoTask && open_line_task != task_index) {
    append_bytes(is_stderr, "\n");
  }
  append_bytes(is_stderr, text);
  open_line_task = text.ends_with('\n') ? kNoTask : task_index;
}

void OutputLog::append_bytes(bool is_stderr, std::string_view text) {
  if (chunks_.empty() || chunks_.back().is_stderr != is_stderr || chunks_.back().text.size() >= kTargetChunkSize) {
    chunks_.push_back({end_offset_, is_stderr, {}});
  }
  chunks_.back().text += text;
  end_offset_ += text.size();
  drop_old_chunks();
}

uint64_t OutputLog::get_charged_size(size_t chunk_index) const {
  return end_offset_ - chunks_[chunk_index].offset + (chunks_.size() - chunk_index) * kChunkOverhead;
}

void OutputLog::drop_old_chunks(size_t max_size) {
  while (!chunks_.empty()) {
    const bool is_unread = reader_cursor_ && *reader_cursor_ < get_start_offset() + chunks_.front().text.size();
    if (get_charged_size(0) <= (is_unread ? kMaxSpoolSize : max_size) && chunks_.size() <= kMaxChunkCount) {
      return;
    }
    chunks_.pop_front();
  }
}

void OutputLog::read_output(uint64_t cursor, wire::WatchJobReplyT& reply, uint64_t max_offset) const {
  if (cursor < get_start_offset()) {
    reply.dropped_byte_count = get_start_offset() - cursor;
    reply.output.push_back(
        make_chunk(true, fmt::format("[floe: {} bytes of output were dropped here]\n", reply.dropped_byte_count)));
  }
  cursor = std::clamp(cursor, get_start_offset(), end_offset_);
  max_offset = std::min(max_offset, end_offset_);
  const uint64_t limit = std::min(cursor + kTargetReplySize, max_offset);
  auto chunk = std::ranges::partition_point(
      chunks_, [&](const Chunk& candidate) { return candidate.offset + candidate.text.size() <= cursor; });
  for (; cursor < limit; ++chunk) {
    reply.output.push_back(
        make_chunk(chunk->is_stderr, chunk->text.substr(cursor - chunk->offset, max_offset - cursor)));
    cursor += reply.output.back()->text.size();
  }
  reply.next_cursor = cursor;
  reply.has_more_output = cursor < max_offset;
}

size_t compute_output_limit(std::vector<uint64_t> sizes, uint64_t total_limit) {
  std::ranges::sort(sizes);
  for (size_t index = 0; index < sizes.size(); ++index) {
    if (const uint64_t share = total_limit / (sizes.size() - index); sizes[index] > share) {
      return share;
    }
    total_limit -= sizes[index];
  }
  return OutputLog::kMaxRetainedSize + kMaxPartialByteCount;
}

}  // namespace floe
