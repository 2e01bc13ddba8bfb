#include "cli/jobs/job_commands.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include <iostream>
#include <ranges>

#include "base/groups.h"
#include "base/system_error.h"
#include "cli/child_process.h"
#include "cli/jobs/program_dependencies.h"
#include "cli/jobs/program_search.h"
#include "cli/status/status_command.h"
#include "linux/disk/directory_identity.h"
#include "linux/process/append_files.h"

namespace floe::cli {
namespace {

constexpr Duration kWatchInterval = 500ms;
/// A node that is silent for this long is presumed paused or cut off, and another is used.
constexpr Duration kWatchReplyTimeout = 5s;

/// Makes the paths of `request.append_files` absolute, and adds their sizes.
Result<> resolve_append_files(wire::RunJobRequestT& request) {
  for (std::string& path : request.append_files) {
    path = std::filesystem::current_path() / path;
    const Result<AppendFileStatus> status = measure_append_file(path);
    FLOE_RETURN_IF_ERROR(status);
    request.append_file_sizes.push_back(status->size);
  }
  return Ok{};
}

/// Makes the paths of `request.program_files` absolute, and adds the script of a program such as `python3 model.py`.
void resolve_program_files(wire::RunJobRequestT& request) {
  const auto script =
      std::find_if(request.arguments.begin() + 1, request.arguments.end(), [](const std::string& argument) {
        std::error_code ignored;
        return argument.ends_with(".py") && std::filesystem::is_regular_file(argument, ignored);
      });
  if (script != request.arguments.end()) {
    request.program_files.push_back(*script);
  }
  for (std::string& path : request.program_files) {
    path = std::filesystem::absolute(path);
  }
}

/// Copies to `request` what a child of this process would inherit.
Result<> copy_process_attributes(wire::RunJobRequestT& request) {
  request.environment = get_environment();
  // A task on a node that is cut off is suspended with its locks, which would fail its successor.
  if (std::getenv("HDF5_USE_FILE_LOCKING") == nullptr) {
    request.environment.emplace_back("HDF5_USE_FILE_LOCKING=FALSE");
  }
  request.working_directory = std::filesystem::current_path();
  const Result<DirectoryIdentity> directory = identify_directory(request.working_directory);
  FLOE_RETURN_IF_ERROR(directory);
  request.mount_point = directory->mount_point;
  request.directory_inode = directory->inode;
  for (int resource = 0; resource < RLIMIT_NLIMITS; ++resource) {
    if (rlimit limit{}; ::getrlimit(resource, &limit) == 0) {
      request.resource_limits.emplace_back(resource, limit.rlim_cur, limit.rlim_max);
    }
  }
  request.umask = static_cast<int32_t>(::umask(S_IRWXG | S_IRWXO));
  ::umask(request.umask);
  request.submission_unix_seconds = std::time(nullptr);
  return Ok{};
}

void print_chunk(const wire::OutputChunkT& chunk, std::ostream& standard_output) {
  clear_progress();
  (chunk.is_stderr ? std::cerr : standard_output) << chunk.text << std::flush;
}

bool has_ended(const wire::JobSummaryT& job) {
  return job.state != wire::JobState::kRunning && job.state != wire::JobState::kPaused;
}

Report report_job(const wire::JobSummaryT& job) {
  return {.text = job.is_removed ? fmt::format("job {} is removed\n", job.name) : describe_job(job) + "\n",
          .json = convert_to_json(job)};
}

struct RestartPoint {
  CutId cut = kNoCut;
  uint64_t step_index = 0;
  /// The cluster has named groups, so a restore is one of the job's group.
  bool has_groups = false;
  /// The other jobs of that group that were running at the cut.
  std::vector<std::string> running_jobs;
};

/// Returns the cuts once the one that is being written, which may hold a job that has failed since, has its outcome.
Result<wire::ListCutsReplyT> list_settled_cuts(const ClusterDirectory& cluster) {
  ClusterClient client(cluster);
  std::optional<CutId> awaited_cut;
  while (true) {
    Result<wire::ListCutsReplyT> reply =
        client.call<wire::ListCutsReplyT>(wire::ListCutsRequestT{}, {.is_idempotent = true});
    if (!reply || reply->pending_cut == kNoCut || awaited_cut.value_or(reply->pending_cut) != reply->pending_cut) {
      return reply;
    }
    awaited_cut = reply->pending_cut;
    show_progress(fmt::format("waiting for cut {}", *awaited_cut));
    FLOE_RETURN_IF_ERROR(sleep_for(kPollInterval));
  }
}

/// Returns the newest retained cut of the present history from which `job` can continue, if there is one and the
/// cluster answers.
std::optional<RestartPoint> find_restart_point(const ClusterDirectory& cluster, const wire::JobSummaryT& job) {
  const Result<wire::ListCutsReplyT> reply = list_settled_cuts(cluster);
  if (!reply) {
    return std::nullopt;
  }
  for (const auto& cut : std::views::reverse(reply->cuts)) {
    for (const auto& saved : cut->jobs) {
      if (std::ranges::count(cut->abandoned_groups, job.group) == 0 && saved->id == job.id && !has_ended(*saved)) {
        RestartPoint point{cut->id, saved->step_index,
                           cut->is_partial || cut->groups.size() > 1 || reply->cuts.back()->is_partial ||
                               reply->cuts.back()->groups.size() > 1};
        for (const auto& other : cut->jobs) {
          if (other->id != job.id && other->group == job.group && other->state == wire::JobState::kRunning) {
            point.running_jobs.push_back(other->name);
          }
        }
        return point;
      }
    }
  }
  return std::nullopt;
}

/// Has no text, so that stdout holds only the output of the job.
Report report_job_end(const ClusterDirectory& cluster, const wire::JobSummaryT& job) {
  Report report =
      job.state == wire::JobState::kDone ? Report() : make_error_report(ExitCode::kFailure, describe_job(job));
  report.json = convert_to_json(job);
  if (job.state == wire::JobState::kDone || is_cancelled(job)) {
    return report;
  }
  if (const std::optional<RestartPoint> point = find_restart_point(cluster, job)) {
    report.json["last_good_cut"] = point->cut;
    report.error += fmt::format(
        "\nCut {0} holds the job at step {1}. To roll {3} back to it, fix the program and "
        "run:\n  floe restore {4}--cut {0} --paused\n  floe resume --accept-program {2}",
        point->cut, point->step_index, job.name,
        point->has_groups ? "the regions and jobs of group " + format_group(job.group)
                          : "the whole space and every job",
        point->has_groups ? format_group_options({job.group}) + " " : "");
    for (const std::string& name : point->running_jobs) {
      report.error += "\n  floe resume " + name;
    }
  }
  return report;
}

/// Pauses the job, and fetches its remaining output. It may have ended instead.
Result<wire::JobSummaryT> pause_watched_job(const ClusterDirectory& cluster, const std::string& name,
                                            WatchOptions watch) {
  const wire::ControlJobRequestT request{
      .name = name, .action = wire::JobAction::kPause, .attachment_id = watch.attachment_id};
  const Result<wire::JobSummaryT> paused = ClusterClient(cluster).call<wire::JobSummaryT>(
      request, {.activity = "pausing job " + name, .reply_timeout = kForever});
  watch.should_stop = [](const wire::JobSummaryT& /*job*/) { return true; };
  watch.retry_timeout = kRequestTimeout;
  const Result<wire::JobSummaryT> job = watch_job(cluster, name, watch);
  if (job && job->state == wire::JobState::kRunning && paused) {
    return make_error(ErrorCode::kConflict, "job {} was paused, and another command has resumed it", name);
  }
  return paused || (job && has_ended(*job)) ? job : paused;
}

}  // namespace

Result<wire::JobSummaryT> watch_job(const ClusterDirectory& cluster, const std::string& name,
                                    const WatchOptions& options) {
  ClusterClient client(cluster);
  std::optional<uint64_t> job_id = options.attached_job_id;
  wire::WatchJobRequestT request{.name = name,
                                 .cursor = options.first_cursor,
                                 .include_output = options.consume_output != nullptr,
                                 .is_attached = job_id.has_value(),
                                 .job_id = job_id.value_or(0),
                                 .attachment_id = options.attachment_id};
  std::optional<TimePoint> reconnection_deadline;
  while (true) {
    const Result<wire::WatchJobReplyT> reply = client.call<wire::WatchJobReplyT>(
        request, {.is_idempotent = true, .retry_timeout = options.retry_timeout, .reply_timeout = kWatchReplyTimeout});
    // No node is running. An installed machine has only one, which its service restarts while the job goes on.
    if (job_id && reply.has_error(ErrorCode::kUnavailable)) {
      reconnection_deadline = reconnection_deadline.value_or(get_time() + kRequestTimeout);
      if (get_time() >= *reconnection_deadline) {
        return make_error(ErrorCode::kTimeout, "lost job {}: {}", name, reply.error().message);
      }
      show_progress(reply.error().message);
      FLOE_RETURN_IF_ERROR(sleep_for(kPollInterval));
      continue;
    }
    reconnection_deadline.reset();
    if (!reply) {
      return job_id ? make_error(reply.error().code, "lost job {}: {}", name, reply.error().message) : reply.error();
    }
    const wire::JobSummaryT& job = *reply->job;
    if (job_id.value_or(job.id) != job.id) {
      return make_error(ErrorCode::kConflict, "job {} was replaced by another job with that name", name);
    }
    job_id = job.id;
    for (const auto& chunk : reply->output) {
      options.consume_output(*chunk);
    }
    if (options.check_reply) {
      FLOE_RETURN_IF_ERROR(options.check_reply(*reply));
    }
    request.cursor = reply->next_cursor;
    request.restores = reply->restores;
    request.has_restores = true;
    request.wait_seconds = to_seconds(kWatchInterval);
    // Only a request acknowledges output, and the job's next allocation prints all that is unacknowledged.
    const bool is_paused = job.state == wire::JobState::kPaused;
    if (request.include_output && (reply->has_more_output || (is_paused && !reply->output.empty()))) {
      continue;
    }
    if (has_ended(job) && options.attachment_id != 0) {
      std::ignore =
          client.call<wire::WatchJobReplyT>(request, {.is_idempotent = true, .reply_timeout = kWatchReplyTimeout});
    }
    if (has_ended(job) || (options.should_stop && options.should_stop(job))) {
      return job;
    }
    // The node replies at once for a paused job, and may for unfetched output.
    if (is_paused) {
      show_progress(describe_job(job) + (job.reason.empty() ? "; waiting for `floe resume`" : ""));
    }
    FLOE_RETURN_IF_ERROR(sleep_for(is_paused ? kWatchInterval : request.include_output ? 0ms : kPollInterval));
  }
}

Result<Report> run_job(const ClusterDirectory& cluster, RunOptions options) {
  wire::RunJobRequestT& request = options.request;
  FLOE_RETURN_IF_ERROR(cluster.check_nodes_exist(request.nodes));
  const Result<Path> program = find_program(request.arguments.front());
  FLOE_RETURN_IF_ERROR(program);
  request.program = *program;
  resolve_program_files(request);
  FLOE_RETURN_IF_ERROR(copy_process_attributes(request));
  FLOE_RETURN_IF_ERROR(resolve_append_files(request));
  Result<std::vector<std::string>> dependencies = list_program_dependencies(request);
  FLOE_RETURN_IF_ERROR(dependencies);
  request.dependency_files = *std::move(dependencies);
  request.is_attached = !options.is_background;
  const Result<wire::JobSummaryT> started = ClusterClient(cluster).call<wire::JobSummaryT>(
      request, {.activity = "starting the job", .reply_timeout = kForever});
  if (!started) {
    return report_call_error(started.error());
  }
  if (has_ended(*started) && !request.allocation_id.empty()) {
    fmt::print(stderr,
               "floe: job {0} has already ended, and is not run again; "
               "`floe remove {0}` allows that\n",
               request.name);
  }
  if (options.is_background) {
    return report_job(*started);
  }
  std::ostream& standard_output = options.is_json ? std::cerr : std::cout;
  uint64_t lost_byte_count = 0;
  WatchOptions watch{.attached_job_id = started->id, .first_cursor = started->reader_cursor};
  watch.attachment_id = request.attachment_id = started->attachment_id;
  watch.consume_output = [&](const wire::OutputChunkT& chunk) {
    print_chunk(chunk, standard_output);
    lost_byte_count += chunk.is_stderr && !std::cerr ? chunk.text.size() : 0;
  };
  uint64_t cursor = watch.first_cursor;
  watch.check_reply = [&](const wire::WatchJobReplyT& reply) -> Result<> {
    cursor = reply.next_cursor;
    lost_byte_count += reply.dropped_byte_count;
    if (reply.must_repeat_run) {  // If this fails, as in a frozen cluster, the next reply asks again.
      std::ignore = ClusterClient(cluster).call<wire::JobSummaryT>(request, {.is_idempotent = true});
    }
    if (!standard_output) {
      return make_system_error("cannot write the output of job {}, which is not cancelled", request.name);
    }
    return Ok{};
  };
  if (!request.allocation_id.empty()) {
    catch_interrupts();
  }
  Result<wire::JobSummaryT> job = watch_job(cluster, request.name, watch);
  if (!job && !check_interrupt()) {
    clear_interrupt();
    watch.first_cursor = cursor;
    job = pause_watched_job(cluster, request.name, watch);
  }
  if (!job) {
    return report_call_error(job.error());
  }
  if (job->state == wire::JobState::kPaused) {
    Report report =
        make_error_report(ExitCode::kFailure, describe_job(*job) + "; the same command in an allocation resumes it");
    report.json = convert_to_json(*job);
    return report;
  }
  Report report = report_job_end(cluster, *job);
  report.json["lost_output_bytes"] = lost_byte_count;
  if (lost_byte_count > 0 && report.exit_code == ExitCode::kSuccess) {
    report.exit_code = ExitCode::kFailure;
    report.error = fmt::format("job {} is done, but {} bytes of its output were lost", job->name, lost_byte_count);
  } else if (job->has_killed_writer && report.exit_code == ExitCode::kSuccess) {
    report.exit_code = ExitCode::kFailure;
    report.error = fmt::format(
        "job {} is done, but its output may be incomplete: make each task wait for its children, or end them",
        job->name);
  }
  return report;
}

Result<Report> wait_for_job(const ClusterDirectory& cluster, const std::string& name) {
  const auto show_step = [](const wire::JobSummaryT& job) {
    show_progress(describe_job(job));
    return false;
  };
  const Result<wire::JobSummaryT> job = watch_job(cluster, name, {.should_stop = show_step});
  if (!job) {
    return report_call_error(job.error());
  }
  return job->state == wire::JobState::kDone ? report_job(*job) : report_job_end(cluster, *job);
}

Result<Report> print_job_output(const ClusterDirectory& cluster, const std::string& name, bool is_json,
                                bool is_following) {
  std::string standard_output;
  std::string standard_error;
  const auto consume_output = [&](const wire::OutputChunkT& chunk) {
    if (is_json) {
      (chunk.is_stderr ? standard_error : standard_output) += chunk.text;
    } else {
      print_chunk(chunk, std::cout);
    }
  };
  const auto check_reply = [&](const wire::WatchJobReplyT& /*reply*/) -> Result<> {
    return std::cout && std::cerr ? Result<>(Ok{}) : make_system_error("cannot write the output of job {}", name);
  };
  const Result<wire::JobSummaryT> job = watch_job(cluster, name,
                                                  {.consume_output = consume_output,
                                                   .check_reply = check_reply,
                                                   .should_stop = [is_following](const auto&) { return !is_following; },
                                                   .retry_timeout = is_following ? kForever : kRequestTimeout});
  FLOE_RETURN_IF_ERROR(job);
  Report report{.json = convert_to_json(*job)};
  report.json["stdout"] = standard_output;
  report.json["stderr"] = standard_error;
  return report;
}

Result<Report> control_job(const ClusterDirectory& cluster, const wire::ControlJobRequestT& request) {
  const Result<wire::JobSummaryT> job = ClusterClient(cluster).call<wire::JobSummaryT>(
      request, {.activity = "waiting for the tasks of job " + request.name, .reply_timeout = kForever});
  return job ? report_job(*job) : report_call_error(job.error());
}

}  // namespace floe::cli
