#include "wire/router.h"

#include <spdlog/spdlog.h>

namespace floe::wire {

// Request ids start at random, so that a reply meant for an earlier process of this node matches no call.
Router::Router(NodeId self, Clock& clock, Network& network, Random& random)
    : self_(self), clock_(clock), network_(network), next_request_id_(random()) {
  network_.set_receiver(
      [this](NodeId sender, Lane lane, Packet packet) { receive_packet(sender, lane, std::move(packet)); });
}

Router::~Router() { network_.set_receiver(nullptr); }

void Router::send(NodeId peer, Lane lane, Packet packet, Generation generation) {
  set_envelope(packet, MessageKind::kOneWay, 0, generation, get_message_lineage_id(generation, lane));
  transmit(peer, lane, std::move(packet), kForever);
}

Future<Packet> Router::call(NodeId peer, Lane lane, Packet request, Generation generation, Duration timeout,
                            MessageKind kind) {
  const uint64_t request_id = next_request_id_++;
  PendingCall& call = pending_calls_[request_id];
  call.peer = peer;
  if (timeout < kForever) {
    call.timer = clock_.schedule(
        timeout, guard([this, request_id, peer, timeout] {
          complete_call(
              request_id, peer,
              make_error(ErrorCode::kTimeout, "node {} did not answer within {:.3g} s", peer, to_seconds(timeout)));
        }));
  }
  set_envelope(request, kind, request_id, generation, get_message_lineage_id(generation, lane));
  transmit(peer, lane, std::move(request), timeout);
  return call.reply.get_future();
}

void Router::transmit(NodeId peer, Lane lane, Packet packet, Duration time_to_live) {
  if (peer == self_) {
    post(guard([this, lane, packet = std::move(packet)]() mutable { receive_packet(self_, lane, std::move(packet)); }));
  } else {
    priority_byte_count_ += lane == Lane::kBulk ? 0 : packet.payload.size();
    network_.send(peer, lane, std::move(packet), time_to_live);
  }
}

void Router::receive_packet(NodeId sender, Lane lane, Packet packet) {
  priority_byte_count_ += lane == Lane::kBulk || sender == self_ ? 0 : packet.payload.size();
  const Result<Envelope> envelope = read_envelope(packet);
  if (!envelope) {
    spdlog::warn("dropped a message from node {}: {}", sender, envelope.error().message);
    return;
  }
  if (envelope->kind == MessageKind::kReply) {
    complete_call(envelope->request_id, sender, std::move(packet));
    return;
  }
  Dispatcher<NodeId>::ReplySink sink;
  if (envelope->kind != MessageKind::kOneWay) {
    sink = guard([this, sender, lane, request = *envelope](Packet reply) {
      set_envelope(reply, MessageKind::kReply, request.request_id, request.generation);
      transmit(sender, request.kind == MessageKind::kUpload ? Lane::kControl : lane, std::move(reply), kForever);
    });
  }
  if (const Result<> result = dispatch(sender, packet, std::move(sink)); !result) {
    // A message of another generation is expected after a restore.
    spdlog::log(result.has_error(ErrorCode::kInvalidArgument) ? spdlog::level::warn : spdlog::level::debug,
                "refused a message from node {}: {}", sender, result.error().message);
  }
}

Result<> Router::dispatch(NodeId sender, const Packet& packet, Dispatcher<NodeId>::ReplySink sink) {
  const Result<Envelope> envelope = read_envelope(packet);
  if (!envelope || envelope->lineage_id == lineage_id_ || envelope->lineage_id == kAnyLineage ||
      lineage_id_ == kAnyLineage) {
    return dispatcher_.dispatch(sender, packet, std::move(sink));
  }
  const Error error =
      make_error(ErrorCode::kUnavailable, "the request is for lineage {:x}, but node {} serves lineage {:x}",
                 envelope->lineage_id, self_, lineage_id_);
  if (sink) {
    sink(encode_error(error));
  }
  return error;
}

void Router::complete_call(uint64_t request_id, NodeId peer, Result<Packet> reply) {
  const auto found = pending_calls_.find(request_id);
  if (found == pending_calls_.end() || found->second.peer != peer) {
    return;
  }
  PendingCall call = std::move(found->second);
  pending_calls_.erase(found);
  if (call.timer) {
    clock_.cancel(*call.timer);
  }
  call.reply.set(std::move(reply));
}

}  // namespace floe::wire
