// The addresses of host names, for the whole process. A name server may lose its power before the cluster does, so an
// address is used until a later lookup replaces it, and no caller waits for a name that has once been resolved.
#pragma once

#include <asio/ip/address.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "env/clock.h"
#include "linux/network/tcp_socket.h"

namespace floe {

/// Returns the last known addresses of `host`, a name or a literal, with IPv4 first, and refreshes old ones in the
/// background. If none is known, it waits for at most `timeout`, and then fails with kNotFound. Thread-safe.
Result<std::vector<asio::ip::address>> find_host_addresses(const std::string& host, Duration timeout = 0s);

/// The same with no wait, for a connection from `source`, whose address family it prefers.
Result<TcpEndpoint> find_endpoint(const HostAndPort& address, const asio::ip::address& source);

/// Starts to resolve `host`, after the names that callers are waiting for.
void prefetch_host_addresses(const std::string& host);

}  // namespace floe
