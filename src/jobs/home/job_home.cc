#include "jobs/home/job_home.h"

#include <algorithm>

#include "jobs/record/job_record.h"
#include "jobs/record/observed_files.h"
#include "jobs/retry.h"

namespace floe {
namespace {

/// Repeats on the `record` of a cut the last pause, resumption, cancellation or failure since that cut.
void apply_recorded_state(wire::JobRecordT& record, const std::optional<RecordedJobState>& change) {
  if (!change) {
    return;
  }
  const wire::JobState state = change->state;
  if (state == wire::JobState::kFailed ? record.state < wire::JobState::kDone : can_resume(record.state)) {
    record.state = state;
    record.pending_program_hash = change->program_hash;
    record.reason =
        state == wire::JobState::kFailed && change->failure_reason.empty() ? kCancelledReason : change->failure_reason;
    record.blocking_node = NodeId::kNone;
  }
}

}  // namespace

JobHome::JobHome(wire::Router& router, JobCluster& cluster, Generation generation)
    : messenger_(router, generation), clock_(router.get_clock()), cluster_(cluster) {
  state_.request_hand_over = [this](const std::string& name) { request_hand_over(name); };
  messenger_.serve<wire::CreateJobRequestT>(
      [this](NodeId /*sender*/, auto request) { return create_job(std::move(request)); });
  messenger_.serve<wire::ControlJobRequestT>(
      [this](NodeId /*sender*/, auto request) { return control_job(std::move(request)); });
  messenger_.serve<wire::WatchJobRequestT>(
      [this](NodeId /*sender*/, auto request) { return watch_job(std::move(request)); });
  messenger_.serve<wire::ListTasksRequestT>(
      [this](NodeId /*sender*/, const auto& request) { return list_tasks(request.name); });
  messenger_.serve<wire::StageJobOutputRequestT>(
      [this](NodeId sender, auto request) -> Future<wire::StageOutputReplyT> {
        return staged_outputs_.append_piece(sender, request.job_id, std::move(request.output));
      });
  messenger_.serve<wire::AdoptJobRequestT>(
      [this](NodeId /*sender*/, auto request) { return adopt_job(std::move(request)); });
  messenger_.serve<wire::HandOverJobRequestT>(
      [this](NodeId previous_home, auto request) { return take_over_job(previous_home, std::move(request)); });
  messenger_.serve<wire::StoreJobCopyRequestT>(
      [this](NodeId home, auto request) -> Future<> { return store_job_copy(home, std::move(request)); });
  messenger_.serve<wire::ResumeJobCopiesRequestT>(
      [this](NodeId /*leader*/, const auto& request) -> Future<> { return resume_job_copies(request.names); });
  messenger_.serve<wire::StoreRestoredFilesRequestT>([this](NodeId /*home*/, const auto& request) -> Future<> {
    restored_files_[request.job_id] = request;
    return Ok{};
  });
  messenger_.serve<wire::StoreStopSizesRequestT>([this](NodeId /*sender*/, const auto& request) -> Future<> {
    stop_sizes_.push_back(request);
    for (const auto& [name, job] : jobs_) {
      job->apply_stop_sizes(request);
    }
    return Ok{};
  });
  messenger_.serve<wire::TaskReportT>([this](NodeId host, const auto& report) -> Future<> {
    Job* job = find_job_by_id(report.job_id);
    if (job == nullptr) {
      return make_error(ErrorCode::kUnavailable, "node {} is not the home of job {}", messenger_.get_self(),
                        report.job_id);
    }
    return job->handle_report(host, report);
  });
  messenger_.receive<wire::ReaderHeartbeatT>([this](NodeId /*sender*/, const auto& message) {
    if (Job* job = find_job_by_id(message.job_id)) {
      job->set_reader_connected(message.is_connected);
    }
  });
  messenger_.receive<wire::ProgressReportT>([this](NodeId host, wire::ProgressReportT report) {
    if (Job* job = find_job_by_id(report.job_id)) {
      job->handle_progress(host, std::move(report));
    }
  });
}

void JobHome::handle_arrival(NodeId host, wire::BarrierArrivalT arrival) {
  if (Job* job = find_job_by_id(arrival.job_id)) {
    job->handle_arrival(host, std::move(arrival));
  }
}

bool JobHome::is_recorded_home(const std::string& name) const {
  const wire::JobLocationT* location = cluster_.find_job_location(name);
  return location != nullptr && location->home == messenger_.get_self();
}

bool JobHome::is_rolled_back(const wire::JobRecordT& record) const {
  return record.rollback_version < cluster_.get_rollback_version(record.request->group);
}

Job* JobHome::find_job(const std::string& name) const {
  const auto found = jobs_.find(name);
  return found == jobs_.end() ? nullptr : found->second.get();
}

Job* JobHome::find_job_by_id(uint64_t job_id) const {
  const auto found = std::ranges::find(jobs_, job_id, [](const auto& entry) { return entry.second->get_record().id; });
  return found == jobs_.end() ? nullptr : found->second.get();
}

Job& JobHome::add_job(wire::JobRecordT record, wire::JobRuntimeT runtime) {
  std::unique_ptr<Job>& job = jobs_[record.request->name];
  job = std::make_unique<Job>(messenger_, clock_, cluster_, state_, std::move(record), std::move(runtime));
  job->update_home_candidates();
  job->advance_job();
  state_.changed.notify_all();
  return *job;
}

void JobHome::advance_jobs() {
  for (const auto& [name, job] : jobs_) {
    job->advance_job();
  }
  state_.changed.notify_all();
}

Future<> JobHome::wait_for_change(TimePoint deadline) {
  const Clock::TimerId timer = clock_.schedule(deadline - clock_.now(), guard([this] { state_.changed.notify_all(); }));
  co_await state_.changed.wait();
  clock_.cancel(timer);
  co_return Ok{};
}

Future<std::vector<std::string>> JobHome::hold_jobs(Duration timeout, GroupScope groups) {
  const TimePoint deadline = clock_.now() + timeout;
  state_.is_holding = true;
  advance_jobs();
  while (true) {
    std::vector<std::string> running_jobs(jobs_in_transit_.begin(), jobs_in_transit_.end());
    std::erase_if(running_jobs, [&](const std::string& name) {
      const wire::JobLocationT* location = cluster_.find_job_location(name);
      return location != nullptr && !includes_group(groups, location->group);
    });
    for (const auto& [name, job] : jobs_) {
      const wire::RunJobRequestT& request = *job->get_record().request;
      if (includes_group(groups, request.group) && !job->is_stopped() && !job->can_save_as_unstarted() &&
          (!state_.is_holding || state_.is_holding_job(request))) {
        running_jobs.push_back(name);
      }
    }
    if (running_jobs.empty() || clock_.now() >= deadline || !state_.is_holding) {
      co_return running_jobs;
    }
    co_await wait_for_change(deadline);
  }
}

std::map<std::string, StepTiming> JobHome::list_step_timings(const GroupScope& groups) const {
  std::map<std::string, StepTiming> timings;
  for (const auto& [name, job] : jobs_) {
    if (includes_group(groups, job->get_record().request->group) &&
        job->get_record().state == wire::JobState::kRunning && !job->can_save_as_unstarted()) {
      timings[name] = job->get_step_timing();
    }
  }
  return timings;
}

std::vector<std::string> JobHome::list_failed_saves(const GroupScope& groups) const {
  std::vector<std::string> failures;
  for (const auto& [name, job] : jobs_) {
    if (std::string failure = job->describe_failed_save(); !failure.empty() &&
                                                           state_.is_holding_job(*job->get_record().request) &&
                                                           includes_group(groups, job->get_record().request->group)) {
      failures.push_back(std::move(failure));
    }
  }
  return failures;
}

void JobHome::release_jobs() {
  state_.is_holding = false;
  advance_jobs();
}

void JobHome::set_hold_scope(std::vector<std::string> names, std::vector<std::string> groups) {
  state_.hold_scope = std::move(names);
  state_.held_groups = std::move(groups);
  advance_jobs();
}

void JobHome::set_locked(bool is_locked) {
  state_.is_locked = is_locked;
  handle_cluster_change();
}

void JobHome::delete_removed_jobs() {
  std::vector<std::string> names;
  for (const auto& [name, job] : jobs_) {
    const wire::JobRecordT& record = job->get_record();
    if (record.is_removed && !state_.is_locked && is_recorded_home(name) &&
        !cluster_.is_rolling_back(record.request->group) &&
        cluster_.can_delete_removed_job(record.request->group, record.id)) {
      job->expire_undo_logs();
      names.push_back(name);
    }
  }
  for (const std::string& name : names) {
    remove_job(name).detach();
  }
}

void JobHome::handle_cluster_change() {
  // Two nodes may each have created a job of one name. Only the one whose location was committed has run.
  absl::erase_if(jobs_, [this](const auto& entry) {
    const wire::JobLocationT* location = cluster_.find_job_location(entry.first);
    return location != nullptr && !is_recorded_home(entry.first) && !cluster_.is_rolling_back(location->group);
  });
  delete_removed_jobs();
  for (const auto& [name, job] : jobs_) {
    // The record may omit a finished job from the cut's summary, so that a restore gives it no location.
    if (!state_.is_locked && !job->get_creation_time() && !is_recorded_home(name)) {
      job->record_location().detach();
    }
    job->remove_lost_hosts();
    job->update_home_candidates();
  }
  advance_jobs();
}

bool JobHome::end_group(const std::string& group) {
  const size_t count =
      absl::erase_if(jobs_, [&](const auto& entry) { return entry.second->get_record().request->group == group; });
  state_.changed.notify_all();
  return count > 0 || !jobs_in_transit_.empty();
}

Future<> JobHome::measure_files(Duration timeout, GroupScope groups) {
  std::vector<Future<>> measurements;
  for (const auto& [name, job] : jobs_) {
    if (!includes_group(groups, job->get_record().request->group)) {
      continue;
    }
    measurements.push_back(job->prepare_file_capture(timeout));
    measurements.push_back(job->measure_files(timeout));
  }
  for (Future<>& measurement : measurements) {
    co_await measurement.as_result();
  }
  co_return Ok{};
}

uint64_t JobHome::sum_output_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [name, job] : jobs_) {
    byte_count += job->get_output().get_stored_size();
  }
  return byte_count;
}

uint64_t JobHome::sum_record_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [name, job] : jobs_) {
    byte_count += estimate_record_size(job->get_record());
  }
  return byte_count;
}

void JobHome::limit_finished_output(uint64_t max_bytes) {
  constexpr uint64_t kMinKeptSize = uint64_t{32} << 10;
  std::vector<Job*> finished_jobs;
  for (const auto& [name, job] : jobs_) {
    if (job->get_record().state >= wire::JobState::kDone && !jobs_in_transit_.contains(name)) {
      finished_jobs.push_back(job.get());
    }
  }
  std::ranges::stable_sort(finished_jobs, std::greater(),
                           [](const Job* job) { return job->get_record().creation_index; });
  for (Job* job : finished_jobs) {
    job->drop_old_output(std::clamp<uint64_t>(max_bytes, kMinKeptSize, OutputLog::kMaxRetainedSize));
    max_bytes -= std::min(max_bytes, job->get_output().get_stored_size());
  }
}

JobCapture JobHome::capture_jobs(uint64_t max_output_bytes, const GroupScope& groups) const {
  std::vector<uint64_t> output_sizes;
  output_sizes.reserve(jobs_.size());
  for (const auto& [name, job] : jobs_) {
    output_sizes.push_back(job->get_output().get_stored_size());
  }
  const size_t max_output_size = compute_output_limit(std::move(output_sizes), max_output_bytes);
  JobCapture capture;
  std::vector<wire::JobRecordT> records;
  for (const auto& [name, job] : jobs_) {
    if (!includes_group(groups, job->get_record().request->group)) {
      continue;
    }
    if (job->get_creation_time() && !is_recorded_home(name)) {
      continue;  // Its creation has not been acknowledged.
    }
    records.push_back(job->capture_record(max_output_size));
    trim_finished_command(records.back());
    capture.jobs.push_back(summarize_record(records.back()));
    capture.jobs.back().is_interrupted_by_cut =
        records.back().state == wire::JobState::kInterrupted && job->get_record().state == wire::JobState::kRunning;
    capture.jobs.back().is_output_truncated = job->get_output().get_stored_size() > max_output_size;
    capture.jobs.back().file_version = may_have_undo_logs(records.back()) ? get_step_file_version(records.back()) : 0;
    if (can_resume(records.back().state)) {
      capture.jobs.back().unflushed_files = job->list_unflushed_files();
      std::ranges::transform(records.back().append_files, std::back_inserter(capture.jobs.back().append_file_hashes),
                             &wire::AppendFileRecordT::path_hash);
    }
    capture.has_unheld_job |= !job->is_stopped() && !job->can_save_as_unstarted();
  }
  capture.snapshot = serialize_snapshot(records);
  return capture;
}

std::vector<wire::JobSummaryT> JobHome::list_jobs() const {
  std::vector<wire::JobSummaryT> summaries;
  summaries.reserve(jobs_.size());
  for (const auto& [name, job] : jobs_) {
    summaries.push_back(job->get_summary());
  }
  return summaries;
}

Future<> JobHome::restore_jobs(Buffer snapshot, bool is_paused, std::optional<std::vector<std::string>> names) {
  std::vector<wire::JobRecordT> records = co_await deserialize_snapshot(snapshot);
  std::erase_if(records, [&](const auto& record) {
    // A later job of another group may have the name of a finished one.
    const wire::JobLocationT* location = cluster_.find_job_location(record.request->name);
    return (names && std::ranges::count(*names, record.request->name) == 0) ||
           (location != nullptr && location->group != record.request->group);
  });
  std::vector<Future<>> adoptions;
  for (wire::JobRecordT& record : records) {
    if (is_paused && (record.state == wire::JobState::kRunning || record.state == wire::JobState::kPaused)) {
      record.state = wire::JobState::kPaused;
      record.blocking_node = NodeId::kNone;
    }
    const std::string& group = record.request->group;
    const bool is_rollback = !names || cluster_.is_rolling_back(group);
    const uint64_t rollback_version = cluster_.get_rollback_version(group);
    // A job that was saved before its group's last rollback is treated as one of an earlier generation.
    const bool is_older = std::exchange(record.rollback_version, rollback_version) < rollback_version;
    apply_recorded_state(record, cluster_.find_recorded_job_state(group, record.id));
    Job::await_command(record);
    if (is_rollback) {
      record.output_restores.emplace_back(messenger_.get_generation() | rollback_version << 32,
                                          record.output ? OutputLog(*record.output).get_end_offset() : 0);
    }
    if (can_resume(record.state) && (is_rollback || is_older || record.generation != messenger_.get_generation())) {
      plan_truncations(record, is_rollback);
    }
    if (is_rollback && record.generation == 0 && !record.append_files.empty()) {
      wire::StoreStopSizesRequestT sizes;
      sizes.paths = record.request->append_files;
      std::ranges::transform(record.append_files, std::back_inserter(sizes.sizes), &wire::AppendFileRecordT::size);
      for (const NodeId node : cluster_.get_task_hosts()) {
        adoptions.push_back(call_until_served(*this, messenger_, clock_, node, sizes));
      }
    }
    const NodeId home = cluster_.get_job_home(record.request->name);
    wire::AdoptJobRequestT request;
    request.is_rollback = is_rollback;
    request.is_orphaned = names.has_value();
    request.runtime = std::make_unique<wire::JobRuntimeT>();
    request.record = std::make_unique<wire::JobRecordT>(std::move(record));
    adoptions.push_back(call_until_served(*this, messenger_, clock_, home, std::move(request), Lane::kBulk));
  }
  co_await wait_for_all(std::move(adoptions));
  co_return Ok{};
}

Result<> JobHome::validate_adoption(const wire::AdoptJobRequestT& request) {
  FLOE_RETURN_IF_ERROR(validate_record(*request.record));
  if (request.runtime->next_state > wire::JobState::kFailed) {
    return make_error(ErrorCode::kInvalidArgument, "job '{}' has an invalid next state", request.record->request->name);
  }
  return Ok{};
}

Future<> JobHome::adopt_job(wire::AdoptJobRequestT request) {
  co_await validate_adoption(request);
  if (const std::string& name = request.record->request->name; request.is_orphaned) {
    co_await cluster_.refresh_record();
    if (!is_recorded_home(name) || !cluster_.find_job_location(name)->is_orphaned || find_job(name) != nullptr ||
        is_rolled_back(*request.record)) {
      co_return Ok{};  // It is from an earlier attempt of the view change.
    }
  }
  if (const auto restored = restored_files_.find(request.record->id); restored != restored_files_.end()) {
    apply_restored_files(*request.record, restored->second);
  }
  for (const wire::StoreStopSizesRequestT& sizes : stop_sizes_) {
    raise_converted_sizes(*request.record, sizes);
  }
  Job& job = add_job(std::move(*request.record), std::move(*request.runtime));
  if (request.is_rollback) {
    co_await job.observe_restored_files();
  }
  co_return Ok{};
}

void JobHome::request_rebalance() {
  for (const auto& [name, job] : jobs_) {
    job->request_rebalance();
  }
}

}  // namespace floe
