#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <memory>

#include "wire/fanout.fbs.h"
#include "wire/router.h"

namespace floe::wire {

std::vector<uint8_t> copy_to_vector(const Buffer& bytes);
Buffer copy_to_buffer(const std::vector<uint8_t>& bytes);

/// The receiving half of a FanoutTree: forwards deliveries, keeping no state, and dispatches those for this node.
///
/// A delivery may arrive by two routes, arbitrarily far apart. Its reply is therefore kept until the origin reports
/// that the broadcast has ended, and from then on its sequence number is refused.
class FanoutRelay : public AsyncScope {
 public:
  explicit FanoutRelay(Router& router);

  size_t get_retained_dispatch_count() const;

 private:
  struct Dispatch {
    std::optional<Packet> reply;
    Promise<> waiter;
  };
  /// The broadcasts of one process of one origin.
  struct Session {
    uint64_t id = 0;
    uint64_t lowest_accepted_sequence = 0;
    absl::btree_map<uint64_t, std::shared_ptr<Dispatch>> dispatches;
  };

  Future<FanoutRelayReplyT> forward_delivery(WithPayload<FanoutRelayRequestT> request);
  Future<FanoutOutcomeT> handle_delivery(WithPayload<FanoutDeliveryT> delivery);
  Result<std::shared_ptr<Dispatch>> dispatch_once(const FanoutDeliveryT& delivery, const Buffer& payload);
  Session& get_session(NodeId origin, uint64_t id);
  static void discard_old_dispatches(Session& session, uint64_t oldest_active_sequence);

  Router& router_;
  Messenger messenger_;
  std::map<NodeId, std::deque<Session>> sessions_by_origin_;
};

}  // namespace floe::wire
