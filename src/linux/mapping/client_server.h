#pragma once

#include <absl/container/btree_map.h>

#include <asio/posix/stream_descriptor.hpp>
#include <memory>
#include <string>

#include "linux/event_loop.h"
#include "linux/mapping/userfault_mapping.h"
#include "wire/dispatcher.h"

namespace floe {

class ClientSession;

/// The node's side of the client socket, for processes of the node's own account. For the event loop's thread only.
///
/// It passes requests to the request handler, and itself exchanges the file descriptors of an attach. When `mapping`
/// is reset, every call of an attached client, in progress or later, ends with kRolledBack. Destruction closes all
/// connections without running the close handler.
class ClientServer : public AsyncScope {
 public:
  using ReplySink = wire::ClientDispatcher::ReplySink;
  /// `reply_sink` may run at any time, even after the client or the server has gone. Destroying it unused fails the
  /// call with kDisconnected.
  using RequestHandler = Function<void(ClientId client, const Packet& request, ReplySink reply_sink)>;
  /// Runs once for each connection, after its last request, and never inside another call.
  using CloseHandler = Function<void(ClientId client)>;

  /// `loop` and `mapping` outlive the server. Fails with kConflict if another process listens on `socket_path`.
  static Result<std::unique_ptr<ClientServer>> open(EventLoop& loop, const std::string& socket_path,
                                                    UserfaultMapping& mapping, RequestHandler request_handler,
                                                    CloseHandler close_handler);

  ClientServer(EventLoop& loop, FileDescriptor listener, UserfaultMapping& mapping, RequestHandler request_handler,
               CloseHandler close_handler);
  ~ClientServer();

 private:
  void wait_for_connection();
  void accept_connection();
  void remove_session(ClientId client);

  EventLoop& loop_;
  asio::posix::stream_descriptor listener_;
  UserfaultMapping& mapping_;
  RequestHandler request_handler_;
  CloseHandler close_handler_;
  absl::btree_map<ClientId, std::unique_ptr<ClientSession>> sessions_;
  uint64_t connection_count_ = 0;
};

}  // namespace floe
