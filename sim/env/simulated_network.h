#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <list>
#include <map>
#include <tuple>

#include "base/rate_limiter.h"
#include "env/network.h"
#include "env/random.h"
#include "sim/env/scheduler.h"
#include "sim/env/simulated_task_sockets.h"

namespace floe::sim {

struct NetworkOptions {
  Duration min_delay = 50us;
  Duration link_delay_spread = 50us;  ///< Each link adds a constant of up to this much to `min_delay`.
  Duration jitter = 50us;             ///< Each packet adds up to this much.
  double long_delay_probability = 0.01;
  Duration long_delay = 5ms;                  ///< A packet with a long delay adds up to this much.
  uint64_t bytes_per_second = 1'250'000'000;  ///< For each node and direction. 0: unlimited.
  /// A node reaches only the peers whose address it was given or that have connected to it, as on a real network.
  bool requires_addresses = false;
  /// What these nodes send to all others shares one link of `uplink_bytes_per_second`.
  absl::btree_set<NodeId> uplink_nodes;
  uint64_t uplink_bytes_per_second = 0;
  /// After this time, a node that has packets for a blocked peer dials it through the relay of its hint. Both then
  /// keep that relay while it reaches them.
  Duration relay_delay = kForever;
  /// Channels between nodes then get sockets, and collectives run over channels.
  bool has_task_sockets = false;
};

struct TrafficCounters {
  uint64_t message_count = 0;
  uint64_t byte_count = 0;
};

class NetworkFabric;

/// One machine's interface to a NetworkFabric. It persists across the machine's processes.
class SimulatedNetwork : public Network {
 public:
  SimulatedNetwork(NetworkFabric& fabric, NodeId self, Clock& clock);

  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  void set_address(NodeId peer, const std::string& address) override;
  void send(NodeId peer, Lane lane, Packet packet, Duration time_to_live) override;
  void connect(NodeId peer, Lane lane) override;
  void disconnect(NodeId peer) override;
  bool has_task_sockets() const override;
  void set_relay_hints(RelayHints hints) override { relay_hints_ = std::move(hints); }
  NodeId get_relay(NodeId peer) override;
  Future<std::shared_ptr<TaskSocket>> open_task_socket(NodeId peer, uint64_t socket_id) override;
  /// As in TaskSocketFabric.
  std::unique_ptr<ChannelSocket> take_task_socket(uint64_t socket_id, Callback on_event);

  /// Discards the packets that this node has not transmitted, and those in transit to it. Peers keep the packets
  /// that they have not begun to transmit.
  void stop_process();
  /// Also discards the packets of the previous process that are still in transit.
  void start_process();

  /// Sets the rate of both directions. 0: unlimited.
  void set_rate(uint64_t bytes_per_second);
  /// Makes both directions share the rate, as they do if the processor limits the link.
  void set_half_duplex() { is_half_duplex_ = true; }
  const TrafficCounters& get_sent() const { return sent_; }
  const TrafficCounters& get_received() const { return received_; }
  /// The number of peers to which the current process has sent or connected, or that have done so to it.
  size_t get_peer_count() const { return linked_peers_.size(); }

 private:
  friend class NetworkFabric;

  /// One direction of the interface. Control bytes take time from the bulk lane.
  struct Port {
    RateLimiter control{0, 0s};
    RateLimiter bulk{0, 0s};
    /// The longest that control bytes wait for the bulk lane.
    Duration queue_time{};

    TimePoint reserve(TimePoint now, Lane lane, uint64_t byte_count);
  };

  void learn_address(NodeId peer);
  Port& get_ingress() { return is_half_duplex_ ? egress_ : ingress_; }

  NetworkFabric& fabric_;
  NodeId self_;
  Clock& clock_;
  Receiver receiver_;
  bool is_running_ = true;
  bool is_half_duplex_ = false;
  absl::btree_set<NodeId> known_peers_;
  absl::btree_set<NodeId> linked_peers_;
  RelayHints relay_hints_;
  std::map<NodeId, NodeId> dialed_relay_by_peer_;
  /// The peers for which `dial_relay` is scheduled.
  absl::btree_set<NodeId> dialing_peers_;
  Port egress_;
  Port ingress_;
  TrafficCounters sent_;
  TrafficCounters received_;
};

/// A non-blocking switch between SimulatedNetworks.
///
/// A packet crosses the sender's port and then the receiver's in segments, and arrives after a seeded delay. Each link
/// has a fixed window of bytes in the ports' queues, so links share a port equally and a slow receiver does not hold
/// back a sender's other links. A link is one direction of one lane. It is FIFO; different links reorder freely.
class NetworkFabric {
 public:
  /// Called as each packet is handed to its receiver.
  using Observer = Function<void(NodeId sender, NodeId receiver, Lane lane, const Packet& packet)>;

  NetworkFabric(Scheduler& scheduler, uint64_t seed, NetworkOptions options = {});

  /// Packets are delivered to `node` by timers of `clock`.
  SimulatedNetwork& add_node(NodeId node, Clock& clock);

  /// Changes take effect for later packets. Rates are changed with SimulatedNetwork::set_rate.
  NetworkOptions& get_options() { return options_; }
  void set_observer(Observer observer) { observer_ = std::move(observer); }
  const TrafficCounters& get_total_sent() const { return total_sent_; }

  /// Puts `nodes` behind one link of `bytes_per_second` in each direction. As in a switch, the lanes share its queue,
  /// so a control packet waits for the earlier bulk bytes, but for at most `queue_time`.
  void add_rack_uplink(const std::vector<NodeId>& nodes, uint64_t bytes_per_second, Duration queue_time);

  /// Holds the packets from `sender` to `receiver`, including those in transit, until they are unblocked.
  void block(NodeId sender, NodeId receiver) { blocked_.try_emplace({sender, receiver}, scheduler_.now()); }
  void unblock(NodeId sender, NodeId receiver);
  /// Holds only the packets of `lane`, as a stalled connection does.
  void set_lane_blocked(NodeId sender, NodeId receiver, Lane lane, bool is_blocked);
  /// Blocks both directions between `node` and every other node.
  void isolate(NodeId node);
  /// Unblocks every pair of nodes.
  void heal();
  bool is_blocked(NodeId sender, NodeId receiver) const { return blocked_.contains({sender, receiver}); }

 private:
  friend class SimulatedNetwork;

  struct QueuedPacket {
    Packet packet;
    TimePoint expiry;
  };
  struct Link {
    NodeId sender;
    NodeId receiver;
    Lane lane;
    Duration delay;
    std::list<QueuedPacket> queued;  ///< Transmission has not begun.
    std::list<Packet> in_transit;
    uint64_t unsent_bytes = 0;  ///< Of the last packet in transit.
    uint64_t window_bytes = 0;  ///< In the ports' queues.
    size_t arrived_count = 0;   ///< The packets at the front of `in_transit` that only a partition holds back.
    uint64_t connection = 0;    ///< Increases when `in_transit` is discarded, which invalidates its timers.
    TimePoint last_arrival;
    bool is_blocked = false;
  };

  struct RackUplink {
    absl::btree_set<NodeId> nodes;
    SimulatedNetwork::Port outbound;
    SimulatedNetwork::Port inbound;
  };

  Link& get_link(NodeId sender, NodeId receiver, Lane lane);
  SimulatedNetwork* find_running_node(NodeId node);
  /// Whether the pair is not blocked, or is relayed.
  bool has_path(NodeId sender, NodeId receiver);
  bool can_relay(NodeId relay, NodeId first_node, NodeId second_node);
  void schedule_relay_dial(const Link& link);
  void dial_relay(NodeId sender, NodeId receiver);
  bool can_connect(NodeId sender, NodeId receiver);
  /// Applies `visit` to the existing links from `sender` to `receiver`.
  void visit_links(NodeId sender, NodeId receiver, Function<void(Link&)> visit);
  void resume_links(NodeId sender, NodeId receiver);
  static void discard_in_transit(Link& link);

  /// Runs `callback` at `time` unless the connection of `link` has ended by then.
  template <typename Callable>
  void schedule_on_link(Clock& clock, Link& link, TimePoint time, Callable callback);
  void transmit(Link& link);
  void transmit_segment(Link& link);
  void propagate_packet(Link& link);
  void deliver_packet(Link& link);

  Scheduler& scheduler_;
  Random random_;
  NetworkOptions options_;
  Observer observer_;
  TrafficCounters total_sent_;
  SimulatedNetwork::Port uplink_{{options_.uplink_bytes_per_second, 0s}, {options_.uplink_bytes_per_second, 0s}};
  std::vector<RackUplink> rack_uplinks_;
  std::map<NodeId, SimulatedNetwork> nodes_;
  TaskSocketFabric task_sockets_;
  std::map<std::tuple<NodeId, NodeId, Lane>, Link> links_;
  absl::btree_map<NodeId, absl::btree_set<NodeId>> neighbors_;     ///< The peers with a link in either direction.
  absl::btree_map<std::pair<NodeId, NodeId>, TimePoint> blocked_;  ///< With the time of the block.
};

}  // namespace floe::sim
