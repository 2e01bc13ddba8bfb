// The commands that start, watch and control jobs.
#pragma once

#include "cli/cluster_client.h"

namespace floe::cli {

struct RunOptions {
  /// `arguments` holds PROGRAM ARGS... as the user gave them. The program, directory and environment are derived.
  wire::RunJobRequestT request;
  bool is_background = false;
  /// With --json, stdout is reserved for the report, so all output of the job goes to stderr.
  bool is_json = false;
};

Result<Report> run_job(const ClusterDirectory& cluster, RunOptions options);
Result<Report> wait_for_job(const ClusterDirectory& cluster, const std::string& name);
/// Prints the output so far, or with `is_following` until the job has ended. With `is_json`, returns it in the report
/// instead.
Result<Report> print_job_output(const ClusterDirectory& cluster, const std::string& name, bool is_json,
                                bool is_following);
Result<Report> control_job(const ClusterDirectory& cluster, const wire::ControlJobRequestT& request);

struct WatchOptions {
  /// If null, no output is fetched.
  std::function<void(const wire::OutputChunkT&)> consume_output;
  /// Called for each reply, after `consume_output`. An error ends the watch.
  std::function<Result<>(const wire::WatchJobReplyT&)> check_reply;
  /// If set, the job with this id waits for `consume_output`.
  std::optional<uint64_t> attached_job_id;
  /// Called once all output so far is consumed. True ends the watch before the job has ended.
  std::function<bool(const wire::JobSummaryT&)> should_stop;
  /// The limit on each period in which nodes run but none answers, as during a restore.
  Duration retry_timeout = kForever;
  /// The offset in the output from which to fetch.
  uint64_t first_cursor = 0;
  /// As in WatchJobRequest.
  uint64_t attachment_id = 0;
};

/// Follows a job until it is done, failed or interrupted, across restores and the loss of nodes. Fails if no node runs,
/// or if the job ceases to exist.
Result<wire::JobSummaryT> watch_job(const ClusterDirectory& cluster, const std::string& name,
                                    const WatchOptions& options);

}  // namespace floe::cli
