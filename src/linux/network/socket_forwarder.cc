#include "linux/network/socket_forwarder.h"

#include <sys/socket.h>

#include <array>
#include <memory>
#include <span>

namespace floe {
namespace {

/// The handlers of its waits own it.
class SocketForwarder : public std::enable_shared_from_this<SocketForwarder> {
 public:
  SocketForwarder(TcpSocket first, TcpSocket second) : sides_{Side{std::move(first)}, Side{std::move(second)}} {}

  /// Moves at most one buffer from the socket with `source_index` to the other, and waits until it can move more.
  void forward_bytes(size_t source_index) {
    Side& source = sides_[source_index];
    TcpSocket& destination = sides_[1 - source_index].socket;
    if (!source.socket.is_open()) {
      return;
    }
    if (source.unsent.empty()) {
      const ssize_t size = ::recv(source.socket.native_handle(), source.buffer.data(), source.buffer.size(), 0);
      if (size <= 0) {
        return size < 0 && errno == EAGAIN ? wait_for(source.socket, TcpSocket::wait_read, source_index) : close();
      }
      source.unsent = std::span(source.buffer).first(size);
    }
    const ssize_t size = ::send(destination.native_handle(), source.unsent.data(), source.unsent.size(), MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) {
      return close();
    }
    source.unsent = source.unsent.subspan(std::max<ssize_t>(size, 0));
    wait_for(destination, TcpSocket::wait_write, source_index);
  }

 private:
  struct Side {
    TcpSocket socket;
    std::array<std::byte, size_t{64} << 10> buffer{};
    std::span<std::byte> unsent;
  };

  void wait_for(TcpSocket& socket, TcpSocket::wait_type event, size_t source_index) {
    socket.async_wait(
        event, [self = shared_from_this(), source_index](std::error_code) { self->forward_bytes(source_index); });
  }

  void close() {
    for (Side& side : sides_) {
      side.socket.close();
    }
  }

  std::array<Side, 2> sides_;
};

}  // namespace

void forward_between_sockets(TcpSocket first, TcpSocket second) {
  const auto forwarder = std::make_shared<SocketForwarder>(std::move(first), std::move(second));
  forwarder->forward_bytes(0);
  forwarder->forward_bytes(1);
}

}  // namespace floe
