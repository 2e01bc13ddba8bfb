#include "linux/network/tcp_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <charconv>

namespace floe {
namespace {

constexpr size_t kMaxHostSize = 253;
constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

Error make_socket_error(const char* operation) {
  return make_error(ErrorCode::kUnavailable, "{}: {}", operation, std::system_category().message(errno));
}

bool enable_option(int descriptor, int level, int option) {
  const int enabled = 1;
  return ::setsockopt(descriptor, level, option, &enabled, sizeof(enabled)) == 0;
}

/// Binds a new socket to `local`, calls `start` on it, and only then registers it with `context`: an unconnected
/// socket polls as hung up.
Result<TcpSocket> open_socket(asio::io_context& context, const TcpEndpoint& local, bool is_listener, const auto& start,
                              bool is_ipv6_only = false) {
  const int descriptor = ::socket(local.protocol().family(), SOCK_STREAM | kSocketFlags, 0);
  if (descriptor < 0) {
    return make_socket_error("cannot create a socket");
  }
  // Without IP_BIND_ADDRESS_NO_PORT, each outgoing connection would need a source port of its own.
  const bool is_bound = enable_option(descriptor, SOL_SOCKET, SO_REUSEADDR) &&
                        enable_option(descriptor, IPPROTO_TCP, TCP_NODELAY) &&
                        (is_listener || enable_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT)) &&
                        (!is_ipv6_only || enable_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY)) &&
                        ::bind(descriptor, local.data(), static_cast<socklen_t>(local.size())) == 0;
  if (!is_bound || !start(descriptor)) {
    Error error = make_socket_error(!is_bound ? "cannot bind" : is_listener ? "cannot listen" : "cannot connect");
    ::close(descriptor);
    return error;
  }
  return TcpSocket(context, descriptor);
}

}  // namespace

Result<HostAndPort> parse_host_and_port(const std::string& address) {
  const size_t separator = address.rfind(':');
  if (separator != std::string::npos) {
    HostAndPort parsed{address.substr(0, separator)};
    if (parsed.host.starts_with('[') && parsed.host.ends_with(']')) {
      parsed.host = parsed.host.substr(1, parsed.host.size() - 2);
    }
    const char* end = address.data() + address.size();
    const auto [port_end, error] = std::from_chars(address.data() + separator + 1, end, parsed.port);
    if (error == std::errc() && port_end == end && !parsed.host.empty() && parsed.host.size() <= kMaxHostSize) {
      return parsed;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "address {:?} is not HOST:PORT", address);
}

Result<TcpSocket> listen_on(asio::io_context& context, const TcpEndpoint& endpoint, bool is_one_family) {
  return open_socket(
      context, endpoint, true, [](int descriptor) { return ::listen(descriptor, SOMAXCONN) == 0; },
      is_one_family && endpoint.address().is_v6());
}

bool can_bind_to(asio::io_context& context, const TcpEndpoint& endpoint) {
  return static_cast<bool>(open_socket(context, endpoint, false, [](int /*descriptor*/) { return true; }));
}

TcpEndpoint get_local_endpoint(TcpSocket& socket) {
  TcpEndpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  FLOE_CHECK(::getsockname(socket.native_handle(), endpoint.data(), &size) == 0);
  return endpoint;
}

Result<std::optional<AcceptedSocket>> accept_connection(TcpSocket& listener) {
  TcpEndpoint remote;
  auto size = static_cast<socklen_t>(remote.capacity());
  const int descriptor = ::accept4(listener.native_handle(), remote.data(), &size, kSocketFlags);
  if (descriptor >= 0) {
    return AcceptedSocket{TcpSocket(listener.get_executor(), descriptor), remote};
  }
  if (errno == EAGAIN || errno == ECONNABORTED) {
    return std::nullopt;
  }
  return make_socket_error("cannot accept a connection");
}

Result<TcpSocket> start_connecting(asio::io_context& context, const asio::ip::address& source,
                                   const TcpEndpoint& destination) {
  // For a destination of the other address family, the kernel chooses the source.
  const TcpEndpoint local =
      source.is_v4() == destination.address().is_v4() ? TcpEndpoint(source, 0) : TcpEndpoint(destination.protocol(), 0);
  return open_socket(context, local, false, [&](int descriptor) {
    return ::connect(descriptor, destination.data(), static_cast<socklen_t>(destination.size())) == 0 ||
           errno == EINPROGRESS;
  });
}

Result<> check_connected(TcpSocket& socket) {
  int error = 0;
  socklen_t size = sizeof(error);
  FLOE_CHECK(::getsockopt(socket.native_handle(), SOL_SOCKET, SO_ERROR, &error, &size) == 0);
  if (error != 0) {
    return Error{ErrorCode::kUnavailable, std::system_category().message(error)};
  }
  return Ok{};
}

}  // namespace floe
