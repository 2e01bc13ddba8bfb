#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <string>

#include "jobs/job_cluster.h"
#include "wire/router.h"

namespace floe {

/// Serves the job requests of this node's clients by calling the job's home.
///
/// A request is repeated, to the home of that moment, while the home is locked or changes, until the client disconnects
/// or the home has been silent for about half a minute. The job's record lets the home recognize a repetition. A
/// request that would change a job of a frozen cluster fails instead: with kConflict, or with kTimeout if it may have
/// begun.
class JobForwarder : public AsyncScope {
 public:
  JobForwarder(wire::Router& router, wire::ClientDispatcher& clients, Random& random, JobCluster& cluster,
               Generation generation);

  void handle_client_closed(ClientId client);

 private:
  /// `wait` is how long the home may hold the request.
  template <typename Reply, typename Request>
  Future<Reply> forward_request(ClientId client, std::string name, Request request, Duration wait);
  Future<> send_reader_heartbeats(ClientId client);
  void send_reader_heartbeat(const wire::WatchJobRequestT& request, bool is_connected);

  wire::Messenger messenger_;
  wire::ClientHandlers client_handlers_;
  Clock& clock_;
  JobCluster& cluster_;
  /// The connected clients that have made a job request.
  absl::btree_set<ClientId> clients_;
  /// The last request of each connected client that is a job's attached reader.
  absl::btree_map<ClientId, wire::WatchJobRequestT> readers_;
};

}  // namespace floe
