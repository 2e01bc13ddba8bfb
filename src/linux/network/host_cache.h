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

/// Returns the last known addresses of `host`, a name or a literal, with the preferred one first, and refreshes old
/// ones in the background. If none is known, it waits for at most `timeout`, and then fails with kNotFound.
/// Thread-safe.
Result<std::vector<asio::ip::address>> find_host_addresses(const std::string& host, Duration timeout = 0s);

/// Returns the preferred address, with no wait. It is the lowest at first, and IPv4 precedes IPv6.
Result<TcpEndpoint> find_endpoint(const HostAndPort& address);
/// For a failed connection to `address`: if `host` prefers it, it now prefers its next address.
void skip_host_address(const std::string& host, const asio::ip::address& address);
/// For a connection from `address`. Returns false, and does nothing, if that is no known address of `host`.
bool prefer_host_address(const std::string& host, const asio::ip::address& address);

/// Blocks. Returns the addresses in ascending order, since that of getaddrinfo depends on the machine that asks.
Result<std::vector<asio::ip::address>> resolve_host(const std::string& host);

/// Starts to resolve `host`, after the names that callers are waiting for.
void prefetch_host_addresses(const std::string& host);

}  // namespace floe
