// How the home of an MPI job follows its saves.
//
// Each step ends with an attempt to save the ranks, which then wait for the next step, and the job always stops there.
// A completed save fixes the job's FileVersion, the end of its output and the sizes of its append-only files. So a cut
// at any instant holds the last completed save with the files and the output of that save, and no process has to end.
//
// For a checkpoint the ranks instead *continue* once they have written their files. Their hosts then log their writes
// under the next version, and withhold their output until the next step. So the stopped job is still that of the save,
// but its processes cannot end without losing work.
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "jobs/home/job.h"
#include "jobs/record/job_record.h"

namespace floe {
namespace {

using wire::SaveOutcome;

/// Saves between two stop points get versions of their own, in these low bits.
constexpr int kSaveVersionBitCount = 8;
/// A move or a pause whose save has not completed asks again after this time.
constexpr Duration kSaveRetryDelay = 1s;
/// The node's log gets this much of the output that a failed save removes, since it may have the cause.
constexpr uint64_t kMaxLoggedOutputSize = 4096;

/// Returns the position of the output at the last save, or nothing if that save is from an earlier release.
std::optional<wire::StoredOutputT> find_saved_output(const wire::JobRecordT& record) {
  if (record.saved_output) {
    return *record.saved_output;
  }
  return record.saves->has_saved ? std::nullopt : std::optional(wire::StoredOutputT());
}

std::string describe_return(const wire::SaveRecordT& saves) {
  return saves.has_saved ? fmt::format("the job returns to its save of step {}", saves.saved_step_index)
                         : "the job returns to its start";
}

}  // namespace

FileVersion Job::get_file_version() const {
  const FileVersion version = make_file_version(messenger_.get_generation(), cluster_.get_epoch());
  return record_.saves ? std::max(version << kSaveVersionBitCount, record_.saves->last_file_version) : version;
}

SaveOutcome Job::get_stop_outcome() const { return record_.saves ? record_.saves->stop_outcome : SaveOutcome::kNone; }

bool Job::is_past_save() const {
  return record_.saves && (record_.saves->continued_version != 0 ||
                           (get_stop_outcome() == SaveOutcome::kNone ? !runtime_.is_stopped
                                                                     : get_stop_outcome() != SaveOutcome::kSaved));
}

// The sizes of append-only files are measured only once the job has stopped.
bool Job::may_ranks_continue() const {
  return record_.saves && record_.append_files.empty() && !record_.request->replaces_processes &&
         !runtime_.is_pause_requested && !runtime_.is_rebalance_requested;
}

bool Job::must_save_again() const {
  return record_.saves && record_.saves->continued_version != 0 && record_.state == wire::JobState::kRunning &&
         home_.is_holding_job(*record_.request) && !cluster_.is_holding_for_checkpoint();
}

bool Job::can_end_processes() const { return !is_past_save() || record_.request->replaces_processes; }

std::string Job::describe_failed_save() const {
  return get_stop_outcome() == SaveOutcome::kFailed
             ? fmt::format("job {} did not save: {}", record_.request->name, record_.saves->failure)
             : "";
}

void Job::handle_save_event(const wire::TaskEventT& event) {
  if (!record_.saves || is_ending()) {
    return;
  }
  wire::SaveRecordT& saves = *record_.saves;
  if (event.kind == wire::TaskEventKind::kSaveFailed) {
    saves.reported_outcome = SaveOutcome::kFailed;
    saves.failure = event.text;
    return;
  }
  if (event.kind == wire::TaskEventKind::kRanksContinued) {
    count_probe<"jobs.ranks_continued">();
    saves.continued_version = event.step_index;
    saves.last_file_version = std::max(saves.last_file_version, saves.continued_version);
    return;
  }
  if (event.kind == wire::TaskEventKind::kSaveUnchanged) {
    saves.reported_outcome = SaveOutcome::kUnchanged;
    return;
  }
  if (event.step_index > saves.rank_step_index) {
    rank_step_rate_ = static_cast<double>(event.step_index - saves.rank_step_index) /
                      std::max(to_seconds(clock_.now() - progress_time_), 1e-3);
    progress_time_ = clock_.now();
  }
  saves.rank_step_index = event.step_index;
  if (event.kind == wire::TaskEventKind::kSaveCompleted) {
    saves.reported_outcome = SaveOutcome::kSaved;
  } else if (!saves.has_saved && !std::exchange(is_first_save_requested_, true)) {
    // Only a save shows that the job is protected. Posted, because the checkpoint calls back into this home.
    post(guard([this] { cluster_.checkpoint_new_job(record_.request->group).detach(); }));
  }
}

void Job::truncate_output() {
  const std::optional<wire::StoredOutputT> position = find_saved_output(record_);
  if (!position) {
    return;
  }
  output_.flush_all_tasks();
  const uint64_t offset = position->dropped_byte_count;
  const uint64_t end_offset = output_.get_end_offset();
  const uint64_t tail_offset = end_offset - std::min(end_offset, kMaxLoggedOutputSize);
  const wire::StoredOutputT tail =
      output_.copy_range(std::max({offset, tail_offset, output_.get_start_offset()}), end_offset);
  std::string text;
  for (const auto& chunk : tail.chunks) {
    text += chunk->text;
  }
  spdlog::warn("job {}: its output since its last save is removed, and ended with:\n{}", record_.request->name, text);
  output_.truncate_to(*position);
  // Readers return to `offset`. The first field only has to differ from that of every other entry.
  record_.output_restores.emplace_back(~get_file_version(), offset);
  standby_.handle_output_truncation(offset);
}

void Job::extend_saved_output() {
  if (!is_past_save() && record_.saved_output) {
    record_.saved_output = std::make_unique<wire::StoredOutputT>(output_.mark_position());
  }
}

void Job::end_save_attempt() {
  wire::SaveRecordT& saves = *record_.saves;
  saves.stop_outcome = std::exchange(saves.reported_outcome, SaveOutcome::kNone);
  if (saves.stop_outcome == SaveOutcome::kSaved) {
    count_probe<"jobs.save_completed">();
    saves.has_saved = true;
    saves.saved_step_index = saves.rank_step_index;
    saves.failure.clear();
    record_.saved_output = std::make_unique<wire::StoredOutputT>(output_.mark_position());
    if (saves.continued_version == 0) {
      saves.last_file_version = get_file_version() + 2;
    }
    record_.file_version = saves.continued_version != 0 ? saves.continued_version : saves.last_file_version;
    for (const auto& file : record_.append_files) {
      file->is_size_current = file->must_truncate;
    }
    return;
  }
  save_retry_timer_.start(kSaveRetryDelay, [this] { advance_job(); });
  const bool have_ranks_ended = record_.request->replaces_processes;
  if (saves.stop_outcome == SaveOutcome::kFailed) {
    count_probe<"jobs.save_failed">();
    spdlog::warn("{}", describe_failed_save());
    if (have_ranks_ended) {
      truncate_output();
    }
    output_.append_notice(fmt::format("the save does not count, since {}; {}", saves.failure,
                                      have_ranks_ended ? describe_return(saves) : "the job runs on"));
    runtime_.is_pause_requested &= have_ranks_ended;
  }
  if (have_ranks_ended) {
    record_.saved_output = std::make_unique<wire::StoredOutputT>(output_.mark_position());
    saves.rank_step_index = saves.saved_step_index;
    saves.last_file_version = get_file_version() + 2;
    plan_truncations(record_, true);
  }
}

Future<> Job::measure_saved_files() {
  is_measuring_save_ = true;
  const uint64_t round = runtime_.round;
  co_await measure_files(kFileHostLinkTimeout + kFileMeasurementTimeout);
  is_measuring_save_ = false;
  measured_save_round_ = round;
  advance_job();
  co_return Ok{};
}

bool Job::must_measure_saved_files() const {
  return record_.saves && !record_.append_files.empty() && !is_past_save() && measured_save_round_ != runtime_.round;
}

void Job::capture_saves(wire::JobRecordT& record) const {
  if (!record.saves) {
    return;
  }
  wire::SaveRecordT& saves = *record.saves;
  const bool holds_earlier_save = record.state == wire::JobState::kRunning && is_past_save() &&
                                  get_stop_outcome() != SaveOutcome::kSaved && !can_save_as_unstarted();
  if (holds_earlier_save) {
    count_probe<"jobs.cut_holds_earlier_save">();
    // Ranks that have not reached their first call may have run steps. Only their output can show that.
    const std::optional<wire::StoredOutputT> position = find_saved_output(record);
    saves.is_behind =
        get_stop_outcome() != SaveOutcome::kUnchanged ||
        (!cluster_.is_holding_for_checkpoint() && position && output_.get_end_offset() > position->dropped_byte_count);
    saves.rank_step_index = saves.saved_step_index;
  }
  if (can_save_as_unstarted()) {
    record.saved_output.reset();
  } else if (const auto position = holds_earlier_save ? find_saved_output(record) : std::nullopt) {
    OutputLog output(*record.output);
    output.truncate_to(*position);
    *record.output = output.to_stored();
  }
  record.repeats_step = saves.is_behind;
  saves.last_file_version = get_file_version();
  saves.reported_outcome = saves.stop_outcome = SaveOutcome::kNone;
  saves.continued_version = 0;
}

void Job::load_saves() {
  if (!std::exchange(record_.saves->is_behind, false)) {
    return;
  }
  record_.repeats_step = false;
  // An earlier release kept the output that followed the save.
  const bool is_truncated =
      output_.get_end_offset() == find_saved_output(record_).value_or(wire::StoredOutputT()).dropped_byte_count;
  if (!is_truncated) {
    output_.flush_all_tasks();
  }
  output_.append_notice(describe_return(*record_.saves) + (is_truncated ? "" : ", and may repeat its lines"));
  record_.saved_output = std::make_unique<wire::StoredOutputT>(output_.mark_position());
  for (size_t index = 0; index < record_.append_files.size(); ++index) {
    // The size is that of the save, after which the other job has appended records that the cut holds.
    if (cluster_.count_append_file_jobs(record_.append_files[index]->path_hash) > 1) {
      skip_truncation(record_, index);
    }
  }
}

}  // namespace floe
