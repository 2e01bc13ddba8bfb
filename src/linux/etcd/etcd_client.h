#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "env/metadata_store.h"
#include "linux/etcd/etcd_command.h"

namespace httplib {
class SSLClient;
}

namespace floe {

/// Blocking requests to one port of an etcd member, over kept-alive mutual TLS connections. Thread-safe.
/// Each call sends at most one request. `timeout` bounds each wait for the socket.
class EtcdClient {
 public:
  EtcdClient(EtcdEndpoint endpoint, CredentialPaths credentials);
  ~EtcdClient();

  /// Succeeds if the member answers HTTP requests. Also valid for a peer port.
  Result<> check_serving(Duration timeout);
  /// A linearizable read. Unless `includes_value`, returns only the revision.
  Result<VersionedValue> get(const std::string& key, bool includes_value, Duration timeout);
  /// As in MetadataStore.
  Result<uint64_t> compare_and_swap(const std::string& key, uint64_t expected_revision, const Buffer& value,
                                    Duration timeout);
  /// Discards the values that were replaced at or before `revision`.
  Result<> compact_history(uint64_t revision, Duration timeout);

 private:
  /// Sends a POST, or a GET if `body` is empty, and returns the body of a successful response.
  Result<std::string> send_request(const std::string& path, const std::string& body, Duration timeout);
  std::unique_ptr<httplib::SSLClient> acquire_connection();

  const EtcdEndpoint endpoint_;
  const CredentialPaths credentials_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<httplib::SSLClient>> idle_connections_;  ///< At most one for each calling thread.
};

}  // namespace floe
