// How a job's home keeps the files that it has declared as append-only consistent with the job's cuts.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "jobs/home/job.h"
#include "jobs/record/append_file_record.h"
#include "jobs/record/observed_files.h"
#include "jobs/retry.h"

namespace floe {
namespace {

constexpr Duration kRestoredFilePollInterval = 1s;

bool is_unseen(const wire::AppendFileRecordT& file) { return file.must_truncate && file.restored_versions.empty(); }

}  // namespace

std::vector<NodeId> Job::list_file_hosts() const {
  if (!hosts_.empty()) {
    return get_hosts();
  }
  absl::btree_set<NodeId> former_hosts;
  std::ranges::transform(record_.tasks, std::inserter(former_hosts, former_hosts.end()), &wire::TaskRecord::node);
  std::vector<NodeId> hosts;
  std::ranges::set_intersection(former_hosts, cluster_.get_task_hosts(), std::back_inserter(hosts));
  return hosts.empty() ? std::vector{messenger_.get_self()} : hosts;
}

Future<Job::FileSurvey> Job::survey_files(std::vector<NodeId> hosts, FileAction action, Duration timeout) {
  wire::MeasureFilesRequestT request;
  request.paths = record_.request->append_files;
  request.directories = action != FileAction::kMeasure ? make_job_directories(record_) : nullptr;
  for (const auto& file : record_.append_files) {
    if (action != FileAction::kMeasure) {
      // The source of a job's backup may have cuts that hold the tail.
      const bool must_save_tail =
          record_.request->undo_log_id != 0 || cluster_.is_file_in_abandoned_cut(record_.id, file->path_hash);
      request.truncations.push_back(std::make_unique<wire::FileTruncationT>(
          wire::FileTruncationT{.size = file->must_truncate ? file->size : UINT64_MAX,
                                .fingerprints = file->fingerprints,
                                .versions = file->restored_versions,
                                .absence_time = file->absence_time,
                                .must_save_tail = must_save_tail,
                                .is_rebuild_only = action == FileAction::kRebuild}));
    }
  }
  std::vector<Future<wire::MeasureFilesReplyT>> calls;
  calls.reserve(hosts.size());
  for (const NodeId host : hosts) {
    calls.push_back(with_timeout(
        clock_, call_until_served<wire::MeasureFilesReplyT>(*this, messenger_, clock_, host, request), timeout));
  }
  FileSurvey survey{.files = std::vector(request.paths.size(), FileViews(hosts.size()))};
  for (size_t host_index = 0; host_index < hosts.size(); ++host_index) {
    const Result<wire::MeasureFilesReplyT> reply = co_await calls[host_index].as_result();
    if (!reply) {
      survey.failure = fmt::format("on node {}, {}", hosts[host_index], reply.error().message);
      continue;
    }
    for (size_t index = 0; index < std::min(survey.files.size(), reply->files.size()); ++index) {
      survey.files[index][host_index] = reply->files[index];
    }
  }
  co_return std::move(survey);
}

Future<> Job::measure_files(Duration timeout) {
  if (record_.append_files.empty() || !can_resume(record_.state)) {
    co_return Ok{};
  }
  if (is_past_save()) {
    for (const auto& file : record_.append_files) {
      file->is_size_of_earlier_save = true;
    }
    co_return Ok{};
  }
  // A file that is being truncated keeps its size, whether the hosts see it before or after that.
  std::vector<bool> was_pending;
  for (const auto& file : record_.append_files) {
    was_pending.push_back(file->must_truncate);
    file->is_size_current = file->must_truncate;
    file->is_unchanged = false;
  }
  const uint64_t measurement_count = ++measurement_count_;
  const uint64_t round = runtime_.round;
  if (!runtime_.is_stopped) {
    co_return Ok{};
  }
  const TimePoint deadline = clock_.now() + timeout;
  const std::vector<NodeId> hosts = list_file_hosts();
  // A broken link gets more time than a file server that does not answer.
  std::vector<Future<>> probes;
  probes.reserve(hosts.size());
  for (const NodeId host : hosts) {
    probes.push_back(
        messenger_.call(host, wire::PingHostRequestT{}, timeout - std::min(timeout / 2, kFileMeasurementTimeout)));
  }
  co_await wait_for_all(std::move(probes)).as_result();
  const FileSurvey survey = co_await survey_files(
      hosts, FileAction::kMeasure, std::clamp<Duration>(deadline - clock_.now(), 1ms, kFileMeasurementTimeout));
  if (measurement_count != measurement_count_ || round != runtime_.round) {
    co_return Ok{};
  }
  for (size_t index = 0; index < survey.files.size(); ++index) {
    wire::AppendFileRecordT& file = *record_.append_files[index];
    if (file.must_truncate) {
      record_restored_file(file, survey.files[index]);
      if (file.must_truncate && has_file_changed(file, survey.files[index])) {
        skip_truncation(record_, index);
        record_file_size(file, survey.files[index]);
        file.may_repeat_records = true;
      }
    } else if (!was_pending[index]) {
      record_file_size(file, survey.files[index]);
      if (record_.step_index == 0 && record_.started_tasks.empty()) {
        file.absence_time = 0;  // The job has written nothing that could have another path.
      }
    }
    if (!file.is_size_current) {
      spdlog::warn("job {}: a restore to step {} will not truncate {}, since its size is unknown",
                   record_.request->name, record_.step_index, record_.request->append_files[index]);
    }
  }
  co_return Ok{};
}

bool Job::has_unseen_file() const {
  return can_resume(record_.state) &&
         std::ranges::any_of(record_.append_files, [](const auto& file) { return is_unseen(*file); });
}

Future<> Job::observe_unseen_files(std::vector<NodeId> hosts, Duration timeout) {
  if (!has_unseen_file()) {
    co_return Ok{};
  }
  const FileSurvey survey = co_await survey_files(std::move(hosts), FileAction::kMeasure, timeout);
  for (size_t index = 0; index < survey.files.size(); ++index) {
    if (is_unseen(*record_.append_files[index])) {
      record_restored_file(*record_.append_files[index], survey.files[index]);
    }
  }
  co_return Ok{};
}

Future<> Job::measure_final_files() {
  const FileSurvey survey = co_await survey_files(list_file_hosts(), FileAction::kMeasure, kFileMeasurementTimeout);
  ++measurement_count_;
  for (size_t index = 0; index < survey.files.size(); ++index) {
    wire::AppendFileRecordT& file = *record_.append_files[index];
    record_file_size(file, survey.files[index]);
    file.is_final = file.is_size_current && file.size > 0;
  }
  co_return Ok{};
}

Future<> Job::rebuild_final_files() {
  const std::vector<NodeId> hosts{list_file_hosts().front()};
  const FileSurvey before = co_await survey_files(hosts, FileAction::kMeasure, kFileMeasurementTimeout);
  for (size_t index = 0; index < before.files.size(); ++index) {
    wire::AppendFileRecordT& file = *record_.append_files[index];
    file.restored_versions = {before.files[index].front().version()};
    // A job that can resume has the file's size at the cut, which includes these records.
    file.must_truncate = file.is_final && cluster_.count_append_file_jobs(file.path_hash) == 0;
  }
  // No launch would complete the rebuild, so the restore waits for it, unless the file server is hung.
  FileSurvey after = before;
  if (before.failure.empty()) {
    after = co_await survey_files(hosts, FileAction::kRebuild, kForever);
  }
  if (!after.failure.empty()) {
    spdlog::warn("job {}: its append-only files may lack records: {}", record_.request->name, after.failure);
  }
  for (size_t index = 0; index < after.files.size(); ++index) {
    wire::AppendFileRecordT& file = *record_.append_files[index];
    if (std::exchange(file.must_truncate, false) && after.files[index].front().size() < file.size) {
      add_untruncated_files(record_, {record_.request->append_files[index]});
    }
  }
  co_return Ok{};
}

Future<> Job::observe_restored_files() {
  co_await roll_back_final_files();
  // Within one history, only the user can have changed a finished job's file.
  const bool is_abandoned = cluster_.is_restoring_abandoned_cut(record_.request->group);
  if (!can_resume(record_.state) && record_.state != wire::JobState::kDone && is_abandoned &&
      cluster_.find_oldest_file_version(record_.id) < record_.file_version) {
    add_untruncated_files(record_, record_.request->append_files);  // The cut lacks their final sizes.
  }
  if (record_.state == wire::JobState::kDone && (is_abandoned || cluster_.is_job_in_abandoned_cut(record_.id)) &&
      std::ranges::any_of(record_.append_files, &wire::AppendFileRecordT::is_final)) {
    co_return co_await rebuild_final_files();
  }
  co_await observe_unseen_files(list_file_hosts(), kFileMeasurementTimeout);
  for (size_t index = 0; index < record_.append_files.size(); ++index) {
    // Once the file is reachable, the other job may append to it before this one has seen it.
    // A job of another group has records in the file that this job's cut does not count.
    const wire::AppendFileRecordT& file = *record_.append_files[index];
    if ((is_unseen(file) && cluster_.count_append_file_jobs(file.path_hash) > 1) ||
        (file.must_truncate && cluster_.is_file_in_other_group(record_.request->group, file.path_hash))) {
      skip_truncation(record_, index);
    }
  }
  if (!has_unseen_file() && can_resume(record_.state) &&
      std::ranges::any_of(record_.append_files, &wire::AppendFileRecordT::must_truncate)) {
    // If this outlasts its timeout, the launch finds the file rebuilt.
    const std::vector<NodeId> hosts{list_file_hosts().front()};
    const FileSurvey survey = co_await survey_files(hosts, FileAction::kRebuild, kFileMeasurementTimeout);
    for (size_t index = 0; index < survey.files.size(); ++index) {
      wire::AppendFileRecordT& file = *record_.append_files[index];
      file.must_truncate = file.must_truncate &&
                           !(has_file_changed(file, survey.files[index]) && is_file_at_cut(file, survey.files[index]));
    }
  }
  co_return co_await publish_restored_files();
}

// Until the job has hosts, its home may be dropped, and any node may become the next.
Future<> Job::publish_restored_files() {
  if (!can_resume(record_.state) || !hosts_.empty() || record_.append_files.empty()) {
    co_return Ok{};
  }
  wire::StoreRestoredFilesRequestT request;
  request.job_id = record_.id;
  request.files = wire::JobRecordT(record_).append_files;
  std::vector<Future<>> calls;
  for (const NodeId node : cluster_.get_task_hosts()) {
    calls.push_back(
        with_timeout(clock_, call_until_served(*this, messenger_, clock_, node, request), kFileMeasurementTimeout));
  }
  for (Future<>& call : calls) {
    co_await call.as_result();
  }
  co_return Ok{};
}

Future<> Job::poll_unseen_files() {
  is_polling_unseen_files_ = true;
  while (has_unseen_file()) {
    co_await sleep_for(clock_, kRestoredFilePollInterval);
    co_await observe_unseen_files(list_file_hosts(), kForever);
  }
  is_polling_unseen_files_ = false;
  co_return co_await publish_restored_files();
}

// The truncation has no timeout: one that took effect after the launch would remove new records.
Future<> Job::prepare_launch(std::vector<NodeId> hosts) {
  const bool accepts_absent_files = record_.must_accept_program;
  co_await check_program(hosts);
  if (record_.must_roll_back_files && !is_ending()) {
    co_await roll_back_files_for_launch(hosts, accepts_absent_files);
  }
  if (std::ranges::none_of(record_.append_files, &wire::AppendFileRecordT::must_truncate) || is_ending()) {
    co_return Ok{};
  }
  co_await observe_unseen_files(hosts, kForever);
  const FileSurvey survey = co_await survey_files(hosts, FileAction::kRebuildOrTruncate, kForever);
  const std::string& name = record_.request->name;
  std::string reason =
      survey.failure.empty() ? "" : fmt::format("{}: fix the cause and run `floe resume {}`", survey.failure, name);
  for (size_t index = 0; index < survey.files.size() && reason.empty(); ++index) {
    wire::AppendFileRecordT& file = *record_.append_files[index];
    if (!file.must_truncate || is_file_at_cut(file, survey.files[index])) {
      file.must_truncate = false;
    } else if (accepts_absent_files || std::ranges::any_of(survey.files[index], &wire::FileStatus::exists)) {
      skip_truncation(record_, index);
    } else {
      reason = fmt::format(
          "the append-only file {0}, which had {1} bytes at the cut, is absent or unreadable: put it back and run "
          "`floe resume {2}`, "
          "or continue without it with `floe resume --accept-program {2}`",
          record_.request->append_files[index], file.size, name);
    }
  }
  if (!reason.empty() && !is_ending()) {
    record_.reason = reason;
    runtime_.next_state = wire::JobState::kPaused;
  }
  co_return Ok{};
}

}  // namespace floe
