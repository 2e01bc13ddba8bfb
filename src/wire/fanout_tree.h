#pragma once

#include <vector>

#include "wire/router.h"

namespace floe::wire {

template <typename Reply>
struct NodeReply {
  NodeId node;
  Result<Reply> result;
};

/// Sends one request to many nodes through relays, so that no node needs a link to all of them.
///
/// Every node has one FanoutTree, which also relays for others. Each target dispatches the request at most once, to
/// its ordinary Messenger handler, with the originating node as the sender. The subtree of a relay that is or becomes
/// silent is reached another way. Two broadcasts may arrive in either order.
class FanoutTree : public AsyncScope {
 public:
  FanoutTree(Router& router, Random& random);

  /// Returns one reply for each of `nodes`, in that order, once all have answered or after `timeout`. The future
  /// never fails; a node that did not answer has a kTimeout that names it. `nodes` may include this node.
  template <typename Reply = Ok, typename Request>
  Future<std::vector<NodeReply<Reply>>> gather(std::vector<NodeId> nodes, const Request& request, Generation generation,
                                               Duration timeout) {
    return decode_replies<Reply>(gather_packets(std::move(nodes), encode(request), generation, timeout));
  }

 private:
  Future<std::vector<NodeReply<Packet>>> gather_packets(std::vector<NodeId> nodes, Packet request,
                                                        Generation generation, Duration timeout);

  template <typename Reply>
  static Future<std::vector<NodeReply<Reply>>> decode_replies(Future<std::vector<NodeReply<Packet>>> pending) {
    const std::vector<NodeReply<Packet>> packets = co_await std::move(pending);
    std::vector<NodeReply<Reply>> replies;
    replies.reserve(packets.size());
    for (const auto& [node, packet] : packets) {
      replies.push_back({node, packet ? decode<Reply>(*packet) : Result<Reply>(packet.error())});
    }
    co_return std::move(replies);
  }
};

}  // namespace floe::wire
