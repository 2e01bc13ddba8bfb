#include "linux/files/step_output_tracker.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "base/hash.h"
#include "ipc/rank_control.h"

namespace floe {
namespace {

/// A process that forgets a file reports it again, and may name it needlessly.
constexpr size_t kMaxOutputCount = 16384;
/// How far the clock of a file server may be behind that of the machine on which the job was submitted.
constexpr int64_t kMaxClockSkewSeconds = 3600;

FileDescriptor open_rank_control(pid_t thread_id) {
  const std::string prefix = fmt::format("{}=", ipc::kRankControlVariable);
  std::ifstream environment(fmt::format("/proc/{}/environ", thread_id));
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (entry.starts_with(prefix)) {
      return FileDescriptor(::open(entry.c_str() + prefix.size(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    }
  }
  return {};
}

}  // namespace

const StepOutputTracker::Output* StepOutputTracker::find_output(const std::string& path) const {
  const auto found = outputs_.find(hash_bytes(path));
  return found == outputs_.end() ? nullptr : &found->second;
}

StepOutputTracker::Output& StepOutputTracker::get_output(const std::string& path) {
  if (outputs_.size() >= kMaxOutputCount && !has_changed(path)) {
    outputs_.clear();
  }
  return outputs_[hash_bytes(path)];
}

std::optional<uint64_t> StepOutputTracker::read_step(const FileCall& call, const std::string& path) {
  if (const std::optional<uint64_t> step = state_.read_step_index()) {
    return step;
  }
  if (observation_.has_rank_steps && !rank_control_) {
    rank_control_ = open_rank_control(call.thread_id);
  }
  if (uint64_t count = 0; rank_control_ && ::pread(rank_control_.get(), &count, sizeof(count),
                                                   offsetof(ipc::RankControl, call_count)) == sizeof(count)) {
    return count == 0 ? std::nullopt : std::optional(count);
  }
  const Output* output = find_output(path);
  return output == nullptr ? 0 : output->open_count;
}

void StepOutputTracker::note_open(const ObservedFile& file) {
  if (has_changed(file.path)) {
    Output& output = get_output(file.path);
    ++output.open_count;
    output.overwritten_size = 0;
  }
}

void StepOutputTracker::note_write(const FileCall& call, const ObservedFile& file, uint64_t offset) {
  const std::optional<uint64_t> step = read_step(call, file.path);
  if (!step) {
    return;
  }
  Output& output = get_output(file.path);
  if (file.size == 0) {
    replace_contents(file.path, output, *step);
  }
  add_step(file.path, output, *step);
  if (offset < file.size) {
    report_key(file.path, kRewrittenFileSuffix, output.is_reported_as_rewritten);
  }
  report_tracking();
  // A Fortran unit overwrites its first record before it truncates the file.
  if (offset == output.overwritten_size) {
    output.overwritten_size += call.size;
  } else if (offset >= file.size && (!output.is_created || output.step_count > 1)) {
    report_extension(file.path);
  }
}

void StepOutputTracker::note_truncation(const FileCall& call, const ObservedFile& file) {
  const std::optional<uint64_t> step = read_step(call, file.path);
  Output& output = get_output(file.path);
  replace_contents(file.path, output, step.value_or(0));
  if (step && call.kind == FileCall::Kind::kResize && call.size > 0) {
    add_step(file.path, output, *step);
  }
}

void StepOutputTracker::note_rename(const FileCall& call, const ObservedFile& source, const ObservedFile& target) {
  const std::optional<uint64_t> step = source.size > 0 ? read_step(call, target.path) : std::nullopt;
  if (!step) {
    return;
  }
  const Output* source_output = find_output(source.path);
  if (was_extended(source.path) || (source_output != nullptr && source_output->is_reported_as_extended)) {
    report_extension(target.path);
  }
  Output& output = get_output(target.path);
  replace_contents(target.path, output, *step);
  add_step(target.path, output, *step);
  ++output.open_count;
}

void StepOutputTracker::replace_contents(const std::string& path, Output& output, uint64_t step) {
  if (output.step_count == (output.last_step == step ? 2 : 1)) {
    report_key(path, kReplacedFileSuffix, output.is_reported_as_replaced);
  }
  output.step_count = 0;
  output.is_created = true;
}

void StepOutputTracker::add_step(const std::string& path, Output& output, uint64_t step) {
  if (std::exchange(output.last_step, step) != step || output.step_count == 0) {
    ++output.step_count;
    output.overwritten_size = 0;
  }
  report_key(path, kWrittenFileSuffix, output.is_reported_as_written);
}

void StepOutputTracker::report_tracking() {
  if (!std::exchange(has_reported_tracking_, true)) {
    state_.add_event(FileEventKind::kContinuable, kRewriteTrackingKey);
  }
}

void StepOutputTracker::report_extension(const std::string& path) {
  report_key(path, kExtendedFileSuffix, get_output(path).is_reported_as_extended);
}

void StepOutputTracker::report_key(const std::string& path, const char* suffix, bool& is_reported) {
  if (!std::exchange(is_reported, true) && !has_key(path + suffix)) {
    state_.add_event(FileEventKind::kContinuable, (++reported_key_count_ <= kMaxFileKeyCount ? path : "") + suffix);
  }
}

bool StepOutputTracker::may_have_key(const std::string& path, const char* suffix) const {
  struct stat status {};
  return has_key(path + suffix) || (has_key(suffix) && ::stat(path.c_str(), &status) == 0 &&
                                    status.st_ctime >= observation_.submission_unix_seconds - kMaxClockSkewSeconds);
}

bool StepOutputTracker::had_records(const std::string& path) const {
  return lacks_file_keys(observation_) || may_have_key(path, kExtendedFileSuffix) ||
         (may_have_key(path, kWrittenFileSuffix) && !has_key(path + kReplacedFileSuffix));
}

bool StepOutputTracker::was_written(const std::string& path) const {
  return observation_.submission_unix_seconds == 0 || may_have_key(path, kWrittenFileSuffix) ||
         may_have_key(path, kExtendedFileSuffix);
}

bool StepOutputTracker::was_only_appended(const std::string& path) const {
  return has_key(kRewriteTrackingKey) && !may_have_key(path, kRewrittenFileSuffix);
}

bool StepOutputTracker::has_created(const std::string& path) const {
  const Output* output = find_output(path);
  return output != nullptr && output->is_created;
}

bool StepOutputTracker::owns_contents(const std::string& path) const {
  const Output* output = find_output(path);
  return output != nullptr && (output->is_created || output->is_adopted);
}

uint64_t StepOutputTracker::get_overwritten_size(const std::string& path) const {
  const Output* output = find_output(path);
  return output == nullptr ? 0 : output->overwritten_size;
}

}  // namespace floe
