#include "linux/network/tls_network.h"

#include <absl/container/node_hash_map.h>
#include <pthread.h>

#include <asio/executor_work_guard.hpp>
#include <deque>
#include <random>
#include <set>
#include <thread>

#include "base/memory_shortage.h"
#include "base/signal_blocker.h"
#include "linux/network/host_cache.h"
#include "linux/network/link.h"
#include "linux/network/link_listener.h"
#include "linux/network/peer_admission.h"
#include "linux/network/socket_forwarder.h"
#include "linux/network/task_socket_registry.h"
#include "linux/worker_pool.h"

namespace floe {
namespace {

constexpr size_t kMaxWorkerCount = 6;
/// The rate limit that one worker sustains in both directions at once.
constexpr uint64_t kBytesPerSecondPerWorker = 400'000'000;
constexpr size_t kMinBulkTransferSize = 64 << 10;
constexpr Duration kRevocationRetryDelay = 1s;
/// Bounds the handshakes that a node spends on relays while many of its peers are dead.
constexpr Duration kMinRelayDialInterval = 250ms;
/// Links that break together need their relays together, so this many dials may exceed that rate.
constexpr int kRelayDialBurstCount = 16;
/// The hint is usually the leader, which should carry a link only if other nodes cannot. By the time that this many
/// relays have been tried, it has also withdrawn its hint for a dead peer.
constexpr size_t kRelayCountBeforeHint = 2;

/// A thread that runs the channels of lanes other than the control lane.
class Worker {
 public:
  /// Starts the thread at the first call.
  asio::io_context& get_context() {
    if (!thread_.joinable()) {
      const SignalBlocker signal_blocker;  // A new thread inherits the mask.
      thread_ = create_thread([this] {
        ::pthread_setname_np(::pthread_self(), "floe-bulk");
        const auto work = asio::make_work_guard(context_);
        context_.run();
      });
    }
    return context_;
  }

  void stop() {
    context_.stop();
    if (thread_.joinable()) {
      thread_.join();
    }
  }

 private:
  asio::io_context context_{1};
  /// Makes the context open its descriptors at start-up. During a shortage, Asio would throw.
  asio::steady_timer reactor_user_{context_};
  std::thread thread_;
};

uint64_t generate_incarnation() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

size_t choose_worker_count(uint64_t bytes_per_second) {
  const size_t needed_count =
      bytes_per_second == 0 ? kMaxWorkerCount : (bytes_per_second - 1) / kBytesPerSecondPerWorker + 1;
  return std::min({needed_count, kMaxWorkerCount, std::max<size_t>(std::thread::hardware_concurrency(), 1)});
}

class TlsNetworkImpl final : public TlsNetwork, public AsyncScope {
 public:
  TlsNetworkImpl(EventLoop& loop, const TlsNetworkOptions& options, TlsContext tls, RevocationList revoked_nodes,
                 std::vector<TcpSocket> sockets)
      : revoked_nodes_(std::move(revoked_nodes)),
        context_{loop,
                 options.self,
                 generate_incarnation(),
                 fmt::format("{}:{}", options.address.substr(0, options.address.rfind(':')),
                             get_local_endpoint(sockets.front()).port()),
                 asio::ip::address(),
                 std::move(tls),
                 LinkThrottle(options.bytes_per_second),
                 LinkThrottle(options.bytes_per_second)},
        workers_(choose_worker_count(options.bytes_per_second)),
        listener_(std::make_shared<LinkListener>(context_, std::bind_front(&TlsNetworkImpl::handle_accepted, this),
                                                 [this] { return list_peer_addresses(); })),
        revocation_writer_(loop, 1) {
    refuse_revoked_nodes(*context_.tls, revoked_nodes_);
    listener_->start(std::move(sockets));
  }

  ~TlsNetworkImpl() override {
    for (Worker& worker : workers_) {
      worker.stop();
    }
  }

  void set_rate(uint64_t bytes_per_second) override {
    context_.send_throttle.set_rate(bytes_per_second);
    context_.receive_throttle.set_rate(bytes_per_second);
  }
  uint64_t get_rate_limit() const override { return context_.send_throttle.get_rate(); }
  bool has_own_link() const override { return get_rate_limit() != 0 || !context_.source_address.is_loopback(); }

  bool has_task_sockets() const override { return get_rate_limit() == 0; }
  Future<std::shared_ptr<TaskSocket>> open_task_socket(NodeId peer, uint64_t socket_id) override {
    return task_sockets_.open_socket(peer, get_peer(peer).shared.address, socket_id);
  }

  const std::string& get_address() const override { return context_.listening_address; }

  void set_receiver(Receiver receiver) override {
    receiver_ = receiver ? std::make_shared<Receiver>(std::move(receiver)) : nullptr;
  }

  void set_address(NodeId peer_id, const std::string& address) override {
    Peer& peer = get_peer(peer_id);
    if (std::exchange(peer.shared.address, address) != address) {
      if (const Result<HostAndPort> parsed = parse_host_and_port(address)) {
        prefetch_host_addresses(parsed->host);  // The first dial may come during an outage.
      }
      peer.apply_to_links(&Link::handle_address_change);
    }
  }

  void set_member_address(NodeId peer_id, const std::string& address) override {
    set_address(peer_id, address);
    get_peer(peer_id).apply_to_links(&Link::detach_if_at_other_address);
  }

  std::string get_numeric_address(const std::string& address) override {
    const Result<HostAndPort> parsed = parse_host_and_port(address);
    Result<TcpEndpoint> endpoint = parsed ? find_endpoint(*parsed) : parsed.error();
    if (parsed && address == context_.listening_address && !listener_->get_own_address().is_unspecified()) {
      endpoint = TcpEndpoint(listener_->get_own_address(), parsed->port);  // Its name may resolve to 127.0.1.1 here.
    }
    if (!endpoint) {
      return address;
    }
    const std::string host = endpoint->address().to_string();
    return fmt::format("{}:{}", endpoint->address().is_v4() ? host : "[" + host + "]", endpoint->port());
  }

  void send(NodeId peer, Lane lane, Packet packet, Duration time_to_live) override {
    FLOE_CHECK(std::max(packet.header.size(), packet.payload.size()) <= kMaxPacketPartSize,
               "header size {}, payload size {}", packet.header.size(), packet.payload.size());
    record_packet(lane, packet);
    get_link(peer, lane).send(std::move(packet), time_to_live);
  }

  void connect(NodeId peer, Lane lane) override { get_link(peer, lane).keep_open(); }
  void disconnect(NodeId peer) override { get_peer(peer).apply_to_links(&Link::disconnect); }
  void set_relay_hints(RelayHints hints) override {
    relay_hints_ = std::move(hints);
    context_.leader = relay_hints_.default_relay;
    const auto leader = peers_.find(context_.leader);
    context_.leader_address = leader == peers_.end() ? "" : leader->second.shared.address;
  }
  NodeId get_relay(NodeId peer) override { return get_peer(peer).shared.relay; }
  std::string get_last_error(NodeId peer) override { return get_peer(peer).shared.last_error; }

  bool is_known_to_be_stopped(NodeId peer) override {
    const Result<HostAndPort> parsed = parse_host_and_port(get_peer(peer).shared.address);
    if (!parsed) {
      return false;
    }
    // Another name may resolve to a loopback address on this machine only.
    std::error_code error;
    const auto address = asio::ip::make_address(parsed->host == "localhost" ? "127.0.0.1" : parsed->host, error);
    return !error && address.is_loopback() && can_bind_to(context_.loop.get_context(), {address, parsed->port});
  }

  Result<> set_revocation_list(const std::string& text) override {
    const Result<std::vector<NodeId>> added_nodes = revoked_nodes_.update(text);
    FLOE_RETURN_IF_ERROR(added_nodes);
    for (const NodeId node : *added_nodes) {
      spdlog::info("the certificate of node {} is revoked", node);
      context_.loop.post(guard([this, node] { disconnect(node); }));  // Not inside the link's receiver.
    }
    if (!added_nodes->empty() && !std::exchange(is_saving_revocations_, true)) {
      save_revocations().detach();
    }
    return Ok{};
  }

 private:
  struct Peer {
    void apply_to_links(void (Link::*action)()) {
      for (const auto& link : link_by_lane) {
        if (link) {
          (*link.*action)();
        }
      }
    }

    LinkPeer shared;
    std::unique_ptr<PeerAdmission> admission;
    std::array<std::unique_ptr<Link>, kLanes.size()> link_by_lane;
  };

  /// Until this succeeds, only the sealed cluster record brings the list back after a restart.
  Future<> save_revocations() {
    std::string last_error;
    for (size_t saved_count = 0; saved_count < revoked_nodes_.get_nodes().size();) {
      const size_t count = revoked_nodes_.get_nodes().size();
      Future<> write = revocation_writer_.run<Ok>([list = revoked_nodes_] { return list.write_file(); });
      const Result<> result = co_await write.as_result();
      if (result) {
        saved_count = count;
        continue;
      }
      if (std::exchange(last_error, result.error().message) != result.error().message) {
        spdlog::error("{}", last_error);
      }
      co_await sleep_for(context_.loop, kRevocationRetryDelay);
    }
    is_saving_revocations_ = false;
    co_return Ok{};
  }

  std::set<asio::ip::address> list_peer_addresses() const {
    std::set<asio::ip::address> addresses;
    for (const auto& [id, peer] : peers_) {
      if (const Result<HostAndPort> parsed = parse_host_and_port(peer.shared.address)) {
        if (const auto host_addresses = find_host_addresses(parsed->host)) {
          addresses.insert(host_addresses->begin(), host_addresses->end());
        }
      }
    }
    return addresses;
  }

  Peer& get_peer(NodeId id) {
    Peer& peer = peers_[id];
    peer.shared.id = id;
    return peer;
  }

  Link& get_link(NodeId peer_id, Lane lane) {
    FLOE_CHECK(peer_id != context_.self, "node {} has no link to itself", peer_id);
    Peer& peer = get_peer(peer_id);
    auto& link = peer.link_by_lane[static_cast<size_t>(lane)];
    if (!link) {
      asio::io_context& thread = lane == Lane::kControl ? context_.loop.get_context() : assign_worker();
      const auto receive = [this, peer_id, lane](Packet packet) {
        record_packet(lane, packet);
        if (const auto receiver = receiver_;
            receiver && !revoked_nodes_.contains(peer_id)) {  // The copy lets a receiver replace itself.
          (*receiver)(peer_id, lane, std::move(packet));
        }
      };
      link = std::make_unique<Link>(
          context_, peer.shared, lane, thread, receive,
          [this, &peer](const std::vector<NodeId>& tried_relays) { return choose_relay(peer.shared, tried_relays); });
    }
    return *link;
  }

  void record_packet(Lane lane, const Packet& packet) const {
    if (lane == Lane::kBulk && packet.payload.size() >= kMinBulkTransferSize) {
      context_.loop.record_bulk_transfer();
    }
  }

  std::vector<RelayRoute> choose_relay(const LinkPeer& target, const std::vector<NodeId>& tried_relays) {
    std::vector<RelayRoute> routes;
    const LinkPeer* relay = choose_connected_peer(target, tried_relays);
    if (relay != nullptr) {
      routes.push_back({relay, relay->id == target.relay ? target.later_relays : std::vector<NodeId>()});
    }
    // A peer with a hint is alive, so these dials need no limit.
    if (const NodeId hint = relay_hints_.get_relay(target.id);
        hint != NodeId::kNone && hint != context_.self && hint != target.id && !get_peer(hint).shared.address.empty()) {
      const bool has_tried_others = tried_relays.size() >= kRelayCountBeforeHint ||
                                    (relay != nullptr && std::ranges::count(tried_relays, relay->id) > 0);
      if (has_tried_others) {
        // A hint that has failed is tried again, since it may have failed only as a first relay.
        if (std::ranges::count(tried_relays, hint) == 0) {
          routes.clear();
        }
        std::ranges::copy(list_hinted_routes(target.id, hint), std::back_inserter(routes));
      }
      return routes;
    }
    if (target.relay == NodeId::kNone) {
      const TimePoint now = context_.loop.now();
      if (now + kRelayDialBurstCount * kMinRelayDialInterval < next_relay_time_) {
        return {};
      }
      next_relay_time_ = std::max(next_relay_time_, now) + kMinRelayDialInterval;
    }
    return routes;
  }

  /// This node may not reach `hint` directly. The second route is this node's path to the leader, and then the
  /// leader's to `target`.
  std::vector<RelayRoute> list_hinted_routes(NodeId target, NodeId hint) {
    std::vector<RelayRoute> routes{{&get_peer(hint).shared, {}}};
    const NodeId leader = relay_hints_.default_relay;
    const NodeId leader_relay = get_relay(leader) != NodeId::kNone ? get_relay(leader) : relay_hints_.get_relay(leader);
    std::vector<NodeId> path{leader_relay, leader, hint};
    path.erase(std::unique(path.begin(), path.end()), path.end());
    std::erase_if(path, [this](NodeId node) { return node == NodeId::kNone || node == context_.self; });
    if (path.front() != hint && std::ranges::count(path, target) == 0) {
      routes.push_back({&get_peer(path.front()).shared, {path.begin() + 1, path.end()}});
    }
    return routes;
  }

  /// Returns a peer other than `target` with a direct control connection, or null. It avoids `tried_relays`, then
  /// prefers the current relay of `target`, then that of another peer, and otherwise chooses at random. A connection
  /// that a peer has dialed may be relayed too, so only those are known to be direct.
  const LinkPeer* choose_connected_peer(const LinkPeer& target, const std::vector<NodeId>& tried_relays) {
    std::vector<const LinkPeer*> relays;
    std::set<NodeId> used_relays;
    for (const auto& [id, peer] : peers_) {
      used_relays.insert(peer.shared.relay);
      const std::unique_ptr<Link>& link = peer.link_by_lane[static_cast<size_t>(Lane::kControl)];
      if (id != target.id && link && link->is_connected() && peer.shared.relay == NodeId::kNone) {
        relays.push_back(&peer.shared);
      }
    }
    std::ranges::shuffle(relays, random_);
    const auto get_cost = [&](const LinkPeer* relay) {
      return std::tuple(std::ranges::count(tried_relays, relay->id), relay->id != target.relay,
                        !used_relays.contains(relay->id));
    };
    return relays.empty() ? nullptr : std::ranges::min(relays, {}, get_cost);
  }

  Result<> relay_connection(TcpSocket socket, NodeId target) {
    const Result<HostAndPort> address = parse_host_and_port(get_peer(target).shared.address);
    FLOE_RETURN_IF_ERROR(address);
    const Result<TcpEndpoint> endpoint = find_endpoint(*address);
    FLOE_RETURN_IF_ERROR(endpoint);
    asio::io_context& thread = assign_worker();
    Result<TcpSocket> outgoing = start_connecting(thread, context_.source_address, *endpoint);
    FLOE_RETURN_IF_ERROR(outgoing);
    asio::post(thread, [incoming = TcpSocket(thread, socket.release()), outgoing = *std::move(outgoing)]() mutable {
      forward_between_sockets(std::move(incoming), std::move(outgoing));
    });
    return Ok{};
  }

  asio::io_context& assign_worker() { return workers_[bulk_link_count_++ % workers_.size()].get_context(); }

  void handle_accepted(EstablishedConnection established, const asio::ip::address& source) {
    const NodeId peer = established.peer;
    if (established.task_socket_id != 0) {
      return task_sockets_.add_accepted(std::move(established)).detach();
    }
    if (established.relay_target == context_.self) {
      return;  // See LinkHandshake::identify.
    }
    if (const NodeId target = established.relay_target; target != NodeId::kNone) {
      if (const Result<> result = relay_connection(std::move(established.connection->get_socket()), target); !result) {
        context_.log_failure(make_error(ErrorCode::kUnavailable, "cannot relay from node {} to node {}: {}", peer,
                                        target, result.error().message));
      }
      return;
    }
    std::unique_ptr<PeerAdmission>& admission = get_peer(peer).admission;
    if (!admission) {
      admission = std::make_unique<PeerAdmission>(
          context_, get_peer(peer).shared, [this, peer] { return choose_connected_peer(get_peer(peer).shared, {}); },
          std::bind_front(&TlsNetworkImpl::adopt_accepted, this));
    }
    admission->admit_connection(std::move(established), source);
  }

  void adopt_accepted(EstablishedConnection established) {
    const NodeId peer = established.peer;
    const std::string address = established.peer_address;
    Link& link = get_link(peer, established.lane);
    if (link.adopt(std::move(established))) {
      set_address(peer, address);
      get_peer(peer).apply_to_links(&Link::retry_now);
    }
  }

  RevocationList revoked_nodes_;
  LinkContext context_;
  std::shared_ptr<Receiver> receiver_;
  size_t bulk_link_count_ = 0;
  RelayHints relay_hints_;
  TimePoint next_relay_time_;
  std::minstd_rand random_{context_.incarnation};
  std::deque<Worker> workers_;  // Their contexts outlive the sockets and timers of `peers_`.
  absl::node_hash_map<NodeId, Peer> peers_;
  TaskSocketOpener task_sockets_{context_};
  std::shared_ptr<LinkListener> listener_;
  WorkerPool revocation_writer_;
  bool is_saving_revocations_ = false;
};

}  // namespace

Result<std::unique_ptr<TlsNetwork>> TlsNetwork::open(EventLoop& loop, const TlsNetworkOptions& options) {
  auto tls = create_tls_context(options.credentials, options.self);
  FLOE_RETURN_IF_ERROR(tls);
  auto revoked_nodes = RevocationList::load(options.credentials);
  FLOE_RETURN_IF_ERROR(revoked_nodes);
  auto sockets = LinkListener::open_sockets(loop.get_context(), options.address);
  FLOE_RETURN_IF_ERROR(sockets);
  return std::make_unique<TlsNetworkImpl>(loop, options, std::move(*tls), std::move(*revoked_nodes),
                                          std::move(*sockets));
}

}  // namespace floe
