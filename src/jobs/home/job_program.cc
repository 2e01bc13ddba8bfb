// How a job's home checks, before any process starts, that every host has the job's program and directory.
#include <algorithm>
#include <map>
#include <ranges>

#include "base/probe.h"
#include "jobs/home/job.h"
#include "jobs/record/directory_check.h"
#include "jobs/record/job_record.h"
#include "jobs/record/observed_files.h"
#include "jobs/retry.h"

namespace floe {
namespace {

constexpr Duration kProgramPollInterval = 2s;
/// Ends a poll of a node that has left since.
constexpr Duration kProgramPollTimeout = 30s;

}  // namespace

Future<wire::InspectFilesReplyT> Job::inspect_files(NodeId node) {
  wire::InspectFilesRequestT request;
  request.working_directory = record_.request->working_directory;
  request.paths = record_.request->program_files;
  request.paths.insert(request.paths.begin(), record_.request->program);
  std::ranges::copy(record_.request->dependency_files, std::back_inserter(request.paths));
  request.used_paths = list_used_paths(record_, node);
  request.loaded_paths = list_loaded_paths(record_);
  Future<wire::InspectFilesReplyT> call =
      is_host(node) ? call_host<wire::InspectFilesReplyT>(node, request)
                    : call_until_served<wire::InspectFilesReplyT>(*this, messenger_, clock_, node, request);
  Result<wire::InspectFilesReplyT> reply = co_await call.as_result();
  if (!reply || reply->digests.size() != request.paths.size()) {
    co_return make_error(ErrorCode::kNotFound, "waiting until node {} can reach program {} ({})", node,
                         record_.request->program, reply ? "the reply is malformed" : reply.error().message);
  }
  for (size_t index = 0; index < request.paths.size(); ++index) {
    reply->digests[index] += " " + request.paths[index];
  }
  co_return std::move(reply);
}

Result<> Job::check_files_accepted(NodeId node, const wire::InspectFilesReplyT& files) const {
  FLOE_RETURN_IF_ERROR(check_directory_mounted(record_, *files.directory, files.is_directory_empty));
  FLOE_RETURN_IF_ERROR(check_new_node_mounts(record_, files));
  std::string changed_path = find_changed_loaded_file(record_, files.loaded_files);
  for (const std::string& file : std::views::reverse(files.digests)) {
    if (!record_.accepted_files.empty() && std::ranges::count(record_.accepted_files, file) == 0) {
      changed_path = file.substr(file.find(' ') + 1);
    }
  }
  if (!changed_path.empty()) {
    return make_error(ErrorCode::kConflict,
                      "program file {} has changed on node {}: put the original back, or run "
                      "`floe resume --accept-program {}`",
                      changed_path, node, record_.request->name);
  }
  return Ok{};
}

Future<> Job::check_program(std::vector<NodeId> hosts) {
  std::vector<Future<wire::InspectFilesReplyT>> replies;
  replies.reserve(hosts.size());
  for (const NodeId host : hosts) {
    replies.push_back(inspect_files(host));
  }
  absl::btree_set<std::string> present_files;
  std::vector<wire::DirectoryRecordT> directories;
  std::map<std::string, size_t> host_count_by_mount;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const Result<wire::InspectFilesReplyT> files = co_await replies[index].as_result();
    if (is_ending() || has_unhosted_task()) {
      co_return Ok{};
    }
    if (!files && record_.must_accept_program && !record_.request->dependency_files.empty()) {
      record_.request->dependency_files.clear();  // The accepted program may load other files.
      co_return co_await check_program(std::move(hosts));
    }
    if (files && hash_program_files(files->digests) == std::exchange(record_.pending_program_hash, 0)) {
      record_.accepted_files = files->digests;
    }
    if (files) {
      add_host_mounts(record_, files->mounts);
      for (const auto& mount : files->mounts) {
        ++host_count_by_mount[mount->path];
      }
    }
    Result<> check = Ok{};
    if (!files) {
      check = files.error();
    } else if (!record_.must_accept_program) {
      check = check_files_accepted(hosts[index], *files);
    }
    if (!check) {
      count_probe<"jobs.awaited_program">();
      record_.reason = check.error().message;
      record_.blocking_node = hosts[index];
      runtime_.next_state = wire::JobState::kPaused;
      co_return Ok{};
    }
    present_files.insert(files->digests.begin(), files->digests.end());
    directories.push_back(*files->directory);
    if (record_.accepted_files.empty()) {
      record_.accepted_files = files->digests;
    }
  }
  if (std::exchange(record_.must_accept_program, false)) {
    record_.accepted_files.assign(present_files.begin(), present_files.end());
    record_.directories.clear();
    record_.loaded_files.clear();
    for (const auto& mount : record_.mounts) {
      mount->is_optional = host_count_by_mount[mount->path] < hosts.size();
    }
  } else if (const wire::DirectoryRecordT* reference = find_reference_directory(record_, directories)) {
    record_directories(record_, std::vector(1, *reference));
    co_return co_await check_program(std::move(hosts));
  }
  record_directories(record_, directories);
  co_return Ok{};
}

Future<> Job::check_hosts(std::vector<NodeId> hosts, Duration timeout) {
  std::vector<Future<wire::InspectFilesReplyT>> replies;
  replies.reserve(hosts.size());
  for (const NodeId host : hosts) {
    replies.push_back(with_timeout(clock_, inspect_files(host), timeout));
  }
  const std::vector<wire::InspectFilesReplyT> files = co_await wait_for_all(std::move(replies));
  for (size_t index = 0; index < hosts.size(); ++index) {
    co_await check_files_accepted(hosts[index], files[index]);
  }
  co_return Ok{};
}

Future<> Job::request_move(std::vector<NodeId> hosts) {
  const uint64_t assignment_count = assignment_count_;
  co_await check_hosts(std::move(hosts), kProgramPollTimeout);
  if (assignment_count == assignment_count_) {
    runtime_.is_rebalance_requested = true;
    advance_job();
  }
  co_return Ok{};
}

// Polls only the node that failed the check, so that the job's state changes only when there is progress.
Future<> Job::wait_for_program() {
  is_polling_program_ = true;
  while (is_awaiting_program()) {
    co_await sleep_for(clock_, kProgramPollInterval);
    const NodeId node = record_.blocking_node;
    Result<> check = Ok{};
    if (std::ranges::binary_search(cluster_.get_task_hosts(), node)) {
      const Result<wire::InspectFilesReplyT> files =
          co_await with_timeout(clock_, inspect_files(node), kProgramPollTimeout).as_result();
      check = files ? check_files_accepted(node, *files) : Result<>(files.error());
      if (check && record_.must_roll_back_files) {
        check = co_await with_timeout(clock_, check_undo_logs(node), kProgramPollTimeout).as_result();
      }
    }
    if (!is_awaiting_program() || record_.blocking_node != node || check.has_error(ErrorCode::kTimeout)) {
      continue;
    }
    if (check) {
      resume_job();
    } else {
      record_.reason = check.error().message;
    }
  }
  is_polling_program_ = false;
  co_return Ok{};
}

}  // namespace floe
