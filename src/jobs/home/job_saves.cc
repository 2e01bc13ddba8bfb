// How the home of an MPI job follows its saves.
//
// Each step ends with an attempt to save the ranks, which then wait for the next step, and the job always stops there.
// A completed save fixes the job's FileVersion and the sizes of its append-only files. So a cut at any instant holds
// the last completed save with the files of that save, and no process has to end for it.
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

void Job::end_save_attempt() {
  wire::SaveRecordT& saves = *record_.saves;
  saves.stop_outcome = std::exchange(saves.reported_outcome, SaveOutcome::kNone);
  if (saves.stop_outcome == SaveOutcome::kSaved) {
    count_probe<"jobs.save_completed">();
    saves.has_saved = true;
    saves.saved_step_index = saves.rank_step_index;
    saves.failure.clear();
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
    output_.append_notice(
        fmt::format("the save does not count, since {}; {}", saves.failure,
                    !have_ranks_ended ? "the job runs on"
                    : saves.has_saved ? fmt::format("the job returns to its save of step {}", saves.saved_step_index)
                                      : "the job returns to its start"));
    runtime_.is_pause_requested &= have_ranks_ended;
  }
  if (have_ranks_ended) {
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
  if (record.state == wire::JobState::kRunning && is_past_save() && get_stop_outcome() != SaveOutcome::kSaved &&
      !can_save_as_unstarted()) {
    count_probe<"jobs.cut_holds_earlier_save">();
    saves.is_behind = get_stop_outcome() != SaveOutcome::kUnchanged;
    saves.rank_step_index = saves.saved_step_index;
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
  output_.flush_all_tasks();
  output_.append_notice(fmt::format(
      "the job returns to {}, and may repeat its lines",
      record_.saves->has_saved ? fmt::format("its save of step {}", record_.saves->saved_step_index) : "its start"));
  for (size_t index = 0; index < record_.append_files.size(); ++index) {
    // The size is that of the save, after which the other job has appended records that the cut holds.
    if (cluster_.count_append_file_jobs(record_.append_files[index]->path_hash) > 1) {
      skip_truncation(record_, index);
    }
  }
}

}  // namespace floe
