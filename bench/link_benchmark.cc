// Measures TlsNetwork over loopback. Each node is a thread with its own event loop.
// Usage: link_benchmark [PEER_COUNT [BYTES_PER_SECOND]]. The rate limits node 0, which sends to all peers.

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <future>
#include <thread>

#include "linux/network/tls_network.h"

namespace floe {
namespace {

constexpr NodeId kSender{0};
constexpr size_t kFragmentSize = size_t{1} << 20;

Packet make_packet(size_t payload_size) {
  Buffer payload = Buffer::allocate(payload_size);
  std::memset(payload.data(), 1, payload_size);
  return {Buffer::copy_from("header"), payload};
}

/// Answers every packet with an empty one, until it is destroyed.
class EchoPeer {
 public:
  explicit EchoPeer(const TlsNetworkOptions& options) {
    std::promise<void> started;
    auto future = started.get_future();
    thread_ = std::thread([&, started = std::move(started)]() mutable {
      EventLoop loop;
      const auto network = *TlsNetwork::open(loop, options);
      network->set_receiver([&](NodeId sender, Lane lane, Packet) { network->send(sender, lane, {}, kForever); });
      loop_ = &loop;
      address_ = network->get_address();
      started.set_value();
      loop.run();
    });
    future.wait();
  }
  ~EchoPeer() {
    loop_->post([this] { loop_->stop(); });
    thread_.join();
  }
  const std::string& get_address() const { return address_; }

 private:
  EventLoop* loop_ = nullptr;
  std::string address_;
  std::thread thread_;
};

/// Measures control round trips to node 1, with two bulk fragments in flight to each of `bulk_peer_count` peers.
void measure(EventLoop& loop, Network& network, size_t request_size, size_t bulk_peer_count) {
  const Packet request = make_packet(request_size);
  const Packet fragment = make_packet(kFragmentSize);
  const TimePoint start_time = loop.now();
  const TimePoint end_time = start_time + (bulk_peer_count > 0 ? 2s : 500ms);
  std::vector<double> microseconds;
  TimePoint request_time = start_time;
  size_t in_flight_count = 0;
  size_t bulk_size = 0;
  const auto send = [&](NodeId peer, Lane lane) {
    ++in_flight_count;
    network.send(peer, lane, lane == Lane::kBulk ? fragment : request, kForever);
  };
  network.set_receiver([&](NodeId sender, Lane lane, Packet) {
    if (lane == Lane::kBulk) {
      bulk_size += kFragmentSize;
    } else {
      microseconds.push_back(to_seconds(loop.now() - std::exchange(request_time, loop.now())) * 1e6);
    }
    if (loop.now() < end_time) {
      send(sender, lane);
    }
    if (--in_flight_count == 0) {
      loop.stop();
    }
  });
  send(to_node_id(1), Lane::kControl);
  for (size_t index = 0; index < 2 * bulk_peer_count; ++index) {
    send(to_node_id(1 + index / 2), Lane::kBulk);
  }
  loop.run();
  network.set_receiver(nullptr);
  std::ranges::sort(microseconds);
  const double seconds = to_seconds(loop.now() - start_time);
  fmt::print("request_bytes={} bulk_peers={} p50_us={:.0f} p99_us={:.0f} bulk_MB/s={:.1f} control_MB/s={:.1f}\n",
             request_size, bulk_peer_count, microseconds[microseconds.size() / 2],
             microseconds[microseconds.size() * 99 / 100], static_cast<double>(bulk_size) / seconds / 1e6,
             static_cast<double>(microseconds.size() * (request_size + 60)) / seconds / 1e6);
}

void run_benchmark(size_t peer_count, uint64_t bytes_per_second) {
  const auto directory = std::filesystem::temp_directory_path() / fmt::format("floe-link-benchmark-{}", ::getpid());
  FLOE_CHECK(create_certificate_authority(directory));
  const auto make_options = [&](NodeId node, uint64_t rate) {
    return TlsNetworkOptions{node, "127.251.0.1:0",
                             *issue_node_credentials(directory, node, "127.251.0.1", directory / "node"), rate};
  };
  EventLoop loop;
  std::vector<std::unique_ptr<EchoPeer>> peers;
  const auto network = *TlsNetwork::open(loop, make_options(kSender, bytes_per_second));
  for (size_t index = 1; index <= peer_count; ++index) {
    peers.push_back(std::make_unique<EchoPeer>(make_options(to_node_id(index), 0)));
    network->set_address(to_node_id(index), peers.back()->get_address());
  }
  std::filesystem::remove_all(directory);
  for (const size_t request_size : {0, 4096, 256 << 10, 2 << 20}) {
    measure(loop, *network, request_size, 0);
  }
  measure(loop, *network, 0, 1);
  measure(loop, *network, 0, peer_count);  // Includes the handshakes.
  measure(loop, *network, 0, peer_count);
}

}  // namespace
}  // namespace floe

int main(int argument_count, char** arguments) {
  const size_t peer_count = argument_count > 1 ? std::strtoul(arguments[1], nullptr, 10) : 4;
  floe::run_benchmark(std::max<size_t>(peer_count, 1),
                      argument_count > 2 ? std::strtoull(arguments[2], nullptr, 10) : 0);
}
