#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <vector>

#include "wire/fanout_relay.h"
#include "wire/router.h"

namespace floe::wire {

template <typename Reply>
struct NodeReply {
  NodeId node;
  Result<Reply> result;
};

/// When `gather_quorum` stops waiting for the nodes that have not answered.
struct Quorum {
  size_t min_success_count = 0;
  /// Every node gets this long. Above FanoutTree::kFanout nodes, allow for 300 ms to bypass a silent relay.
  Duration min_wait{};
};

/// Sends one request to many nodes through relays, so that no node needs a link to all of them.
///
/// Every node has one FanoutTree, which also relays for others. Each target dispatches the request at most once, to
/// its ordinary Messenger handler, with the originating node as the sender. The subtree of a relay that is or becomes
/// silent is reached another way. Two broadcasts may arrive in either order.
///
/// Up to kFanout targets are called directly. More are grouped by id, kFanout ids to a group, and one target of each
/// group relays for it. The origin long-polls each relay, which long-polls its targets, so a request may run for any
/// time and silence is still noticed within 300 ms, plus 8 ms for each kB of the request. The origin then calls the
/// affected targets directly. Every node must know the address of every other. "At most once" holds for each process of
/// a target.
class FanoutTree : public AsyncScope {
 public:
  static constexpr size_t kFanout = 32;

  FanoutTree(Router& router, Random& random);

  /// Returns one reply for each of `nodes`, in that order, once all have answered or after `timeout`. The future
  /// never fails; a node that did not answer has a kTimeout that names it. `nodes` may include this node, and has no
  /// duplicates. Every error names its node.
  template <typename Reply = Ok, typename Request>
  Future<std::vector<NodeReply<Reply>>> gather(std::vector<NodeId> nodes, const Request& request, Generation generation,
                                               Duration timeout) {
    return gather_quorum<Reply>(std::move(nodes), request, generation, timeout, {.min_wait = kForever});
  }

  /// Like `gather`, but also completes as soon as `quorum` is met. The nodes that have not answered by then have a
  /// kTimeout, and the request is still delivered to them until `timeout`.
  template <typename Reply = Ok, typename Request>
  Future<std::vector<NodeReply<Reply>>> gather_quorum(std::vector<NodeId> nodes, const Request& request,
                                                      Generation generation, Duration timeout, Quorum quorum) {
    return decode_replies<Reply>(gather_packets(std::move(nodes), encode(request), generation, timeout, quorum));
  }

  const FanoutRelay& get_relay() const { return relay_; }

 private:
  class Broadcast;

  Future<std::vector<NodeReply<Packet>>> gather_packets(std::vector<NodeId> nodes, Packet request,
                                                        Generation generation, Duration timeout, Quorum quorum);
  /// Each of these records a reply or an error for every target that it is given, by the broadcast's deadline.
  void call_target(const std::shared_ptr<Broadcast>& broadcast, NodeId target);
  Future<> poll_group(std::shared_ptr<Broadcast> broadcast, std::vector<NodeId> targets);
  Future<> poll_target(std::shared_ptr<Broadcast> broadcast, NodeId target, bool is_dispatched);

  NodeId choose_relay(const std::vector<NodeId>& group) const;
  WithPayload<FanoutDeliveryT> make_delivery(const Broadcast& broadcast, bool is_dispatched, Duration wait) const;
  void record_reply(Broadcast& broadcast, NodeId target, Result<Packet> reply);

  template <typename Reply>
  static Result<Reply> decode_reply(NodeId node, const Result<Packet>& packet) {
    FLOE_RETURN_IF_ERROR(packet);
    Result<Reply> reply = decode<Reply>(*packet);
    return reply ? std::move(reply) : make_error(reply.error().code, "node {}: {}", node, reply.error().message);
  }

  template <typename Reply>
  static Future<std::vector<NodeReply<Reply>>> decode_replies(Future<std::vector<NodeReply<Packet>>> pending) {
    const std::vector<NodeReply<Packet>> packets = co_await std::move(pending);
    std::vector<NodeReply<Reply>> replies;
    replies.reserve(packets.size());
    for (const auto& [node, packet] : packets) {
      replies.push_back({node, decode_reply<Reply>(node, packet)});
    }
    co_return std::move(replies);
  }

  Router& router_;
  Messenger messenger_;
  FanoutRelay relay_;
  uint64_t session_;
  uint64_t next_sequence_ = 0;
  absl::btree_set<uint64_t> active_sequences_;
  absl::btree_set<NodeId> silent_relays_;  ///< Avoided as relays until they answer again.
};

}  // namespace floe::wire
