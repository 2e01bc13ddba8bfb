// How a job's home has the hosts apply the undo logs, before a restored job starts.
//
// Invariant: the job starts only if the logs prove that its files are those of the cut, or if its user has resumed it
// since it was paused with their names. Without all of the logs no file is changed, since they may be mounted later.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "jobs/home/job.h"
#include "jobs/record/append_file_record.h"
#include "jobs/record/job_record.h"
#include "jobs/record/observed_files.h"
#include "jobs/retry.h"

namespace floe {
namespace {

/// How long a restore waits for the files of a job that has ended.
constexpr Duration kFinalRollbackTimeout = 30s;
/// The interval between the checks for the absent logs of such a job doubles from the first of these to the second.
constexpr Duration kMinLogPollInterval = 250ms;
constexpr Duration kMaxLogPollInterval = 30s;

/// The version of a rollback among the logs of a backup's source. It follows all of theirs, and identifies the restore.
FileVersion make_source_rollback_version(const wire::JobRecordT& record) {
  return (UINT64_MAX << 32 | get_undo_log_id(record)) & ~FileVersion{1};
}

/// Any later release gives a version to a job that it saves between two steps.
bool was_saved_without_logs(const wire::JobRecordT& record) {
  return record.file_version == 0 && !record.is_file_version_stale && !record.saves && record.step_index > 0;
}

std::string describe_missing_logs(const std::string& cause, const std::string& job_name) {
  return fmt::format(
      "its files cannot be rolled back, since {}: put the logs back, or continue with the files as they are with "
      "`floe resume --accept-program {}`",
      cause, job_name);
}

void merge_rollback_reply(wire::RollBackFilesReplyT& merged, const wire::RollBackFilesReplyT& reply) {
  add_named_files(merged.unrestored_paths, reply.unrestored_paths);
  add_named_files(merged.inexact_paths, reply.inexact_paths);
  add_named_files(merged.kept_directories, reply.kept_directories);
}

}  // namespace

wire::RollBackFilesRequestT Job::make_rollback_request() const {
  wire::RollBackFilesRequestT request;
  request.directories = make_job_directories(record_);
  request.target_version = get_rollback_file_version(record_);
  request.own_version = get_file_version();
  request.is_listing_only = request.accepts_missing_logs = record_.is_file_version_stale;
  request.must_log_changes = cluster_.is_job_in_abandoned_cut(record_.id);
  request.first_log_version = get_first_log_version(record_, cluster_.find_job_location(record_.request->name));
  for (size_t index = 0; index < record_.append_files.size(); ++index) {
    if (const wire::AppendFileRecordT& file = *record_.append_files[index];
        file.must_truncate && file.is_size_of_earlier_save) {
      request.append_files.push_back(record_.request->append_files[index]);
      request.append_file_sizes.push_back(file.size);
    }
  }
  for (const auto& [job_id, version] : cluster_.list_base_file_versions(record_.request->group)) {
    if (job_id != record_.id) {
      request.other_jobs.emplace_back(job_id, version);
    }
  }
  return request;
}

Future<> Job::check_undo_logs(NodeId node) {
  wire::RollBackFilesRequestT request = make_rollback_request();
  if (request.accepts_missing_logs) {
    co_return Ok{};
  }
  request.is_check_only = true;
  const wire::RollBackFilesReplyT reply =
      co_await call_until_served<wire::RollBackFilesReplyT>(*this, messenger_, clock_, node, request);
  if (!reply.missing_log_reason.empty()) {
    co_return Error{ErrorCode::kNotFound, describe_missing_logs(reply.missing_log_reason, record_.request->name)};
  }
  co_return Ok{};
}

Future<> Job::roll_back_files_for_launch(std::vector<NodeId> hosts, bool accepts_missing_logs) {
  const std::string name = record_.request->name;
  const bool has_unlogged_steps = was_saved_without_logs(record_) &&
                                  cluster_.has_run_without_logs(record_.request->group, record_.id, record_.step_index);
  wire::RollBackFilesRequestT request = make_rollback_request();
  request.accepts_missing_logs |= accepts_missing_logs;
  request.needs_lease = true;
  Result<wire::RollBackFilesReplyT> reply = co_await roll_back_files(hosts, std::move(request)).as_result();
  if (reply && has_unlogged_steps) {
    add_named_files(record_.damaged_files, {record_.request->working_directory + "/"});
    add_named_files(reply->inexact_paths, {record_.request->working_directory + "/"});
  }
  if (is_ending()) {
    co_return Ok{};
  }
  if (reply.has_error(ErrorCode::kDataLoss)) {
    record_.reason = describe_missing_logs(reply.error().message, name);
  } else if (!reply) {
    record_.reason = fmt::format("{}: fix the cause and run `floe resume {}`", reply.error().message, name);
  } else if (!reply->missing_log_reason.empty()) {
    record_.reason = describe_missing_logs(reply->missing_log_reason, name);
    record_.blocking_node = hosts.front();
  } else if (!reply->inexact_paths.empty()) {
    record_.reason = fmt::format(
        "the restore could not roll back {}, which may have changes of later steps: repair that, or restore another "
        "cut, or run `floe resume {}` to continue with the files as they are",
        fmt::join(reply->inexact_paths, ", "), name);
  } else {
    co_return Ok{};
  }
  runtime_.next_state = wire::JobState::kPaused;
  co_return Ok{};
}

Future<wire::RollBackFilesReplyT> Job::roll_back_files(std::vector<NodeId> hosts, wire::RollBackFilesRequestT request) {
  const std::string directory = record_.request->working_directory + "/";
  wire::RollBackFilesReplyT reply = co_await apply_undo_logs(hosts, request);
  if (!reply.missing_log_reason.empty()) {
    co_return std::move(reply);
  }
  add_named_files(record_.damaged_files, reply.unrestored_paths);
  for (size_t index = 0; index < record_.append_files.size(); ++index) {
    if (std::ranges::count(reply.shared_append_files, record_.request->append_files[index]) > 0) {
      skip_truncation(record_, index);
    }
  }
  // Once missing logs are accepted, later cuts need only a new index.
  record_.first_log_version = request.accepts_missing_logs && !request.is_listing_only
                                  ? 0
                                  : get_first_log_version(record_, cluster_.find_job_location(record_.request->name));
  const FileVersion own_version = request.own_version;
  if (record_.source_undo_log_id != 0) {
    request.directories->job_id = record_.source_undo_log_id;
    request.target_version = record_.source_file_version;
    request.own_version = make_source_rollback_version(record_);
    request.must_log_changes = false;
    request.source_undo_directory = record_.source_undo_directory;
    request.source_write_version = record_.source_write_version;
    request.accepts_missing_logs = true;
    request.other_jobs.clear();
    wire::RollBackFilesReplyT source_reply = co_await apply_undo_logs(hosts, request);
    record_.lacks_source_logs |= std::erase(source_reply.unrestored_paths, directory) > 0;
    if (!record_.has_logged_files) {
      std::erase(source_reply.inexact_paths, directory);
    }
    add_named_files(record_.damaged_files, source_reply.unrestored_paths);
    merge_rollback_reply(reply, source_reply);
    record_.source_undo_log_id = 0;
  }
  if (std::exchange(record_.is_file_version_stale, false)) {
    record_.file_version = own_version;
  }
  record_.must_roll_back_files = false;
  if (!reply.kept_directories.empty()) {
    output_.append_notice(fmt::format("the bytes that the rollback removed from its files are kept in {}",
                                      fmt::join(reply.kept_directories, ", ")));
  }
  co_return std::move(reply);
}

// If the hosts do not share the log directory, the first that has the logs restores the shared files.
Future<wire::RollBackFilesReplyT> Job::apply_undo_logs(std::vector<NodeId> hosts, wire::RollBackFilesRequestT request) {
  const auto call_host = [&](NodeId host) {
    return call_until_served<wire::RollBackFilesReplyT>(*this, messenger_, clock_, host, request);
  };
  wire::RollBackFilesReplyT first_reply = co_await call_host(hosts.front());
  for (size_t index = 1; index < hosts.size() && !first_reply.missing_log_reason.empty(); ++index) {
    std::swap(hosts.front(), hosts[index]);
    first_reply = co_await call_host(hosts.front());
  }
  if (!first_reply.missing_log_reason.empty()) {
    co_return std::move(first_reply);
  }
  request.omits_shared_files = request.accepts_missing_logs = true;
  request.shared_paths = std::move(first_reply.shared_paths);
  request.append_files.clear();
  std::vector<Future<wire::RollBackFilesReplyT>> calls;
  std::transform(hosts.begin() + 1, hosts.end(), std::back_inserter(calls), call_host);
  std::vector<wire::RollBackFilesReplyT> replies = co_await wait_for_all(std::move(calls));
  wire::RollBackFilesReplyT merged;
  merged.shared_paths = request.shared_paths;
  merged.shared_append_files = first_reply.shared_append_files;
  replies.push_back(std::move(first_reply));
  for (const wire::RollBackFilesReplyT& reply : replies) {
    merge_rollback_reply(merged, reply);
  }
  co_return std::move(merged);
}

// A job that can resume has its files rolled back only at its launch, since their file system may be mounted later.
//
// Even the last cut's files may need it: a restore of another cut may have changed them, and then not committed.
Future<> Job::roll_back_final_files() {
  const bool is_abandoned = cluster_.is_restoring_abandoned_cut(record_.request->group);
  const bool has_earlier_cut = cluster_.find_oldest_file_version(record_.id) < record_.file_version;
  const bool has_files = may_have_undo_logs(record_);
  if (can_resume(record_.state) ||
      !((has_files && (is_abandoned || has_earlier_cut)) || cluster_.is_job_in_abandoned_cut(record_.id))) {
    co_return Ok{};
  }
  std::string failure = is_abandoned && has_files ? "the cut has no version of them" : "";
  // An earlier release has given a final version only to a job of steps that was done.
  if (record_.has_final_file_version || (record_.state == wire::JobState::kDone && !record_.saves)) {
    wire::RollBackFilesRequestT request = make_rollback_request();
    if (!has_earlier_cut) {
      request.first_log_version = 0;  // The index may have expired.
    }
    const Duration timeout = is_abandoned ? kFinalRollbackTimeout : kFileMeasurementTimeout;
    Result<wire::RollBackFilesReplyT> reply =
        co_await with_timeout(clock_, roll_back_files(list_file_hosts(), request), timeout).as_result();
    // The index may be mounted only after a power-on, which is no reason to name the files.
    if (reply && !reply->missing_log_reason.empty() && !is_abandoned && request.first_log_version != 0) {
      request.first_log_version = 0;
      reply = co_await with_timeout(clock_, roll_back_files(list_file_hosts(), request), timeout).as_result();
      wait_for_final_logs().detach();
    }
    failure = reply ? reply->missing_log_reason : reply.error().message;
    // The next cut gets a version past these logs, so that its restore leaves the user's later changes alone.
    record_.has_final_file_version &= !reply || reply->shared_paths.empty();
  }
  if (!failure.empty()) {
    spdlog::warn("job {}: its files may lack records: {}", record_.request->name, failure);
    add_named_files(record_.damaged_files, {record_.request->working_directory + "/"});
  }
  co_return Ok{};
}

Future<> Job::wait_for_final_logs() {
  for (Duration interval = kMinLogPollInterval;; interval = std::min(2 * interval, kMaxLogPollInterval)) {
    co_await sleep_for(clock_, interval);
    const Result<> check =
        co_await with_timeout(clock_, check_undo_logs(list_file_hosts().front()), kFinalRollbackTimeout).as_result();
    if (cluster_.find_oldest_file_version(record_.id) >= record_.file_version) {
      co_return Ok{};
    }
    if (check) {
      co_return co_await roll_back_final_files();
    }
  }
}

}  // namespace floe
