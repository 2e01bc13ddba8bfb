#pragma once

#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/duration.h"
#include "ipc/frame.h"
#include "ipc/poller.h"
#include "wire/codec.h"

namespace floe {

/// A blocking connection to a node's client socket, for libfloe and the command line. Any number of threads may have
/// calls in progress.
///
/// It has no thread of its own: one of the waiting callers receives for all of them. A single caller therefore pays
/// one send and one receive.
class NodeConnection {
 public:
  /// Fails with kDisconnected, naming the path and the cause, or with kConflict if the node runs as another user.
  static Result<std::unique_ptr<NodeConnection>> open(const std::string& socket_path);
  /// The same, and fails with kTimeout if the node answers nothing for 30 s. The kernel accepts connections for a
  /// process that is stopped, or killed and held by a debugger. A task waits without a limit, since it ends with its
  /// node.
  static Result<std::unique_ptr<NodeConnection>> open_and_ping(const std::string& socket_path);

  NodeConnection(FileDescriptor socket, std::string socket_path)
      : socket_(std::move(socket)), socket_path_(std::move(socket_path)) {}

  /// Fails with the node's error, with kTimeout, or with kDisconnected if the node is gone. Only its start is a
  /// cancellation point: a request whose thread had ended could still take effect.
  template <typename Reply = Ok, typename Request>
  Result<Reply> call(const Request& request, Duration timeout = kForever, ipc::Descriptors descriptors = {}) {
    const Result<Packet> reply = call_packet(wire::encode(request), timeout, std::move(descriptors));
    FLOE_RETURN_IF_ERROR(reply);
    return wire::decode<Reply>(*reply);
  }

  /// The same for a request that the caller may leave to the node. `reservation` is released once the node no longer
  /// has the request: after a timeout, that is when any call or `receive_late_replies` has received the reply, or the
  /// connection fails. After a timeout, `is_abandoned` is set if the node may still serve the request.
  template <typename Reply, typename Request>
  Result<Reply> call_abandonable(const Request& request, Duration timeout, std::shared_ptr<void> reservation,
                                 bool* is_abandoned = nullptr) {
    const Result<Packet> reply = call_packet(wire::encode(request), timeout, {}, std::move(reservation), is_abandoned);
    FLOE_RETURN_IF_ERROR(reply);
    return wire::decode<Reply>(*reply);
  }
  /// If a `call_abandonable` has timed out and no call is receiving, receives for up to `timeout`.
  void receive_late_replies(Duration timeout);

  /// Sends more of a request whose call timed out while it was being sent. Does not block.
  void continue_sending();

  /// Fails with kDisconnected in the child of a fork, where the socket is the parent's and any lock may be held.
  Result<> check_not_inherited() const;

  /// Ends every call, in progress or later, with kDisconnected.
  void shut_down();

  /// For polling only.
  int get_socket() const { return socket_.get(); }
  const std::string& get_socket_path() const { return socket_path_; }
  Generation get_generation() const { return generation_; }

  // The remaining functions require that no call is in progress.

  /// Sets the generation in the envelopes of later requests.
  void set_generation(Generation generation) { generation_ = generation; }
  /// `handler` runs when the connection fails, before any call reports that.
  void set_disconnect_handler(Callback handler) { disconnect_handler_ = std::move(handler); }
  /// Returns the file descriptors that arrived with replies.
  ipc::Descriptors take_descriptors() { return reader_.take_descriptors(); }
  /// In the child of a fork: closes the child's descriptor. Async-signal-safe.
  void close_after_fork() { socket_.reset(); }

 private:
  struct PendingCall {
    std::optional<Packet> reply;
    std::condition_variable wakeup;
    bool is_waiting = false;
  };
  /// Empty: no timeout.
  using Deadline = std::optional<TimePoint>;

  Result<Packet> call_packet(Packet request, Duration timeout, ipc::Descriptors descriptors,
                             std::shared_ptr<void> reservation = nullptr, bool* is_abandoned = nullptr);
  /// Returns false if no byte was sent by `deadline`.
  Result<bool> send_frame(ipc::OutgoingFrame frame, Deadline deadline);
  /// Returns whether `unfinished_frame_` is empty by `deadline`. Requires `send_mutex_`.
  Result<bool> finish_frame(Deadline deadline);
  /// Returns nothing at `deadline`.
  Result<std::optional<Packet>> receive_packet(Deadline deadline);
  Result<std::optional<Packet>> block_for_packet(Deadline deadline);

  // These require `mutex_`.
  void wait_for_reply(std::unique_lock<std::mutex>& lock, PendingCall& call, Deadline deadline);
  /// Unlocks `lock` while it receives at most one reply.
  void receive_reply(std::unique_lock<std::mutex>& lock, Deadline deadline);
  void deliver_reply(Packet reply);
  void wake_next_receiver();
  void record_failure(const Error& cause);

  FileDescriptor socket_;
  std::string socket_path_;
  pid_t process_id_ = ::getpid();
  Generation generation_ = kAnyGeneration;
  /// The client protocol version of the node's last reply, or 0 before the first.
  std::atomic<uint64_t> node_version_ = 0;
  Callback disconnect_handler_;
  std::timed_mutex send_mutex_;
  std::optional<ipc::OutgoingFrame>
      unfinished_frame_;     ///< Guarded by `send_mutex_`. No other frame can precede its rest.
  ipc::FrameReader reader_;  ///< Belongs to the thread that set `is_receiving_`.
  /// Belongs to that thread too. It outlasts the wait for a slower task, so that a task keeps its core between steps.
  ipc::Poller poller_{10ms, 20ms};

  std::mutex mutex_;  ///< Guards the members below.
  std::map<uint64_t, PendingCall> pending_calls_;
  /// By the id of a request that was sent and has timed out.
  std::map<uint64_t, std::shared_ptr<void>> abandoned_reservations_;
  uint64_t request_count_ = 0;
  bool is_receiving_ = false;
  std::optional<Error> failure_;
};

}  // namespace floe
