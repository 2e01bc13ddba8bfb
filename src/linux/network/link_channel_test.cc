#include "linux/network/link_channel.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <numeric>
#include <random>

#include "base/file_descriptor.h"
#include "linux/temporary_directory.h"

namespace floe {
namespace {

/// One end of a link, whose connections the test attaches in any order.
struct ChannelEnd final : LinkChannel::Observer {
  ChannelEnd(EventLoop& loop, NodeId node, const CredentialPaths& credentials)
      : context{loop, node, 1, "", {}, *create_tls_context(credentials, node), LinkThrottle(0), LinkThrottle(0)} {}
  ChannelEnd(const ChannelEnd&) = delete;
  ChannelEnd& operator=(const ChannelEnd&) = delete;
  ~ChannelEnd() { channel->close(); }

  void handle_packet(Packet packet) override { received.push_back(std::stoul(std::string(packet.header.as_text()))); }
  void handle_demand(bool /*needs_connection*/) override {}
  void handle_connection_loss(uint64_t /*connection_number*/, Error error) override {
    EXPECT_NE(error.code, ErrorCode::kInvalidArgument) << error.message;
  }
  void handle_connection_stall(uint64_t /*connection_number*/, Error /*error*/) override {}
  void handle_connection_recovery(uint64_t /*connection_number*/) override {}

  void send_packet(size_t size) {
    channel->send({Buffer::copy_from(std::to_string(sent_count++)), Buffer::copy_from(std::string(size, 'x'))},
                  TimePoint::max());
  }
  void attach_connection(size_t index) {
    channel->attach(std::move(unattached.at(index)), ++connection_count, 1);
    unattached.erase(unattached.begin() + static_cast<ptrdiff_t>(index));
  }

  LinkContext context;
  std::shared_ptr<LinkChannel> channel =
      std::make_shared<LinkChannel>(context, context.loop.get_context(), Lane::kControl, *this);
  std::vector<std::unique_ptr<TlsConnection>> unattached;
  uint64_t connection_count = 0;
  size_t sent_count = 0;
  std::vector<size_t> received;
};

class LinkChannelTest : public testing::TestWithParam<uint32_t> {
 protected:
  LinkChannelTest() {
    const std::filesystem::path& path = directory.get_path();
    EXPECT_TRUE(create_certificate_authority(path));
    for (const size_t index : {0, 1}) {
      const NodeId node = to_node_id(index);
      ends[index] = std::make_unique<ChannelEnd>(
          loop, node, *issue_node_credentials(path, node, "localhost", path / std::to_string(index)));
    }
  }

  /// With `loses_close`, neither end learns that the other has closed the connection.
  void open_connection(bool loses_close) {
    std::array<int, 2> sockets{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()), 0);
    for (const size_t index : {0, 1}) {
      if (loses_close) {
        duplicates.emplace_back(::dup(sockets[index]));
      }
      ends[index]->unattached.push_back(
          std::make_unique<TlsConnection>(*ends[index]->context.tls, TcpSocket(loop.get_context(), sockets[index]),
                                          index == 0 ? TlsConnection::Role::kDialer : TlsConnection::Role::kAcceptor));
    }
    for (bool is_secure = false; !std::exchange(is_secure, true);) {
      for (const auto& end : ends) {
        is_secure = *end->unattached.back()->continue_handshake() && is_secure;
        ASSERT_TRUE(*end->unattached.back()->flush());
      }
    }
    for (const auto& end : ends) {
      end->unattached.back()->start_batching(loop.get_context());
    }
  }

  void run_events(size_t count) {
    loop.get_context().restart();
    while (count > 0 && loop.get_context().poll_one() > 0) {
      --count;
    }
  }

  TemporaryDirectory directory;
  EventLoop loop;
  std::array<std::unique_ptr<ChannelEnd>, 2> ends;
  std::vector<FileDescriptor> duplicates;
};
INSTANTIATE_TEST_SUITE_P(, LinkChannelTest, testing::Range(1U, 9U));

// L700: the ends adopt connections late, in different orders or never, and lose them at any point.
TEST_P(LinkChannelTest, DeliversEachPacketOnceAfterAnyOrderOfConnections) {
  std::mt19937 random(GetParam());
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    ChannelEnd& end = *ends[random() % 2];
    const auto action = random() % 16;
    if (action == 0 && ends[0]->unattached.empty() && ends[1]->unattached.empty()) {
      open_connection(random() % 2 == 0);
      open_connection(random() % 2 == 0);
    } else if (action < 4 && !end.unattached.empty()) {
      end.attach_connection(random() % end.unattached.size());
    } else if (action == 4 && random() % 8 == 0) {
      end.channel->detach();
    } else if (action < 9) {
      end.send_packet(random() % 16 == 0 ? random() % 300'000 : random() % 100);
    } else {
      run_events(random() % 8);
    }
  }

  open_connection(false);
  for (const auto& end : ends) {
    end->attach_connection(end->unattached.size() - 1);
  }
  run_events(SIZE_MAX);
  for (const size_t index : {0, 1}) {
    std::vector<size_t> expected(ends[1 - index]->sent_count);
    std::iota(expected.begin(), expected.end(), 0);
    EXPECT_EQ(ends[index]->received, expected);
  }
}

}  // namespace
}  // namespace floe
