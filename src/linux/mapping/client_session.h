#pragma once

#include <absl/container/btree_map.h>

#include <asio/posix/stream_descriptor.hpp>
#include <deque>

#include "ipc/frame.h"
#include "linux/mapping/client_server.h"

namespace floe {

/// One connection of a ClientServer.
///
/// Its memory is bounded: it reads no request while too many calls are in progress, or while those calls and the
/// unsent replies hold too many bytes.
class ClientSession : public AsyncScope {
 public:
  /// `close_handler` is posted once, when the connection ends, and destroys the session.
  ClientSession(EventLoop& loop, ClientId client, FileDescriptor socket, UserfaultMapping& mapping,
                ClientServer::RequestHandler& request_handler, Callback close_handler);

  /// If the client is attached, ends its calls with kRolledBack, now and later.
  void end_generation(const std::optional<Error>& error);
  /// Whether the client has closed the socket or exited. Unread requests may remain.
  bool is_hung_up();

 private:
  class PendingReply;
  struct Call {
    uint64_t request_id = 0;
    wire::TypeId type = 0;
    size_t reserved_size = 0;
  };

  bool has_capacity() const;
  void receive_requests();
  void pause_receiving();
  void resume_receiving_if_possible();
  Result<> handle_request(const Packet& request);
  Result<ipc::Descriptors> register_mapping(const Packet& packet);
  Result<> begin_unmap(const Packet& packet);
  Result<> end_unmap();
  Result<ipc::Descriptors> share_memory(const Packet& request);
  Result<ipc::Descriptors> take_task_socket(const Packet& request);
  /// Does nothing if the call has already ended.
  void complete_call(uint64_t call_id, Packet reply, ipc::Descriptors descriptors = {});
  Result<ipc::Descriptors> accept_attach(const Packet& reply);
  Error make_rollback_error() const;
  void send_replies();
  void close();

  EventLoop& loop_;
  ClientId client_;
  asio::posix::stream_descriptor socket_;
  UserfaultMapping& mapping_;
  ClientServer::RequestHandler& request_handler_;
  Callback close_handler_;
  ipc::FrameReader reader_;
  std::deque<ipc::OutgoingFrame> replies_;
  absl::btree_map<uint64_t, Call> calls_;
  uint64_t call_count_ = 0;
  size_t reserved_size_ = 0;                ///< The bytes of `calls_` and `replies_`.
  Generation generation_ = kAnyGeneration;  ///< Set by an attach.
  /// The reply to every call once the generation has ended.
  std::optional<Error> end_error_;
  bool is_paused_ = false;
  bool is_watching_hangup_ = false;
  bool is_closed_ = false;
};

}  // namespace floe
