#include "linux/link.h"

#include <asio/post.hpp>

#include "linux/bind_weak.h"

namespace floe {
namespace {

constexpr Duration kMinBackoff = 5ms;
constexpr Duration kMaxBackoff = 500ms;

}  // namespace

Link::Link(LinkContext& context, LinkPeer& peer, Lane lane, asio::io_context& thread, Function<void(Packet)> receiver)
    : context_(context),
      peer_(peer),
      lane_(lane),
      thread_(thread),
      receiver_(std::move(receiver)),
      channel_(std::make_shared<LinkChannel>(context, thread, lane, static_cast<LinkChannel::Observer&>(*this))),
      backoff_timer_(context.loop),
      jitter_(context.incarnation + to_index(peer.id)) {}

Link::~Link() { channel_->close(); }

void Link::run_on_channel(auto action) {
  if (lane_ == Lane::kControl) {
    action();
  } else {
    asio::post(thread_, bind_weak(channel_.get(), std::move(action)));
  }
}

void Link::send(Packet packet, Duration time_to_live) {
  const TimePoint expiry = context_.loop.now() + std::min(time_to_live, kForever);
  run_on_channel([this, packet = std::move(packet), expiry]() mutable { channel_->send(std::move(packet), expiry); });
}

void Link::keep_open() {
  is_kept_open_ = true;
  dial_if_needed();
}

void Link::disconnect() {
  is_kept_open_ = false;
  is_connected_ = false;
  dial_.reset();
  backoff_timer_.cancel();
  backoff_ = {};
  run_on_channel([this] { channel_->discard_packets(); });
}

void Link::retry_now() {
  backoff_timer_.cancel();
  backoff_ = {};
  dial_if_needed();
}

void Link::handle_address_change() {
  // While connected, a dial is the winner of a tie, for which the peer may have closed the current connection.
  if (!is_connected_) {
    dial_.reset();
    retry_now();
  }
}

bool Link::adopt(EstablishedConnection established) {
  const ConnectionInfo candidate{latest_connection_.number + 1, established.peer_incarnation,
                                 established.is_dialed == (context_.self < peer_.id), context_.loop.now()};
  // A handshake that began after the latest adoption proves that its process is the current one, and that the peer has
  // no working connection. Any other may be left over from a dead process, or both nodes dialed at once: then both
  // keep the connection that the lower id dialed.
  if (established.start_time < latest_connection_.adoption_time) {
    const bool wins_tie = candidate.is_dialed_by_lower_id && !latest_connection_.is_dialed_by_lower_id;
    if (candidate.peer_incarnation != latest_connection_.peer_incarnation || (is_connected_ && !wins_tie)) {
      return false;
    }
  }
  if (candidate.is_dialed_by_lower_id) {
    dial_.reset();
  }
  latest_connection_ = candidate;
  is_connected_ = true;
  backoff_timer_.cancel();
  peer_.last_error.clear();
  established.connection->start_batching(thread_);
  run_on_channel([this, connection = std::move(established.connection), candidate]() mutable {
    channel_->attach(std::move(connection), candidate.number, candidate.peer_incarnation);
  });
  return true;
}

void Link::handle_demand(bool needs_connection) {
  has_demand_ = needs_connection;
  dial_if_needed();
}

void Link::handle_connection_loss(uint64_t connection_number, Error error) {
  if (!is_connected_ || connection_number != latest_connection_.number) {
    return;
  }
  is_connected_ = false;
  // A peer that violates the protocol would do so again at once.
  backoff_ = error.code == ErrorCode::kInvalidArgument ? kMaxBackoff : Duration{};
  record_failure(error);
  start_backoff();
}

void Link::dial_if_needed() {
  if (is_connected_ || dial_ || backoff_timer_.is_pending() || !(is_kept_open_ || has_demand_)) {
    return;
  }
  if (peer_.address.empty()) {
    peer_.last_error = fmt::format("the address of node {} is unknown", peer_.id);
    return;
  }
  dial_ = std::make_shared<LinkHandshake>(
      context_, [this](Result<EstablishedConnection> result) { handle_dial_result(std::move(result)); });
  dial_->dial(peer_.id, lane_, peer_.address);
}

void Link::handle_dial_result(Result<EstablishedConnection> result) {
  dial_.reset();
  if (result) {
    adopt(std::move(*result));
  } else if (!is_connected_) {
    record_failure(result.error());
  }
  if (!is_connected_) {
    start_backoff();
  }
}

void Link::record_failure(const Error& error) {
  peer_.last_error = fmt::format("link to node {} at {}: {}", peer_.id, peer_.address, error.message);
  context_.log_failure({error.code, peer_.last_error});
}

void Link::start_backoff() {
  backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
  const Duration delay(std::uniform_int_distribution(backoff_.count() / 2, backoff_.count())(jitter_));
  backoff_timer_.start(delay, [this] { dial_if_needed(); });
}

}  // namespace floe
