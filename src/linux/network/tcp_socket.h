// TCP sockets for links. Asio's own socket classes cannot set close-on-exec atomically, which a process that starts
// tasks needs. Every socket here is non-blocking and close-on-exec, and has TCP_NODELAY.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <optional>
#include <string>

#include "base/result.h"

namespace floe {

using TcpSocket = asio::posix::stream_descriptor;
using TcpEndpoint = asio::ip::tcp::endpoint;

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

/// Parses HOST:PORT, where HOST is a name, an IPv4 address or an IPv6 address in brackets.
Result<HostAndPort> parse_host_and_port(const std::string& address);

/// Unless `is_one_family`, the unspecified IPv6 address also stands for every IPv4 address.
Result<TcpSocket> listen_on(asio::io_context& context, const TcpEndpoint& endpoint, bool is_one_family = false);
/// False if this machine lacks the address, or if a socket listens on `endpoint`.
bool can_bind_to(asio::io_context& context, const TcpEndpoint& endpoint);
TcpEndpoint get_local_endpoint(TcpSocket& socket);

struct AcceptedSocket {
  TcpSocket socket;
  TcpEndpoint remote_endpoint;
};

/// Returns nothing if no connection is pending.
Result<std::optional<AcceptedSocket>> accept_connection(TcpSocket& listener);

/// The socket becomes writable when the attempt ends; `check_connected` then returns its outcome.
Result<TcpSocket> start_connecting(asio::io_context& context, const asio::ip::address& source,
                                   const TcpEndpoint& destination);
Result<> check_connected(TcpSocket& socket);

}  // namespace floe
