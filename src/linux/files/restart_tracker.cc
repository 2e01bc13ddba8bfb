#include "linux/files/restart_tracker.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cstdio>

#include "linux/disk/file_system_sync.h"
#include "linux/files/call_changes.h"
#include "linux/files/caller_path.h"

namespace floe {
namespace {

namespace fs = std::filesystem;
using Verdict = StreamContinuation::Verdict;

constexpr size_t kMaxDeletedPathCount = 16384;
/// A write at offset 0 may only update the header of a large file, so at first only this many bytes are preserved.
constexpr uint64_t kMaxHeaderSize = 1 << 20;

/// Whether the thread's stdin is a pipe that is the stdout or stderr of a process in the tree of `root_id`.
bool is_output_filter(pid_t thread_id, pid_t root_id) {
  const auto read_target = [](pid_t process_id, int descriptor) {
    std::error_code error;
    return fs::read_symlink(fmt::format("/proc/{}/fd/{}", process_id, descriptor), error).native();
  };
  const std::string input = read_target(thread_id, STDIN_FILENO);
  return input.starts_with("pipe:") && std::ranges::any_of(list_process_trees({root_id}), [&](pid_t process_id) {
           return read_target(process_id, STDOUT_FILENO) == input || read_target(process_id, STDERR_FILENO) == input;
         });
}

}  // namespace

bool RestartTracker::has_records_of_several_steps(const std::string& path) const {
  return was_continuable(path) || step_outputs_.was_extended(path);
}

bool RestartTracker::may_lack_key(const std::string& path) const {
  return observation_.is_resumed && !has_file_key(observation_, kRewriteTrackingKey) && initial_files_.contains(path) &&
         !step_outputs_.was_written(path);
}

// SQLite empties its journals once the database has their records.
bool RestartTracker::has_earlier_records(const ObservedFile& file) const {
  return file.size > 0 && !file.path.ends_with("-wal") && !file.path.ends_with("-journal") &&
         !preserved_paths_.contains(file.path) &&
         (was_continuable(file.path) || step_outputs_.had_records(file.path) || may_lack_key(file.path));
}

// A single process would not run the start again. Its steps would do the same to the files that the job has not
// written.
bool RestartTracker::has_unpreserved_bytes(const ObservedFile& file) const {
  return observation_.is_resumed && S_ISREG(file.mode) && file.size > 0 && !preserved_paths_.contains(file.path) &&
         (!state_.has_started || was_continuable(file.path) || step_outputs_.was_written(file.path) ||
          may_lack_key(file.path));
}

Result<> RestartTracker::keep_earlier_records(const ObservedFile& file, bool may_link) {
  if (S_ISREG(file.mode) && !preserve_bytes(file.path, {.may_link = may_link})) {
    FLOE_RETURN_IF_ERROR(preserve_job_bytes(list_log_directories_(), file.path, {.may_link = may_link}));
  }
  preserved_paths_.insert(file.path);
  state_.add_event(FileEventKind::kDamaged, file.path);
  return Ok{};
}

Result<> RestartTracker::keep_earlier_bytes(const ObservedFile& file, const Preservation& preservation) {
  if (!has_unpreserved_bytes(file)) {
    return Ok{};
  }
  const Result<std::string> directory = preserve_job_bytes(list_log_directories_(), file.path, preservation);
  FLOE_RETURN_IF_ERROR(directory);
  spdlog::info("{} has the bytes of {} that a new process replaces", *directory, file.path);
  if (const ByteRange range = preservation.ranges.front(); range.offset == 0 && range.end_offset == UINT64_MAX) {
    preserved_paths_.insert(file.path);
  }
  return Ok{};
}

bool RestartTracker::is_late_filter_open(const FileCall& call, const ObservedFile& file) const {
  return was_continuable(file.path) && !initial_files_.contains(file.path) && !step_outputs_.has_changed(file.path) &&
         is_output_filter(call.thread_id, state_.process_id) &&
         !has_mapping(fmt::format("/proc/{}", call.thread_id), "/libfloe");
}

Result<FileDescriptor> RestartTracker::handle_open(const FileCall& call, const ObservedFile& file) {
  streams_.release_closed_descriptors();
  if (!state_.has_started || is_late_filter_open(call, file)) {
    return handle_initial_open(call, file);
  }
  FLOE_RETURN_IF_ERROR(handle_step_open(call, file));
  return FileDescriptor();
}

// A diskless NetCDF dataset is written whole at each cut, so its next process must read it and then replace it.
void RestartTracker::handle_read_only_open(const FileCall& call) {
  streams_.release_closed_descriptors();
  if ((call.flags & (O_PATH | O_DIRECTORY)) != 0 || !has_file_key(observation_, kHiddenDatasetKey)) {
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

Result<FileDescriptor> RestartTracker::handle_initial_open(const FileCall& call, const ObservedFile& file) {
  const bool is_truncating = (call.flags & O_TRUNC) != 0;
  InitialFile& initial = initial_files_[file.path];
  if (!lacks_file_keys(observation_)) {
    step_outputs_.report_tracking();
  }
  FileDescriptor continued =
      preserved_paths_.contains(file.path) ? FileDescriptor() : streams_.handle_initial_open(call, file);
  if (is_truncating && !continued) {
    FLOE_RETURN_IF_ERROR(has_earlier_records(file) && !step_outputs_.has_changed(file.path) ? keep_earlier_records(file)
                                                                                            : keep_earlier_bytes(file));
  }
  if (observation_.is_resumed && file.size == 0) {
    preserved_paths_.insert(file.path);
  }
  if (file.mode == 0 && was_continuable(file.path) && !std::exchange(initial.has_lost_records, true)) {
    state_.add_event(FileEventKind::kDamaged, file.path);
  }
  state_.forget_deleted_file(file.path);
  initial.is_truncated |= is_truncating;
  return continued;
}

// A step that opens its file once in each process looks like one that opens it once in the job.
Result<> RestartTracker::handle_step_open(const FileCall& call, const ObservedFile& file) {
  const bool is_truncating = (call.flags & O_TRUNC) != 0;
  // A filter that erases its own records keeps no stream, so its next process must truncate too.
  if (is_truncating && file.size > 0 && step_outputs_.has_changed(file.path) &&
      is_output_filter(call.thread_id, state_.process_id)) {
    streams_.note_irregular_change(file.path);
  }
  if (is_truncating || file.mode == 0) {
    FLOE_RETURN_IF_ERROR(handle_step_erasure(file, false));
    state_.add_created_file(file.path);
  }
  step_outputs_.note_open(file);
  streams_.handle_step_open(call, file);
  if (is_truncating) {
    if (initial_files_.erase(file.path) > 0) {
      streams_.note_irregular_change(file.path);
    }
    step_outputs_.note_truncation(call, file);
  }
  if (is_truncating || (file.mode == 0 && may_be_fortran_open(call))) {
    note_step_file(file.path);
  }
  return Ok{};
}

Result<> RestartTracker::handle_step_erasure(const ObservedFile& file, bool may_link) {
  if (!step_outputs_.has_changed(file.path) && has_earlier_records(file)) {
    return keep_earlier_records(file, may_link);
  }
  if (!step_outputs_.has_created(file.path)) {
    FLOE_RETURN_IF_ERROR(keep_earlier_bytes(file, {.may_link = may_link}));
  }
  if (step_deleted_paths_.erase(file.path) > 0) {
    state_.add_event(FileEventKind::kDamaged, file.path);
  }
  return Ok{};
}

void RestartTracker::note_step_file(const std::string& path) {
  const std::scoped_lock lock(state_.mutex);
  if (state_.step_truncated_paths.size() >= kMaxRememberedPathCount) {
    state_.step_truncated_paths.clear();
  }
  state_.step_truncated_paths.insert(path);
}

Result<RestartTracker::Outcome> RestartTracker::apply_verdict(Verdict verdict, const ObservedFile& file) {
  if (verdict != Verdict::kDestructive) {
    return Outcome{.is_skipped = verdict == Verdict::kSkipped};
  }
  FLOE_RETURN_IF_ERROR(keep_earlier_records(file));
  return Outcome{.truncated_size = streams_.abandon_stream(file.path)};
}

Result<RestartTracker::Outcome> RestartTracker::handle_write(const FileCall& call, const ObservedFile& file) {
  const Verdict verdict = streams_.handle_write(call, file);
  if (verdict == Verdict::kNotContinued && observation_.is_resumed && !call.offset) {
    FLOE_RETURN_IF_ERROR(handle_overwrite(call, file));
  }
  return apply_verdict(verdict, file);
}

// A new descriptor is at offset 0, where the previous process's was at the end of the records.
Result<> RestartTracker::handle_overwrite(const FileCall& call, const ObservedFile& file) {
  if (step_outputs_.has_created(file.path) || !has_unpreserved_bytes(file)) {
    return Ok{};
  }
  const DescriptorState state = read_descriptor_state(fmt::format("/proc/{}/fd/{}", call.thread_id, call.descriptor));
  const auto found = overwritten_sizes_.find(file.path);
  const uint64_t offset = state.position;
  if ((state.flags & O_APPEND) != 0 || offset != (found == overwritten_sizes_.end() ? 0 : found->second)) {
    return Ok{};
  }
  if (offset == 0 && !step_outputs_.has_changed(file.path) &&
      (may_lack_key(file.path) ||
       (has_records_of_several_steps(file.path) && step_outputs_.was_only_appended(file.path))) &&
      !streams_.is_positioned(file.path) && state_.has_started) {
    return keep_earlier_records(file);
  }
  if (offset + call.size > kMaxHeaderSize) {
    return keep_earlier_bytes(file);
  }
  if (offset == 0) {
    FLOE_RETURN_IF_ERROR(keep_earlier_bytes(file, {.ranges = {{0, kMaxHeaderSize}}}));
  }
  overwritten_sizes_[file.path] = offset + call.size;
  return Ok{};
}

void RestartTracker::note_write(const FileCall& call, const ObservedFile& file, uint64_t offset) {
  const auto initial = initial_files_.find(file.path);
  // No call shows the stores to a mapping.
  if (initial != initial_files_.end() && (state_.has_started || call.kind == FileCall::Kind::kMap)) {
    step_outputs_.report_extension(file.path);
    streams_.note_step_write(call, file, offset);
    if (initial->second.is_truncated && state_.has_started && offset >= file.size &&
        !std::exchange(initial->second.is_reported, true)) {
      state_.add_event(FileEventKind::kContinuable, file.path);
    }
  }
  if (state_.has_started) {
    step_outputs_.note_write(call, file, offset);
  }
}

Result<RestartTracker::Outcome> RestartTracker::handle_resize(const FileCall& call, const ObservedFile& file) {
  const Verdict verdict = streams_.handle_resize(call, file);
  Result<Outcome> outcome = apply_verdict(verdict, file);
  if (!outcome || outcome->is_skipped) {
    return outcome;
  }
  // A Fortran unit at its default position truncates the file after its first record.
  const auto overwritten = overwritten_sizes_.find(file.path);
  const bool is_erasure = call.size < file.size / 2 || call.size <= step_outputs_.get_overwritten_size(file.path) ||
                          (overwritten != overwritten_sizes_.end() && call.size <= overwritten->second);
  const bool is_rewrite = streams_.is_positioned(file.path) && overwritten != overwritten_sizes_.end();
  if (verdict == Verdict::kNotContinued && !step_outputs_.has_created(file.path)) {
    if (is_erasure && !step_outputs_.owns_contents(file.path) && !is_rewrite && has_earlier_records(file)) {
      FLOE_RETURN_IF_ERROR(keep_earlier_records(file));
    } else if (is_erasure || (call.size < file.size && shortened_paths_.contains(file.path))) {
      FLOE_RETURN_IF_ERROR(keep_earlier_bytes(file));
    } else if (call.size < file.size && has_unpreserved_bytes(file)) {
      FLOE_RETURN_IF_ERROR(keep_earlier_bytes(file, {.ranges = {{call.size, UINT64_MAX}}}));
      shortened_paths_.insert(file.path);
    }
  }
  if (state_.has_started && !initial_files_.contains(file.path)) {
    if (is_erasure) {
      step_outputs_.note_truncation(call, file);
    }
  } else if (state_.has_started && call.size != file.size) {
    streams_.note_irregular_change(file.path);
  }
  return outcome;
}

// Only the creation of another file at its path tells a step's loss from its deletion of an old output.
Result<> RestartTracker::handle_removal(const ObservedFile& file) {
  const bool had_records = !step_outputs_.has_changed(file.path) && has_earlier_records(file);
  const bool is_foreign = has_unpreserved_bytes(file);
  // A copy beside it makes `rm -r` fail, so the output of a single step goes to the job's directory.
  if (!state_.has_started && had_records && has_records_of_several_steps(file.path)) {
    FLOE_RETURN_IF_ERROR(keep_earlier_records(file, true));
  } else if (!step_outputs_.has_created(file.path)) {
    FLOE_RETURN_IF_ERROR(keep_earlier_bytes(file, {.may_link = true}));
  }
  streams_.abandon_stream(file.path);
  const bool was_opened = initial_files_.erase(file.path) > 0;
  if (had_records && (!state_.has_started || step_deleted_paths_.size() >= kMaxDeletedPathCount)) {
    state_.add_event(FileEventKind::kDamaged, file.path);
  } else if (had_records) {
    step_deleted_paths_.insert(file.path);
  } else if (!state_.has_started && is_foreign && !was_opened) {
    state_.add_deleted_file(file.path);
  }
  return Ok{};
}

Result<> RestartTracker::handle_rename(const FileCall& call, const ObservedFile& source, const ObservedFile& target) {
  const auto initial = initial_files_.find(source.path);
  const bool was_opened = initial != initial_files_.end();
  const bool is_resuming = observation_.is_resumed && !state_.has_started;
  const bool is_replacement = (call.flags & RENAME_EXCHANGE) == 0;
  // As in `model > raw && mv raw log`, or in the rotation of a log.
  if (is_replacement && target.size > 0 && !preserved_paths_.contains(target.path) &&
      ((was_opened && initial->second.has_lost_records) ||
       (is_resuming && (!was_opened || has_earlier_records(target))))) {
    FLOE_RETURN_IF_ERROR(keep_earlier_records(target, true));
  } else if (is_replacement) {
    FLOE_RETURN_IF_ERROR(state_.has_started ? handle_step_erasure(target, true)
                                            : keep_earlier_bytes(target, {.may_link = true}));
  }
  if (state_.has_started) {
    step_outputs_.note_rename(call, source, target);
  } else if (!preserved_paths_.contains(source.path) || !is_replacement) {
    preserved_paths_.erase(target.path);
  }
  for (const std::string& path : {source.path, target.path}) {
    initial_files_.erase(path);
    streams_.abandon_stream(path);
  }
  if (was_opened && !state_.has_started) {
    initial_files_[target.path] = {};
    state_.forget_deleted_file(target.path);
  }
  return Ok{};
}

}  // namespace floe
