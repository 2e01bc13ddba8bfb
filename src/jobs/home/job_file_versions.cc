// How a job's home makes each cut hold every record of the tasks' files, and each restore remove the later ones.
//
// Before a cut, each process flushes the files that libfloe can flush. A freeze ends those that have any other file
// open, which makes any library write its buffers. A checkpoint names that file. The cut then stores a FileVersion. The
// hosts log how to undo each later change, and apply those logs before a restored job starts.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "jobs/home/job.h"
#include "jobs/record/job_record.h"
#include "jobs/record/observed_files.h"
#include "jobs/retry.h"

namespace floe {
namespace {

/// After this time the hosts are asked again.
constexpr Duration kListingTimeout = 3s;
/// A checkpoint whose check of the program takes longer ends no process.
constexpr Duration kProgramCheckTimeout = 10s;

std::string describe_unflushed_files(const std::vector<std::string>& paths, const std::string& job_name) {
  return fmt::format(
      "the cut could not close {}, which may lack records of earlier steps: restore an earlier cut, or run "
      "`floe resume {}` to continue without them",
      fmt::join(paths, ", "), job_name);
}

}  // namespace

FileVersion Job::get_write_version() const { return get_file_version() + 1; }

void Job::handle_file_event(const wire::TaskEventT& event) {
  switch (event.kind) {
    case wire::TaskEventKind::kFileContinuable:
      add_continued_file(record_, event.text);
      break;
    case wire::TaskEventKind::kFileUnflushed:
      add_named_files(unflushed_files_, {event.text});
      if (record_.state == wire::JobState::kRunning && runtime_.next_state != wire::JobState::kFailed) {
        record_.reason = describe_unflushed_files(unflushed_files_, record_.request->name);
        runtime_.is_pause_requested = true;
      }
      [[fallthrough]];
    case wire::TaskEventKind::kFileDamaged:
      spdlog::warn("job {}: {} may lack records", record_.request->name, event.text);
      add_named_files(record_.damaged_files, {event.text});
      break;
    case wire::TaskEventKind::kStartCallRefused:
      // Other tasks may be inside a step, which only their own return can end.
      if (!is_ending() && (record_.tasks.size() == 1 || is_starting_tasks_)) {
        record_.reason = fmt::format("{}: fix the cause and run `floe resume {}`", event.text, record_.request->name);
        runtime_.next_state = wire::JobState::kPaused;
        break;
      }
      [[fallthrough]];
    case wire::TaskEventKind::kStepCallRefused:
      output_.append_notice(fmt::format("task {} waits until this is fixed: {}", event.task_index, event.text));
      break;
    case wire::TaskEventKind::kFileUnlogged:
      record_.has_unlogged_files = true;
      break;
    case wire::TaskEventKind::kFileLogged: {
      const bool is_first = record_.first_log_version == 0;
      add_undo_log(record_, event.text);
      if (is_first) {
        record_location().detach();
      }
      break;
    }
    case wire::TaskEventKind::kCodeLoaded:
      add_loaded_file(record_, event.text);
      break;
    default:
      record_.has_files = true;
  }
}

bool Job::must_close_files() const {
  return record_.has_files && record_.is_file_version_stale && !hosts_.empty() &&
         (is_assigning() || is_ending() || file_closing_ == FileClosing::kNotDone ||
          (file_closing_ == FileClosing::kSkipped && !cluster_.is_holding_for_checkpoint()));
}

Future<wire::ListOpenFilesReplyT> Job::list_open_files(bool must_flush, Duration timeout) {
  const wire::ListOpenFilesRequestT request{.job_id = record_.id, .must_flush = must_flush};
  std::vector<Future<wire::ListOpenFilesReplyT>> calls;
  for (const NodeId host : get_hosts()) {
    calls.push_back(with_timeout(
        clock_, call_until_served<wire::ListOpenFilesReplyT>(*this, messenger_, clock_, host, request), timeout));
  }
  const std::vector<wire::ListOpenFilesReplyT> replies = co_await wait_for_all(std::move(calls));
  wire::ListOpenFilesReplyT files;
  for (const wire::ListOpenFilesReplyT& reply : replies) {
    std::ranges::copy(reply.tasks, std::back_inserter(files.tasks));
    add_named_files(files.paths, reply.paths);
    add_named_files(files.flushed_paths, reply.flushed_paths);
    files.is_restart_destructive |= reply.is_restart_destructive;
    files.may_have_buffers |= reply.may_have_buffers;
    files.needs_exit |= reply.needs_exit;
  }
  co_return std::move(files);
}

Future<> Job::close_files() {
  is_listing_files_ = true;
  const uint64_t round = runtime_.round;
  const uint64_t assignment_count = assignment_count_;
  const bool was_starting_tasks = is_starting_tasks_;
  const Result<wire::ListOpenFilesReplyT> files = co_await list_open_files(true, kListingTimeout).as_result();
  if (!files) {
    co_await sleep_for(clock_, kJobRetryDelay);
  }
  // A checkpoint must neither change a file nor pause a job whose program has been rebuilt.
  bool must_skip = false;
  if (files && !files->tasks.empty() && cluster_.is_holding_for_checkpoint()) {
    must_skip = files->is_restart_destructive;
    if (!must_skip) {
      const Result<> check = co_await check_hosts(get_hosts(), kProgramCheckTimeout).as_result();
      must_skip = !check;
    }
  }
  is_listing_files_ = false;
  if (files && round == runtime_.round && assignment_count == assignment_count_ && !is_assigning() && !is_ending() &&
      was_starting_tasks == is_starting_tasks_ && home_.is_holding_job(*record_.request)) {
    file_closing_ = must_skip ? FileClosing::kSkipped : FileClosing::kDone;
    record_exit_need(files->needs_exit);
    if (!must_skip && !files->tasks.empty()) {
      count_probe<"jobs.processes_ended_for_files">();
      assign_hosts(files->tasks).detach();
    }
  }
  home_.changed.notify_all();
  advance_job();
  co_return Ok{};
}

Future<> Job::prepare_file_capture(Duration timeout) {
  open_files_.clear();
  may_have_buffers_ = false;
  if (!can_resume(record_.state) && !std::exchange(record_.has_final_file_version, true)) {
    // The cut holds the files as they are, also if the job was cancelled before their rollback.
    if (record_.saves) {
      record_.saves->last_file_version = get_file_version() + 2;
    }
    record_.file_version = get_file_version();
    record_.is_file_version_stale = record_.must_roll_back_files = false;
    record_.yielded_steps.clear();
  }
  if (record_.is_file_version_stale && !record_.must_roll_back_files && is_stopped() &&
      (file_closing_ != FileClosing::kSkipped || hosts_.empty())) {
    record_.file_version = make_file_version(messenger_.get_generation(), cluster_.get_epoch());
    record_.is_file_version_stale = false;
  }
  expire_undo_logs();
  if (record_.has_files && record_.is_file_version_stale && !hosts_.empty() && !can_save_as_unstarted() &&
      (runtime_.is_stopped || record_.request->is_restartable)) {
    const Result<wire::ListOpenFilesReplyT> files =
        co_await list_open_files(false, std::min(timeout, kFileMeasurementTimeout)).as_result();
    open_files_ = files ? files->paths : std::vector{record_.request->working_directory + "/"};
    if (files && !runtime_.is_stopped) {  // The repeated step may repeat its records.
      add_named_files(open_files_, files->flushed_paths);
    }
    may_have_buffers_ = !files || files->may_have_buffers;
  }
  co_return Ok{};
}

void Job::capture_file_version(wire::JobRecordT& record) const {
  if (can_save_as_unstarted()) {
    record.file_version = 0;
    record.is_file_version_stale = false;
  } else if (record.is_file_version_stale && !record.must_roll_back_files && runtime_.is_stopped) {
    record.file_version = make_file_version(messenger_.get_generation(), cluster_.get_epoch());
    record.is_file_version_stale = false;
  }
  if (can_resume(record.state)) {
    add_named_files(record.damaged_files, open_files_);
  }
  if (may_have_buffers_ && record.state == wire::JobState::kRunning && record.step_index > 0) {
    count_probe<"jobs.cut_lacks_file_buffers">();
    record.state = wire::JobState::kPaused;
    record.reason = describe_unflushed_files(open_files_, record.request->name);
  }
}

std::vector<std::string> Job::list_unflushed_files() const {
  std::vector<std::string> paths = unflushed_files_;
  add_named_files(paths, open_files_);
  return paths;
}

void Job::expire_undo_logs() {
  const FileVersion oldest_version = cluster_.find_oldest_file_version(record_.id);
  const FileVersion own_version =
      record_.is_removed && oldest_version == UINT64_MAX ? UINT64_MAX : get_step_file_version(record_);
  const FileVersion version = std::min(own_version, oldest_version);
  const bool is_final =
      record_.has_final_file_version && version == own_version && !cluster_.is_job_in_abandoned_cut(record_.id);
  if (may_have_undo_logs(record_) &&
      std::pair(version, is_final) > std::exchange(last_log_expiry_, {version, is_final})) {
    wire::ExpireUndoLogsRequestT request;
    request.directories = make_job_directories(record_);
    request.first_version = version;
    request.is_final = is_final;
    for (const NodeId host : list_file_hosts()) {
      messenger_.call(host, request, kFileMeasurementTimeout).detach();
    }
  }
}

}  // namespace floe
