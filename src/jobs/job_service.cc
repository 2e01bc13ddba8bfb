#include "jobs/job_service.h"

#include "jobs/home/job_home.h"
#include "jobs/host/task_host.h"
#include "jobs/job_forwarder.h"
#include "jobs/placement/placement_agent.h"

namespace floe {

JobService::JobService(wire::Router& router, wire::ClientDispatcher& clients, Random& random, TaskLauncher& launcher,
                       JobCluster& cluster, BarrierObserver& observer, Generation generation)
    : launcher_(launcher),
      home_(std::make_unique<JobHome>(router, cluster, generation)),
      host_(std::make_unique<TaskHost>(router, clients, random, launcher, cluster, observer, generation,
                                       std::bind_front(&JobHome::wait_for_departure, home_.get()))),
      placement_agent_(std::make_unique<PlacementAgent>(router, launcher, cluster, *host_, generation)),
      forwarder_(std::make_unique<JobForwarder>(router, clients, random, cluster, generation)),
      messenger_(router, generation) {
  // One node may be both the root of a job's barrier tree and a relay in it.
  messenger_.receive<wire::BarrierArrivalT>([this](NodeId sender, wire::BarrierArrivalT arrival) {
    if (arrival.is_for_home) {
      home_->handle_arrival(sender, std::move(arrival));
    } else {
      host_->handle_child_arrival(sender, std::move(arrival));
    }
  });
}

JobService::~JobService() = default;

Future<std::vector<std::string>> JobService::hold_jobs(Duration timeout, GroupScope groups) {
  return home_->hold_jobs(timeout, std::move(groups));
}

std::map<std::string, StepTiming> JobService::list_step_timings(const GroupScope& groups) const {
  return home_->list_step_timings(groups);
}

std::vector<std::string> JobService::list_failed_saves(const GroupScope& groups) const {
  return home_->list_failed_saves(groups);
}

void JobService::release_jobs() { home_->release_jobs(); }

void JobService::set_hold_scope(std::vector<std::string> names, std::vector<std::string> groups) {
  home_->set_hold_scope(std::move(names), std::move(groups));
}

Future<> JobService::measure_files(Duration timeout, GroupScope groups) {
  return home_->measure_files(timeout, std::move(groups));
}

JobCapture JobService::capture_jobs(uint64_t max_output_bytes, const GroupScope& groups) {
  return home_->capture_jobs(max_output_bytes, groups);
}

uint64_t JobService::sum_output_bytes() const { return home_->sum_output_bytes(); }

uint64_t JobService::sum_record_bytes() const { return home_->sum_record_bytes(); }

void JobService::limit_finished_output(uint64_t max_bytes) { home_->limit_finished_output(max_bytes); }

void JobService::lock_jobs() { home_->set_locked(true); }

void JobService::unlock_jobs() {
  home_->set_locked(false);
  host_->allow_launches();
}

Future<> JobService::restore_jobs(Buffer snapshot, bool is_paused, std::optional<std::vector<std::string>> names) {
  return home_->restore_jobs(std::move(snapshot), is_paused, std::move(names));
}

std::optional<std::string> JobService::find_job_group(uint64_t job_id) const { return host_->find_job_group(job_id); }

bool JobService::end_group(const std::string& group) {
  const bool has_jobs = home_->end_group(group);
  return host_->end_group(group) || has_jobs;
}

void JobService::handle_cluster_change() {
  home_->discard_job_copies([this](uint64_t job_id) { return find_job_group(job_id).has_value(); });
  home_->handle_cluster_change();
}

Future<> JobService::wait_for_hand_overs() { return home_->wait_for_hand_overs(); }

void JobService::request_rebalance() { home_->request_rebalance(); }

void JobService::handle_client_closed(ClientId client) { forwarder_->handle_client_closed(client); }

std::vector<wire::JobSummaryT> JobService::list_jobs() const { return home_->list_jobs(); }

// A node whose tasks have exited reports one until their home has released it, so a node that reports none can be lost.
uint32_t JobService::get_task_count() const { return std::max<uint32_t>(host_->get_task_count(), host_->has_groups()); }

uint64_t JobService::sum_save_bytes(bool omits_requested) const { return host_->sum_save_bytes(omits_requested); }

Duration JobService::get_boundary_delay() const { return host_->get_boundary_delay(); }

Duration JobService::predict_boundary_wait(Duration lead_time) const { return host_->predict_boundary_wait(lead_time); }

}  // namespace floe
