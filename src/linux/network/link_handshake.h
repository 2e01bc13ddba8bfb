#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "linux/network/link_context.h"
#include "linux/network/link_protocol.h"

namespace floe {

/// A connection whose peer is authenticated and whose hellos are exchanged.
struct EstablishedConnection {
  std::unique_ptr<TlsConnection> connection;
  NodeId peer;
  Lane lane;
  uint64_t peer_incarnation;
  std::string peer_address;
  bool is_dialed;
  TimePoint start_time;  ///< When this node began to dial or accepted the socket.
  /// For an accepted connection: the node to which the peer asks to be relayed, or kNone.
  NodeId relay_target;
  uint64_t task_socket_id = 0;  ///< As in Hello.
};

/// Establishes one connection, on the event loop: TCP, TLS and the hellos. It must be owned by a
/// shared_ptr, and is cancelled by its destruction.
class LinkHandshake : public std::enable_shared_from_this<LinkHandshake> {
 public:
  /// Runs once, never inside `dial` or `accept`, and may destroy the handshake.
  using Completion = Function<void(Result<EstablishedConnection>)>;

  LinkHandshake(LinkContext& context, Completion completion);

  /// With a `relay_target`, `peer` only relays, and the result is a connection to that node.
  void dial(NodeId peer, Lane lane, const std::string& address, NodeId relay_target = NodeId::kNone);
  /// The result is a connection to the last node of `route`. Each of the others relays to the next, and `address` is
  /// that of the first.
  void dial_route(const std::vector<NodeId>& route, Lane lane, const std::string& address);
  void dial_task_socket(NodeId peer, const std::string& address, uint64_t socket_id) {
    task_socket_id_ = socket_id;
    dial(peer, Lane::kControl, address);
  }
  /// Learns which process of `peer` listens at `address`. That process does not use the connection.
  void identify(NodeId peer, const std::string& address) { dial(peer, Lane::kControl, address, peer); }
  /// The same through `relay`, which connects to the address that it knows for `peer`.
  void identify_through_relay(NodeId peer, NodeId relay, const std::string& relay_address);
  /// If it `needs_slot`, the handshake is subject to `LinkContext::accept_limiter`.
  void accept(TcpSocket socket, bool needs_slot);
  bool is_waiting_for_slot() const { return slot_ && needs_slot_; }
  bool has_started_tls() const { return has_started_tls_; }
  bool has_completed_tls() const { return authenticated_peer_.has_value(); }
  TimePoint get_start_time() const { return start_time_; }

 private:
  void resolve(const std::string& address);
  void connect(const TcpEndpoint& endpoint);
  void start_timeout(Duration timeout, const char* stage);
  void wait_for(TcpSocket::wait_type event);
  void advance();
  void wait_for_slot();
  void start_relayed_handshake();
  Result<bool> exchange_hellos();
  Result<bool> read_hello();
  Result<bool> read_confirmation();
  void write_hello(NodeId destination);
  Result<EstablishedConnection> validate_hello();
  void finish(Result<EstablishedConnection> result);

  LinkContext& context_;
  Completion completion_;
  const TimePoint start_time_;
  Timer timeout_;
  std::unique_ptr<TlsConnection> connection_;
  /// Whether the first large message must wait for `slot_`: an acceptor's certificate, or a dialer's hello. The peer
  /// has spoken by then, so a dead or paused one takes no slot.
  bool needs_slot_ = false;
  std::shared_ptr<HandshakeLimiter::Slot> slot_;
  std::optional<NodeId> dialed_peer_;
  /// Empty unless a failure may be a fault of `dialed_address_`.
  std::string dialed_host_;
  asio::ip::address dialed_address_;
  NodeId relay_target_ = NodeId::kNone;
  /// The nodes of the route after `relay_target_`.
  std::deque<NodeId> later_targets_;
  uint64_t task_socket_id_ = 0;
  Lane lane_ = Lane::kControl;
  bool is_relayed_identification_ = false;
  bool has_started_tls_ = false;
  std::optional<NodeId> authenticated_peer_;
  Hello peer_hello_;
  size_t peer_hello_size_ = 0;
  bool has_peer_hello_ = false;
};

}  // namespace floe
