#pragma once

#include "control/replica.h"

namespace floe {

/// Calls whichever node leads, following it through elections.
class LeaderClient : public AsyncScope {
 public:
  LeaderClient(wire::Router& router, Replica& replica) : router_(router), replica_(replica) {}

  /// Sends `make_request(remaining_time)`, and again whenever the leader changes or is not ready, so the request must
  /// be safe to repeat. Fails after `timeout`: with kUnavailable if no leader can have acted on it, else with kTimeout.
  template <typename Reply = Ok, typename MakeRequest>
  Future<Reply> call_with(MakeRequest make_request, Generation generation, Duration timeout) {
    auto encode_request = [make_request](Duration remaining_time) {
      return wire::encode(make_request(remaining_time));
    };
    return decode_reply<Reply>(call_packet(encode_request, generation, timeout));
  }

  template <typename Reply = Ok, typename Request>
  Future<Reply> call(const Request& request, Generation generation, Duration timeout) {
    return call_with<Reply>([request](Duration /*remaining_time*/) { return request; }, generation, timeout);
  }

  /// Fails the open calls that name a generation, since the leader discards its replies to a node that it drops.
  void handle_drop() { ++drop_count_; }

 private:
  template <typename Reply>
  static Future<Reply> decode_reply(Future<Packet> pending) {
    const Packet packet = co_await std::move(pending);
    co_return wire::decode<Reply>(packet);
  }

  Future<Packet> call_packet(Function<Packet(Duration)> encode_request, Generation generation, Duration timeout);
  /// Fails with kDisconnected if another node starts to lead first.
  Future<Packet> call_current_leader(Packet request, Generation generation, Duration timeout);
  Future<> watch_membership(std::shared_ptr<Promise<Packet>> reply);
  Future<> watch_term(std::shared_ptr<Promise<Packet>> reply, NodeId leader, uint64_t term, Generation generation);

  wire::Router& router_;
  Replica& replica_;
  uint64_t drop_count_ = 0;
};

}  // namespace floe
