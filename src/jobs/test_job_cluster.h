// For tests: a JobCluster that keeps the locations of jobs in memory, and prefers one home for every job.
#pragma once

#include <map>

#include "jobs/job_cluster.h"

namespace floe {

class TestJobCluster : public JobCluster {
 public:
  NodeId get_job_home(const std::string& name) const override {
    return locations.contains(name) ? locations.at(name).home : home;
  }
  const wire::JobLocationT* find_job_location(const std::string& name) const override {
    return locations.contains(name) ? &locations.at(name) : nullptr;
  }
  Future<> record_job_location(wire::RecordJobLocationRequestT request) override {
    const wire::JobLocationT* location = find_job_location(request.name);
    if ((location != nullptr ? location->version : 0) != request.expected_version) {
      return Ok{};
    }
    if (request.home == NodeId::kNone) {
      locations.erase(request.name);
    } else {
      locations[request.name] = {.name = request.name,
                                 .version = request.expected_version + 1,
                                 .home = request.home,
                                 .hosts = request.hosts,
                                 .job_id = request.job_id,
                                 .idle_hosts = request.idle_hosts,
                                 .standby = request.standby};
    }
    return Ok{};
  }
  std::vector<NodeId> list_preferred_homes(const std::vector<NodeId>& /*hosts*/) const override { return {home}; }

  NodeId home = to_node_id(0);
  std::map<std::string, wire::JobLocationT> locations;
};

}  // namespace floe
