#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"
#include "env/network.h"
#include "linux/event_loop.h"
#include "linux/network/credentials.h"

namespace floe {

struct TlsNetworkOptions {
  NodeId self{};
  std::string address;  ///< HOST:PORT. The node listens on every address of HOST, and connects from them.
  CredentialPaths credentials;
  uint64_t bytes_per_second = 0;  ///< The limit on each direction. 0 is unlimited.
};

/// The Network of a real node: one TCP connection with mutual TLS 1.3 for each peer and lane.
///
/// Handshakes and the control lane run on the event loop. The bulk lane runs on up to four worker threads, which start
/// with its first links. Use and destroy the network on the thread of its EventLoop, which must outlive it, and do not
/// destroy it inside its receiver.
class TlsNetwork : public Network {
 public:
  /// Loads the credentials and starts listening.
  static Result<std::unique_ptr<TlsNetwork>> open(EventLoop& loop, const TlsNetworkOptions& options);

  /// Returns the listening HOST:PORT, with the port that the kernel chose if the configured one was 0.
  virtual const std::string& get_address() const = 0;
  /// Changes the limit on each direction. The number of worker threads stays as it was chosen for the initial limit.
  virtual void set_rate(uint64_t bytes_per_second) = 0;
};

}  // namespace floe
