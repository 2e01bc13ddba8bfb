#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"
#include "env/network.h"
#include "linux/credentials.h"
#include "linux/event_loop.h"

namespace floe {

struct TlsNetworkOptions {
  NodeId self{};
  std::string address;  ///< HOST:PORT. The node listens on it, and connects from HOST.
  CredentialPaths credentials;
  uint64_t bytes_per_second = 0;  ///< The limit on each direction. 0 is unlimited.
};

/// The Network of a real node: TCP with mutual TLS 1.3. Use and destroy it on the thread of its EventLoop, which must
/// outlive it.
class TlsNetwork : public Network {
 public:
  /// Loads the credentials and starts listening.
  static Result<std::unique_ptr<TlsNetwork>> open(EventLoop& loop, const TlsNetworkOptions& options);
};

}  // namespace floe
