#include "linux/files/restart_tracker.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cstdio>

#include "base/hash.h"
#include "linux/files/call_changes.h"
#include "linux/files/caller_path.h"
#include "linux/files/undo_log.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxContinuablePathCount = 16384;
constexpr uint64_t kMaxHeaderSize = 1 << 20;
/// A step's whole output, as opposed to a file that steps extend, is copied only once if it is larger. A job that
/// rewrites it once in each process would fill the disk.
constexpr uint64_t kMaxRepeatedCopySize = 16 << 20;

/// False for a compressor's header, which must precede each of its members.
bool is_text_lines(std::string_view bytes) { return bytes.ends_with('\n') && bytes.find('\0') == bytes.npos; }

bool is_text_append(const FileCall& call) {
  return call.kind == FileCall::Kind::kWrite && call.size <= kMaxHeaderSize &&
         (read_descriptor_state(fmt::format("/proc/{}/fd/{}", call.thread_id, call.descriptor)).flags & O_APPEND) !=
             0 &&
         is_text_lines(read_written_bytes(call, 0, call.size).value_or(""));
}

bool is_python_process(pid_t thread_id) {
  std::error_code error;
  return fs::read_symlink(fmt::format("/proc/{}/exe", thread_id), error).filename().native().starts_with("python");
}

/// libgfortran assumes that a new descriptor is at offset 0, and truncates the file to the position that it has
/// counted. It may be linked statically. Unlike C and C++ streams it sets O_CLOEXEC, but so does Python.
bool may_be_fortran_open(const FileCall& call) {
  return (call.flags & (O_CLOEXEC | O_APPEND)) == O_CLOEXEC && !is_python_process(call.thread_id);
}

}  // namespace

FileDescriptor RestartTracker::handle_open(const FileCall& call, const ObservedFile& file) {
  if (!state_.has_started) {
    return handle_initial_open(call, file);
  }
  handle_step_open(call, file);
  return {};
}

// A diskless NetCDF dataset is written whole at each cut, so its next process must read it and then replace it. In
// other programs such an open may only test whether the file exists.
void RestartTracker::handle_read_only_open(const FileCall& call) {
  if (!observation_.is_resumed || observation_.continued_files.empty() || (call.flags & (O_PATH | O_DIRECTORY)) != 0) {
    return;
  }
  std::error_code error;
  const std::string path =
      fs::read_symlink(get_own_link(resolve_caller_path(call.thread_id, call.path, true).file), error);
  if (!error && !has_records_of_several_steps(path) && !step_outputs_.has_changed(path) &&
      step_outputs_.had_records(path) && has_mapping(fmt::format("/proc/{}", call.thread_id), "/libnetcdf")) {
    step_outputs_.adopt_contents(path);
  }
}

bool RestartTracker::is_left_by_trial(const ObservedFile& file) const {
  const auto found = initial_files_.find(file.path);
  return !state_.has_started && S_ISREG(file.mode) && (found == initial_files_.end() || !found->second.is_replaced) &&
         std::ranges::binary_search(observation_.trial_paths, file.path);
}

// The new process of `model > log` must not erase the log.
FileDescriptor RestartTracker::handle_initial_open(const FileCall& call, const ObservedFile& file) {
  InitialFile& initial = initial_files_[file.path];
  const bool is_fortran_open = may_be_fortran_open(call);
  const bool is_truncating = (call.flags & O_TRUNC) != 0;
  const bool can_continue = (call.flags & O_ACCMODE) == O_WRONLY && !is_fortran_open;
  if (file.mode == 0 && was_continuable(file.path) && !std::exchange(initial.has_lost_records, true)) {
    state_.add_event(FileEventKind::kDamaged, file.path);
  }
  const bool is_exclusive = (call.flags & O_EXCL) != 0 && can_continue;
  if (initial.is_replaced || initial.has_lost_records || is_exclusive ||
      (is_truncating && !can_continue && file.mode != 0)) {
    mark_recreated(file.path);
  } else if (file.mode == 0) {
    const std::scoped_lock lock(state_.mutex);
    state_.untested_paths.insert(file.path);
  }
  set_continuable(file.path, true);
  state_.forget_deleted_file(file.path);
  ++state_.start_change_count;
  initial.has_trial_text = !is_truncating && file.size > 0 && is_left_by_trial(file);
  if (file.path.ends_with(".gz") && !is_python_process(call.thread_id) &&
      has_mapping(fmt::format("/proc/{}", call.thread_id), "/libz.so")) {
    const std::scoped_lock lock(state_.mutex);
    state_.zlib_paths.insert(file.path);
  }
  initial.is_truncated |= is_truncating || initial.is_replaced;
  if (!is_truncating || !has_earlier_records(file)) {
    return {};
  }
  FileDescriptor continued(can_continue && was_continuable(file.path)
                               ? ::open(file.path.c_str(), (call.flags & ~(O_TRUNC | O_CREAT)) | O_CLOEXEC)
                               : -1);
  const off_t size = ::lseek(continued.get(), 0, SEEK_END);
  if (size < 0) {
    keep_earlier_records(file);
    return {};
  }
  initial.continued_size = size;
  return continued;
}

// A step that opens its file once in each process looks like one that opens it once in the job.
void RestartTracker::handle_step_open(const FileCall& call, const ObservedFile& file) {
  const bool is_truncating = (call.flags & O_TRUNC) != 0;
  step_outputs_.note_open(file);
  if (is_truncating || file.mode == 0) {
    handle_step_erasure(file);
  }
  if (is_truncating) {
    initial_files_.erase(file.path);
    step_outputs_.note_truncation(call, file);
  }
  if (is_truncating || (file.mode == 0 && may_be_fortran_open(call))) {
    note_step_file(file.path);
  }
  const bool is_creating = is_truncating || (file.mode == 0 && (call.flags & O_APPEND) == 0);
  set_continuable(file.path, !is_creating && !may_be_fortran_open(call));
  if (is_creating) {
    if (step_created_paths_.size() >= kMaxRememberedPathCount) {
      step_created_paths_.clear();
    }
    step_created_paths_.insert(file.path);
    return;
  }
  const std::scoped_lock lock(state_.mutex);
  if (step_created_paths_.contains(file.path) || state_.recreated_paths.contains(file.path) ||
      state_.untested_paths.contains(file.path)) {
    state_.has_destructive_start = true;  // The step adds to a file that the next process may create again.
  }
}

void RestartTracker::handle_step_erasure(const ObservedFile& file) {
  if (step_deleted_paths_.erase(file.path) > 0) {
    state_.add_event(FileEventKind::kDamaged, file.path);
  } else if (!step_outputs_.has_changed(file.path) && has_earlier_records(file)) {
    keep_earlier_records(file);
    mark_recreated(file.path);
  }
}

void RestartTracker::set_continuable(const std::string& path, bool is_continuable) {
  const std::scoped_lock lock(state_.mutex);
  if (!is_continuable) {
    state_.continuable_paths.erase(path);
  } else if (state_.continuable_paths.size() < kMaxContinuablePathCount) {
    state_.continuable_paths.insert(path);
  }
}

// A file that the start has opened for writing is its own temporary file.
void RestartTracker::note_removal(const ObservedFile& file) {
  set_continuable(file.path, false);
  if (!state_.has_started && file.mode != 0 && !initial_files_.contains(file.path)) {
    state_.has_destructive_start = true;
  }
}

void RestartTracker::note_step_file(const std::string& path) {
  const std::scoped_lock lock(state_.mutex);
  if (state_.step_truncated_paths.size() >= kMaxRememberedPathCount) {
    state_.step_truncated_paths.clear();
  }
  state_.step_truncated_paths.insert(path);
}

bool RestartTracker::was_continuable(const std::string& path) const {
  return observation_.is_resumed && std::ranges::binary_search(observation_.continued_files, hash_bytes(path));
}

bool RestartTracker::has_records_of_several_steps(const std::string& path) const {
  return was_continuable(path) || step_outputs_.was_extended(path);
}

bool RestartTracker::has_earlier_records(const ObservedFile& file) const {
  return file.size > 0 && (was_continuable(file.path) || step_outputs_.had_records(file.path));
}

void RestartTracker::keep_earlier_records(const ObservedFile& file) {
  state_.add_event(FileEventKind::kDamaged, file.path);
  if (std::error_code ignored; file.size > kMaxRepeatedCopySize && !has_records_of_several_steps(file.path) &&
                               fs::exists(file.path + ".floe-1", ignored)) {
    return;
  }
  std::error_code error = std::make_error_code(std::errc::file_exists);
  for (uint64_t number = 1; error == std::errc::file_exists; ++number) {
    fs::copy_file(file.path, fmt::format("{}.floe-{}", file.path, number), error);
  }
  if (error) {
    spdlog::warn("cannot copy {}, which a new process erases: {}", file.path, error.message());
  }
}

bool RestartTracker::match_repeated_lines(const FileCall& call, const ObservedFile& file) {
  const auto found = initial_files_.find(file.path);
  if (state_.has_started || call.size == 0 || found == initial_files_.end()) {
    return false;
  }
  InitialFile& initial = found->second;
  if (initial.has_trial_text && is_text_append(call)) {
    state_.has_destructive_start = true;
    return true;
  }
  const uint64_t offset = std::exchange(initial.repeated_size, initial.continued_size);
  if (call.size > std::min(initial.continued_size - offset, kMaxHeaderSize)) {
    return false;
  }
  const std::string bytes = read_written_bytes(call, 0, call.size).value_or("");
  const FileDescriptor source(::open(file.path.c_str(), O_RDONLY | O_CLOEXEC));
  const Result<std::string> present_bytes = read_file_range(source.get(), offset, call.size);
  if (!is_text_lines(bytes) || !present_bytes || *present_bytes != bytes) {
    return false;
  }
  initial.repeated_size = offset + call.size;
  return true;
}

void RestartTracker::mark_recreated(const std::string& path) {
  const std::scoped_lock lock(state_.mutex);
  state_.recreated_paths.insert(path);
}

// Text in an empty file may be a header that the next process omits.
void RestartTracker::handle_write(const FileCall& call, const ObservedFile& file, uint64_t offset) {
  if (!state_.has_started && is_text_append(call)) {
    ++state_.start_change_count;
    const std::scoped_lock lock(state_.mutex);
    if (file.size == 0) {
      state_.untested_paths.insert(file.path);
    } else if (!state_.untested_paths.contains(file.path)) {
      state_.has_destructive_start = true;
    }
  }
  // No call shows the stores to a mapping.
  if (initial_files_.contains(file.path) && (state_.has_started || call.kind == FileCall::Kind::kMap)) {
    step_outputs_.report_extension(file.path);
  }
  if (state_.has_started) {
    step_outputs_.note_write(call, file, offset);
  }
  update_initial_file(file, offset, false);
}

void RestartTracker::handle_resize(const FileCall& call, const ObservedFile& file) {
  if (call.size > INT64_MAX) {  // See report_rewound_units in floe.f90.
    initial_files_[file.path].is_rewound = true;
    return file.size == 0 ? mark_recreated(file.path) : void();
  }
  if (!state_.has_started && call.size <= file.size && initial_files_.contains(file.path) &&
      (call.size == 0 || initial_files_[file.path].is_rewound)) {
    mark_recreated(file.path);
  }
  // A Fortran unit that a step opens at its default position truncates the file after its first record.
  if (state_.has_started && !initial_files_.contains(file.path) &&
      (call.size < file.size / 2 || call.size <= step_outputs_.get_overwritten_size(file.path))) {
    if (!step_outputs_.owns_contents(file.path) && has_earlier_records(file)) {
      keep_earlier_records(file);
      mark_recreated(file.path);
    }
    step_outputs_.note_truncation(call, file);
  }
  if (call.size != file.size) {
    update_initial_file(file, call.size, call.size < file.size);
  }
}

void RestartTracker::handle_removal(const ObservedFile& file) {
  note_removal(file);
  const bool was_opened = initial_files_.erase(file.path) > 0;
  if (state_.has_started) {
    // Only the creation of another file at its path tells a loss from the deletion of an old output.
    if (!step_outputs_.has_changed(file.path) && has_earlier_records(file)) {
      if (step_deleted_paths_.size() < kMaxContinuablePathCount) {
        step_deleted_paths_.insert(file.path);
      } else {
        state_.add_event(FileEventKind::kDamaged, file.path);
      }
    }
    return;
  }
  initial_files_[file.path].is_replaced = true;
  // A copy makes `rm -r` fail, so the output of a single step is only named.
  if (file.size > 0 && has_records_of_several_steps(file.path)) {
    keep_earlier_records(file);
  } else if (has_earlier_records(file)) {
    state_.add_event(FileEventKind::kDamaged, file.path);
  } else if (observation_.is_resumed && !was_opened && file.size > 0) {
    state_.add_deleted_file(file.path);
  }
}

void RestartTracker::handle_rename(const FileCall& call, const ObservedFile& source, const ObservedFile& target) {
  note_removal(source);
  auto initial = initial_files_.extract(source.path);
  const bool is_resuming = observation_.is_resumed && !state_.has_started;
  // As in `model > raw && mv raw log`, or in the rotation of a log.
  if (target.size > 0 &&
      ((initial && initial.mapped().has_lost_records) || (is_resuming && (!initial || has_earlier_records(target))))) {
    keep_earlier_records(target);
  } else if (state_.has_started && (call.flags & RENAME_EXCHANGE) == 0) {
    handle_step_erasure(target);
  }
  if (state_.has_started) {
    step_outputs_.note_rename(call, source, target);
  }
  initial_files_.erase(target.path);
  if (initial && !state_.has_started) {
    initial_files_[target.path] = {};
    state_.forget_deleted_file(target.path);
  }
}

void RestartTracker::update_initial_file(const ObservedFile& file, uint64_t offset, bool is_truncation) {
  const auto found = initial_files_.find(file.path);
  if (found == initial_files_.end()) {
    return;
  }
  InitialFile& initial = found->second;
  if (initial.is_rewound && state_.has_started && is_truncation) {
    mark_recreated(file.path);
  }
  initial.is_rewound |= !state_.has_started && !is_truncation && offset == 0 && file.size > 0;
  // A Fortran unit that is opened without POSITION='APPEND' truncates its file after its first record.
  const bool is_rewound = is_truncation && offset < file.size / 2 && !initial.is_truncated && observation_.is_resumed;
  if (offset < initial.continued_size || is_rewound) {
    state_.add_event(FileEventKind::kDamaged, file.path);
    initial_files_.erase(found);
  } else if (initial.is_truncated && state_.has_started && offset >= file.size &&
             !std::exchange(initial.is_reported, true)) {
    state_.add_event(FileEventKind::kContinuable, file.path);
  }
}

}  // namespace floe
