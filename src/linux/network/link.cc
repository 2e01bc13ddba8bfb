#include "linux/network/link.h"

#include <algorithm>
#include <asio/post.hpp>

#include "linux/network/bind_weak.h"

namespace floe {
namespace {

constexpr Duration kMinBackoff = 5ms;
constexpr Duration kMaxBackoff = 500ms;
/// A handshake that times out has loaded a congested path or an overloaded peer, unlike a failed TCP connection.
constexpr Duration kMinTimeoutBackoff = 2s;
constexpr Duration kMaxTimeoutBackoff = 8s;
/// A peer that cannot be reached is usually dead, and each attempt costs the relay a TLS handshake.
constexpr Duration kMinRelayBackoff = 2s;
constexpr Duration kMaxRelayBackoff = 16s;
/// A relay may lack the path too. The control lane tries this many, kDialWatchInterval apart, before it backs off, so
/// that one connects before the leader counts the peer as lost.
constexpr size_t kInitialRelayCount = 5;
/// How often a relayed link tries the direct path again.
constexpr Duration kDirectDialInterval = 10s;
constexpr Duration kDialWatchInterval = 500ms;

}  // namespace

std::vector<NodeId> RelayRoute::list_relays() const {
  std::vector<NodeId> relays = later_relays;
  relays.insert(relays.begin(), first_relay->id);
  return relays;
}

Link::Link(LinkContext& context, LinkPeer& peer, Lane lane, asio::io_context& thread, Function<void(Packet)> receiver,
           RelayChooser choose_relay)
    : context_(context),
      peer_(peer),
      lane_(lane),
      thread_(thread),
      receiver_(std::move(receiver)),
      choose_relay_(std::move(choose_relay)),
      channel_(std::make_shared<LinkChannel>(context, thread, lane, static_cast<LinkChannel::Observer&>(*this))),
      dial_timer_(context.loop),
      backoff_timer_(context.loop),
      jitter_(context.incarnation + to_index(peer.id)) {
  peer_.links.push_back(this);
}

Link::~Link() {
  std::erase(peer_.links, this);
  channel_->close();
}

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

void Link::cancel_dials() {
  dial_.reset();
  dial_by_route_.clear();
  relay_time_.reset();
  tried_relays_.clear();
  backoff_timer_.cancel();
  backoff_ = {};
}

void Link::disconnect() {
  is_kept_open_ = is_connected_ = is_stalled_ = false;
  cancel_dials();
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

void Link::detach_if_at_other_address() {
  if (latest_connection_.number == 0 || connected_address_ == peer_.address) {
    return;
  }
  if (peer_.incarnation == latest_connection_.peer_incarnation) {
    peer_.incarnation = 0;  // PeerAdmission would accept its next connection.
  }
  if (is_connected_ || is_stalled_) {
    is_connected_ = is_stalled_ = false;
    dial_.reset();
    dial_by_route_.clear();
    run_on_channel([this] { channel_->detach(); });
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
  if (candidate.is_dialed_by_lower_id || established.is_dialed) {
    dial_by_route_.clear();
  }
  relay_time_.reset();
  tried_relays_.clear();
  latest_connection_ = candidate;
  connected_address_ = established.peer_address;
  peer_.incarnation = candidate.peer_incarnation;
  is_connected_ = true;
  is_stalled_ = false;
  backoff_timer_.cancel();
  // An accepted connection may be relayed too, and only a direct dial of this node clears `peer_.relay`.
  if (!established.is_dialed && peer_.relay != NodeId::kNone) {
    latest_connection_.is_relayed = true;
    backoff_timer_.start(kDirectDialInterval, [this] { dial_if_needed(); });
  }
  peer_.last_error.clear();
  peer_.refusal_end_time = {};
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
  if (connection_number != latest_connection_.number) {
    return;
  }
  is_stalled_ = false;
  if (!std::exchange(is_connected_, false)) {
    return;
  }
  if (latest_connection_.is_relayed) {
    tried_relays_ = {peer_.relay};  // It may be the cause.
  }
  // A peer that violates the protocol would do so again at once.
  backoff_ = error.code == ErrorCode::kInvalidArgument ? kMaxBackoff : Duration{};
  record_failure(error);
  start_backoff();
}

void Link::handle_connection_stall(uint64_t connection_number, Error error) {
  if (is_connected_ && connection_number == latest_connection_.number) {
    handle_connection_loss(connection_number, std::move(error));
    is_stalled_ = true;
  }
}

void Link::handle_connection_recovery(uint64_t connection_number) {
  if (connection_number != latest_connection_.number || !std::exchange(is_stalled_, false)) {
    return;
  }
  is_connected_ = true;
  cancel_dials();
  peer_.last_error.clear();
  if (latest_connection_.is_relayed) {
    backoff_timer_.start(kDirectDialInterval, [this] { dial_if_needed(); });
  }
}

void Link::dial_if_needed() {
  const bool is_needed = is_connected_ ? latest_connection_.is_relayed : is_kept_open_ || has_demand_;
  if (!is_needed || dial_ || backoff_timer_.is_pending()) {
    return;
  }
  if (peer_.address.empty()) {
    peer_.last_error = fmt::format("the address of node {} is unknown", peer_.id);
    return;
  }
  dial_ = std::make_shared<LinkHandshake>(
      context_, [this](Result<EstablishedConnection> result) { handle_dial_result(std::move(result)); });
  dial_->dial(peer_.id, lane_, peer_.address);
  if (!is_connected_ && has_demand_) {
    dial_relay_if_due();
  }
  watch_dial();
}

void Link::watch_dial() {
  dial_timer_.start(kDialWatchInterval, [this] {
    if (!dial_) {
      return;
    }
    if (!is_connected_ && has_demand_ && !dial_->is_waiting_for_slot() &&
        (!dial_->has_started_tls() || dial_->has_completed_tls())) {
      dial_relay_if_due();
    }
    watch_dial();
  });
}

void Link::dial_relay_if_due() {
  const TimePoint now = context_.loop.now();
  if (!relay_time_) {
    relay_backoff_ = kMinRelayBackoff;
    relay_time_ = peer_.relay == NodeId::kNone ? now + relay_backoff_ : now;
  }
  const std::vector<RelayRoute> routes = now >= *relay_time_ ? choose_relay_(tried_relays_) : std::vector<RelayRoute>();
  if (routes.empty()) {
    return;
  }
  const bool is_new_relay = std::ranges::count(tried_relays_, routes.front().first_relay->id) == 0;
  for (const RelayRoute& route : routes) {
    dial_relay(route);
  }
  if (lane_ == Lane::kControl && is_new_relay && tried_relays_.size() < kInitialRelayCount &&
      now >= peer_.refusal_end_time) {
    relay_time_ = now + kDialWatchInterval;
  } else {
    relay_time_ = now + relay_backoff_;
    relay_backoff_ = std::min(2 * relay_backoff_, kMaxRelayBackoff);
  }
}

void Link::switch_to_relay() {
  if (is_connected_ ? !latest_connection_.is_relayed : has_demand_) {
    for (const RelayRoute& route : choose_relay_({})) {
      dial_relay(route);
    }
  }
}

void Link::dial_relay(const RelayRoute& route) {
  const LinkPeer& relay = *route.first_relay;
  if (std::ranges::count(tried_relays_, relay.id) == 0) {
    tried_relays_.push_back(relay.id);
  }
  std::vector<NodeId> nodes = route.list_relays();
  const auto& relay_dial = dial_by_route_[nodes] = std::make_shared<LinkHandshake>(
      context_, [this, route](Result<EstablishedConnection> result) { handle_relay_result(route, std::move(result)); });
  nodes.push_back(peer_.id);
  relay_dial->dial_route(nodes, lane_, relay.address);
}

void Link::handle_relay_result(RelayRoute route, Result<EstablishedConnection> result) {
  const NodeId relay = route.first_relay->id;
  dial_by_route_.erase(route.list_relays());
  if (!result || !adopt(std::move(*result))) {
    return;
  }
  latest_connection_.is_relayed = true;
  peer_.later_relays = std::move(route.later_relays);
  if (std::exchange(peer_.relay, relay) == NodeId::kNone) {
    spdlog::warn("node {} at {} is reachable only through node {}", peer_.id, peer_.address, relay);
    std::ranges::for_each(peer_.links, &Link::switch_to_relay);
  }
  backoff_timer_.start(kDirectDialInterval, [this] { dial_if_needed(); });
}

void Link::handle_dial_result(Result<EstablishedConnection> result) {
  const bool has_handshake_timed_out = result.has_error(ErrorCode::kTimeout) && dial_->has_started_tls();
  dial_.reset();
  if (result) {
    const bool was_relayed = std::exchange(peer_.relay, NodeId::kNone) != NodeId::kNone;
    adopt(std::move(*result));
    if (was_relayed) {
      std::ranges::for_each(peer_.links, &Link::retry_now);
    }
  } else if (!is_connected_) {
    record_failure(result.error());
  }
  if (!is_connected_) {
    start_backoff(has_handshake_timed_out);
  } else if (latest_connection_.is_relayed) {
    backoff_timer_.start(kDirectDialInterval, [this] { dial_if_needed(); });
  }
}

void Link::record_failure(const Error& error) {
  peer_.last_error = fmt::format("link to node {} at {}: {}", peer_.id, peer_.address, error.message);
  context_.log_failure({error.code, peer_.last_error});
  if (error.message.ends_with(std::generic_category().message(ECONNREFUSED))) {
    peer_.refusal_end_time = context_.loop.now() + 2 * kMaxBackoff;
  }
}

void Link::start_backoff(bool has_handshake_timed_out) {
  if (has_handshake_timed_out && peer_.id != context_.leader) {
    backoff_ =
        std::clamp(2 * backoff_, kMinTimeoutBackoff, lane_ == Lane::kControl ? kMinTimeoutBackoff : kMaxTimeoutBackoff);
  } else {
    backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
  }
  const Duration delay(std::uniform_int_distribution(backoff_.count() / 2, backoff_.count())(jitter_));
  backoff_timer_.start(delay, [this] { dial_if_needed(); });
}

}  // namespace floe
