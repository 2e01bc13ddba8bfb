#pragma once

#include <list>

#include "jobs/host/task_host.h"
#include "jobs/job_cluster.h"

namespace floe {

/// Serves the homes that place tasks: it describes this node, and holds the *placement lock* if they choose it for
/// that.
///
/// A home holds the lock from its survey to its assignment, so that jobs which start or move together see each other's
/// tasks. The lock serves only speed, so it expires, and a home that cannot get it goes on without it.
class PlacementAgent {
 public:
  static constexpr Duration kSurveyTimeout = 500ms;

  PlacementAgent(wire::Router& router, const TaskLauncher& launcher, const JobCluster& cluster, const TaskHost& host,
                 Generation generation);

 private:
  struct LockRequest {
    uint64_t job_id = 0;
    Promise<> grant;
  };

  Future<> acquire_lock(uint64_t job_id);
  void release_lock(uint64_t job_id);
  void grant_lock();

  /// The first one holds the lock.
  std::list<LockRequest> lock_requests_;
  Timer lock_expiry_timer_;
  wire::Messenger messenger_;
};

}  // namespace floe
