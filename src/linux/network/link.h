#pragma once

#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "linux/network/link_channel.h"
#include "linux/network/link_handshake.h"

namespace floe {

class Link;

/// What the links to one node share.
struct LinkPeer {
  NodeId id;
  std::string address;     ///< Empty until it is set or learned.
  std::string last_error;  ///< Cleared when a connection is established.
  /// The node through which the last connection that this node dialed passes, or kNone.
  NodeId relay = NodeId::kNone;
  /// The nodes through which it passes after that one.
  std::vector<NodeId> later_relays;
  /// Until then, the last refusal of a connection suggests that nothing listens at `address`, so fewer relays are
  /// tried.
  TimePoint refusal_end_time;
  /// Of the connection that was last adopted on any lane, or 0.
  uint64_t incarnation = 0;
  /// They share a path, so they change to a relay and back together.
  std::vector<Link*> links;
};

struct RelayRoute {
  std::vector<NodeId> list_relays() const;

  const LinkPeer* first_relay;
  std::vector<NodeId> later_relays;
};

/// One lane to one peer: decides when to dial and which connection its LinkChannel uses. Lives on the event loop.
///
/// While packets wait and direct dials fail, it also dials through a third node, so that one broken path stalls
/// nothing. TLS and the stream are end to end, so the relay is no more than a path.
class Link final : private LinkChannel::Observer {
 public:
  /// Returns the routes to try now, which may be none. One begins with one of `tried_relays` only if there is no other.
  using RelayChooser = Function<std::vector<RelayRoute>(const std::vector<NodeId>& tried_relays)>;

  /// `thread` runs the channel. If it is not the event loop, it must have ended before the link is destroyed.
  Link(LinkContext& context, LinkPeer& peer, Lane lane, asio::io_context& thread, Function<void(Packet)> receiver,
       RelayChooser choose_relay);
  ~Link();

  void send(Packet packet, Duration time_to_live);
  void keep_open();
  void disconnect();
  /// Skips the remaining backoff.
  void retry_now();
  /// Abandons an attempt to reach the peer's previous address.
  void handle_address_change();
  /// Closes the connection if its process listens at another address than the peer's, as a second node with its id
  /// does.
  void detach_if_at_other_address();
  /// Uses `established`, unless the current connection takes precedence. Returns whether it is used.
  bool adopt(EstablishedConnection established);
  bool is_connected() const { return is_connected_; }

 private:
  struct ConnectionInfo {
    uint64_t number = 0;
    uint64_t peer_incarnation = 0;
    bool is_dialed_by_lower_id = false;
    TimePoint adoption_time;
    bool is_relayed = false;  ///< The acceptor assumes it while `LinkPeer::relay` is set.
  };

  void handle_packet(Packet packet) override { receiver_(std::move(packet)); }
  void handle_demand(bool needs_connection) override;
  void handle_connection_loss(uint64_t connection_number, Error error) override;
  void handle_connection_stall(uint64_t connection_number, Error error) override;
  void handle_connection_recovery(uint64_t connection_number) override;

  void run_on_channel(auto action);
  void dial_if_needed();
  void handle_dial_result(Result<EstablishedConnection> result);
  /// Tries relays while a dial waits for its TCP connection, or for the hellos, whose packets are larger than TLS's.
  void watch_dial();
  void dial_relay_if_due();
  void dial_relay(const RelayRoute& route);
  /// Another lane has found the direct path broken, which this one would detect only by its own timeouts.
  void switch_to_relay();
  void handle_relay_result(RelayRoute route, Result<EstablishedConnection> result);
  void record_failure(const Error& error);
  void start_backoff(bool has_handshake_timed_out = false);
  void cancel_dials();

  LinkContext& context_;
  LinkPeer& peer_;
  const Lane lane_;
  asio::io_context& thread_;
  Function<void(Packet)> receiver_;
  RelayChooser choose_relay_;
  const std::shared_ptr<LinkChannel> channel_;

  bool is_kept_open_ = false;
  bool has_demand_ = false;
  bool is_connected_ = false;
  bool is_stalled_ = false;  ///< `latest_connection_` does not count as connected, but is open and may recover.
  ConnectionInfo latest_connection_;
  std::string connected_address_;  ///< The listening address in the peer's hello on `latest_connection_`.
  std::shared_ptr<LinkHandshake> dial_;
  std::map<std::vector<NodeId>, std::shared_ptr<LinkHandshake>> dial_by_route_;
  /// The relays that were dialed since the last connection.
  std::vector<NodeId> tried_relays_;
  /// Empty until a dial with waiting packets has begun since the last connection.
  std::optional<TimePoint> relay_time_;
  Duration relay_backoff_{};
  Timer dial_timer_;
  Timer backoff_timer_;
  Duration backoff_{};
  std::minstd_rand jitter_;
};

}  // namespace floe
