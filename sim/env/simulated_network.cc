#include "sim/env/simulated_network.h"

#include <algorithm>

#include "sim/env/sampling.h"

namespace floe::sim {
namespace {

constexpr uint64_t kSegmentSize = 64 << 10;
constexpr uint64_t kWindowSize = 4 * kSegmentSize;
/// Approximates the framing, TLS and TCP headers of one packet.
constexpr uint64_t kFramingSize = 64;
/// A new link tries the direct path and two random relays before that of its hint.
constexpr Duration kRelayDialTime = 3s;

uint64_t get_size(const Packet& packet) { return packet.header.size() + packet.payload.size(); }

void count_packet(TrafficCounters& counters, const Packet& packet) {
  ++counters.message_count;
  counters.byte_count += get_size(packet);
}

}  // namespace

TimePoint SimulatedNetwork::Port::reserve(TimePoint now, Lane lane, uint64_t byte_count) {
  const TimePoint bulk_end = bulk.reserve(now, byte_count);
  return lane == Lane::kBulk ? bulk_end
                             : std::max(control.reserve(now, byte_count), std::min(bulk_end, now + queue_time));
}

SimulatedNetwork::SimulatedNetwork(NetworkFabric& fabric, NodeId self, Clock& clock)
    : fabric_(fabric), self_(self), clock_(clock) {
  set_rate(fabric.options_.bytes_per_second);
}

void SimulatedNetwork::set_rate(uint64_t bytes_per_second) {
  for (Port* port : {&egress_, &ingress_}) {
    port->control.set_rate(bytes_per_second);
    port->bulk.set_rate(bytes_per_second);
  }
}

void SimulatedNetwork::set_address(NodeId peer, const std::string& /*address*/) { learn_address(peer); }

void SimulatedNetwork::learn_address(NodeId peer) {
  if (known_peers_.insert(peer).second) {
    fabric_.resume_links(self_, peer);
  }
}

void SimulatedNetwork::send(NodeId peer, Lane lane, Packet packet, Duration time_to_live) {
  FLOE_CHECK(peer != self_, "node {} sent a packet to itself", self_);
  FLOE_CHECK(std::max(packet.header.size(), packet.payload.size()) <= kMaxPacketPartSize, "{} bytes", get_size(packet));
  if (!is_running_) {
    return;
  }
  count_packet(sent_, packet);
  count_packet(fabric_.total_sent_, packet);
  linked_peers_.insert(peer);
  NetworkFabric::Link& link = fabric_.get_link(self_, peer, lane);
  link.queued.push_back({std::move(packet), fabric_.scheduler_.now() + std::min(time_to_live, kForever)});
  fabric_.transmit(link);
}

void SimulatedNetwork::connect(NodeId peer, Lane /*lane*/) {
  linked_peers_.insert(peer);
  if (fabric_.can_connect(self_, peer)) {
    SimulatedNetwork& remote = fabric_.nodes_.at(peer);
    remote.linked_peers_.insert(self_);
    remote.learn_address(self_);
  }
}

bool SimulatedNetwork::has_task_sockets() const { return fabric_.options_.has_task_sockets; }

Future<std::shared_ptr<TaskSocket>> SimulatedNetwork::open_task_socket(NodeId peer, uint64_t socket_id) {
  return fabric_.task_sockets_.open_socket(self_, clock_, peer, socket_id);
}

std::unique_ptr<ChannelSocket> SimulatedNetwork::take_task_socket(uint64_t socket_id, Callback on_event) {
  return fabric_.task_sockets_.take_socket(self_, clock_, socket_id, std::move(on_event));
}

void SimulatedNetwork::disconnect(NodeId peer) {
  fabric_.visit_links(self_, peer, [](NetworkFabric::Link& link) { link.queued.clear(); });
}

NodeId SimulatedNetwork::get_relay(NodeId peer) {
  const auto found = dialed_relay_by_peer_.find(peer);
  return found == dialed_relay_by_peer_.end() ? NodeId::kNone : found->second;
}

void SimulatedNetwork::stop_process() {
  is_running_ = false;
  fabric_.task_sockets_.stop_node(self_);
  relay_hints_ = {};
  dialed_relay_by_peer_.clear();
  known_peers_.clear();
  linked_peers_.clear();
  for (const NodeId peer : fabric_.neighbors_[self_]) {
    disconnect(peer);
    fabric_.visit_links(peer, self_, NetworkFabric::discard_in_transit);
  }
}

void SimulatedNetwork::start_process() {
  is_running_ = true;
  for (const NodeId peer : fabric_.neighbors_[self_]) {
    fabric_.visit_links(self_, peer, NetworkFabric::discard_in_transit);
    fabric_.resume_links(peer, self_);
  }
}

NetworkFabric::NetworkFabric(Scheduler& scheduler, uint64_t seed, NetworkOptions options)
    : scheduler_(scheduler),
      random_(seed),
      options_(options),
      task_sockets_(scheduler, ~seed, [this](NodeId sender, NodeId receiver) {
        return !is_blocked(sender, receiver) && find_running_node(receiver) != nullptr;
      }) {}

SimulatedNetwork& NetworkFabric::add_node(NodeId node, Clock& clock) {
  const auto [entry, is_new] = nodes_.try_emplace(node, *this, node, clock);
  FLOE_CHECK(is_new, "node {} exists", node);
  entry->second.start_process();
  return entry->second;
}

void NetworkFabric::add_rack_uplink(const std::vector<NodeId>& nodes, uint64_t bytes_per_second, Duration queue_time) {
  const SimulatedNetwork::Port port{{bytes_per_second, 0s}, {bytes_per_second, 0s}, queue_time};
  rack_uplinks_.push_back({{nodes.begin(), nodes.end()}, port, port});
}

void NetworkFabric::unblock(NodeId sender, NodeId receiver) {
  blocked_.erase({sender, receiver});
  nodes_.at(sender).dialed_relay_by_peer_.erase(receiver);
  resume_links(sender, receiver);
}

void NetworkFabric::set_lane_blocked(NodeId sender, NodeId receiver, Lane lane, bool is_blocked) {
  get_link(sender, receiver, lane).is_blocked = is_blocked;
  resume_links(sender, receiver);
}

void NetworkFabric::isolate(NodeId node) {
  for (const auto& [peer, network] : nodes_) {
    if (peer != node) {
      block(node, peer);
      block(peer, node);
    }
  }
}

void NetworkFabric::heal() {
  for (const auto& [pair, time] : std::exchange(blocked_, {})) {
    unblock(pair.first, pair.second);
  }
}

NetworkFabric::Link& NetworkFabric::get_link(NodeId sender, NodeId receiver, Lane lane) {
  const auto [entry, is_new] = links_.try_emplace({sender, receiver, lane});
  if (is_new) {
    entry->second = {sender, receiver, lane, options_.min_delay + draw_duration(random_, options_.link_delay_spread)};
    neighbors_[sender].insert(receiver);
    neighbors_[receiver].insert(sender);
  }
  return entry->second;
}

SimulatedNetwork* NetworkFabric::find_running_node(NodeId node) {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.is_running_ ? &found->second : nullptr;
}

bool NetworkFabric::has_path(NodeId sender, NodeId receiver) {
  return !is_blocked(sender, receiver) || can_relay(nodes_.at(sender).get_relay(receiver), sender, receiver) ||
         can_relay(nodes_.at(receiver).get_relay(sender), receiver, sender);
}

// As on a real network, `first_node` also tries its path to the leader, and then the leader's to `second_node`.
bool NetworkFabric::can_relay(NodeId relay, NodeId first_node, NodeId second_node) {
  const auto is_route_open = [&](std::vector<NodeId> route) {
    std::erase(route, NodeId::kNone);
    route.erase(std::unique(route.begin(), route.end()), route.end());
    return std::ranges::adjacent_find(route, [&](NodeId node, NodeId next) {
             return find_running_node(next) == nullptr || is_blocked(node, next) || is_blocked(next, node) ||
                    get_link(node, next, Lane::kControl).is_blocked;
           }) == route.end();
  };
  SimulatedNetwork& dialer = nodes_.at(first_node);
  const NodeId leader = dialer.relay_hints_.default_relay;
  const NodeId leader_relay =
      dialer.get_relay(leader) != NodeId::kNone ? dialer.get_relay(leader) : dialer.relay_hints_.get_relay(leader);
  return relay != NodeId::kNone && (is_route_open({first_node, relay, second_node}) ||
                                    is_route_open({first_node, leader_relay, leader, relay, second_node}));
}

void NetworkFabric::schedule_relay_dial(const Link& link) {
  if (options_.relay_delay == kForever || (link.queued.empty() && link.in_transit.empty()) ||
      !is_blocked(link.sender, link.receiver) || !nodes_.at(link.sender).dialing_peers_.insert(link.receiver).second) {
    return;
  }
  const TimePoint failover_time = blocked_.at({link.sender, link.receiver}) + options_.relay_delay;
  scheduler_.schedule(std::max(failover_time - scheduler_.now(), kRelayDialTime),
                      [this, sender = link.sender, receiver = link.receiver] { dial_relay(sender, receiver); });
}

void NetworkFabric::dial_relay(NodeId sender, NodeId receiver) {
  SimulatedNetwork& network = nodes_.at(sender);
  network.dialing_peers_.erase(receiver);
  if (const NodeId relay = network.relay_hints_.get_relay(receiver);
      !has_path(sender, receiver) && can_relay(relay, sender, receiver)) {
    network.dialed_relay_by_peer_[receiver] = relay;
  }
  resume_links(sender, receiver);
  resume_links(receiver, sender);
}

bool NetworkFabric::can_connect(NodeId sender, NodeId receiver) {
  const SimulatedNetwork* source = find_running_node(sender);
  return source != nullptr && find_running_node(receiver) != nullptr && has_path(sender, receiver) &&
         (!options_.requires_addresses || source->known_peers_.contains(receiver));
}

void NetworkFabric::visit_links(NodeId sender, NodeId receiver, Function<void(Link&)> visit) {
  for (const Lane lane : kLanes) {
    if (const auto found = links_.find({sender, receiver, lane}); found != links_.end()) {
      visit(found->second);
    }
  }
}

template <typename Callable>
void NetworkFabric::schedule_on_link(Clock& clock, Link& link, TimePoint time, Callable callback) {
  clock.schedule(time - scheduler_.now(), [&link, connection = link.connection, callback] {
    if (link.connection == connection) {
      callback();
    }
  });
}

void NetworkFabric::resume_links(NodeId sender, NodeId receiver) {
  visit_links(sender, receiver, [this](Link& link) {
    for (size_t held_count = std::exchange(link.arrived_count, 0); held_count > 0; --held_count) {
      propagate_packet(link);
    }
    transmit(link);
  });
}

void NetworkFabric::discard_in_transit(Link& link) {
  ++link.connection;
  link.in_transit.clear();
  link.unsent_bytes = 0;
  link.window_bytes = 0;
  link.arrived_count = 0;
}

void NetworkFabric::transmit(Link& link) {
  const bool is_open = !link.is_blocked && can_connect(link.sender, link.receiver);
  if (!is_open) {
    schedule_relay_dial(link);
  }
  while (true) {
    while (!link.queued.empty() && link.queued.front().expiry < scheduler_.now()) {
      link.queued.pop_front();
    }
    if (!is_open || link.window_bytes >= kWindowSize || (link.unsent_bytes == 0 && link.queued.empty())) {
      return;
    }
    if (link.unsent_bytes == 0) {
      link.unsent_bytes = get_size(link.queued.front().packet) + kFramingSize;
      link.in_transit.push_back(std::move(link.queued.front().packet));
      link.queued.pop_front();
    }
    transmit_segment(link);
  }
}

void NetworkFabric::transmit_segment(Link& link) {
  const uint64_t size = std::min(link.unsent_bytes, kSegmentSize);
  link.unsent_bytes -= size;
  link.window_bytes += size;
  const auto leave_ingress = [this, &link, size, is_last = link.unsent_bytes == 0] {
    link.window_bytes -= size;
    if (is_last) {
      propagate_packet(link);
    }
    transmit(link);
  };
  const auto leave_egress = [this, &link, size, leave_ingress] {
    TimePoint end = nodes_.at(link.receiver).get_ingress().reserve(scheduler_.now(), link.lane, size);
    if (options_.uplink_nodes.contains(link.sender) && !options_.uplink_nodes.contains(link.receiver)) {
      end = std::max(end, uplink_.reserve(scheduler_.now(), link.lane, size));
    }
    for (RackUplink& uplink : rack_uplinks_) {
      if (const bool is_outbound = uplink.nodes.contains(link.sender);
          is_outbound != uplink.nodes.contains(link.receiver)) {
        end =
            std::max(end, (is_outbound ? uplink.outbound : uplink.inbound).reserve(scheduler_.now(), link.lane, size));
      }
    }
    schedule_on_link(scheduler_, link, end, leave_ingress);
  };
  const TimePoint end = nodes_.at(link.sender).egress_.reserve(scheduler_.now(), link.lane, size);
  schedule_on_link(scheduler_, link, end, leave_egress);
}

void NetworkFabric::propagate_packet(Link& link) {
  Duration delay = link.delay + draw_duration(random_, options_.jitter);
  if (draw_chance(random_, options_.long_delay_probability)) {
    delay += draw_duration(random_, options_.long_delay);
  }
  link.last_arrival = std::max(link.last_arrival, scheduler_.now() + delay);
  schedule_on_link(nodes_.at(link.receiver).clock_, link, link.last_arrival, [this, &link] { deliver_packet(link); });
}

void NetworkFabric::deliver_packet(Link& link) {
  if (link.is_blocked || !has_path(link.sender, link.receiver)) {
    ++link.arrived_count;
    schedule_relay_dial(link);
    return;
  }
  Packet packet = std::move(link.in_transit.front());
  link.in_transit.pop_front();
  if (reinterpret_cast<uintptr_t>(packet.header.data()) % alignof(uint64_t) != 0) {
    packet.header = Buffer::copy_from(packet.header.span());
  }
  SimulatedNetwork& receiver = nodes_.at(link.receiver);
  count_packet(receiver.received_, packet);
  receiver.linked_peers_.insert(link.sender);
  receiver.learn_address(link.sender);
  if (observer_) {
    observer_(link.sender, link.receiver, link.lane, packet);
  }
  if (receiver.receiver_) {
    receiver.receiver_(link.sender, link.lane, std::move(packet));
  }
}

}  // namespace floe::sim
