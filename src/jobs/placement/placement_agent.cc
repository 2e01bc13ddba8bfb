#include "jobs/placement/placement_agent.h"

namespace floe {

PlacementAgent::PlacementAgent(wire::Router& router, const TaskLauncher& launcher, const JobCluster& cluster,
                               const TaskHost& host, Generation generation)
    : lock_expiry_timer_(router.get_clock()), messenger_(router, generation) {
  messenger_.serve<wire::SurveyHostRequestT>(
      [&launcher, &cluster, &host](NodeId /*home*/, const auto& request) -> Future<wire::HostSurveyT> {
        wire::HostSurveyT survey = cluster.survey_node(request.job_id);
        survey.cores = launcher.list_cores();
        survey.free_memory_bytes = launcher.measure_free_memory();
        survey.other_task_count = host.get_task_count() - host.get_job_task_count(request.job_id);
        for (const TaskProcessStatus& process : launcher.list_processes(request.job_id)) {
          survey.processes.emplace_back(process.used_core_count, process.task_index, process.process_id);
        }
        return survey;
      });
  messenger_.serve<wire::LockPlacementRequestT>(
      [this](NodeId /*home*/, const auto& request) { return acquire_lock(request.job_id); });
  messenger_.receive<wire::UnlockPlacementT>(
      [this](NodeId /*home*/, const auto& message) { release_lock(message.job_id); });
}

Future<> PlacementAgent::acquire_lock(uint64_t job_id) {
  Future<> grant = lock_requests_.emplace_back(LockRequest{job_id}).grant.get_future();
  if (lock_requests_.size() == 1) {
    grant_lock();
  }
  return grant;
}

void PlacementAgent::release_lock(uint64_t job_id) {
  const bool is_holder = !lock_requests_.empty() && lock_requests_.front().job_id == job_id;
  std::erase_if(lock_requests_, [job_id](const LockRequest& request) { return request.job_id == job_id; });
  if (is_holder) {
    grant_lock();
  }
}

void PlacementAgent::grant_lock() {
  lock_expiry_timer_.cancel();
  if (!lock_requests_.empty()) {
    lock_requests_.front().grant.set(Ok{});
    lock_expiry_timer_.start(2 * kSurveyTimeout, [this] { release_lock(lock_requests_.front().job_id); });
  }
}

}  // namespace floe
