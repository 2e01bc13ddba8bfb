#include "linux/network/link_handshake.h"

#include <cstring>

#include "linux/network/bind_weak.h"
#include "linux/network/host_cache.h"

namespace floe {
namespace {

/// Short, because the kernel's own retries back off: a new attempt finds a healed path sooner.
constexpr Duration kConnectTimeout = 2s;
/// Long, because an overloaded peer that is abandoned has to repeat its work.
constexpr Duration kHandshakeTimeout = 10s;

}  // namespace

LinkHandshake::LinkHandshake(LinkContext& context, Completion completion)
    : context_(context), completion_(std::move(completion)), start_time_(context.loop.now()), timeout_(context.loop) {}

void LinkHandshake::dial(NodeId peer, Lane lane, const std::string& address, NodeId relay_target) {
  dialed_peer_ = peer;
  relay_target_ = relay_target;
  lane_ = lane;
  needs_slot_ = lane != Lane::kControl || (relay_target == NodeId::kNone ? peer : relay_target) != context_.leader;
  context_.loop.post(bind_weak(this, [this, address] { resolve(address); }));
}

void LinkHandshake::dial_route(const std::vector<NodeId>& route, Lane lane, const std::string& address) {
  later_targets_.assign(route.begin() + 2, route.end());
  dial(route[0], lane, address, route[1]);
}

void LinkHandshake::identify_through_relay(NodeId peer, NodeId relay, const std::string& relay_address) {
  is_relayed_identification_ = true;
  dial(relay, Lane::kControl, relay_address, peer);
}

void LinkHandshake::accept(TcpSocket socket, bool needs_slot) {
  needs_slot_ = needs_slot;
  connection_ = std::make_unique<TlsConnection>(*context_.tls, std::move(socket), TlsConnection::Role::kAcceptor);
  context_.loop.post(bind_weak(this, [this] { advance(); }));
}

void LinkHandshake::resolve(const std::string& address) {
  const auto parsed = parse_host_and_port(address);
  if (!parsed) {
    return finish(parsed.error());
  }
  const Result<TcpEndpoint> endpoint = find_endpoint(*parsed);
  if (!endpoint) {
    return finish(endpoint.error());
  }
  dialed_host_ = parsed->host;
  dialed_address_ = endpoint->address();
  connect(*endpoint);
}

void LinkHandshake::connect(const TcpEndpoint& endpoint) {
  auto socket = start_connecting(context_.loop.get_context(), context_.source_address, endpoint);
  if (!socket) {
    return finish(socket.error());
  }
  connection_ = std::make_unique<TlsConnection>(*context_.tls, std::move(*socket), TlsConnection::Role::kDialer);
  start_timeout(kConnectTimeout, "TCP connection");
  wait_for(TcpSocket::wait_write);
}

void LinkHandshake::start_timeout(Duration timeout, const char* stage) {
  timeout_.start(
      timeout, bind_weak(this, [this, timeout, stage] {
        finish(make_error(ErrorCode::kTimeout, "no {} within {:.0f} s{}", stage, to_seconds(timeout),
                          is_waiting_for_slot() ? ", since other handshakes are slow"
                          : has_completed_tls()
                              ? ", although TLS has started: check that the path carries packets of the interfaces' MTU"
                              : ""));
      }));
}

void LinkHandshake::wait_for(TcpSocket::wait_type event) {
  connection_->get_socket().async_wait(event, bind_weak(this, [this](std::error_code) {
                                         if (connection_) {
                                           advance();
                                         }
                                       }));
}

void LinkHandshake::advance() {
  if (!std::exchange(has_started_tls_, true)) {
    // A refused attempt is detected here, before TLS spends time on a key share.
    if (const auto connected = check_connected(connection_->get_socket()); !connected) {
      return finish(connected.error());
    }
    start_timeout(kHandshakeTimeout, "handshake");
  }
  const Result<bool> is_exchanged = exchange_hellos();
  if (is_exchanged && needs_slot_ && (dialed_peer_ ? has_completed_tls() : connection_->get_sent_size() > 0)) {
    return wait_for_slot();
  }
  const Result<bool> is_flushed = connection_->flush();  // After an error, this sends the alert that explains it.
  if (!is_exchanged) {
    finish(is_exchanged.error());
  } else if (!is_flushed) {
    finish(is_flushed.error());
  } else if (!*is_flushed) {
    wait_for(TcpSocket::wait_write);
  } else if (!*is_exchanged) {
    wait_for(TcpSocket::wait_read);
  } else if (relay_target_ != NodeId::kNone && relay_target_ != dialed_peer_ && validate_hello()) {
    start_relayed_handshake();
  } else {
    finish(validate_hello());
  }
}

void LinkHandshake::wait_for_slot() {
  auto resume = bind_weak(this, [this] {
    needs_slot_ = false;
    if (connection_) {
      advance();
    }
  });
  HandshakeLimiter& limiter = dialed_peer_ ? context_.dial_limiter : context_.accept_limiter;
  slot_ = limiter.request_slot(lane_ == Lane::kControl, [&loop = context_.loop, resume] { loop.post(resume); });
}

// The next node of the route may be dead, so it takes a slot only once it has spoken too.
void LinkHandshake::start_relayed_handshake() {
  needs_slot_ = std::exchange(slot_, nullptr) != nullptr;
  dialed_host_.clear();
  dialed_peer_ = std::exchange(relay_target_, is_relayed_identification_ ? relay_target_ : NodeId::kNone);
  if (!later_targets_.empty()) {
    relay_target_ = later_targets_.front();
    later_targets_.pop_front();
  }
  connection_ = std::make_unique<TlsConnection>(*context_.tls, std::move(connection_->get_socket()),
                                                TlsConnection::Role::kDialer);
  authenticated_peer_.reset();
  peer_hello_size_ = 0;
  has_peer_hello_ = false;
  advance();
}

Result<bool> LinkHandshake::exchange_hellos() {
  if (!authenticated_peer_) {
    if (auto is_secure = connection_->continue_handshake(); !is_secure || !*is_secure) {
      return is_secure;
    }
    const auto peer = connection_->get_peer();
    FLOE_RETURN_IF_ERROR(peer);
    authenticated_peer_ = *peer;
    if (dialed_peer_) {
      write_hello(*dialed_peer_);
      return false;
    }
  }
  if (!has_peer_hello_) {
    if (auto is_read = read_hello(); !is_read || !*is_read) {
      return is_read;
    }
    has_peer_hello_ = true;
    if (!dialed_peer_) {
      lane_ = peer_hello_.lane;
      task_socket_id_ = peer_hello_.task_socket_id;
      write_hello(*authenticated_peer_);
    } else if (validate_hello()) {
      connection_->write(kHelloConfirmation);
    }
  }
  return dialed_peer_ || !validate_hello() ? true : read_confirmation();
}

Result<bool> LinkHandshake::read_confirmation() {
  auto confirmation = kHelloConfirmation;
  const auto size = connection_->read(confirmation);
  FLOE_RETURN_IF_ERROR(size);
  return *size > 0;
}

Result<bool> LinkHandshake::read_hello() {
  // The size of the hello of another version is unknown, so it ends at the first field that differs.
  while (peer_hello_size_ < sizeof(Hello) && peer_hello_.magic == kLinkMagic &&
         peer_hello_.version == kLinkProtocolVersion) {
    const auto size = connection_->read(view_bytes(peer_hello_).subspan(peer_hello_size_));
    FLOE_RETURN_IF_ERROR(size);
    if (*size == 0) {
      return false;
    }
    peer_hello_size_ += *size;
  }
  return true;
}

void LinkHandshake::write_hello(NodeId destination) {
  Hello hello{.incarnation = context_.incarnation,
              .task_socket_id = task_socket_id_,
              .destination = destination,
              .relay_target = relay_target_,
              .lane = lane_};
  context_.listening_address.copy(hello.address.data(), hello.address.size());
  connection_->write(view_bytes(hello));
}

Result<EstablishedConnection> LinkHandshake::validate_hello() {
  constexpr ErrorCode kRefused = ErrorCode::kInvalidArgument;
  const NodeId peer = *authenticated_peer_;
  const Hello& hello = peer_hello_;
  if (hello.magic == kLinkMagic && hello.version != kLinkProtocolVersion) {
    return make_error(kRefused, "node {} uses protocol version {}, and this node uses version {}", peer, hello.version,
                      kLinkProtocolVersion);
  }
  std::string address(hello.address.data(), ::strnlen(hello.address.data(), hello.address.size()));
  if (hello.magic != kLinkMagic || hello.lane > kLanes.back() || hello.lane != lane_ || !parse_host_and_port(address)) {
    return make_error(kRefused, "node {} sent a malformed hello", peer);
  }
  if (dialed_peer_ && peer != *dialed_peer_) {
    return make_error(kRefused, "the address belongs to node {}", peer);
  }
  if (hello.destination != context_.self) {
    return make_error(kRefused, "node {} expects node {} at the address of node {}", peer, hello.destination,
                      context_.self);
  }
  if (peer == context_.self) {
    return make_error(kRefused, "the peer has this node's own id, {}", peer);
  }
  return EstablishedConnection{nullptr,
                               peer,
                               lane_,
                               hello.incarnation,
                               std::move(address),
                               dialed_peer_.has_value(),
                               start_time_,
                               hello.relay_target,
                               task_socket_id_};
}

void LinkHandshake::finish(Result<EstablishedConnection> result) {
  timeout_.cancel();
  slot_.reset();
  if (connection_) {
    // At a low rate limit, the padding of many new connections would delay the control lane for seconds.
    const auto omit_padding = [](uint64_t size) { return size < sizeof(Hello) ? size : size - sizeof(Hello::padding); };
    context_.send_throttle.charge(context_.loop.now(), omit_padding(connection_->get_sent_size()));
    context_.receive_throttle.charge(context_.loop.now(), omit_padding(connection_->get_received_size()));
  }
  if (result) {
    context_.connected_address = get_local_endpoint(connection_->get_socket()).address();
    result->connection = std::move(connection_);
  }
  if (!result && !dialed_host_.empty()) {
    skip_host_address(dialed_host_, dialed_address_);
  }
  connection_.reset();
  completion_(std::move(result));
}

}  // namespace floe
