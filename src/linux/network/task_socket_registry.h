#pragma once

#include <map>

#include "base/file_descriptor.h"
#include "base/future.h"
#include "linux/network/link_handshake.h"

namespace floe {

/// The TaskSockets of one event loop: the TlsNetwork adds them, and a ClientSession hands them out. Get it with
/// `asio::use_service`.
class TaskSocketRegistry : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit TaskSocketRegistry(asio::io_context& context) : service(context) {}

  /// Ends the TLS session of `established`, and keeps its socket until it is taken or the result is destroyed.
  Result<std::shared_ptr<TaskSocket>> add_socket(EstablishedConnection established);
  /// Fails with kNotFound if the socket has been taken or destroyed.
  Result<FileDescriptor> take_socket(uint64_t socket_id);

 private:
  struct Entry : TaskSocket {
    FileDescriptor socket;
  };

  std::map<uint64_t, std::weak_ptr<Entry>> entries_;
};

/// Serves Network::open_task_socket. The node with the lower id dials, and the other waits for that connection.
class TaskSocketOpener : public AsyncScope {
 public:
  explicit TaskSocketOpener(LinkContext& context) : context_(context) {}

  Future<std::shared_ptr<TaskSocket>> open_socket(NodeId peer, std::string address, uint64_t socket_id);
  /// Keeps the connection for a later `open_socket`, for a limited time.
  Future<> add_accepted(EstablishedConnection established);

 private:
  using Key = std::pair<NodeId, uint64_t>;

  LinkContext& context_;
  std::map<Key, std::shared_ptr<TaskSocket>> accepted_sockets_;
  std::map<Key, Promise<>> waiters_;
};

}  // namespace floe
