#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/duration.h"
#include "base/executor.h"
#include "base/future.h"
#include "base/ids.h"
#include "base/result.h"

namespace floe {

/// An independent ordered stream between two nodes. No lane delays kControl by more than one small record.
enum class Lane : uint8_t {
  kControl,
  kBulk,  ///< Gets the bandwidth that the other lanes leave.
  kEvenPages,
  kOddPages,
};
inline constexpr std::array kLanes{Lane::kControl, Lane::kBulk, Lane::kEvenPages, Lane::kOddPages};
/// These have the priority of kControl, but their large messages are not encrypted on the event loop. One thread
/// encrypts and sends only about 1 GB/s, so a scan alternates between two.
inline constexpr std::array kPageLanes{Lane::kEvenPages, Lane::kOddPages};

/// One message. A received `header` is aligned to 8 bytes.
struct Packet {
  Buffer header;
  Buffer payload;
  /// Empty, or the CRC32C with seed 0 of each page of a received `payload`. A network may compute them while it has the
  /// bytes in the processor's cache, which takes a seventh of the time of a later pass. They are never sent.
  std::vector<uint32_t> page_checksums;
};

/// The limit on the size of a header, and on the size of a payload.
inline constexpr size_t kMaxPacketPartSize = size_t{256} << 20;

/// For each peer, a node that is known to reach it directly.
struct RelayHints {
  /// Returns kNone if no node is known to.
  NodeId get_relay(NodeId peer) const {
    const auto found = relay_by_peer.find(peer);
    return found == relay_by_peer.end() ? default_relay : found->second;
  }

  NodeId default_relay = NodeId::kNone;
  std::map<NodeId, NodeId> relay_by_peer;
};

/// An authenticated connection to another node, which a task can take by its id for as long as this object exists.
struct TaskSocket {
  /// Known only to the two nodes, and different for each connection.
  std::array<std::byte, 64> secret{};
};

/// Authenticated links to the other nodes, opened on demand.
///
/// Between two node processes, each lane delivers packets in order and exactly once, across reconnects. If either
/// process restarts, packets in transit are lost, except that one never transmitted may reach the new process.
class Network {
 public:
  using Receiver = Function<void(NodeId sender, Lane lane, Packet packet)>;

  virtual ~Network() = default;

  /// `receiver` runs on the event loop, never inside `send`. A null receiver discards packets.
  virtual void set_receiver(Receiver receiver) = 0;

  /// Sets the HOST:PORT of `peer`. The address of a peer that connects to this node is learned from its handshake.
  virtual void set_address(NodeId peer, const std::string& address) = 0;
  /// Like `set_address`, and also closes any connection to a process of `peer` that listens at another address. Unsent
  /// packets are kept.
  virtual void set_member_address(NodeId peer, const std::string& address) { set_address(peer, address); }

  /// Returns the HOST:PORT `address` with the last known IP address of its host, or unchanged if none is known.
  virtual std::string get_numeric_address(const std::string& address) { return address; }

  /// Queues `packet` without blocking. `peer` is not this node. A packet whose transmission has not begun within
  /// `time_to_live` is discarded, which bounds the queue to an unreachable peer.
  virtual void send(NodeId peer, Lane lane, Packet packet, Duration time_to_live) = 0;

  /// Opens the link now and keeps it open, so that a later `send` needs no handshake.
  virtual void connect(NodeId peer, Lane lane) = 0;

  /// Discards the packets queued for `peer` and stops reconnecting to it, until the next `send` or `connect`.
  virtual void disconnect(NodeId peer) = 0;

  /// A broken link is relayed through the node of `hints`, unless one of a few others connects first.
  virtual void set_relay_hints(RelayHints hints) = 0;
  /// Returns the node through which this node has dialed `peer`, or kNone.
  virtual NodeId get_relay(NodeId /*peer*/) { return NodeId::kNone; }

  /// The configured limit of each direction in bytes per second, or 0 for none. It may change at any time.
  virtual uint64_t get_rate_limit() const { return 0; }
  /// Whether this node's packets pass a port or a rate limit of its own. On loopback only the processors limit them,
  /// which all nodes share.
  virtual bool has_own_link() const { return true; }

  /// Whether tasks may have sockets of their own. A rate limit would not apply to those.
  virtual bool has_task_sockets() const { return false; }
  /// Completes once `peer` has made the same call, with a `socket_id` that is not 0. It uses no relay.
  virtual Future<std::shared_ptr<TaskSocket>> open_task_socket(NodeId peer, uint64_t /*socket_id*/) {
    return make_error(ErrorCode::kUnavailable, "tasks have no sockets to node {}", peer);
  }

  /// Closes and refuses the links of the nodes in `text`, a revocation list that the cluster's authority has signed.
  virtual Result<> set_revocation_list(const std::string& /*text*/) { return Ok{}; }

  /// Returns why the last connection to `peer` failed, or an empty string if none has failed since one succeeded.
  virtual std::string get_last_error(NodeId /*peer*/) { return {}; }

  /// Whether `peer` belongs on this machine, and no process listens at its address. The network proves nothing about
  /// another machine, since a firewall can refuse connections to a running node.
  virtual bool is_known_to_be_stopped(NodeId /*peer*/) { return false; }
};

}  // namespace floe
