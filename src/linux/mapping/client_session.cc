#include "linux/mapping/client_session.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/descriptor_limit.h"
#include "linux/mapping/client_page_table.h"
#include "linux/mapping/shared_memory_registry.h"
#include "linux/network/task_socket_registry.h"
#include "wire/admin.fbs.h"
#include "wire/client.fbs.h"
#include "wire/client_version.h"
#include "wire/task_protocol.h"
#include "wire/transfer_limit.h"

namespace floe {
namespace {

/// The requests that one connection handles before other work runs.
constexpr size_t kBatchSize = 16;

using WaitType = asio::posix::descriptor_base::wait_type;

size_t predict_reply_size(const Packet& request, wire::TypeId type) {
  if (type == wire::get_type_id<wire::ReadExportRequestT>()) {
    return wire::kMaxTransferSize;
  }
  if (type != wire::get_type_id<wire::ReadMemoryRequestT>()) {
    return 0;
  }
  const auto read = wire::decode<wire::ReadMemoryRequestT>(request);
  return read ? std::min<size_t>(read->size, wire::kMaxTransferSize) : 0;
}

}  // namespace

/// The ReplySink of one call.
class ClientSession::PendingReply {
 public:
  PendingReply(ClientSession& session, uint64_t call_id)
      : complete_(session.guard([&session, call_id](Packet reply) { session.complete_call(call_id, reply); })) {}
  PendingReply(PendingReply&& other) noexcept : complete_(std::exchange(other.complete_, nullptr)) {}

  ~PendingReply() {
    if (complete_) {
      // Posted, so that a `reset` in the same callback ends the call with kRolledBack first.
      post([complete = std::move(complete_)]() mutable {
        complete(wire::encode_error({ErrorCode::kDisconnected, "the node abandoned the request"}));
      });
    }
  }

  void operator()(Packet reply) {
    if (auto complete = std::exchange(complete_, nullptr)) {
      complete(std::move(reply));
    }
  }

 private:
  ClientServer::ReplySink complete_;
};

ClientSession::ClientSession(EventLoop& loop, ClientId client, FileDescriptor socket, UserfaultMapping& mapping,
                             ClientServer::RequestHandler& request_handler, Callback close_handler)
    : loop_(loop),
      client_(client),
      socket_(loop.get_context(), socket.release()),
      mapping_(mapping),
      request_handler_(request_handler),
      close_handler_(std::move(close_handler)) {
  post(guard([this] { receive_requests(); }));
}

void ClientSession::end_generation(const std::optional<Error>& error) {
  if (generation_ == kAnyGeneration || end_error_) {
    return;
  }
  end_error_ = error.value_or(make_rollback_error());
  while (!calls_.empty()) {
    complete_call(calls_.begin()->first, wire::encode_error(*end_error_));
  }
}

bool ClientSession::is_hung_up() {
  pollfd entry{.fd = socket_.native_handle(), .events = POLLRDHUP};
  return ::poll(&entry, 1, 0) == 1;
}

bool ClientSession::has_capacity() const {
  return calls_.size() + replies_.size() < wire::kMaxCallCount && reserved_size_ < wire::kMaxReservedSize;
}

void ClientSession::receive_requests() {
  for (size_t count = 0; count < kBatchSize; ++count) {
    if (is_closed_) {
      return;
    }
    if (!has_capacity()) {
      pause_receiving();
      return;
    }
    const Result<std::optional<Packet>> request = reader_.receive(socket_.native_handle(), MSG_DONTWAIT);
    if (request && !request->has_value()) {
      socket_.async_wait(WaitType::wait_read, guard([this](std::error_code /*error*/) { receive_requests(); }));
      return;
    }
    if (const Result<> result = request ? handle_request(**request) : request.error(); !result) {
      if (result.has_error(ErrorCode::kInvalidArgument)) {
        spdlog::warn("closing the connection of client {}: {}", client_, result.error().message);
      }
      close();
    }
  }
  post(guard([this] { receive_requests(); }));
}

void ClientSession::pause_receiving() {
  is_paused_ = true;
  if (is_hung_up()) {
    close();
  } else if (!std::exchange(is_watching_hangup_, true)) {
    socket_.async_wait(WaitType::wait_error, guard([this](std::error_code /*error*/) {
                         is_watching_hangup_ = false;
                         if (is_paused_) {  // The wake-up may be spurious, so this checks the socket again.
                           pause_receiving();
                         }
                       }));
  }
}

void ClientSession::resume_receiving_if_possible() {
  if (is_paused_ && has_capacity()) {
    is_paused_ = false;
    post(guard([this] { receive_requests(); }));
  }
}

Result<> ClientSession::handle_request(const Packet& request) {
  const Result<wire::Envelope> envelope = wire::read_envelope(request);
  FLOE_RETURN_IF_ERROR(envelope);
  if (envelope->kind != wire::MessageKind::kRequest) {
    return make_error(ErrorCode::kInvalidArgument, "message type {:#x} is not sent as a request", envelope->type);
  }
  const uint64_t call_id = ++call_count_;
  const size_t size = ipc::get_frame_size(request) + predict_reply_size(request, envelope->type);
  calls_[call_id] = {envelope->request_id, envelope->type, size};
  reserved_size_ += size;

  const auto complete_with_descriptors = [&](Result<ipc::Descriptors> descriptors) {
    if (descriptors) {
      complete_call(call_id, wire::encode(Ok{}), *std::move(descriptors));
    } else {
      complete_call(call_id, wire::encode_error(descriptors.error()));
    }
  };
  const Result<> version_check =
      wire::check_client_protocol(wire::get_client_protocol_version(*envelope), wire::kClientProtocolVersion);
  if (!version_check && !wire::is_outage_request(request)) {
    complete_call(call_id, wire::encode_error(version_check.error()));
  } else if (end_error_) {
    complete_call(call_id, wire::encode_error(*end_error_));
  } else if (envelope->type == wire::get_type_id<wire::RegisterMappingRequestT>()) {
    complete_with_descriptors(register_mapping(request));
  } else if (envelope->type == wire::get_type_id<wire::BeginUnmapRequestT>()) {
    complete_call(call_id, wire::encode_result(begin_unmap(request)));
  } else if (envelope->type == wire::get_type_id<wire::EndUnmapRequestT>()) {
    complete_call(call_id, wire::encode_result(end_unmap()));
  } else if (envelope->type == wire::get_type_id<wire::OpenSharedMemoryRequestT>()) {
    complete_with_descriptors(share_memory(request));
  } else if (envelope->type == wire::get_type_id<wire::TakeTaskSocketRequestT>()) {
    complete_with_descriptors(take_task_socket(request));
  } else {
    request_handler_(client_, request, PendingReply(*this, call_id));
  }
  return Ok{};
}

Result<ipc::Descriptors> ClientSession::register_mapping(const Packet& packet) {
  ipc::Descriptors descriptors = reader_.take_descriptors();
  const auto request = wire::decode<wire::RegisterMappingRequestT>(packet);
  FLOE_RETURN_IF_ERROR(request);
  if (generation_ == kAnyGeneration || descriptors.size() < 2 || descriptors.size() > 3) {
    return make_error(ErrorCode::kInvalidArgument,
                      "RegisterMappingRequest must follow an attach and carry 2 or 3 descriptors; the node received {}",
                      descriptors.size());
  }
  FLOE_RETURN_IF_ERROR(check_descriptor_reserve(descriptors[1].get(), DescriptorUse::kMapping));
  Result<std::shared_ptr<ipc::RevocationQueue>> queue =
      descriptors.size() == 3 ? ipc::map_revocation_queue(descriptors[2]) : std::shared_ptr<ipc::RevocationQueue>();
  FLOE_RETURN_IF_ERROR(queue);
  FLOE_RETURN_IF_ERROR(
      mapping_.add_client(client_, std::move(descriptors[0]), std::move(descriptors[1]), *std::move(queue)));
  return request->accepts_lock ? mapping_.get_client_lock().share_lock() : ipc::Descriptors();
}

Result<> ClientSession::begin_unmap(const Packet& packet) {
  const Result<wire::BeginUnmapRequestT> request = wire::decode<wire::BeginUnmapRequestT>(packet);
  FLOE_RETURN_IF_ERROR(request);
  if (request->first_page >= kSpacePageCount || request->page_count > kSpacePageCount - request->first_page) {
    return make_error(ErrorCode::kInvalidArgument, "{} pages from page {} are outside the space", request->page_count,
                      request->first_page);
  }
  if (ClientPageTable* page_table = mapping_.find_page_table(client_)) {
    page_table->begin_unmap({request->first_page, request->page_count});
  }
  return Ok{};
}

Result<> ClientSession::end_unmap() {
  if (ClientPageTable* page_table = mapping_.find_page_table(client_)) {
    page_table->end_unmap();
  }
  return Ok{};
}

Result<ipc::Descriptors> ClientSession::share_memory(const Packet& request) {
  const auto decoded = wire::decode<wire::OpenSharedMemoryRequestT>(request);
  FLOE_RETURN_IF_ERROR(decoded);
  return asio::use_service<SharedMemoryRegistry>(loop_.get_context()).share_memory(decoded->memory_id);
}

Result<ipc::Descriptors> ClientSession::take_task_socket(const Packet& request) {
  const auto decoded = wire::decode<wire::TakeTaskSocketRequestT>(request);
  FLOE_RETURN_IF_ERROR(decoded);
  auto socket = asio::use_service<TaskSocketRegistry>(loop_.get_context()).take_socket(decoded->socket_id);
  FLOE_RETURN_IF_ERROR(socket);
  ipc::Descriptors descriptors;
  descriptors.push_back(*std::move(socket));
  return descriptors;
}

void ClientSession::complete_call(uint64_t call_id, Packet reply, ipc::Descriptors descriptors) {
  const auto entry = calls_.extract(call_id);
  if (!entry || is_closed_) {
    return;
  }
  const Call& call = entry.mapped();
  if (const Result<> size_check = ipc::check_frame_size(ipc::get_frame_size(reply)); !size_check) {
    reply = wire::encode_error(size_check.error());
  } else if (call.type == wire::get_type_id<wire::AttachRequestT>()) {
    if (Result<ipc::Descriptors> frames = accept_attach(reply)) {
      descriptors = *std::move(frames);
    } else {
      reply = wire::encode_error(frames.error());
    }
  }
  reply.header = Buffer::copy_from(reply.header.span());  // The handler may give one packet to several sinks.
  wire::set_envelope(reply, wire::MessageKind::kReply, call.request_id, generation_, wire::kClientProtocolVersion);
  reserved_size_ = reserved_size_ - call.reserved_size + ipc::get_frame_size(reply);
  replies_.emplace_back(std::move(reply), std::move(descriptors));
  if (replies_.size() == 1) {
    send_replies();
  }
  resume_receiving_if_possible();
}

Result<ipc::Descriptors> ClientSession::accept_attach(const Packet& reply) {
  const Result<wire::AttachReplyT> attach = wire::decode<wire::AttachReplyT>(reply);
  FLOE_RETURN_IF_ERROR(attach);
  if (generation_ != kAnyGeneration) {
    return make_error(ErrorCode::kInvalidArgument, "client {} is already attached", client_);
  }
  Result<ipc::Descriptors> frames = mapping_.share_frames(attach->generation);
  if (frames) {
    generation_ = attach->generation;
  }
  return frames;
}

Error ClientSession::make_rollback_error() const {
  return make_error(ErrorCode::kRolledBack, "generation {} has ended: disconnect and connect again", generation_);
}

void ClientSession::send_replies() {
  while (!replies_.empty() && !is_closed_) {
    const Result<bool> is_complete = replies_.front().send(socket_.native_handle());
    if (!is_complete) {
      close();
    } else if (*is_complete) {
      reserved_size_ -= replies_.front().get_size();
      replies_.pop_front();
    } else {
      socket_.async_wait(WaitType::wait_write, guard([this](std::error_code /*error*/) {
                           send_replies();
                           resume_receiving_if_possible();
                         }));
      return;
    }
  }
}

void ClientSession::close() {
  if (!std::exchange(is_closed_, true)) {
    post(std::move(close_handler_));
  }
}

}  // namespace floe
