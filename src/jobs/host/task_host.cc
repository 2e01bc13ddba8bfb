#include "jobs/host/task_host.h"

#include <algorithm>

#include "jobs/record/directory_check.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

/// A file system that takes longer counts as unreachable.
constexpr Duration kInspectionTimeout = 20s;
/// A job whose reader is slow takes no reports.
constexpr Duration kEndReportTimeout = 1s;

Future<wire::MeasureFilesReplyT> make_status_reply(Future<std::vector<AppendFileStatus>> measurement) {
  const std::vector<AppendFileStatus> files = co_await std::move(measurement);
  wire::MeasureFilesReplyT reply;
  for (const AppendFileStatus& file : files) {
    reply.files.emplace_back(file.size, file.fingerprint, file.version, file.path_hash, file.absence_time,
                             file.is_known, file.exists);
  }
  co_return std::move(reply);
}

Future<wire::RollBackFilesReplyT> make_rollback_reply(Future<FileRollbackResult> rollback) {
  FileRollbackResult result = co_await std::move(rollback);
  wire::RollBackFilesReplyT reply;
  reply.unrestored_paths = std::move(result.named_paths);
  reply.inexact_paths = std::move(result.inexact_paths);
  reply.kept_directories = std::move(result.kept_directories);
  reply.shared_paths = std::move(result.shared_paths);
  reply.shared_append_files = std::move(result.shared_append_files);
  reply.missing_log_reason = std::move(result.missing_log_reason);
  co_return std::move(reply);
}

UndoLogLocation get_location(const wire::JobDirectoriesT& directories) {
  return {directories.job_id, directories.working_directory, directories.home_directory, directories.used_directories,
          directories.group};
}

FileRollback decode_rollback(const wire::RollBackFilesRequestT& request) {
  FileRollback rollback{.location = get_location(*request.directories),
                        .target_version = request.target_version,
                        .own_version = request.own_version,
                        .is_listing_only = request.is_listing_only,
                        .must_log_changes = request.must_log_changes,
                        .omits_shared_files = request.omits_shared_files,
                        .source_write_version = request.source_write_version,
                        .source_undo_directory = request.source_undo_directory,
                        .first_log_version = request.first_log_version,
                        .accepts_missing_logs = request.accepts_missing_logs,
                        .needs_lease = request.needs_lease,
                        .is_check_only = request.is_check_only,
                        .shared_paths = request.shared_paths};
  for (size_t index = 0; index < std::min(request.append_files.size(), request.append_file_sizes.size()); ++index) {
    rollback.append_files.emplace_back(request.append_files[index], request.append_file_sizes[index]);
  }
  for (const wire::JobFileVersion& job : request.other_jobs) {
    rollback.other_jobs.emplace_back(job.job_id(), job.file_version());
  }
  return rollback;
}

}  // namespace

void TaskHost::visit_group(uint64_t job_id, auto visit) {
  if (const auto found = groups_.find(job_id); found != groups_.end()) {
    visit(*found->second);
  }
}

void TaskHost::visit_group_for_home(NodeId sender, uint64_t job_id, auto visit) {
  if (!cluster_.is_node_dropped(sender)) {
    visit_group(job_id, visit);
  }
}

template <typename Request>
void TaskHost::serve_task_request(auto handle) {
  using Reply = std::invoke_result_t<decltype(handle), LocalTask&, ClientId, Request>;
  client_handlers_.serve<Request>([this, handle](ClientId client, Request request) -> Reply {
    for (const auto& [job_id, group] : groups_) {
      if (LocalTask* task = group->find_task(request.token)) {
        Reply reply = handle(*task, client, std::move(request));
        group->handle_task_change();
        return reply;
      }
    }
    return make_error(ErrorCode::kNotFound, "node {} hosts no task with {}={}: its job has ended or it has moved",
                      messenger_.get_self(), kTaskTokenVariable, request.token);
  });
}

TaskHost::TaskHost(wire::Router& router, wire::ClientDispatcher& clients, Random& random, TaskLauncher& launcher,
                   JobCluster& cluster, BarrierObserver& observer, Generation generation,
                   DepartureWaiter wait_for_departure)
    : messenger_(router, generation),
      client_handlers_(clients, generation),
      clock_(router.get_clock()),
      random_(random),
      launcher_(launcher),
      cluster_(cluster),
      observer_(observer),
      wait_for_departure_(std::move(wait_for_departure)) {
  messenger_.serve<wire::AssignTasksRequestT>(
      [this](NodeId home, auto assignment) { return assign_tasks(home, std::move(assignment)); });
  messenger_.serve<wire::StartTasksRequestT>([this](NodeId home, const auto& request) {
    Future<> reply = Ok{};
    visit_group(request.job_id, [&](TaskGroup& group) {
      group.set_mounts(request.mounts);
      group.set_continued_files(request.continued_files);
      reply = group.start_tasks(home, request.file_version);
    });
    return reply;
  });
  messenger_.serve<wire::InspectFilesRequestT>(
      [this](NodeId /*home*/, auto request) { return inspect_files(std::move(request)); });
  messenger_.serve<wire::MeasureFilesRequestT>(
      [this](NodeId home, const auto& request) -> Future<wire::MeasureFilesReplyT> {
        FLOE_RETURN_IF_ERROR(check_file_request(home, request.directories.get()));
        std::vector<AppendFileTruncation> truncations;
        truncations.reserve(request.truncations.size());
        for (const auto& truncation : request.truncations) {
          truncations.push_back({truncation->size, truncation->fingerprints, truncation->versions,
                                 truncation->absence_time, truncation->must_save_tail, truncation->is_rebuild_only,
                                 request.directories ? get_location(*request.directories) : UndoLogLocation()});
        }
        return make_status_reply(launcher_.measure_files(request.paths, std::move(truncations)));
      });
  messenger_.serve<wire::ListOpenFilesRequestT>(
      [this](NodeId /*home*/, const auto& request) -> Future<wire::ListOpenFilesReplyT> {
        return groups_.contains(request.job_id) ? groups_.at(request.job_id)->list_open_files(request.must_flush)
                                                : Future<wire::ListOpenFilesReplyT>(wire::ListOpenFilesReplyT());
      });
  messenger_.serve<wire::RollBackFilesRequestT>(
      [this](NodeId home, const auto& request) -> Future<wire::RollBackFilesReplyT> {
        FLOE_RETURN_IF_ERROR(check_file_request(home, request.directories.get()));
        return make_rollback_reply(launcher_.roll_back_files(decode_rollback(request)));
      });
  messenger_.serve<wire::ExpireUndoLogsRequestT>([this](NodeId /*home*/, const auto& request) {
    return launcher_.expire_undo_logs({get_location(*request.directories), request.first_version, request.is_final});
  });
  messenger_.receive<wire::RedirectJobT>([this](NodeId home, const auto& message) {
    visit_group_for_home(home, message.job_id,
                         [&](TaskGroup& group) { group.redirect_to_home(home, message.finished_hosts); });
  });
  messenger_.serve<wire::PingHostRequestT>([](NodeId /*sender*/, auto /*request*/) -> Future<> { return Ok{}; });
  messenger_.receive<wire::BarrierReleaseT>([this](NodeId sender, const auto& release) {
    visit_group_for_home(sender, release.job_id, [&](TaskGroup& group) { group.handle_release(release); });
  });
  messenger_.receive<wire::YieldRequestT>([this](NodeId home, const auto& request) {
    visit_group_for_home(home, request.job_id, [&](TaskGroup& group) { group.handle_yield_request(request); });
  });
  messenger_.receive<wire::StepLimitT>([this](NodeId home, const auto& limit) {
    visit_group_for_home(home, limit.job_id, [&](TaskGroup& group) { group.handle_step_limit(limit); });
  });
  messenger_.receive<wire::PeerArrivalT>([this](NodeId peer, auto message) {
    visit_group(message.job_id, [&](TaskGroup& group) { group.handle_peer_arrival(peer, std::move(message)); });
  });
  messenger_.receive<wire::ChannelUpdateT>([this](NodeId peer, const auto& update) {
    visit_group(update.job_id, [&](TaskGroup& group) { group.handle_channel_update(peer, update); });
  });
  messenger_.receive<wire::NeighborSignalT>([this](NodeId peer, const auto& signal) {
    visit_group(signal.job_id, [&](TaskGroup& group) { group.handle_signal(peer, signal); });
  });
  messenger_.serve<wire::RunCutCallbacksRequestT>([this](NodeId home, const auto& request) {
    Future<> reply = Ok{};
    visit_group_for_home(home, request.job_id,
                         [&](TaskGroup& group) { reply = group.run_cut_callbacks(request.must_start); });
    return reply;
  });
  serve_task_requests();
}

TaskHost::~TaskHost() { launcher_.cancel_file_changes(std::nullopt); }

Result<> TaskHost::check_file_request(NodeId home, const wire::JobDirectoriesT* job) const {
  if (cluster_.is_node_dropped(home)) {
    return make_error(ErrorCode::kUnavailable, "node {} has been dropped", home);
  }
  if (job != nullptr && job->rollback_version < cluster_.get_rollback_version(job->group)) {
    return make_error(ErrorCode::kUnavailable, "group {} has been rolled back", format_group(job->group));
  }
  return Ok{};
}

void TaskHost::serve_task_requests() {
  serve_task_request<wire::JoinGroupRequestT>([](LocalTask& task, ClientId client, auto request) {
    return task.handle_join_request(client, std::move(request));
  });
  serve_task_request<wire::ReportConnectionRequestT>(
      [](LocalTask& task, ClientId /*client*/, const auto& /*request*/) { return task.report_connection(); });
  serve_task_request<wire::EndTaskRequestT>([this](LocalTask& task, ClientId /*client*/, const auto& request) {
    return end_task(task, request.failure_cause);
  });
  serve_task_request<wire::ReportRanksRequestT>([this](LocalTask& task, ClientId /*client*/, const auto& request) {
    return task.handle_rank_report(request, std::ranges::any_of(groups_, [&](const auto& entry) {
                                     return entry.second->find_task(request.token) == &task &&
                                            entry.second->may_ranks_continue();
                                   }));
  });
  serve_task_request<wire::DrainOutputRequestT>([](LocalTask& task, ClientId /*client*/, const auto& request) {
    return task.handle_drain_request(request.must_reach_home);
  });
  client_handlers_.serve<wire::OpenChannelRequestT>(
      [this](ClientId /*client*/, const auto& request) -> Future<wire::OpenChannelReplyT> {
        for (const auto& [job_id, group] : groups_) {
          if (const LocalTask* task = group->find_task(request.token); task != nullptr && task->is_stepping()) {
            return group->get_channels().open_channel(task->get_index(), request.peer_task, request.kind);
          }
        }
        return make_error(ErrorCode::kNotFound, "the job of the task has ended");
      });
  serve_task_request<wire::ReportFlushedFilesRequestT>(
      [](LocalTask& task, ClientId /*client*/, auto request) -> Future<> {
        task.record_flush(std::move(request));
        return Ok{};
      });
  serve_task_request<wire::EndCutCallbackRequestT>(
      [](LocalTask& task, ClientId /*client*/, const auto& request) -> Future<> {
        task.end_cut_callback(request.has_failed);
        return Ok{};
      });
}

// The last task on a job's home leaves floe_run_task only once the job has another home. So this node can be dropped as
// soon as that task has exited.
Future<> TaskHost::end_task(LocalTask& task, std::string failure_cause) {
  co_await task.handle_end_request(failure_cause);
  for (const auto& [job_id, group] : groups_) {
    if (group->find_task(task.get_token()) == &task && group->is_at_home() && !group->has_active_task()) {
      const uint64_t ended_job_id = job_id;
      co_await with_timeout(clock_, group->flush_output(), kEndReportTimeout).as_result();
      co_return co_await wait_for_departure_(ended_job_id);
    }
  }
  co_return Ok{};
}

Future<> TaskHost::assign_tasks(NodeId home, wire::AssignTasksRequestT assignment) {
  if (cluster_.is_node_dropped(home)) {
    co_return make_error(ErrorCode::kUnavailable, "node {} has been dropped", home);
  }
  if (const wire::JobLocationT* location =
          assignment.request ? cluster_.find_job_location(assignment.request->name) : nullptr;
      location != nullptr && location->version > assignment.location_version &&
      !std::ranges::binary_search(location->hosts, messenger_.get_self())) {
    co_return make_error(ErrorCode::kUnavailable, "node {} has been dropped since the assignment",
                         messenger_.get_self());
  }
  const std::string job_group = assignment.group;
  const uint64_t rollback_version = assignment.rollback_version;
  const auto check_current = [&]() -> Result<> {
    if (rollback_version < cluster_.get_rollback_version(job_group)) {
      return make_error(ErrorCode::kUnavailable, "group {} has been rolled back", format_group(job_group));
    }
    return Ok{};
  };
  co_await check_current();
  const uint64_t job_id = assignment.job_id;
  const bool is_removal = assignment.tasks.empty();
  const bool has_failed = assignment.must_kill;
  std::unique_ptr<TaskGroup>& group = groups_[job_id];
  if (!group) {
    group = std::make_unique<TaskGroup>(messenger_, clock_, random_, launcher_, cluster_, observer_, job_id, home);
    group->set_launch_allowed(is_launch_allowed_);
  }
  co_await group->assign_tasks(home, std::move(assignment));
  co_await check_current();
  if (is_removal) {
    groups_.erase(job_id);
  }
  if (is_removal && !has_failed) {
    // The job needs this node until the reply, so the node must not yet report that it has no task.
    ++syncing_group_count_;
    const Result<> result = co_await cluster_.protect_task_files(job_group).as_result();
    --syncing_group_count_;
    co_return result;
  }
  co_return Ok{};
}

Future<wire::InspectFilesReplyT> TaskHost::inspect_files(wire::InspectFilesRequestT request) {
  const JobFiles files = co_await with_timeout(
      clock_,
      launcher_.inspect_files(request.working_directory, request.paths, request.used_paths, request.loaded_paths),
      kInspectionTimeout);
  wire::InspectFilesReplyT reply;
  reply.digests = files.digests;
  reply.directory =
      std::make_unique<wire::DirectoryRecordT>(wire::DirectoryRecordT{.node = messenger_.get_self(),
                                                                      .mount_point = files.directory.mount_point,
                                                                      .inode = files.directory.inode,
                                                                      .used_mount_points = files.used_mount_points});
  reply.is_directory_empty = files.directory.is_empty;
  reply.empty_paths = files.empty_paths;
  reply.directory->used_mount_inodes = files.used_mount_inodes;
  reply.directory->named_mount_points = select_named_mount_points(files.used_mount_points, files.resolved_paths);
  reply.path_inodes = files.path_inodes;
  reply.loaded_files = files.loaded_files;
  for (const JobMount& mount : files.mounts) {
    reply.mounts.push_back(std::make_unique<wire::JobMountT>(
        wire::JobMountT{.path = mount.path, .inode = mount.inode, .is_remote = mount.is_remote}));
  }
  co_return std::move(reply);
}

bool TaskHost::end_group(const std::string& group) {
  launcher_.cancel_file_changes(group);
  return absl::erase_if(groups_, [&](const auto& entry) { return entry.second->get_job_group() == group; }) > 0;
}

void TaskHost::allow_launches() {
  is_launch_allowed_ = true;
  for (const auto& [job_id, group] : groups_) {
    group->set_launch_allowed(true);
  }
}

void TaskHost::handle_child_arrival(NodeId child, wire::BarrierArrivalT arrival) {
  visit_group(arrival.job_id, [&](TaskGroup& group) { group.handle_child_arrival(child, std::move(arrival)); });
}

uint32_t TaskHost::get_task_count() const {
  uint32_t count = 0;
  for (const auto& [job_id, group] : groups_) {
    count += group->get_task_count();
  }
  return count;
}

uint64_t TaskHost::sum_save_bytes(bool omits_requested) const {
  uint64_t byte_count = 0;
  for (const auto& [job_id, group] : groups_) {
    byte_count += omits_requested && group->is_yield_requested() ? 0 : group->sum_save_bytes();
  }
  return byte_count;
}

Duration TaskHost::get_boundary_delay() const {
  Duration delay{};
  for (const auto& [job_id, group] : groups_) {
    delay = std::max(delay, group->get_boundary_delay());
  }
  return delay;
}

Duration TaskHost::predict_boundary_wait(Duration lead_time) const {
  Duration wait{};
  for (const auto& [job_id, group] : groups_) {
    wait = std::max(wait, group->predict_boundary_wait(lead_time));
  }
  return wait;
}

}  // namespace floe
