// How a job moves between homes. The old home suspends the job and sends a copy. The new home commits itself as the
// job's home by compare-and-swap, and only then runs the copy. An old home that gets no reply makes a competing commit.
// Both act on the resulting cluster record, so exactly one of them continues, and either may die at any instant.
//
// No node begins its part during the stop point of a cut, and that stop waits for the parts that have begun. So every
// cut captures the job once.
#include "base/async_select.h"
#include "base/probe.h"
#include "jobs/home/job_home.h"
#include "jobs/record/job_record.h"
#include "jobs/retry.h"

namespace floe {
namespace {

constexpr Duration kHandOverTimeout = 2s;
constexpr Duration kHandOverTimeoutPerByte = 1us;
constexpr Duration kHandOverRetryDelay = 200ms;

}  // namespace

void JobHome::request_hand_over(const std::string& name) {
  if (moving_names_.insert(name).second) {
    post(guard([this, name] { move_job(name).detach(); }));
  }
}

Future<> JobHome::move_job(std::string name) {
  uint32_t failure_count = 0;
  while (Job* job = find_job(name)) {
    const NodeId next_home = job->choose_next_home();
    if (next_home == NodeId::kNone) {
      break;
    }
    if (!cluster_.may_move_jobs()) {
      co_await wait_for_change(clock_.now() + kHandOverRetryDelay);
      continue;
    }
    const Result<> result = co_await hand_over_job(name, next_home).as_result();
    if (job = find_job(name); job != nullptr && !result && cluster_.may_move_jobs()) {
      job->set_failed_hand_over_count(++failure_count);
      co_await sleep_for(clock_, kHandOverRetryDelay);
    }
  }
  moving_names_.erase(name);
  co_return Ok{};
}

Future<> JobHome::hand_over_job(std::string name, NodeId next_home) {
  // The job keeps running until every node that the hand-over needs has answered, and most of its output has been sent.
  const uint64_t job_id = find_job(name)->get_record().id;
  std::vector<NodeId> nodes = find_job(name)->list_working_hosts();
  nodes.push_back(next_home);
  co_await ping_hosts(*this, messenger_, std::move(nodes), kHandOverTimeout);
  const auto find_output = [this, job_id]() -> const OutputLog* {
    const Job* job = find_job_by_id(job_id);
    return job != nullptr ? &job->get_output() : nullptr;
  };
  Future<uint64_t> staging = stage_output(*this, messenger_, cluster_, next_home, job_id, find_output);
  const uint64_t output_offset = co_await std::move(staging);
  Job* job = nullptr;
  while ((job = find_job_by_id(job_id)) != nullptr && !job->can_export()) {
    count_probe<"jobs.hand_over_awaited_assignment">();
    co_await state_.changed.wait();
  }
  if (job == nullptr || !cluster_.may_move_jobs() || job->choose_next_home() != next_home || !job->can_export()) {
    co_return Ok{};
  }

  wire::HandOverJobRequestT request;
  request.location = std::make_unique<wire::RecordJobLocationRequestT>(job->make_location_request(next_home));
  request.job = std::make_unique<wire::AdoptJobRequestT>(job->export_job(output_offset));
  const Duration timeout =
      kHandOverTimeout +
      kHandOverTimeoutPerByte * static_cast<int64_t>(job->get_output().get_end_offset() - output_offset);
  const std::vector<NodeId> hosts = job->list_working_hosts();
  OutputLog output = job->take_output();
  jobs_.erase(name);
  jobs_in_transit_.insert(name);
  state_.changed.notify_all();

  Future<> delivery = fail_on_signal(send_job(request, hosts, timeout), stop_requested_.wait(),
                                     make_error(ErrorCode::kConflict, "the stop point of a cut has begun"));
  const Result<> result = co_await delivery.as_result();
  co_await resolve_hand_over(*request.location, static_cast<bool>(result));
  if (request.location->expected_version == 0 ? cluster_.find_job_location(name) == nullptr : is_recorded_home(name)) {
    count_probe<"jobs.hand_over_withdrawn">();
    *request.job->record->output = output.to_stored(OutputLog::kMaxSpoolSize);
    resume_job(std::move(*request.job), request.location->is_changed);
  }
  jobs_in_transit_.erase(name);
  state_.changed.notify_all();
  co_return result;
}

// The hosts must have this home's last messages, since it may be dropped as soon as the new home has committed.
Future<> JobHome::send_job(wire::HandOverJobRequestT request, std::vector<NodeId> hosts, Duration timeout) {
  co_await ping_hosts(*this, messenger_, std::move(hosts), kHandOverTimeout);
  co_return co_await messenger_.call(request.location->home, request, timeout, Lane::kBulk);
}

Future<> JobHome::resolve_hand_over(wire::RecordJobLocationRequestT location, bool is_acknowledged) {
  // A job with no location has never run, so the first commit of either copy decides.
  if (is_acknowledged || location.expected_version == 0) {
    co_return co_await cluster_.refresh_record();
  }
  location.home = messenger_.get_self();
  // A refused commit decides nothing, unless a rollback of the group has made both copies void.
  while (cluster_.get_rollback_version(location.group) <= location.rollback_version) {
    const Result<> result = co_await cluster_.record_job_location(location).as_result();
    const wire::JobLocationT* recorded = cluster_.find_job_location(location.name);
    if (result || recorded == nullptr || recorded->version != location.expected_version) {
      break;
    }
    co_await sleep_for(clock_, kHandOverRetryDelay);
  }
  co_return Ok{};
}

void JobHome::resume_job(wire::AdoptJobRequestT request, bool is_changed) {
  if (is_rolled_back(*request.record)) {
    return;
  }
  std::unique_ptr<Job>& job = jobs_[request.record->request->name];
  job = std::make_unique<Job>(messenger_, clock_, cluster_, state_, std::move(*request.record),
                              std::move(*request.runtime));
  job->redirect_hosts();
  job->remove_lost_hosts();
  job->update_home_candidates();
  if (is_changed) {
    job->record_location().detach();
  }
  job->request_rebalance();  // The leader's request may have missed the job.
  job->advance_job();
}

Future<> JobHome::take_over_job(NodeId previous_home, wire::HandOverJobRequestT request) {
  wire::JobRecordT& record = *request.job->record;
  co_await validate_adoption(*request.job);
  const std::string name = record.request->name;
  if (!cluster_.may_move_jobs() || cluster_.is_suspend_imminent() || is_recorded_home(name) ||
      find_job(name) != nullptr || !jobs_in_transit_.insert(name).second) {
    co_return make_error(ErrorCode::kUnavailable, "node {} cannot take job '{}' now", messenger_.get_self(), name);
  }
  if (record.output) {
    staged_outputs_.prepend_staged_output(previous_home, record.id, *record.output);
  }
  co_await cluster_.record_job_location(*request.location).as_result();
  const bool is_committed =
      is_recorded_home(name) && !cluster_.find_job_location(name)->is_orphaned && find_job(name) == nullptr;
  if (is_committed) {
    count_probe<"jobs.handed_over">();
    record.creation_index = get_next_creation_index();
    std::ignore = make_room_for_job();
    resume_job(std::move(*request.job), request.location->is_changed);
  }
  jobs_in_transit_.erase(name);
  state_.changed.notify_all();
  co_return is_committed ? Result<>(Ok{})
                         : make_error(ErrorCode::kConflict, "the hand-over of job '{}' was withdrawn", name);
}

Future<> JobHome::remove_job(std::string name) {
  jobs_.erase(name);
  jobs_in_transit_.insert(name);
  while (is_recorded_home(name)) {
    const wire::RecordJobLocationRequestT request{.name = name,
                                                  .expected_version = cluster_.find_job_location(name)->version};
    co_await cluster_.record_job_location(request).as_result();
  }
  jobs_in_transit_.erase(name);
  state_.changed.notify_all();
  co_return Ok{};
}

Future<> JobHome::wait_for_departure(uint64_t job_id) {
  const TimePoint deadline = clock_.now() + kHandOverTimeout;
  const Job* job = find_job_by_id(job_id);
  const std::string name = job != nullptr ? job->get_record().request->name : "";
  while (clock_.now() < deadline && (job != nullptr ? job->is_hand_over_expected() : jobs_in_transit_.contains(name))) {
    co_await wait_for_change(deadline);
    job = find_job_by_id(job_id);
  }
  co_return Ok{};
}

Future<> JobHome::wait_for_hand_overs() {
  stop_requested_.notify_all();
  while (!jobs_in_transit_.empty()) {
    co_await state_.changed.wait();
  }
  co_return Ok{};
}

}  // namespace floe
