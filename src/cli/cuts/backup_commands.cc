#include "cli/cuts/backup_commands.h"

#include <deque>
#include <random>
#include <ranges>

#include "backup/backup_format.h"
#include "base/pages.h"
#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/quoting.h"
#include "linux/disk/posix_shared_files.h"
#include "linux/worker_pool.h"
#include "wire/backup.fbs.h"

namespace floe::cli {
namespace {

/// A backup starts again if its node is lost or a restore ends the generation, up to this many times.
constexpr int kMaxBackupRestartCount = 3;
constexpr Duration kBackupProgressInterval = 200ms;
constexpr Duration kBackupProgressTimeout = 15s;
constexpr size_t kMaxBackupProblemLineCount = 20;

Result<std::string> make_absolute_directory(const Path& directory) {
  std::error_code error;
  const Path path = std::filesystem::absolute(directory, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve the path '{}': {}", directory.native(),
                      error.message());
  }
  return (path.has_filename() ? path : path.parent_path()).native();
}

/// Returns an empty string if the nodes have none.
std::string find_undo_directory(const ClusterDirectory& cluster) {
  for (const NodeId node : cluster.list_nodes()) {
    if (const Result<NodeConfiguration> configuration = load_node_configuration(cluster.get_configuration_path(node))) {
      return configuration->undo_directory.lexically_normal();
    }
  }
  return "";
}

std::string format_copy_progress(std::string_view activity, const wire::BackupProgressT& progress) {
  const std::string_view condition = progress.is_waiting_for_freeze ? "; waiting for the freeze" : "";
  return progress.total_bytes == 0
             ? fmt::format("{}{}", activity, condition)
             : fmt::format("{} {} {} of {}{}", activity, format_bar(progress.copied_bytes, progress.total_bytes),
                           format_size(progress.copied_bytes), format_size(progress.total_bytes), condition);
}

/// Shows the progress of the request that `client` has sent, and detects a node that has stopped answering.
class BackupProgressPoller {
 public:
  BackupProgressPoller(ClusterClient& client, std::string activity) : client_(client), activity_(std::move(activity)) {}

  Result<> poll() {
    if (!pending_.valid()) {
      if (get_time() >= request_time_ + kBackupProgressInterval) {
        request_time_ = get_time();
        pending_ = client_.start_call<wire::BackupProgressT>(wire::GetBackupProgressRequestT{}, kBackupProgressTimeout);
      }
    } else if (pending_.wait_for(0s) == std::future_status::ready) {
      const Result<wire::BackupProgressT> reply = pending_.get();
      // A node that answers does so much sooner, even with an error.
      if (reply.has_error(ErrorCode::kTimeout) && get_time() >= request_time_ + kBackupProgressTimeout &&
          has_timed_out_) {
        return reply.error();
      }
      has_timed_out_ = reply.has_error(ErrorCode::kTimeout);
      progress_ = reply && (reply->total_bytes > 0 || progress_.total_bytes == 0) ? *reply : progress_;
    }
    show_progress(format_copy_progress(activity_, progress_));
    return Ok{};
  }

 private:
  ClusterClient& client_;
  const std::string activity_;
  std::future<Result<wire::BackupProgressT>> pending_;
  TimePoint request_time_ = get_time();
  /// One timeout may mean only that this process was stopped.
  bool has_timed_out_ = false;
  wire::BackupProgressT progress_;
};

template <typename Reply, typename Request>
Result<Reply> call_with_progress(const ClusterDirectory& cluster, const Request& request, std::string activity) {
  ClusterClient client(cluster);
  BackupProgressPoller poller(client, std::move(activity));
  Result<Reply> reply = client.call<Reply>(request, {.reply_timeout = kForever, .poll = [&] { return poller.poll(); }});
  client.disconnect();
  return reply;
}

Result<Buffer> read_file_of_backup(const std::string& directory, const std::string& name) {
  Result<Buffer> bytes = read_whole_file(backup::join_path(directory, name), backup::kMaxFileSize);
  return bytes.has_error(ErrorCode::kNotFound) ? backup::make_missing_file_error(directory, name) : bytes;
}

Result<wire::BackupCatalogT> load_backup_catalog(const std::string& directory) {
  const Result<Buffer> bytes = read_file_of_backup(directory, backup::kCatalogName);
  FLOE_RETURN_IF_ERROR(bytes);
  return backup::decode_catalog(backup::join_path(directory, backup::kCatalogName), *bytes);
}

Result<> verify_data_file(const std::string& directory, uint64_t backup_id, const wire::BackupFileT& entry) {
  const Result<Buffer> bytes = read_file_of_backup(directory, entry.name);
  FLOE_RETURN_IF_ERROR(bytes);
  FLOE_RETURN_IF_ERROR(backup::decode_data_file(backup::join_path(directory, entry.name), *bytes, backup_id, entry));
  return Ok{};
}

/// Returns the problem of each file that has one.
std::vector<std::string> verify_data_files(const std::string& directory, const wire::BackupCatalogT& catalog) {
  std::vector<wire::BackupFileT> entries;
  for (const auto& part : catalog.parts) {
    std::ranges::transform(part->files, std::back_inserter(entries), [](const auto& file) { return *file; });
  }
  wire::BackupProgressT progress{.total_bytes = backup::sum_file_sizes(catalog)};
  std::vector<std::string> problems;
  std::deque<std::future<Result<>>> checks;
  for (size_t index = 0; index < entries.size(); ++index, checks.pop_front()) {
    while (checks.size() < 2 * get_compute_thread_limit() && index + checks.size() < entries.size()) {
      checks.push_back(start_thread([directory, backup_id = catalog.backup_id, entry = entries[index + checks.size()]] {
        return verify_data_file(directory, backup_id, entry);
      }));
    }
    show_progress(format_copy_progress("verifying", progress));
    if (const Result<> result = checks.front().get(); !result) {
      problems.push_back(result.error().message);
    }
    progress.copied_bytes += entries[index].size;
  }
  return problems;
}

/// Returns an empty string for a cluster with no named group.
std::string describe_coverage(const wire::BackupReplyT& reply) {
  if (reply.omitted_groups.empty()) {
    return reply.groups == GroupScope{kDefaultGroup} ? "" : fmt::format("it holds {}\n", describe_groups(reply.groups));
  }
  return fmt::format("it holds {}, and not {}\n", describe_groups(reply.groups), describe_groups(reply.omitted_groups));
}

Report describe_backup(const wire::BackupCatalogT& catalog) {
  Report report{.json = {{"cut", backup::get_newest_cut(catalog)},
                         {"bytes", backup::sum_file_sizes(catalog)},
                         {"cluster_id", catalog.cluster_id},
                         {"groups", Json::array()}}};
  for (const auto& part : catalog.parts) {
    std::vector<std::string> region_names;
    std::ranges::transform(part->regions, std::back_inserter(region_names), &wire::RegionT::name);
    std::vector<std::string> job_names;
    for (const auto& job : part->jobs) {
      if (!job->is_removed) {
        job_names.push_back(job->name);
      }
    }
    report.json["groups"].push_back({{"name", format_group(part->group)},
                                     {"cut", part->cut},
                                     {"unix_seconds", part->unix_seconds},
                                     {"regions", region_names},
                                     {"jobs", job_names}});
    report.text += fmt::format("group {}: cut {}, {}, {}\n", format_group(part->group), part->cut,
                               format_count(region_names.size(), "region"), format_count(job_names.size(), "job"));
  }
  return report;
}

}  // namespace

Result<Report> back_up_cut(const ClusterDirectory& cluster, const Path& directory, CutId cut,
                           const GroupScope& groups) {
  const TimePoint start_time = get_time();
  const Result<std::string> path = make_absolute_directory(directory);
  FLOE_RETURN_IF_ERROR(path);
  std::random_device entropy;
  const wire::BackupRequestT request{.backup_id = uint64_t{entropy()} << 32 | entropy() | 1,
                                     .directory = *path,
                                     .cut = cut,
                                     .groups = groups,
                                     .undo_directory = find_undo_directory(cluster)};
  Result<wire::BackupReplyT> reply = call_with_progress<wire::BackupReplyT>(cluster, request, "backing up");
  const auto must_restart = [&] {
    return !reply && (is_outcome_unknown(reply.error()) || reply.has_error(ErrorCode::kRolledBack));
  };
  for (int count = 0; count < kMaxBackupRestartCount && must_restart(); ++count) {
    print_message("starting the backup again: " + reply.error().message);
    reply = call_with_progress<wire::BackupReplyT>(cluster, request, "backing up");
  }
  const double seconds = to_seconds(get_time() - start_time);
  if (reply) {
    Report report{.text = fmt::format("backup completed in {:.2f} s: cut {}, {} in {}\n{}", seconds, reply->cut,
                                      format_size(reply->byte_count), make_printable(*path), describe_coverage(*reply)),
                  .json = {{"result", "completed"},
                           {"cut", reply->cut},
                           {"seconds", seconds},
                           {"bytes", reply->byte_count},
                           {"reason", ""}}};
    if (!reply->omitted_groups.empty()) {
      report.json["omitted_groups"] = format_groups(reply->omitted_groups);
    }
    return report;
  }
  const bool is_unknown = is_outcome_unknown(reply.error());
  return Report{.exit_code = is_unknown ? ExitCode::kOutcomeUnknown : ExitCode::kFailure,
                .text = fmt::format("backup {} after {:.2f} s: {}\n", is_unknown ? "outcome unknown" : "failed",
                                    seconds, make_printable(reply.error().message)),
                .json = {{"result", is_unknown ? "unknown" : "failed"},
                         {"cut", cut == kNoCut ? Json() : Json(cut)},
                         {"seconds", seconds},
                         {"bytes", 0},
                         {"reason", reply.error().message}}};
}

Result<Report> restore_backup(const ClusterDirectory& cluster, const Path& directory, bool is_paused) {
  const TimePoint start_time = get_time();
  const Result<std::string> path = make_absolute_directory(directory);
  FLOE_RETURN_IF_ERROR(path);
  const wire::RestoreBackupRequestT request{.directory = *path, .is_paused = is_paused};
  const Result<wire::RestoreReplyT> reply = call_with_progress<wire::RestoreReplyT>(cluster, request, "restoring");
  if (!reply) {
    return report_call_error(reply.error());
  }
  const double seconds = to_seconds(get_time() - start_time);
  return Report{.text = fmt::format("restored {} in {:.2f} s, as cut {} and generation {}\n", make_printable(*path),
                                    seconds, reply->cut, reply->generation),
                .json = {{"cut", reply->cut}, {"generation", reply->generation}, {"seconds", seconds}}};
}

Result<Report> verify_backup(const Path& directory) {
  const Result<std::string> path = make_absolute_directory(directory);
  FLOE_RETURN_IF_ERROR(path);
  const Result<wire::BackupCatalogT> catalog = load_backup_catalog(*path);
  const std::vector<std::string> problems =
      catalog ? verify_data_files(*path, *catalog) : std::vector{catalog.error().message};
  Report report = catalog ? describe_backup(*catalog) : Report{.json = {{"cut", nullptr}}};
  report.json["restorable"] = problems.empty();
  report.json["problems"] = problems;
  if (problems.empty()) {
    report.text =
        fmt::format("the backup is intact: {}\n{}", format_size(backup::sum_file_sizes(*catalog)), report.text);
    return report;
  }
  report.exit_code = ExitCode::kFailure;
  report.error = problems.front();
  report.text = "the backup is not restorable\n";
  for (const std::string& problem : problems | std::views::take(kMaxBackupProblemLineCount)) {
    report.text += make_printable(problem) + "\n";
  }
  if (problems.size() > kMaxBackupProblemLineCount) {
    report.text += fmt::format("{} more; --json lists all\n", problems.size() - kMaxBackupProblemLineCount);
  }
  return report;
}

}  // namespace floe::cli
