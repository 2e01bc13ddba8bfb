#include "jobs/job_home.h"

#include <algorithm>

#include "base/probe.h"
#include "jobs/job_record.h"
#include "jobs/job_recovery.h"
#include "jobs/retry.h"

namespace floe {
namespace {

/// How long after the start of a lock a hand-over is expected to have delivered its jobs.
constexpr Duration kAdoptionTimeout = 10s;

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
  messenger_.serve<wire::AdoptJobRequestT>([this](NodeId sender, auto request) {
    add_staged_output(sender, *request.record);
    return adopt_job(std::move(request));
  });
  messenger_.serve<wire::RecoverJobRequestT>([this](NodeId backup, auto request) {
    add_staged_output(backup, *request.job->record);
    return recover_job(std::move(*request.job));
  });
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
    job->handle_report(host, report);
    return job->settle_reports();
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

Job* JobHome::find_job(const std::string& name) const {
  const auto found = jobs_.find(name);
  return found == jobs_.end() ? nullptr : found->second.get();
}

Job* JobHome::find_job_by_id(uint64_t job_id) const {
  const auto found = std::ranges::find(jobs_, job_id, [](const auto& entry) { return entry.second->get_record().id; });
  return found == jobs_.end() ? nullptr : found->second.get();
}

Job& JobHome::add_job(wire::JobRecordT record, wire::JobRuntimeT runtime) {
  state_.last_replica_version = std::max(state_.last_replica_version, runtime.replica_version);
  std::unique_ptr<Job>& job = jobs_[record.request->name];
  job = std::make_unique<Job>(messenger_, clock_, cluster_, state_, std::move(record), std::move(runtime));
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

Future<std::vector<std::string>> JobHome::hold_jobs(Duration timeout) {
  const TimePoint deadline = clock_.now() + timeout;
  state_.is_holding = true;
  advance_jobs();
  while (true) {
    std::vector<std::string> running_jobs;
    for (const auto& [name, job] : jobs_) {
      if (!job->is_stopped() && !job->can_save_as_unstarted() && (!state_.is_holding || state_.is_holding_job(name))) {
        running_jobs.push_back(name);
      }
    }
    if (running_jobs.empty() || clock_.now() >= deadline || !state_.is_holding) {
      co_return running_jobs;
    }
    co_await wait_for_change(deadline);
  }
}

std::map<std::string, StepTiming> JobHome::list_step_timings() const {
  std::map<std::string, StepTiming> timings;
  for (const auto& [name, job] : jobs_) {
    if (job->get_record().state == wire::JobState::kRunning && !job->can_save_as_unstarted()) {
      timings[name] = job->get_step_timing();
    }
  }
  return timings;
}

void JobHome::release_jobs() {
  state_.is_holding = false;
  advance_jobs();
}

void JobHome::set_hold_scope(std::vector<std::string> names) {
  state_.hold_scope = std::move(names);
  advance_jobs();
}

void JobHome::set_locked(bool is_locked) {
  if (std::exchange(state_.is_locked, is_locked) != is_locked) {
    adoption_deadline_ = clock_.now() + (is_locked ? kAdoptionTimeout : 0s);
  }
  advance_jobs();
}

Future<> JobHome::measure_files(Duration timeout) {
  std::vector<Future<>> measurements;
  for (const auto& [name, job] : jobs_) {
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

JobCapture JobHome::capture_jobs(uint64_t max_output_bytes) const {
  std::vector<uint64_t> output_sizes;
  output_sizes.reserve(jobs_.size());
  for (const auto& [name, job] : jobs_) {
    output_sizes.push_back(job->get_output().get_stored_size());
  }
  const size_t max_output_size = compute_output_limit(std::move(output_sizes), max_output_bytes);
  JobCapture capture;
  std::vector<wire::JobRecordT> records;
  for (const auto& [name, job] : jobs_) {
    records.push_back(job->capture_record(max_output_size));
    capture.jobs.push_back(summarize_record(records.back()));
    capture.jobs.back().is_interrupted_by_cut =
        records.back().state == wire::JobState::kInterrupted && job->get_record().state == wire::JobState::kRunning;
    capture.jobs.back().is_output_truncated = job->get_output().get_stored_size() > max_output_size;
    if (can_resume(records.back().state)) {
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
  std::erase_if(records,
                [&](const auto& record) { return names && std::ranges::count(*names, record.request->name) == 0; });
  std::vector<Future<>> adoptions;
  for (wire::JobRecordT& record : records) {
    if (is_paused && (record.state == wire::JobState::kRunning || record.state == wire::JobState::kPaused)) {
      record.state = wire::JobState::kPaused;
      record.blocking_node = NodeId::kNone;
    }
    apply_recorded_state(record, cluster_.find_recorded_job_state(record.id));
    if (!names) {
      record.output_restores.emplace_back(messenger_.get_generation(),
                                          record.output ? OutputLog(*record.output).get_end_offset() : 0);
    }
    if (can_resume(record.state)) {
      plan_truncations(record, messenger_.get_generation(), !names);
    }
    if (!names && record.generation == 0 && !record.append_files.empty()) {
      wire::StoreStopSizesRequestT sizes;
      sizes.paths = record.request->append_files;
      std::ranges::transform(record.append_files, std::back_inserter(sizes.sizes), &wire::AppendFileRecordT::size);
      for (const NodeId node : cluster_.get_task_hosts()) {
        adoptions.push_back(call_until_served(*this, messenger_, clock_, node, sizes));
      }
    }
    const NodeId home = cluster_.get_job_home(record.request->name);
    wire::AdoptJobRequestT request;
    request.is_rollback = !names;
    request.is_saved = true;
    request.runtime = std::make_unique<wire::JobRuntimeT>();
    request.record = std::make_unique<wire::JobRecordT>(std::move(record));
    adoptions.push_back(call_until_served(*this, messenger_, clock_, home, std::move(request), Lane::kBulk));
  }
  co_await wait_for_all(std::move(adoptions));
  co_return Ok{};
}

Future<> JobHome::adopt_job(wire::AdoptJobRequestT request) {
  FLOE_RETURN_IF_ERROR(validate_record(*request.record));
  if (request.runtime->next_state > wire::JobState::kFailed) {
    return make_error(ErrorCode::kInvalidArgument, "job '{}' has an invalid next state", request.record->request->name);
  }
  if (const auto restored = restored_files_.find(request.record->id); restored != restored_files_.end()) {
    apply_restored_files(*request.record, restored->second);
  }
  for (const wire::StoreStopSizesRequestT& sizes : stop_sizes_) {
    raise_converted_sizes(*request.record, sizes);
  }
  Job& job = add_job(std::move(*request.record), std::move(*request.runtime));
  if (!request.is_saved) {
    return job.replicate_job();  // The previous home may have been its own backup.
  }
  return request.is_rollback ? job.observe_restored_files() : Ok{};
}

Future<> JobHome::recover_job(wire::AdoptJobRequestT replica) {
  co_await validate_record(*replica.record);
  const AsyncMutex::Lock lock = co_await recovery_mutex_.lock();
  const Job* job = find_job_by_id(replica.record->id);
  if (job == nullptr) {  // Otherwise the drop is being repeated.
    wire::AdoptJobRequestT current = co_await reconcile_with_hosts(*this, messenger_, clock_, std::move(replica));
    job = &add_job(std::move(*current.record), std::move(*current.runtime));
  }
  co_return co_await redirect_hosts(job->get_record().id, job->get_record().request->name, job->get_hosts());
}

Future<uint64_t> JobHome::stage_job_output(const std::string& name, NodeId home) {
  const Job* job = find_job(name);
  const uint64_t job_id = job != nullptr ? job->get_record().id : 0;
  // A later staging supersedes this one, whose `home` may have been dropped.
  const auto find_output = [this, job_id, number = staging_count_]() -> const OutputLog* {
    const Job* current_job = find_job_by_id(job_id);
    return current_job != nullptr && number == staging_count_ ? &current_job->get_output() : nullptr;
  };
  return stage_output_at_home(*this, messenger_, clock_, cluster_, home, job_id, find_output);
}

void JobHome::add_staged_output(NodeId sender, wire::JobRecordT& record) {
  if (record.output) {
    staged_outputs_.prepend_staged_output(sender, record.id, *record.output);
  }
}

Future<> JobHome::prepare_hand_over(Function<NodeId(const std::string&)> get_next_home) {
  const uint64_t number = ++staging_count_;
  const std::vector<wire::JobSummaryT> jobs = list_jobs();
  for (auto job = jobs.begin(); job != jobs.end() && number == staging_count_; ++job) {
    co_await stage_job_output(job->name, get_next_home(job->name));
  }
  co_return Ok{};
}

Future<> JobHome::hand_over_jobs() {
  // A repeated reassignment must wait for the jobs that the first one has removed but not yet delivered.
  const AsyncMutex::Lock lock = co_await hand_over_mutex_.lock();
  ++staging_count_;
  std::vector<Future<>> hand_overs;
  departing_jobs_ = list_jobs();
  hand_overs.reserve(departing_jobs_.size());
  for (const wire::JobSummaryT& job : departing_jobs_) {
    hand_overs.push_back(hand_over_job(job.name));
  }
  co_await wait_for_all(std::move(hand_overs));
  departing_jobs_.clear();
  co_return Ok{};
}

Future<> JobHome::hand_over_job(std::string name) {
  const uint64_t output_offset = co_await stage_job_output(name, cluster_.get_job_home(name));
  Job* job = nullptr;
  while (true) {
    job = find_job(name);
    if (job == nullptr) {
      co_return Ok{};
    }
    if (cluster_.get_job_home(name) == messenger_.get_self()) {
      co_return co_await job->replace_leaving_backup();
    }
    if (!job->is_assigning()) {
      break;
    }
    count_probe<"jobs.hand_over_awaited_assignment">();
    co_await state_.changed.wait();
  }
  const uint64_t job_id = job->get_record().id;
  const std::vector<NodeId> hosts = job->get_hosts();
  wire::AdoptJobRequestT request = job->export_job(output_offset);
  jobs_.erase(name);
  state_.changed.notify_all();

  co_await call_until_served(*this, messenger_, clock_, cluster_.get_job_home(name), std::move(request), Lane::kBulk);
  co_return co_await redirect_hosts(job_id, name, hosts);
}

Future<> JobHome::redirect_hosts(uint64_t job_id, std::string job_name, std::vector<NodeId> hosts) {
  const wire::RedirectJobRequestT redirect{.job_id = job_id, .home = cluster_.get_job_home(job_name)};
  std::vector<Future<>> replies;
  replies.reserve(hosts.size());
  for (const NodeId host : hosts) {
    replies.push_back(call_until_served(*this, messenger_, clock_, host, redirect));
  }
  co_await wait_for_all(std::move(replies));
  co_return Ok{};
}

void JobHome::request_rebalance() {
  for (const auto& [name, job] : jobs_) {
    job->request_rebalance();
  }
}

std::vector<NodeId> JobHome::list_hosts() const {
  std::vector<NodeId> hosts;
  for (const auto& [name, job] : jobs_) {
    std::ranges::copy(job->get_hosts(), std::back_inserter(hosts));
  }
  return hosts;
}

std::vector<NodeId> JobHome::list_former_hosts() const {
  const std::vector<NodeId> task_hosts = cluster_.get_task_hosts();
  std::vector<NodeId> hosts = list_hosts();
  std::erase_if(hosts, [&](NodeId node) { return std::ranges::binary_search(task_hosts, node); });
  return hosts;
}

}  // namespace floe
