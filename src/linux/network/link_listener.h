#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <set>

#include "linux/network/link_handshake.h"

namespace floe {

/// Listens on the addresses of this node's host, accepts connections and runs their handshakes. It must be owned by a
/// shared_ptr.
///
/// The number of handshakes is limited. At the limit, a stranger's gives way to the next connection at once, so no
/// program that lacks a member's address can keep the members out.
class LinkListener : public std::enable_shared_from_this<LinkListener> {
 public:
  using Consumer = Function<void(EstablishedConnection, const asio::ip::address& source)>;
  /// Returns the IP addresses of the known peers.
  using AddressLister = Function<std::set<asio::ip::address>()>;

  /// Returns a listening socket, all with one port, for each address of HOST that this machine has. Blocks.
  static Result<std::vector<TcpSocket>> open_sockets(asio::io_context& context, const std::string& address);

  LinkListener(LinkContext& context, Consumer consumer, AddressLister list_peer_addresses);

  /// `sockets` are from `open_sockets`. From then on it also follows the host name to new addresses, as DHCP requires,
  /// and keeps `LinkContext::source_address` current.
  void start(std::vector<TcpSocket> sockets);
  /// Returns an address at which other nodes can reach this one. It is unspecified if none is known.
  asio::ip::address get_own_address() const;

 private:
  /// By the number of the connection, so the oldest is first.
  using Handshakes = absl::btree_map<uint64_t, std::shared_ptr<LinkHandshake>>;

  void add_socket(TcpSocket socket);
  void follow_own_addresses();
  void accept_next_connection(TcpSocket& socket);
  void start_handshake(AcceptedSocket accepted);
  void remove_handshake(asio::ip::address source, uint64_t number);
  /// Ends the handshake that is least likely to be a peer's. Returns false if each may be that of a slow peer.
  bool evict_handshake();
  bool is_peer_address(const asio::ip::address& address);
  bool needs_slot(const asio::ip::address& source);

  LinkContext& context_;
  Consumer consumer_;
  AddressLister list_peer_addresses_;
  std::map<asio::ip::address, TcpSocket> socket_by_address_;
  /// Each of these is accepted from again when `retry_timer_` expires.
  std::vector<TcpSocket*> deferred_sockets_;
  Timer retry_timer_;
  Timer address_timer_;
  /// No entry is empty.
  std::map<asio::ip::address, Handshakes> handshakes_by_source_;
  size_t handshake_count_ = 0;
  uint64_t last_connection_number_ = 0;
  /// Filled only at the limit of handshakes, and cleared by `address_timer_`.
  std::optional<std::set<asio::ip::address>> peer_addresses_;
};

}  // namespace floe
