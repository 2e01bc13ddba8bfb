#include "linux/files/restart_tracker.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/hash.h"
#include "linux/files/call_changes.h"
#include "linux/files/undo_log.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxContinuablePathCount = 16384;
constexpr uint64_t kMaxHeaderSize = 1 << 20;
/// Each may add a hash to the job's record.
constexpr size_t kMaxFirstStepFileCount = 64;

/// The text of the kContinuable event of `report_written_file`. No file has this path.
std::string make_written_file_key(const std::string& path) { return path + "/"; }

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
  if (state_.has_started) {
    handle_step_open(call, file);
  } else if (FileDescriptor continued = handle_initial_open(call, file)) {
    return continued;
  }
  if (was_written(file.path)) {
    reopened_paths_.insert(file.path);
  }
  return {};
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
  if (is_truncating) {
    initial_files_.erase(file.path);
    if (has_earlier_records(file) && !reopened_paths_.contains(file.path)) {
      keep_earlier_records(file);
      mark_recreated(file.path);
    }
  }
  if (is_truncating || (file.mode == 0 && may_be_fortran_open(call))) {
    note_step_file(file.path);
  }
  const bool is_creating = is_truncating || (file.mode == 0 && (call.flags & O_APPEND) == 0);
  set_continuable(file.path, !is_creating && !may_be_fortran_open(call));
  if (is_creating || file.mode == 0) {
    note_step_creation(file.path);
  } else {
    note_step_reopen(file.path);
  }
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

void RestartTracker::note_step_creation(const std::string& path) {
  if (const auto found = first_step_files_.find(path); found != first_step_files_.end()) {
    found->second.is_settled = true;
  } else if (first_step_files_.size() < kMaxFirstStepFileCount) {
    first_step_files_[path] = {.version = state_.version};
  }
}

// The observer does not know the step. A step that rewrites a whole file may open it once more, but not after a cut.
void RestartTracker::note_step_reopen(const std::string& path) {
  if (const auto found = first_step_files_.find(path); found != first_step_files_.end()) {
    StepFile& file = found->second;
    if ((++file.reopen_count > 1 || file.version != state_.version) && !std::exchange(file.is_settled, true)) {
      report_written_file(path);
    }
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

bool RestartTracker::was_written(const std::string& path) const {
  return was_continuable(path) || was_continuable(make_written_file_key(path));
}

void RestartTracker::report_written_file(const std::string& path) {
  state_.add_event(FileEventKind::kContinuable, make_written_file_key(path));
}

bool RestartTracker::has_earlier_records(const ObservedFile& file) const {
  return file.size > 0 && was_written(file.path);
}

void RestartTracker::keep_earlier_records(const ObservedFile& file) {
  state_.add_event(FileEventKind::kDamaged, file.path);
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
  if (const auto found = initial_files_.find(file.path); found != initial_files_.end() &&
                                                         (state_.has_started || call.kind == FileCall::Kind::kMap) &&
                                                         !std::exchange(found->second.is_reported_as_written, true)) {
    report_written_file(file.path);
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
  if (state_.has_started && call.size < file.size / 2 && has_earlier_records(file) &&
      !initial_files_.contains(file.path) && rewound_paths_.insert(file.path).second) {
    keep_earlier_records(file);
    mark_recreated(file.path);
  }
  if (call.size != file.size) {
    update_initial_file(file, call.size, call.size < file.size);
  }
}

void RestartTracker::handle_removal(const ObservedFile& file) {
  note_removal(file);
  const bool was_opened = initial_files_.erase(file.path) > 0;
  if (!state_.has_started) {
    initial_files_[file.path].is_replaced = true;
    if (has_earlier_records(file)) {
      keep_earlier_records(file);
    } else if (observation_.is_resumed && !was_opened && file.size > 0) {
      state_.add_deleted_file(file.path);
    }
  }
}

void RestartTracker::handle_rename(const ObservedFile& source, const ObservedFile& target) {
  note_removal(source);
  auto initial = initial_files_.extract(source.path);
  const bool is_resuming = observation_.is_resumed && !state_.has_started;
  // As in `model > raw && mv raw log`, or in the rotation of a log.
  if (target.size > 0 &&
      ((initial && initial.mapped().has_lost_records) || (is_resuming && (!initial || has_earlier_records(target))))) {
    keep_earlier_records(target);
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
