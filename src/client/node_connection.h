#pragma once

#include <memory>
#include <string>

#include "base/duration.h"
#include "wire/codec.h"

namespace floe {

/// A blocking connection to a node's client socket, for libfloe and the command line. Any number of threads may have
/// calls in progress.
class NodeConnection {
 public:
  /// Fails with kDisconnected, naming the path and the cause.
  static Result<std::unique_ptr<NodeConnection>> open(const std::string& socket_path);

  /// Fails with the node's error, with kTimeout, or with kDisconnected if the node is gone.
  template <typename Reply = Ok, typename Request>
  Result<Reply> call(const Request& request, Duration timeout = kForever) {
    const Result<Packet> reply = call_packet(wire::encode(request), timeout);
    FLOE_RETURN_IF_ERROR(reply);
    return wire::decode<Reply>(*reply);
  }

 private:
  Result<Packet> call_packet(Packet request, Duration timeout);
};

}  // namespace floe
