// The loopback addresses of a local cluster: a block of 127.0.0.0/8, with one address a node and one port for all.
//
// Addresses are permanent, and nothing reserves them while the cluster is off. A cluster that is created meanwhile
// collides only if it draws the same block and the same port: a chance of 1 in 2.6 million.
#pragma once

#include <string>

#include "base/ids.h"
#include "base/result.h"

namespace floe::cli {

/// Draws a block and a port that no socket of this machine listens on, and returns the HOST:PORT of node 0.
Result<std::string> choose_loopback_range();

/// Returns the HOST:PORT of `node` in the range whose node 0 has `first_address`.
Result<std::string> get_loopback_address(const std::string& first_address, NodeId node);

inline std::string get_host(const std::string& address) { return address.substr(0, address.rfind(':')); }

}  // namespace floe::cli
