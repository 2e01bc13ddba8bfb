#include "linux/network/tls_network.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <list>
#include <map>

#include "base/crc32c.h"
#include "base/pages.h"
#include "linux/network/link_protocol.h"
#include "linux/network/tls_connection.h"

namespace floe {
namespace {

using testing::HasSubstr;

constexpr Lane kLanes[] = {Lane::kControl, Lane::kBulk};

/// Forwards connections, and cuts each after `cut_size` bytes. It is driven by calls to `poll`.
struct CuttingProxy {
  void poll(asio::io_context& context) {
    if (auto accepted = accept_connection(listener); *accepted) {
      pairs.push_back({{std::move((*accepted)->socket), *start_connecting(context, target.address(), target)}});
    }
    cut_count += pairs.remove_if([&](Pair& pair) { return !forward(pair, 0) || !forward(pair, 1); });
  }

  struct Pair {
    std::array<TcpSocket, 2> sockets;
    std::array<std::string, 2> pending;
    size_t forwarded_size = 0;
  };

  bool forward(Pair& pair, size_t source) const {
    std::string& pending = pair.pending[source];
    if (pending.empty()) {
      pending.resize(50'000);
      const ssize_t size = ::recv(pair.sockets[source].native_handle(), pending.data(), pending.size(), 0);
      pending.resize(std::max<ssize_t>(size, 0));
      if (size <= 0) {
        return size < 0 && errno == EAGAIN;
      }
    }
    const ssize_t size = ::send(pair.sockets[1 - source].native_handle(), pending.data(), pending.size(), MSG_NOSIGNAL);
    pending.erase(0, std::max<ssize_t>(size, 0));
    pair.forwarded_size += std::max<ssize_t>(size, 0);
    return (size >= 0 || errno == EAGAIN) && pair.forwarded_size < cut_size;
  }

  TcpSocket listener;
  TcpEndpoint target;
  size_t cut_size;
  std::list<Pair> pairs;
  size_t cut_count = 0;
};

/// Every listener has a port that the kernel chose, on an address derived from the process id.
class TlsNetworkTest : public testing::Test {
 protected:
  struct Node {
    std::unique_ptr<TlsNetwork> network;
    std::map<Lane, std::vector<uint32_t>> received;
  };

  ~TlsNetworkTest() override { std::filesystem::remove_all(directory); }

  CredentialPaths issue(size_t index, const std::string& cluster = "cluster") {
    if (!std::filesystem::exists(directory / cluster)) {
      EXPECT_TRUE(create_certificate_authority(directory / cluster));
    }
    return *issue_node_credentials(directory / cluster, to_node_id(index), host, directory / "node");
  }

  Node& start_node(size_t index, uint64_t rate = 0, const std::string& address = "",
                   const std::string& cluster = "cluster") {
    Node& node = nodes[index] = {};
    node.network = *TlsNetwork::open(
        loop, {to_node_id(index), address.empty() ? host + ":0" : address, issue(index, cluster), rate});
    node.network->set_receiver([&node](NodeId, Lane lane, Packet packet) {
      const auto number = static_cast<uint32_t>(std::stoul(std::string(packet.header.as_text())));
      EXPECT_TRUE(packet.payload.as_text() == make_payload(number, packet.payload.size()));
      std::vector<uint32_t> checksums;
      if (lane == Lane::kBulk && packet.payload.size() % kPageSize == 0) {
        for (size_t offset = 0; offset < packet.payload.size(); offset += kPageSize) {
          checksums.push_back(compute_crc32c(packet.payload.span().subspan(offset, kPageSize), 0));
        }
      }
      EXPECT_EQ(packet.page_checksums, checksums);
      node.received[lane].push_back(number);
    });
    return node;
  }

  static std::string make_payload(uint32_t number, size_t size) {
    std::string payload(size, 0);
    for (size_t index = 0; index < size; index += 61) {
      payload[index] = static_cast<char>(number + index + size);
    }
    return payload;
  }

  void send(size_t source, size_t destination, Lane lane, uint32_t number, size_t size = 0,
            Duration time_to_live = kForever) {
    nodes[source].network->send(
        to_node_id(destination), lane,
        {Buffer::copy_from(std::to_string(number)), Buffer::copy_from(make_payload(number, size))}, time_to_live);
  }

  void introduce(size_t source, size_t destination) {
    nodes[source].network->set_address(to_node_id(destination), nodes[destination].network->get_address());
  }

  bool wait_until(const std::function<bool()>& condition) {
    const TimePoint deadline = loop.now() + 120s;
    while (!condition()) {
      if (loop.now() > deadline) {
        return false;
      }
      std::ignore = loop.run_until_ready(sleep_for(loop, 200us));
    }
    return true;
  }

  bool wait_for_error(size_t source, size_t peer, const std::string& text) {
    return wait_until([&] { return nodes[source].network->get_last_error(to_node_id(peer)).find(text) != text.npos; });
  }

  TcpEndpoint get_endpoint(size_t index) {
    return {asio::ip::make_address(host), parse_host_and_port(nodes[index].network->get_address())->port};
  }

  /// Sends packets of many sizes both ways on both lanes, and checks that each arrives once and in order.
  void check_exchange(const std::function<void()>& poll) {
    std::vector<uint32_t> expected;
    for (uint32_t number = 0; number < 200; ++number) {
      expected.push_back(number);
      for (const Lane lane : kLanes) {
        const size_t size = number % 50 == 7   ? 2'000'000
                            : number % 50 == 8 ? 300 * kPageSize
                                               : number * number % 30'000;
        send(0, 1, lane, number, size);
        send(1, 0, lane, number, size);
      }
    }
    for (const Lane lane : kLanes) {
      for (const size_t index : {0, 1}) {
        ASSERT_TRUE(wait_until([&] { return poll(), nodes[index].received[lane].size() >= expected.size(); }));
        EXPECT_EQ(nodes[index].received[lane], expected);
      }
    }
  }

  /// Completes a TLS handshake with node 0 as node 1, and sends each part as one record.
  std::unique_ptr<TlsConnection> send_raw(std::initializer_list<std::span<const std::byte>> parts) {
    const TlsContext context = *create_tls_context(issue(1), to_node_id(1));
    auto connection = std::make_unique<TlsConnection>(
        *context, *start_connecting(loop.get_context(), get_endpoint(0).address(), get_endpoint(0)),
        TlsConnection::Role::kDialer);
    EXPECT_TRUE(wait_until([&] {
      const bool is_secure = *connection->continue_handshake();
      return *connection->flush() && is_secure;
    }));
    for (const auto part : parts) {
      connection->write(part);
      EXPECT_TRUE(*connection->flush());
      if (part.data() == kHelloConfirmation.data()) {
        Hello hello;
        EXPECT_TRUE(wait_until([&] { return *connection->read(view_bytes(hello)) > 0; }));
        connection->start_batching(loop.get_context());
      }
    }
    return connection;
  }

  bool wait_until_closed(TlsConnection& connection) {
    return wait_until([&] { return !connection.receive(TlsConnection::kMaxReceiveSize); });
  }

  const std::string host = fmt::format("127.250.{}.{}", ::getpid() / 250 % 250, ::getpid() % 250 + 1);
  const std::filesystem::path directory = fmt::format("{}floe-network-{}", testing::TempDir(), ::getpid());
  EventLoop loop;
  /// Raw connections announce this listener, which accepts nothing, so that a redial stays inside the test.
  TcpSocket silent_listener = *listen_on(loop.get_context(), {asio::ip::make_address(host), 0});
  const std::string silent_address = fmt::format("{}:{}", host, get_local_endpoint(silent_listener).port());
  std::map<size_t, Node> nodes;
};

TEST_F(TlsNetworkTest, DeliversInOrderWhenBothSidesDial) {
  for (const uint64_t rate : {0, 100'000'000}) {
    start_node(0, rate);
    start_node(1, rate);
    introduce(0, 1);
    introduce(1, 0);
    check_exchange([] {});
  }
}

TEST_F(TlsNetworkTest, DeliversExactlyOnceWhenConnectionsAreCutInsidePackets) {
  std::list<CuttingProxy> proxies;
  for (const size_t index : {0, 1}) {
    start_node(index);
    proxies.push_back(
        {*listen_on(loop.get_context(), {get_endpoint(index).address(), 0}), get_endpoint(index), 700'001});
  }
  check_exchange([&] {
    size_t index = 0;
    for (CuttingProxy& proxy : proxies) {
      // A hello replaces the address with the peer's own.
      nodes[1 - index].network->set_address(to_node_id(index),
                                            fmt::format("{}:{}", host, get_local_endpoint(proxy.listener).port()));
      proxy.poll(loop.get_context());
      ++index;
    }
  });
  EXPECT_GE(proxies.front().cut_count + proxies.back().cut_count, 10U);
}

// L706: the proxy accepts no second connection.
TEST_F(TlsNetworkTest, StalledConnectionRecoversWithoutAHandshake) {
  start_node(0);
  start_node(1);
  CuttingProxy proxy{*listen_on(loop.get_context(), {get_endpoint(1).address(), 0}), get_endpoint(1), SIZE_MAX};
  nodes[0].network->set_address(to_node_id(1), fmt::format("{}:{}", host, get_local_endpoint(proxy.listener).port()));
  const auto deliver_packet = [&](uint32_t number) {
    send(0, 1, Lane::kBulk, number, 1000);
    return wait_until([&] {
             if (proxy.pairs.empty() && number == 0) {
               proxy.poll(loop.get_context());
             }
             proxy.pairs.remove_if([&](auto& pair) { return !proxy.forward(pair, 0) || !proxy.forward(pair, 1); });
             return nodes[1].received[Lane::kBulk].size() > number || (number > 0 && proxy.pairs.empty());
           }) &&
           !proxy.pairs.empty();
  };
  ASSERT_TRUE(deliver_packet(0));
  send(0, 1, Lane::kBulk, 1, 1000);
  ASSERT_TRUE(wait_for_error(0, 1, "no acknowledgement"));
  ASSERT_TRUE(deliver_packet(2));
  EXPECT_THAT(nodes[1].received[Lane::kBulk], testing::ElementsAre(0, 1, 2));
  EXPECT_TRUE(wait_until([&] { return nodes[0].network->get_last_error(to_node_id(1)).empty(); }));
}

TEST_F(TlsNetworkTest, RestartedPeerReceivesOnlyUnexpiredPackets) {
  start_node(0);
  const std::string address = start_node(1).network->get_address();
  introduce(0, 1);
  send(0, 1, Lane::kControl, 1);
  ASSERT_TRUE(wait_until([&] { return !nodes[1].received.empty(); }));
  nodes.erase(1);
  ASSERT_TRUE(wait_for_error(0, 1, "refused"));
  send(0, 1, Lane::kControl, 2, 0, 0s);
  send(0, 1, Lane::kControl, 3);
  Node& restarted = start_node(1, 0, address);
  ASSERT_TRUE(wait_until([&] { return !restarted.received.empty(); }));
  EXPECT_EQ(restarted.received[Lane::kControl], std::vector<uint32_t>{3});
  send(1, 0, Lane::kBulk, 4);  // To the learned address.
  EXPECT_TRUE(wait_until([&] { return !nodes[0].received.empty(); }));
}

TEST_F(TlsNetworkTest, SecondNodeWithAnIdIsAdmittedOnlyOnceTheFirstHasStopped) {
  start_node(0);
  start_node(1);
  introduce(0, 1);
  introduce(1, 0);
  const std::unique_ptr<TlsNetwork> duplicate = *TlsNetwork::open(loop, {to_node_id(1), host + ":0", issue(1)});
  duplicate->set_address(to_node_id(0), nodes[0].network->get_address());
  duplicate->send(to_node_id(0), Lane::kControl, {Buffer::copy_from(std::to_string(999)), Buffer()}, kForever);
  check_exchange([] {});
  nodes.erase(1);
  EXPECT_TRUE(wait_until([&] { return nodes[0].received[Lane::kControl].back() == 999; }));
}

TEST_F(TlsNetworkTest, MemberAddressReplacesTheConnectionToASecondNodeWithTheId) {
  start_node(0);
  start_node(1);
  introduce(1, 0);
  const std::unique_ptr<TlsNetwork> duplicate = *TlsNetwork::open(loop, {to_node_id(1), host + ":0", issue(1)});
  duplicate->set_address(to_node_id(0), nodes[0].network->get_address());
  duplicate->connect(to_node_id(0), Lane::kControl);
  duplicate->send(to_node_id(0), Lane::kControl, {Buffer::copy_from(std::to_string(999)), Buffer()}, kForever);
  ASSERT_TRUE(wait_until([&] { return !nodes[0].received.empty(); }));
  nodes[0].received.clear();
  nodes[0].network->set_member_address(to_node_id(1), nodes[1].network->get_address());
  check_exchange([] {});
}

TEST_F(TlsNetworkTest, LoopbackIsALinkOnlyUnderARateLimit) {
  EXPECT_FALSE(start_node(0).network->has_own_link());
  EXPECT_TRUE(start_node(1, 100'000'000).network->has_own_link());
}

TEST_F(TlsNetworkTest, DisconnectDiscardsQueuedPackets) {
  start_node(0);
  start_node(1);
  send(0, 1, Lane::kBulk, 1);
  nodes[0].network->disconnect(to_node_id(1));
  introduce(0, 1);
  send(0, 1, Lane::kBulk, 2);
  ASSERT_TRUE(wait_until([&] { return !nodes[1].received.empty(); }));
  EXPECT_EQ(nodes[1].received[Lane::kBulk], std::vector<uint32_t>{2});
}

TEST_F(TlsNetworkTest, RefusesForeignCertificateAndWrongNode) {
  start_node(0);
  start_node(1, 0, "", "other-cluster");
  introduce(0, 1);
  nodes[0].network->set_address(to_node_id(3), start_node(2).network->get_address());
  send(0, 1, Lane::kControl, 1);
  send(0, 3, Lane::kControl, 1);
  EXPECT_TRUE(wait_for_error(0, 1, "certificate is not valid in this cluster"));
  EXPECT_TRUE(wait_for_error(0, 3, "belongs to node 2"));
  EXPECT_TRUE(nodes[1].received.empty() && nodes[2].received.empty());
  EXPECT_THAT(TlsNetwork::open(loop, {to_node_id(5), host + ":0", issue(4)}).error().message,
              HasSubstr("not the certificate of node 5"));
}

TEST_F(TlsNetworkTest, ClosesOnlyTheConnectionThatViolatesTheProtocol) {
  start_node(0);
  Hello hello{.version = 99, .incarnation = 1, .destination = to_node_id(0)};
  silent_address.copy(hello.address.data(), hello.address.size());
  EXPECT_TRUE(wait_until_closed(*send_raw({view_bytes(hello)})));

  hello.version = kLinkProtocolVersion;
  SegmentHeader segment{.acknowledged_offset = 1};
  EXPECT_TRUE(wait_until_closed(*send_raw({view_bytes(hello), kHelloConfirmation, view_bytes(segment)})));
  EXPECT_TRUE(wait_for_error(0, 1, "malformed segment"));

  const std::unique_ptr<TlsConnection> forger = send_raw({view_bytes(hello), kHelloConfirmation});
  const std::array<uint8_t, 5 + 40> forged_record{23, 3, 3, 0, 40};
  ASSERT_GT(::write(forger->get_socket().native_handle(), forged_record.data(), forged_record.size()), 0);
  EXPECT_TRUE(wait_until_closed(*forger));
  EXPECT_TRUE(wait_for_error(0, 1, "not authentic"));

  segment = {.size = sizeof(PacketPrefix)};
  PacketPrefix prefix{.payload_size = kMaxPacketPartSize + 1};
  EXPECT_TRUE(
      wait_until_closed(*send_raw({view_bytes(hello), kHelloConfirmation, view_bytes(segment), view_bytes(prefix)})));
  EXPECT_TRUE(wait_for_error(0, 1, "oversized packet"));

  silent_listener.close();  // A listener there would stand for a paused node 1.
  start_node(1);
  introduce(1, 0);
  check_exchange([] {});
}

// H1045. Node 0 is refused by each dead peer, and so dials it through node 1, which gets no answer from it.
TEST_F(TlsNetworkTest, RelayedDialsToDeadPeersDelayNoOtherLink) {
  constexpr size_t kDeadPeerCount = 64;
  start_node(0);
  start_node(1);
  introduce(0, 1);
  send(0, 1, Lane::kControl, 1);
  ASSERT_TRUE(wait_until([&] { return !nodes[1].received[Lane::kControl].empty(); }));
  for (size_t index = 2; index < 2 + kDeadPeerCount; ++index) {
    nodes[0].network->set_address(to_node_id(index), host + ":1");
    nodes[1].network->set_address(to_node_id(index), silent_address);
    send(0, index, Lane::kControl, 1);
  }
  std::vector<TcpSocket> relayed_sockets;
  ASSERT_TRUE(wait_until([&] {
    if (auto accepted = accept_connection(silent_listener); *accepted) {
      relayed_sockets.push_back(std::move((*accepted)->socket));
    }
    return relayed_sockets.size() >= 8;  // The initial limit of HandshakeLimiter.
  }));

  send(0, 1, Lane::kBulk, 2);
  const auto get_error = [&] { return nodes[0].network->get_last_error(to_node_id(1)); };
  ASSERT_TRUE(wait_until([&] { return !nodes[1].received[Lane::kBulk].empty() || !get_error().empty(); }));
  EXPECT_EQ(get_error(), "");
}

TEST_F(TlsNetworkTest, AbandonsASilentConnection) {
  start_node(0);
  Hello hello{.incarnation = 1, .destination = to_node_id(0)};
  silent_address.copy(hello.address.data(), hello.address.size());
  send(0, 1, Lane::kControl, 1);
  EXPECT_TRUE(wait_until_closed(*send_raw({view_bytes(hello), kHelloConfirmation})));
}

}  // namespace
}  // namespace floe
