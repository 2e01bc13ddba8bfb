#include "client/node_connection.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "client/cancellation_blocker.h"
#include "ipc/unix_socket.h"
#include "wire/admin.fbs.h"
#include "wire/client_version.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

bool is_expired(std::optional<TimePoint> deadline) { return deadline && std::chrono::steady_clock::now() >= *deadline; }

/// May return early.
void poll_socket(int socket, short events, std::optional<TimePoint> deadline) {
  int timeout_ms = -1;
  if (deadline) {
    const Duration remaining = std::clamp<Duration>(*deadline - std::chrono::steady_clock::now(), 0s, 1h);
    timeout_ms = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(remaining).count());
  }
  pollfd entry{.fd = socket, .events = events};
  ::poll(&entry, 1, timeout_ms);
}

/// A failure means that the task, or its node, has ended.
void report_task_connection() {
  static std::atomic<bool> is_reported = false;
  const char* token = std::getenv(kTaskTokenVariable);
  const char* socket_path = std::getenv("FLOE_SOCKET");
  wire::ReportConnectionRequestT request;
  if (is_reported || token == nullptr || socket_path == nullptr || !absl::SimpleAtoi(token, &request.token)) {
    return;
  }
  if (Result<FileDescriptor> socket = ipc::connect_unix_socket(socket_path)) {
    std::ignore = NodeConnection(*std::move(socket), socket_path).call(request);
  }
  is_reported = true;
}

}  // namespace

Result<std::unique_ptr<NodeConnection>> NodeConnection::open(const std::string& socket_path) {
  report_task_connection();
  Result<FileDescriptor> socket = ipc::connect_unix_socket(socket_path);
  if (!socket) {
    return Error{ErrorCode::kDisconnected, socket.error().message};
  }
  // The node would close the connection without a reason. File permissions do not stop root.
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (::getsockopt(socket->get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid != ::geteuid()) {
    return make_error(ErrorCode::kConflict, "the node at {} serves only user id {}, and this process has user id {}",
                      socket_path, peer.uid, ::geteuid());
  }
  return std::make_unique<NodeConnection>(*std::move(socket), socket_path);
}

Result<std::unique_ptr<NodeConnection>> NodeConnection::open_and_ping(const std::string& socket_path) {
  constexpr Duration kPingTimeout = 30s;
  Result<std::unique_ptr<NodeConnection>> connection = open(socket_path);
  if (connection && std::getenv(kTaskTokenVariable) == nullptr &&
      (*connection)->call(wire::PingRequestT{}, kPingTimeout).has_error(ErrorCode::kTimeout)) {
    return make_error(ErrorCode::kTimeout,
                      "process {}, which listens on {}, answered nothing for {:g} s: it is stopped, traced or hung",
                      ipc::find_socket_listener(socket_path).value_or(0), socket_path, to_seconds(kPingTimeout));
  }
  return connection;
}

Result<> NodeConnection::check_not_inherited() const {
  if (!socket_ || process_id_ != ::getpid()) {
    return Error{
        ErrorCode::kDisconnected,
        "the client or snapshot belongs to the parent process: call floe_connect or floe_open_snapshot after fork"};
  }
  return Ok{};
}

void NodeConnection::shut_down() { ::shutdown(socket_.get(), SHUT_RDWR); }

Result<Packet> NodeConnection::call_packet(Packet request, Duration timeout, ipc::Descriptors descriptors,
                                           std::shared_ptr<void> reservation, bool* is_abandoned) {
  ::pthread_testcancel();
  const CancellationBlocker cancellation_blocker;
  FLOE_RETURN_IF_ERROR(check_not_inherited());
  FLOE_RETURN_IF_ERROR(ipc::check_frame_size(ipc::get_frame_size(request)));
  const Deadline deadline = timeout < kForever ? Deadline(std::chrono::steady_clock::now() + timeout) : std::nullopt;
  // A node of version 1 would obey any request, without the fields that it does not know.
  if (node_version_ != wire::kClientProtocolVersion && !wire::is_outage_request(request)) {
    FLOE_RETURN_IF_ERROR(call_packet(wire::encode(wire::PingRequestT{}), timeout, {}));
    FLOE_RETURN_IF_ERROR(wire::check_client_protocol(wire::kClientProtocolVersion, node_version_));
  }

  std::unique_lock lock(mutex_);
  const uint64_t request_id = ++request_count_;
  PendingCall& call = pending_calls_[request_id];
  lock.unlock();
  wire::set_envelope(request, wire::MessageKind::kRequest, request_id, generation_, wire::kClientProtocolVersion);
  const Result<bool> is_sent = send_frame(ipc::OutgoingFrame(std::move(request), std::move(descriptors)), deadline);
  lock.lock();
  if (!is_sent) {
    record_failure(is_sent.error());
  } else if (*is_sent) {
    wait_for_reply(lock, call, deadline);
    if (reservation && !call.reply && !failure_) {
      abandoned_reservations_[request_id] = std::move(reservation);
      if (is_abandoned != nullptr) {
        *is_abandoned = true;
      }
    }
  }
  std::optional<Packet> reply = std::move(call.reply);
  pending_calls_.erase(request_id);
  wake_next_receiver();

  if (reply) {
    return *std::move(reply);
  }
  if (failure_) {
    return *failure_;
  }
  return make_error(ErrorCode::kTimeout, "the node at {} did not reply within {:g} s", socket_path_,
                    to_seconds(timeout));
}

Result<bool> NodeConnection::send_frame(ipc::OutgoingFrame frame, Deadline deadline) {
  std::unique_lock lock(send_mutex_, std::defer_lock);
  if (!deadline) {
    lock.lock();
  } else if (!lock.try_lock_until(*deadline)) {
    return false;
  }
  if (Result<bool> is_free = finish_frame(deadline); !is_free || !*is_free) {
    return is_free;
  }
  unfinished_frame_.emplace(std::move(frame));
  FLOE_RETURN_IF_ERROR(finish_frame(deadline));
  if (unfinished_frame_ && !unfinished_frame_->is_started()) {
    unfinished_frame_.reset();
    return false;
  }
  return true;
}

Result<bool> NodeConnection::finish_frame(Deadline deadline) {
  while (unfinished_frame_) {
    const Result<bool> is_complete = unfinished_frame_->send(socket_.get());
    FLOE_RETURN_IF_ERROR(is_complete);
    if (*is_complete) {
      unfinished_frame_.reset();
    } else if (is_expired(deadline)) {
      return false;
    } else {
      poll_socket(socket_.get(), POLLOUT, deadline);
    }
  }
  return true;
}

void NodeConnection::continue_sending() {
  if (const std::unique_lock lock(send_mutex_, std::try_to_lock); lock) {
    std::ignore = finish_frame(TimePoint());  // The next call reports a failure.
  }
}

Result<std::optional<Packet>> NodeConnection::receive_packet(Deadline deadline) {
  Result<std::optional<Packet>> packet = std::optional<Packet>();
  const auto poll = [&] {
    packet = reader_.receive(socket_.get(), MSG_DONTWAIT);
    return !packet || packet->has_value() || is_expired(deadline);
  };
  poller_.wait(poll, [&] { packet = block_for_packet(deadline); });
  return packet;
}

Result<std::optional<Packet>> NodeConnection::block_for_packet(Deadline deadline) {
  while (true) {
    Result<std::optional<Packet>> packet = reader_.receive(socket_.get(), deadline ? MSG_DONTWAIT : 0);
    if (!packet || packet->has_value() || is_expired(deadline)) {
      return packet;
    }
    poll_socket(socket_.get(), POLLIN, deadline);
  }
}

void NodeConnection::wait_for_reply(std::unique_lock<std::mutex>& lock, PendingCall& call, Deadline deadline) {
  call.is_waiting = true;
  while (!call.reply && !failure_ && !is_expired(deadline)) {
    if (is_receiving_) {
      call.wakeup.wait_until(lock, deadline.value_or(std::chrono::steady_clock::now() + kForever));
      continue;
    }
    receive_reply(lock, deadline);
  }
}

void NodeConnection::receive_late_replies(Duration timeout) {
  const CancellationBlocker cancellation_blocker;
  std::unique_lock lock(mutex_);
  if (!abandoned_reservations_.empty() && !is_receiving_) {
    receive_reply(lock, std::chrono::steady_clock::now() + timeout);
    wake_next_receiver();
  }
}

void NodeConnection::receive_reply(std::unique_lock<std::mutex>& lock, Deadline deadline) {
  is_receiving_ = true;
  lock.unlock();
  Result<std::optional<Packet>> packet = receive_packet(deadline);
  lock.lock();
  is_receiving_ = false;
  if (!packet) {
    record_failure(packet.error());
  } else if (packet->has_value()) {
    deliver_reply(**std::move(packet));
  }
}

void NodeConnection::deliver_reply(Packet reply) {
  const Result<wire::Envelope> envelope = wire::read_envelope(reply);
  if (!envelope) {
    return record_failure(envelope.error());
  }
  node_version_ = wire::get_client_protocol_version(*envelope);
  if (const auto call = pending_calls_.find(envelope->request_id); call != pending_calls_.end()) {
    call->second.reply = std::move(reply);
    call->second.wakeup.notify_one();
  } else {
    abandoned_reservations_.erase(envelope->request_id);
  }
}

// Every call runs this as it ends, so the role of receiver, and a failure, pass from each waiter to the next.
void NodeConnection::wake_next_receiver() {
  if (is_receiving_) {
    return;
  }
  const auto waiter = std::ranges::find_if(pending_calls_, [](const auto& entry) { return entry.second.is_waiting; });
  if (waiter != pending_calls_.end()) {
    waiter->second.wakeup.notify_one();
  }
}

void NodeConnection::record_failure(const Error& cause) {
  if (failure_) {
    return;
  }
  failure_ = make_error(ErrorCode::kDisconnected, "lost the node at {}: {}", socket_path_, cause.message);
  abandoned_reservations_.clear();
  shut_down();
  if (disconnect_handler_) {
    disconnect_handler_();
  }
}

}  // namespace floe
