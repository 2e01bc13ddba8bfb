#include "ipc/frame.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "base/system_error.h"

namespace floe::ipc {
namespace {

/// With the default buffer, each 200 KiB of a frame costs the sender a sleep and the receiver a wake-up. The kernel
/// caps the size at net.core.wmem_max.
constexpr size_t kMinBulkFrameSize = size_t{256} << 10;
constexpr int kBulkSocketBufferSize = 1 << 20;

struct alignas(cmsghdr) ControlBuffer : std::array<std::byte, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> {};

void attach_descriptors(msghdr& message, ControlBuffer& control, const Descriptors& descriptors) {
  message.msg_control = control.data();
  message.msg_controllen = CMSG_SPACE(descriptors.size() * sizeof(int));
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(descriptors.size() * sizeof(int));
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::ranges::transform(descriptors, reinterpret_cast<int*>(CMSG_DATA(header)), &FileDescriptor::get);
}

void collect_descriptors(const msghdr& message, Descriptors& descriptors) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header != nullptr && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS) {
    const size_t count = (header->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    for (const int descriptor : std::span(reinterpret_cast<const int*>(CMSG_DATA(header)), count)) {
      descriptors.emplace_back(descriptor);
    }
  }
}

}  // namespace

Result<> check_frame_size(size_t size) {
  if (size > kMaxFrameSize) {
    return make_error(ErrorCode::kInvalidArgument, "a message of {} bytes exceeds the limit of {}", size,
                      kMaxFrameSize);
  }
  return Ok{};
}

OutgoingFrame::OutgoingFrame(Packet packet, Descriptors descriptors)
    : packet_(std::move(packet)), descriptors_(std::move(descriptors)) {
  FLOE_CHECK(get_size() <= kMaxFrameSize && descriptors_.size() <= kMaxDescriptorCount);
}

Result<bool> OutgoingFrame::send(int socket) {
  FramePrefix prefix{static_cast<uint32_t>(packet_.header.size()), static_cast<uint32_t>(packet_.payload.size())};
  std::array<iovec, 3> parts{{{&prefix, sizeof(prefix)},
                              {packet_.header.data(), packet_.header.size()},
                              {packet_.payload.data(), packet_.payload.size()}}};
  size_t skip_size = sent_size_;
  for (iovec& part : parts) {
    const size_t size = std::min(skip_size, part.iov_len);
    part = {static_cast<std::byte*>(part.iov_base) + size, part.iov_len - size};
    skip_size -= size;
  }
  if (!is_started() && get_size() >= kMinBulkFrameSize) {
    ::setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &kBulkSocketBufferSize, sizeof(kBulkSocketBufferSize));
  }
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  ControlBuffer control{};
  if (!descriptors_.empty()) {
    attach_descriptors(message, control, descriptors_);
  }
  const ssize_t size = ::sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0) {
    return errno == EAGAIN ? Result<bool>(false) : make_system_error("sendmsg");
  }
  descriptors_.clear();
  sent_size_ += static_cast<size_t>(size);
  return sent_size_ == sizeof(prefix) + get_size();
}

Result<std::optional<Packet>> FrameReader::receive(int socket, int flags) {
  while (true) {
    Result<std::optional<Packet>> packet = parse_buffered_bytes();
    if (!packet || packet->has_value()) {
      return packet;
    }
    const size_t kept_size = unparsed_.size();
    if (kept_size > 0) {
      std::memmove(buffer_.data(), unparsed_.data(), kept_size);
      unparsed_ = std::span(buffer_).first(kept_size);
    }
    const Result<size_t> size =
        receive_bytes(socket, flags, partial_packet_ ? missing_ : std::span(buffer_).subspan(kept_size));
    FLOE_RETURN_IF_ERROR(size);
    if (*size == 0) {
      return std::nullopt;
    }
    if (partial_packet_) {
      missing_ = missing_.subspan(*size);
    } else {
      unparsed_ = std::span(buffer_).first(kept_size + *size);
    }
  }
}

Result<std::optional<Packet>> FrameReader::parse_buffered_bytes() {
  if (!partial_packet_ && unparsed_.size() >= sizeof(FramePrefix)) {
    FramePrefix prefix;
    std::memcpy(&prefix, unparsed_.data(), sizeof(prefix));
    unparsed_ = unparsed_.subspan(sizeof(prefix));
    const size_t frame_size = size_t{prefix.header_size} + prefix.payload_size;
    FLOE_RETURN_IF_ERROR(check_frame_size(frame_size));
    const Buffer body = Buffer::allocate(frame_size);
    partial_packet_ = {body.slice(0, prefix.header_size), body.slice(prefix.header_size, prefix.payload_size)};
    const size_t buffered_size = std::min(frame_size, unparsed_.size());
    std::ranges::copy(unparsed_.first(buffered_size), body.data());
    unparsed_ = unparsed_.subspan(buffered_size);
    missing_ = body.span().subspan(buffered_size);
  }
  return missing_.empty() ? std::exchange(partial_packet_, std::nullopt) : std::nullopt;
}

Result<size_t> FrameReader::receive_bytes(int socket, int flags, std::span<std::byte> destination) {
  iovec part{destination.data(), destination.size()};
  ControlBuffer control{};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = TEMP_FAILURE_RETRY(::recvmsg(socket, &message, flags | MSG_CMSG_CLOEXEC));
  if (size < 0) {
    return errno == EAGAIN ? Result<size_t>(0) : make_system_error("recvmsg");
  }
  if (size == 0) {
    return Error{ErrorCode::kDisconnected, "the connection was closed"};
  }
  collect_descriptors(message, descriptors_);
  if (descriptors_.size() > kMaxDescriptorCount) {
    return make_error(ErrorCode::kInvalidArgument, "received more than {} file descriptors", kMaxDescriptorCount);
  }
  return static_cast<size_t>(size);
}

}  // namespace floe::ipc
