#pragma once

#include <map>
#include <memory>

#include "env/network.h"
#include "env/random.h"
#include "sim/env/scheduler.h"
#include "sync/channel_socket.h"

namespace floe::sim {

/// The connections between the tasks of different machines. They carry whole records, use no relay, and share no
/// bandwidth with the nodes' links. Each draws its delay and its capacity. A record may also reset its connection,
/// be corrupt, or vanish together with all later ones.
class TaskSocketFabric : public AsyncScope {
 public:
  /// Returns whether packets pass directly from `sender` to `receiver`, which is running.
  using PathTest = Function<bool(NodeId sender, NodeId receiver)>;

  TaskSocketFabric(Scheduler& scheduler, uint64_t seed, PathTest has_path)
      : scheduler_(scheduler), random_(seed), has_path_(std::move(has_path)) {}

  /// Serves Network::open_task_socket for `self`, whose clock is `clock`. The node with the lower id dials.
  Future<std::shared_ptr<TaskSocket>> open_socket(NodeId self, Clock& clock, NodeId peer, uint64_t socket_id);
  /// Returns null if `self` no longer offers the socket. `on_event` is called when a poll of it may make progress.
  std::unique_ptr<ChannelSocket> take_socket(NodeId self, Clock& clock, uint64_t socket_id, Callback on_event);
  /// Closes the connections that `node` has accepted and not yet opened.
  void stop_node(NodeId node);

 private:
  struct Connection;
  class Endpoint;
  struct Offer;
  using Key = std::pair<NodeId, uint64_t>;

  Scheduler& scheduler_;
  Random random_;
  PathTest has_path_;
  std::map<Key, std::shared_ptr<Offer>> accepted_offers_;
  std::map<Key, std::weak_ptr<Offer>> opened_offers_;
};

}  // namespace floe::sim
