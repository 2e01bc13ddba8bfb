#include "wire/fanout_tree.h"

#include <algorithm>

#include "base/probe.h"

namespace floe::wire {
namespace {

/// The longest that a target holds a relayed poll, and the time allowed for each of its two hops.
constexpr Duration kPollInterval = 100ms;

/// The rate of the slowest link that a cluster may have: 100 Mbit/s.
constexpr double kMinLinkBytesPerSecond = 12.5e6;

/// The time that `copy_count` copies of `packet` may occupy a link.
Duration get_transmission_time(const Packet& packet, size_t copy_count) {
  const size_t byte_count = copy_count * (packet.header.size() + packet.payload.size());
  return from_seconds(static_cast<double>(byte_count) / kMinLinkBytesPerSecond);
}

Error make_silence_error(NodeId node, Duration elapsed) {
  return make_error(ErrorCode::kTimeout, "node {} did not answer within {:.3g} s", node, to_seconds(elapsed));
}

bool is_success(const Result<Packet>& reply) {
  if (!reply) {
    return false;
  }
  const Result<Envelope> envelope = read_envelope(*reply);
  return envelope && envelope->type != get_type_id<FailureT>();
}

Packet extract_reply(const FanoutOutcomeT& outcome) {
  return {copy_to_buffer(outcome.reply_header), copy_to_buffer(outcome.reply_payload)};
}

}  // namespace

/// One request, and the replies so far.
class FanoutTree::Broadcast {
 public:
  Broadcast(Clock& clock, std::vector<NodeId> nodes, Quorum quorum)
      : clock_(clock), start_time_(clock.now()), nodes_(std::move(nodes)), quorum_(quorum), min_wait_timer_(clock) {
    if (quorum.min_wait < kForever) {
      min_wait_timer_.start(quorum.min_wait, [this] { complete_if_ready(); });
    }
    complete_if_ready();
  }

  Future<std::vector<NodeReply<Packet>>> get_future() { return promise_.get_future(); }
  Duration get_remaining_time() const { return timeout - (clock_.now() - start_time_); }
  bool has_all_replies() const { return replies_.size() == nodes_.size(); }

  void add_reply(NodeId node, Result<Packet> reply) {
    success_count_ += is_success(reply) ? 1 : 0;
    const bool is_new = replies_.emplace(node, std::move(reply)).second;
    FLOE_CHECK(is_new, "node {} is a target twice", node);
    complete_if_ready();
  }

  uint64_t sequence = 0;
  Packet request;
  Generation generation = kAnyGeneration;
  Duration timeout{};

 private:
  void complete_if_ready() {
    const Duration elapsed = clock_.now() - start_time_;
    const bool has_quorum = success_count_ >= quorum_.min_success_count && elapsed >= quorum_.min_wait;
    if (!promise_.is_pending() || !(has_all_replies() || has_quorum)) {
      return;
    }
    std::vector<NodeReply<Packet>> replies;
    replies.reserve(nodes_.size());
    for (const NodeId node : nodes_) {
      const auto found = replies_.find(node);
      replies.push_back({node, found == replies_.end() ? make_silence_error(node, elapsed) : found->second});
    }
    promise_.set(std::move(replies));
  }

  Clock& clock_;
  TimePoint start_time_;
  std::vector<NodeId> nodes_;
  Quorum quorum_;
  Timer min_wait_timer_;
  std::map<NodeId, Result<Packet>> replies_;
  size_t success_count_ = 0;
  Promise<std::vector<NodeReply<Packet>>> promise_;
};

FanoutTree::FanoutTree(Router& router, Random& random)
    : router_(router), messenger_(router, kAnyGeneration), relay_(router), session_(random()) {}

Future<std::vector<NodeReply<Packet>>> FanoutTree::gather_packets(std::vector<NodeId> nodes, Packet request,
                                                                  Generation generation, Duration timeout,
                                                                  Quorum quorum) {
  std::map<size_t, std::vector<NodeId>> groups;
  for (const NodeId node : nodes) {
    groups[to_index(node) / kFanout].push_back(node);
  }
  const bool is_flat = nodes.size() <= kFanout;
  const auto broadcast = std::make_shared<Broadcast>(router_.get_clock(), std::move(nodes), quorum);
  set_envelope(request, MessageKind::kRequest, 0, generation,
               router_.get_message_lineage_id(generation, Lane::kControl));
  broadcast->sequence = next_sequence_++;
  broadcast->request = std::move(request);
  broadcast->generation = generation;
  broadcast->timeout = timeout;
  if (!is_flat) {
    active_sequences_.insert(broadcast->sequence);
  }
  for (auto& [group_index, targets] : groups) {
    if (is_flat || targets.size() == 1 || group_index == to_index(router_.get_self()) / kFanout) {
      for (const NodeId target : targets) {
        call_target(broadcast, target);
      }
    } else {
      std::ranges::sort(targets);
      poll_group(broadcast, std::move(targets)).detach();
    }
  }
  return broadcast->get_future();
}

void FanoutTree::call_target(const std::shared_ptr<Broadcast>& broadcast, NodeId target) {
  Packet request{Buffer::copy_from(broadcast->request.header.span()), broadcast->request.payload};
  router_.call(target, Lane::kControl, std::move(request), broadcast->generation, broadcast->timeout)
      .then(guard(
          [this, broadcast, target](Result<Packet> reply) { record_reply(*broadcast, target, std::move(reply)); }));
}

Future<> FanoutTree::poll_group(std::shared_ptr<Broadcast> broadcast, std::vector<NodeId> targets) {
  const NodeId relay = choose_relay(targets);
  const Duration hop_timeout = std::min(kPollInterval, broadcast->timeout / 8);
  bool is_dispatched = false;
  while (!targets.empty() && broadcast->get_remaining_time() > 0s) {
    // Polls shorten towards the deadline, so that a relay does not hold back a reply until it is too late.
    const Duration wait = std::clamp<Duration>(broadcast->get_remaining_time() / 4, 1ms, kPollInterval);
    auto [delivery, payload, page_checksums] = make_delivery(*broadcast, is_dispatched, wait);
    WithPayload<FanoutRelayRequestT> request{.payload = std::move(payload)};
    request.message.delivery = std::make_unique<FanoutDeliveryT>(std::move(delivery));
    request.message.targets = targets;
    // A relay that is bypassed only because a large request is still queued would multiply the origin's queue.
    const Duration relay_time = is_dispatched ? 0s : get_transmission_time(broadcast->request, kFanout);
    request.message.timeout_seconds = to_seconds(wait + hop_timeout + relay_time);
    const Duration timeout = std::min(wait + 2 * hop_timeout + 3 * relay_time, broadcast->get_remaining_time());
    const Result<FanoutRelayReplyT> reply =
        co_await messenger_.call<FanoutRelayReplyT>(relay, request, timeout).as_result();
    if (!reply || reply->outcomes.size() != targets.size()) {
      if (broadcast->get_remaining_time() > 0s) {
        count_probe<"fanout.relay_bypassed">();
        silent_relays_.insert(relay);
      }
      break;
    }
    targets.clear();
    for (size_t index = 0; index < reply->outcomes.size(); ++index) {
      const NodeId target = request.message.targets[index];
      const FanoutOutcomeT& outcome = *reply->outcomes[index];
      if (outcome.state == FanoutState::kReplied) {
        record_reply(*broadcast, target, extract_reply(outcome));
      } else if (outcome.state == FanoutState::kRunning) {
        targets.push_back(target);
      } else {
        poll_target(broadcast, target, is_dispatched).detach();
      }
    }
    is_dispatched = true;
  }
  for (const NodeId target : targets) {
    poll_target(broadcast, target, is_dispatched).detach();
  }
  co_return Ok{};
}

Future<> FanoutTree::poll_target(std::shared_ptr<Broadcast> broadcast, NodeId target, bool is_dispatched) {
  Result<Packet> reply = make_silence_error(target, broadcast->timeout);
  for (Duration wait; (wait = broadcast->get_remaining_time()) > 0s; is_dispatched = true) {
    const WithPayload<FanoutDeliveryT> delivery = make_delivery(*broadcast, is_dispatched, wait);
    const Result<FanoutOutcomeT> outcome = co_await messenger_.call<FanoutOutcomeT>(target, delivery, wait).as_result();
    if (!outcome) {
      if (!outcome.has_error(ErrorCode::kTimeout)) {
        reply = encode_error(outcome.error());
      }
      break;
    }
    if (outcome->state == FanoutState::kReplied) {
      reply = extract_reply(*outcome);
      break;
    }
  }
  record_reply(*broadcast, target, std::move(reply));
  co_return Ok{};
}

NodeId FanoutTree::choose_relay(const std::vector<NodeId>& group) const {
  const auto found = std::ranges::find_if(group, [this](NodeId node) { return !silent_relays_.contains(node); });
  return found == group.end() ? group.front() : *found;
}

WithPayload<FanoutDeliveryT> FanoutTree::make_delivery(const Broadcast& broadcast, bool is_dispatched,
                                                       Duration wait) const {
  const Packet request = is_dispatched ? Packet{} : broadcast.request;
  return {{.origin = router_.get_self(),
           .session = session_,
           .sequence = broadcast.sequence,
           .oldest_active_sequence = *active_sequences_.begin(),
           .request_header = copy_to_vector(request.header),
           .wait_seconds = to_seconds(wait)},
          request.payload};
}

void FanoutTree::record_reply(Broadcast& broadcast, NodeId target, Result<Packet> reply) {
  if (reply) {
    silent_relays_.erase(target);
  }
  broadcast.add_reply(target, std::move(reply));
  if (broadcast.has_all_replies()) {
    active_sequences_.erase(broadcast.sequence);
  }
}

}  // namespace floe::wire
