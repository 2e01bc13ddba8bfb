#include "linux/files/stream_continuation.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "linux/disk/file_system_sync.h"
#include "linux/files/call_changes.h"
#include "linux/files/undo_log.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSampleSize = 512;
constexpr uint64_t kComparedChunkSize = 1 << 20;
/// Of the length that precedes each record of a sequential Fortran unit. A large record gets it after its data.
constexpr uint64_t kRecordMarkerSize = 4;

std::string read_file_bytes(const std::string& path, uint64_t offset, uint64_t size) {
  const FileDescriptor source(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  Result<std::string> bytes = read_file_range(source.get(), offset, size);
  return bytes ? *std::move(bytes) : "";
}

/// The file key which says that the steps' records begin at `offset`.
std::string make_offset_key(const std::string& path, uint64_t offset) {
  return fmt::format("offset {}:{}", offset, path);
}

bool is_text(std::string_view bytes) { return !bytes.empty() && bytes.find('\0') == bytes.npos; }

std::string read_first_written_bytes(const FileCall& call) {
  return read_written_bytes(call, 0, std::min(call.size, kSampleSize)).value_or("");
}

/// Whether the write `call` has the bytes that the file has from `offset` on.
bool repeats_file_bytes(const FileCall& call, const std::string& path, uint64_t offset) {
  for (uint64_t position = 0; position < call.size; position += kComparedChunkSize) {
    const uint64_t size = std::min(call.size - position, kComparedChunkSize);
    if (read_written_bytes(call, position, size) != read_file_bytes(path, offset + position, size)) {
      return false;
    }
  }
  return true;
}

/// Whether records may follow what the write `call` adds to the file at the exit. They may follow a line of text or the
/// end of a compressed member, but not the trailer of an archive or of a document.
bool may_continue_after_exit(const FileCall& call, const ObservedFile& file) {
  constexpr auto kDocumentSuffixes = std::to_array<std::string_view>({".tgz", ".json", ".xml", ".html"});
  const std::string name = fs::path(file.path).filename();
  if (name.ends_with(".tar") || name.find(".tar.") != std::string::npos ||
      std::ranges::any_of(kDocumentSuffixes, [&](std::string_view suffix) { return name.ends_with(suffix); })) {
    return false;
  }
  const std::string written_bytes = read_first_written_bytes(call);
  const std::string first_bytes = file.size == 0 ? written_bytes : read_file_bytes(file.path, 0, kSampleSize);
  return has_compressed_signature(first_bytes) || (is_text(first_bytes) && is_text(written_bytes));
}

}  // namespace

bool may_be_fortran_open(const FileCall& call) {
  std::error_code error;
  return (call.flags & (O_CLOEXEC | O_APPEND)) == O_CLOEXEC &&
         !fs::read_symlink(fmt::format("/proc/{}/exe", call.thread_id), error)
              .filename()
              .native()
              .starts_with("python");
}

bool StreamContinuation::was_stream(const std::string& path) const {
  return has_file_key(observation_, kStreamKeyPrefix + path) && !has_file_key(observation_, kIrregularKeyPrefix + path);
}

bool StreamContinuation::is_first_record_offset(const std::string& path, const Stream& stream, uint64_t offset) const {
  return offset == stream.repeated_size || has_file_key(observation_, make_offset_key(path, offset));
}

FileDescriptor StreamContinuation::handle_initial_open(const FileCall& call, const ObservedFile& file) {
  const bool is_truncating = (call.flags & O_TRUNC) != 0;
  const bool is_append = (call.flags & O_APPEND) != 0;
  const bool may_be_unit = may_be_fortran_open(call);
  // Earlier releases reported no streams. One of them reported the path, and the ones before it nothing.
  const auto is_earlier_stream = [&] {
    return is_truncating && (call.flags & O_ACCMODE) == O_WRONLY && !may_be_unit &&
           !has_file_key(observation_, kIrregularKeyPrefix + file.path) &&
           (has_file_key(observation_, file.path) ||
            (lacks_file_keys(observation_) && !has_mapping(fmt::format("/proc/{}", call.thread_id), "/libfloe.so") &&
             is_text(read_file_bytes(file.path, 0, kSampleSize))));
  };
  if (file.size == 0 || (is_append && !is_truncating) || !(was_stream(file.path) || is_earlier_stream())) {
    return {};
  }
  FileDescriptor descriptor(::open(file.path.c_str(), (call.flags & ~(O_TRUNC | O_CREAT)) | O_NOFOLLOW | O_CLOEXEC));
  if (!descriptor) {
    return {};
  }
  Stream& stream = streams_.try_emplace(file.path, Stream{.earlier_size = file.size}).first->second;
  stream.is_truncation_skipped |= is_truncating;
  stream.may_be_unit = may_be_unit;
  stream.repeated_size = is_truncating ? 0 : stream.repeated_size;
  stream.is_at_end = false;
  stream.descriptor.reset(is_append ? -1 : ::fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0));
  return descriptor;
}

// The step chooses the position of its new descriptor itself.
void StreamContinuation::handle_step_open(const FileCall& call, const ObservedFile& file) {
  if ((call.flags & O_TRUNC) != 0) {
    streams_.erase(file.path);
  } else if (const auto found = streams_.find(file.path); found != streams_.end() && (call.flags & O_APPEND) == 0) {
    found->second.descriptor.reset();
  }
}

void StreamContinuation::move_to_end(Stream& stream) {
  ::lseek(stream.descriptor.get(), 0, SEEK_END);
  stream.is_at_end = true;
}

StreamContinuation::Verdict StreamContinuation::handle_write(const FileCall& call, const ObservedFile& file) {
  const auto found = streams_.find(file.path);
  if (found == streams_.end() || call.size == 0) {
    return Verdict::kNotContinued;
  }
  Stream& stream = found->second;
  const DescriptorState state = read_descriptor_state(fmt::format("/proc/{}/fd/{}", call.thread_id, call.descriptor));
  const bool is_append = call.kind == FileCall::Kind::kWrite && ((state.flags | call.flags) & O_APPEND) != 0;
  const uint64_t offset = is_append ? file.size : call.offset.value_or(state.position);
  const bool is_behind =
      !call.offset && !is_append && stream.descriptor &&
      (state_.has_started ? is_first_record_offset(file.path, stream, offset) : offset == stream.repeated_size) &&
      std::cmp_equal(::lseek(stream.descriptor.get(), 0, SEEK_CUR), offset) && offset < stream.earlier_size;
  if (!state_.has_started && (is_behind || (is_append && stream.is_truncation_skipped && !stream.is_at_end))) {
    return handle_initial_write(call, file, stream, is_append);
  }
  if (is_behind && stream.may_be_unit) {
    return Verdict::kDestructive;
  }
  if (is_behind) {
    move_to_end(stream);
  }
  if (state_.has_started) {
    stream.descriptor.reset();
  }
  return is_behind || offset >= stream.earlier_size         ? Verdict::kHarmless
         : stream.is_truncation_skipped || stream.is_at_end ? Verdict::kDestructive
                                                            : Verdict::kNotContinued;
}

// Each member of a compressed file needs its header. New text, such as the time of the start, is appended.
StreamContinuation::Verdict StreamContinuation::handle_initial_write(const FileCall& call, const ObservedFile& file,
                                                                     Stream& stream, bool is_append) {
  const std::string first_bytes = read_file_bytes(file.path, 0, kSampleSize);
  const bool is_compressed = has_compressed_signature(first_bytes);
  if (!is_compressed && stream.repeated_size + call.size <= stream.earlier_size &&
      repeats_file_bytes(call, file.path, stream.repeated_size)) {
    stream.repeated_size += call.size;
    if (!is_append) {
      ::lseek(stream.descriptor.get(), static_cast<off_t>(stream.repeated_size), SEEK_SET);
    }
    return Verdict::kSkipped;
  }
  if (stream.repeated_size < stream.earlier_size &&
      !((stream.is_truncation_skipped || stream.may_be_unit) &&
        (is_compressed || (is_text(first_bytes) && is_text(read_first_written_bytes(call)))))) {
    return Verdict::kDestructive;
  }
  move_to_end(stream);
  return Verdict::kHarmless;
}

// A sequential Fortran unit truncates its file after its first record.
StreamContinuation::Verdict StreamContinuation::handle_resize(const FileCall& call, const ObservedFile& file) {
  if (!state_.has_started && call.size == 0 && file.size > 0 && was_stream(file.path)) {
    streams_.try_emplace(file.path, Stream{.earlier_size = file.size});
  }
  const auto found = streams_.find(file.path);
  if (found == streams_.end()) {
    return Verdict::kNotContinued;
  }
  Stream& stream = found->second;
  if (!state_.has_started && (call.size == stream.repeated_size || (stream.may_be_unit && stream.is_at_end))) {
    stream.is_truncation_skipped = true;
    return Verdict::kSkipped;
  }
  if (!stream.is_truncation_skipped && !stream.is_at_end) {
    return Verdict::kNotContinued;
  }
  return state_.has_started && call.size >= stream.earlier_size ? Verdict::kHarmless : Verdict::kDestructive;
}

uint64_t StreamContinuation::position_stream(const ObservedFile& file, bool is_plain_descriptor) {
  const auto found = streams_.find(file.path);
  if (found == streams_.end() || !found->second.descriptor) {
    return 0;
  }
  Stream& stream = found->second;
  const off_t position = ::lseek(stream.descriptor.get(), 0, SEEK_CUR);
  const bool is_behind = is_first_record_offset(file.path, stream, position);
  stream.may_be_unit &= !is_plain_descriptor;
  if (stream.may_be_unit) {
    return stream.is_at_end ? std::max<off_t>(position, 0) : is_behind ? stream.earlier_size : 0;
  }
  // After a single step, a write at the old position may also be that of a step which rewrites the file.
  if (!stream.is_truncation_skipped && has_file_key(observation_, kMultistepKeyPrefix + file.path) &&
      (::fcntl(stream.descriptor.get(), F_GETFL) & O_ACCMODE) == O_RDWR) {
    return 0;
  }
  if (is_behind) {
    ::lseek(stream.descriptor.get(), 0, SEEK_END);
  }
  stream.is_positioned = is_behind;
  stream.descriptor.reset();
  return 0;
}

bool StreamContinuation::is_positioned(const std::string& path) const {
  const auto found = streams_.find(path);
  return found != streams_.end() && found->second.is_positioned;
}

void StreamContinuation::release_closed_descriptors() {
  if (std::ranges::none_of(streams_, [](const auto& entry) { return static_cast<bool>(entry.second.descriptor); })) {
    return;
  }
  const std::map<std::string, std::string> link_by_path = list_writable_files({state_.process_id});
  for (auto& [path, stream] : streams_) {
    if (!link_by_path.contains(path)) {
      stream.descriptor.reset();
    }
  }
}

std::optional<uint64_t> StreamContinuation::abandon_stream(const std::string& path) {
  const auto node = streams_.extract(path);
  return node && node.mapped().is_truncation_skipped && !node.mapped().is_at_end && !state_.has_started
             ? std::optional(node.mapped().repeated_size)
             : std::nullopt;
}

void StreamContinuation::note_step_write(const FileCall& call, const ObservedFile& file, uint64_t offset) {
  if (offset < file.size && call.size == kRecordMarkerSize && !call.offset &&
      has_mapping(fmt::format("/proc/{}", call.thread_id), "/libgfortran")) {
    return;
  }
  if (offset != file.size || call.offset || (state_.is_stopped && !may_continue_after_exit(call, file))) {
    return note_irregular_change(file.path);
  }
  if (reported_paths_.try_emplace(file.path, false).second) {
    state_.add_event(FileEventKind::kContinuable, kStreamKeyPrefix + file.path);
    if (offset > 0 && !was_stream(file.path)) {
      state_.add_event(FileEventKind::kContinuable, make_offset_key(file.path, offset));
    }
  }
  const std::optional<uint64_t> step = state_.read_step_index();
  if (auto& first_step = first_step_by_path_.try_emplace(file.path, step).first->second;
      first_step && step && first_step != step) {
    first_step.reset();
    state_.add_event(FileEventKind::kContinuable, kMultistepKeyPrefix + file.path);
  }
}

void StreamContinuation::note_irregular_change(const std::string& path) {
  if (!std::exchange(reported_paths_[path], true)) {
    state_.add_event(FileEventKind::kContinuable, kIrregularKeyPrefix + path);
  }
}

}  // namespace floe
