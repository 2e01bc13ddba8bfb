#pragma once

#include <absl/container/btree_map.h>

#include "env/clock.h"
#include "env/network.h"
#include "env/random.h"
#include "wire/dispatcher.h"
#include "wire/request_tracker.h"

namespace floe::wire {

/// Messages and remote calls between nodes, over a Network. One per node process; components use a Messenger.
/// A node may address itself, with the same ordering as on a link.
class Router : public AsyncScope {
 public:
  Router(NodeId self, Clock& clock, Network& network, Random& random);
  ~Router();

  NodeId get_self() const { return self_; }
  Clock& get_clock() const { return clock_; }
  Network& get_network() const { return network_; }
  Dispatcher<NodeId>& get_dispatcher() { return dispatcher_; }
  RequestTracker& get_requests() { return requests_; }
  /// The payload bytes that this node has sent and received on the lanes that precede the bulk lane.
  uint64_t get_priority_byte_count() const { return priority_byte_count_; }

  /// Sets the lineage that the node serves, or kAnyLineage while it serves none. Two lineages reuse generations and
  /// stripe ids, so they refuse each other's messages, except those of kAnyGeneration on the control lane.
  void set_lineage_id(uint64_t lineage_id) { lineage_id_ = lineage_id; }
  /// Returns the `lineage_id` for the envelope of an outgoing message.
  uint64_t get_message_lineage_id(Generation generation, Lane lane) const {
    return generation == kAnyGeneration && lane == Lane::kControl ? kAnyLineage : lineage_id_;
  }
  /// Like `Dispatcher::dispatch`, but fails with kUnavailable for a message of another lineage.
  Result<> dispatch(NodeId sender, const Packet& packet, Dispatcher<NodeId>::ReplySink sink);

  /// `packet` comes from `encode` and is not shared.
  void send(NodeId peer, Lane lane, Packet packet, Generation generation);
  /// Fails with kTimeout after `timeout`, and the request may still run. The reply returns on the same lane or,
  /// if `kind` is kUpload, on the control lane, where it does not wait behind the peer's own bulk transfers.
  Future<Packet> call(NodeId peer, Lane lane, Packet request, Generation generation, Duration timeout,
                      MessageKind kind = MessageKind::kRequest);

 private:
  struct PendingCall {
    NodeId peer;
    Promise<Packet> reply;
    std::optional<Clock::TimerId> timer;
  };

  void transmit(NodeId peer, Lane lane, Packet packet, Duration time_to_live);
  void receive_packet(NodeId sender, Lane lane, Packet packet);
  void complete_call(uint64_t request_id, NodeId peer, Result<Packet> reply);

  NodeId self_;
  Clock& clock_;
  Network& network_;
  Dispatcher<NodeId> dispatcher_;
  absl::btree_map<uint64_t, PendingCall> pending_calls_;
  uint64_t next_request_id_;
  uint64_t lineage_id_ = kAnyLineage;
  uint64_t priority_byte_count_ = 0;
  RequestTracker requests_{*this, next_request_id_};
};

/// A component's typed endpoint in one generation, or in kAnyGeneration.
class Messenger : public HandlerSet<NodeId> {
 public:
  Messenger(Router& router, Generation generation) : HandlerSet(router.get_dispatcher(), generation), router_(router) {}

  NodeId get_self() const { return router_.get_self(); }
  RequestTracker& get_requests() const { return router_.get_requests(); }

  template <typename Message>
  void send(NodeId peer, const Message& message, Lane lane = Lane::kControl) {
    router_.send(peer, lane, encode(message), get_generation());
  }

  template <typename Reply = Ok, typename Request>
  Future<Reply> call(NodeId peer, const Request& request, Duration timeout, Lane lane = Lane::kControl) {
    return decode_reply<Reply>(router_.call(peer, lane, encode(request), get_generation(), timeout));
  }

 private:
  template <typename Reply>
  static Future<Reply> decode_reply(Future<Packet> reply) {
    const Packet packet = co_await std::move(reply);
    co_return decode<Reply>(packet);
  }

  Router& router_;
};

}  // namespace floe::wire
