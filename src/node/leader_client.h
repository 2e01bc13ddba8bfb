#pragma once

#include <optional>

#include "control/replica.h"

namespace floe {

/// Calls whichever node leads, following it through elections.
class LeaderClient : public AsyncScope {
 public:
  LeaderClient(wire::Router& router, Replica& replica) : router_(router), replica_(replica) {}

  /// Sends `request`, and again whenever the leader changes or is not ready, so it must be safe to repeat. Fails after
  /// `timeout`: with kUnavailable if no leader can have acted on it, else with kTimeout.
  template <typename Reply = Ok, typename Request>
  Future<Reply> call(const Request& request, Generation generation, Duration timeout) {
    auto encode_request = [request](Duration /*remaining_time*/) { return wire::encode(request); };
    return decode_reply<Reply>(call_packet(std::make_shared<wire::OpenRequest>(), encode_request, generation, timeout));
  }

  /// The request is cancelled when `client` disconnects.
  std::shared_ptr<wire::OpenRequest> open_request(std::optional<ClientId> client);

  /// Like `call`, for a request that must take effect at most once. Each attempt carries the ticket of `open`, and the
  /// remaining time if the request has `deadline_seconds`. None follows the cancellation of `open`.
  template <typename Reply = Ok, typename Request>
  Future<Reply> call_once(const std::shared_ptr<wire::OpenRequest>& open, Request request, Generation generation,
                          Duration timeout) {
    auto encode_request = [open, request = std::move(request)]([[maybe_unused]] Duration remaining_time) mutable {
      request.ticket = open->make_ticket();
      if constexpr (requires { request.deadline_seconds; }) {
        request.deadline_seconds = get_leader_deadline_seconds(remaining_time);
      }
      return wire::encode(request);
    };
    return decode_reply<Reply>(call_packet(open, std::move(encode_request), generation, timeout));
  }

  /// Fails the open calls that name a generation, since the leader discards its replies to a node that it drops.
  void handle_drop() { ++drop_count_; }

 private:
  template <typename Reply>
  static Future<Reply> decode_reply(Future<Packet> pending) {
    const Packet packet = co_await std::move(pending);
    co_return wire::decode<Reply>(packet);
  }

  static double get_leader_deadline_seconds(Duration remaining_time);
  Future<Packet> call_packet(std::shared_ptr<wire::OpenRequest> open, Function<Packet(Duration)> encode_request,
                             Generation generation, Duration timeout);
  /// Fails with kDisconnected if another node starts to lead first.
  Future<Packet> call_current_leader(Packet request, Generation generation, Duration timeout);
  Future<> watch_membership(std::shared_ptr<Promise<Packet>> reply);
  Future<> watch_term(std::shared_ptr<Promise<Packet>> reply, NodeId leader, uint64_t term, Generation generation);

  wire::Router& router_;
  Replica& replica_;
  uint64_t drop_count_ = 0;
};

}  // namespace floe
