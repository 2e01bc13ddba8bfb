#include "client/interception/synchronous_io.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cerrno>
#include <climits>
#include <cstring>

#include "client/interception/bounce_buffer.h"
#include "client/interception/readable_memory.h"
#include "client/interception/socket_calls.h"
#include "client/interception/space_pointers.h"
#include "client/space/region_protection.h"

namespace floe {
namespace {

/// The kernel's MAX_RW_COUNT, to which it truncates every transfer.
constexpr size_t kMaxCallSize = INT_MAX / kPageSize * kPageSize;
/// A check of a longer private segment would cost more than its transfer.
constexpr size_t kMaxCheckedSegmentSize = 16 * kPageSize;

/// Copies between a bounce buffer and consecutive bytes of the caller's segments.
class SegmentCursor {
 public:
  SegmentCursor(std::span<const iovec> segments, bool is_input) : segments_(segments), is_input_(is_input) {}

  void copy_next(std::span<std::byte> buffer) {
    while (!buffer.empty() && !segments_.empty()) {
      const iovec segment = segments_.front();
      std::byte* const bytes = static_cast<std::byte*>(segment.iov_base) + offset_;
      const size_t size = std::min(buffer.size(), segment.iov_len - offset_);
      std::copy_n(is_input_ ? buffer.data() : bytes, size, is_input_ ? bytes : buffer.data());
      buffer = buffer.subspan(size);
      offset_ += size;
      if (offset_ == segment.iov_len) {
        segments_ = segments_.subspan(1);
        offset_ = 0;
      }
    }
  }

 private:
  std::span<const iovec> segments_;
  bool is_input_;
  size_t offset_ = 0;  ///< In the first of `segments_`.
};

/// Returns no segment for arguments that the kernel rejects.
std::span<const iovec> make_segments(const iovec* segments, size_t segment_count) {
  return {segments,
          segment_count <= IOV_MAX && is_readable(segments, segment_count * sizeof(iovec)) ? segment_count : 0};
}

bool has_file_offset(const SystemCall& call) {
  constexpr std::array<long, 6> kNumbers{SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2};
  return std::ranges::count(kNumbers, call.number) != 0 && call.arguments[3] != -1;
}

/// Returns the MSG_* flags of `call`, or 0 if it takes none.
long get_socket_flags(const SystemCall& call) {
  if (call.number == SYS_sendto || call.number == SYS_recvfrom) {
    return call.arguments[3];
  }
  return call.number == SYS_sendmsg || call.number == SYS_recvmsg ? call.arguments[2] : 0;
}

/// Whether consecutive smaller calls that reuse one buffer have the effect of `call`. That excludes a datagram, an
/// atomic append, and input from a stream, where a further call could block.
bool can_split_call(const SystemCall& call, bool is_input) {
  constexpr long kWholeCallFlags = MSG_ZEROCOPY | MSG_OOB | MSG_FASTOPEN;
  if (call.number == SYS_getrandom || call.number == SYS_process_vm_readv || call.number == SYS_process_vm_writev ||
      (get_socket_flags(call) & kWholeCallFlags) != 0 ||
      (call.number == SYS_sendmsg && call.get_pointer<msghdr>(1)->msg_controllen != 0)) {
    return false;
  }
  const int descriptor = static_cast<int>(call.arguments[0]);
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) {
    return true;  // The first piece reports the error.
  }
  if (S_ISREG(status.st_mode) || S_ISBLK(status.st_mode)) {
    const bool has_append_flag = call.number == SYS_pwritev2 && (call.arguments[5] & RWF_APPEND) != 0;
    return is_input || (!has_append_flag && (::fcntl(descriptor, F_GETFL) & O_APPEND) == 0);
  }
  int socket_type = 0;
  socklen_t option_size = sizeof(socket_type);
  ::getsockopt(descriptor, SOL_SOCKET, SO_TYPE, &socket_type, &option_size);
  return !is_input && (S_ISFIFO(status.st_mode) || socket_type == SOCK_STREAM);
}

/// Runs `call` on `buffer` in place of the caller's memory.
long run_with_buffer(SystemCall call, const IoSignature& signature, iovec buffer) {
  long* const arguments = &call.arguments[signature.pointer_index];
  if (signature.layout != BufferLayout::kMessage) {
    const bool is_vector = signature.layout == BufferLayout::kVector;
    arguments[0] = reinterpret_cast<long>(is_vector ? &buffer : buffer.iov_base);
    arguments[1] = is_vector ? 1 : static_cast<long>(buffer.iov_len);
    return enter_kernel(call);
  }
  msghdr& original = *call.get_pointer<msghdr>(signature.pointer_index);
  msghdr message = original;
  message.msg_iov = &buffer;
  message.msg_iovlen = 1;
  arguments[0] = reinterpret_cast<long>(&message);
  const long result = enter_kernel(call);
  if (signature.is_input && result >= 0) {
    copy_received_fields(message, original);
  }
  return result;
}

long transfer_segments(SystemCall call, const IoSignature& signature, std::span<const iovec> segments) {
  if (segments.empty() || (!is_in_space(segments.data()) && !has_segment_in_space(segments))) {
    return enter_kernel(call);
  }
  size_t total_size = 0;
  for (const iovec& segment : segments) {
    if (segment.iov_len > SSIZE_MAX) {
      return -EINVAL;
    }
    if (!is_readable(segment.iov_base, std::min(segment.iov_len, kMaxCheckedSegmentSize)) ||
        (signature.is_input && segment.iov_len > 0 && is_in_read_only_region(segment.iov_base))) {
      return -EFAULT;
    }
    total_size = std::min(total_size + segment.iov_len, kMaxCallSize);
  }
  const bool is_split = total_size > BounceBuffer::kPooledSize && can_split_call(call, signature.is_input);
  const size_t buffer_size = is_split ? BounceBuffer::kPooledSize : std::max<size_t>(total_size, 1);
  const BounceBuffer bounce_buffer(buffer_size, (get_socket_flags(call) & MSG_ZEROCOPY) == 0);
  std::byte* const buffer = bounce_buffer.get_data();
  if (buffer == nullptr) {
    return -ENOMEM;
  }
  if ((get_socket_flags(call) & MSG_TRUNC) != 0) {  // TCP then counts bytes that it does not store.
    SegmentCursor(segments, false).copy_next({buffer, std::min(buffer_size, total_size)});
  }

  SegmentCursor cursor(segments, signature.is_input);
  for (long done_size = 0;;) {
    const size_t piece_size = std::min(buffer_size, total_size - done_size);
    if (!signature.is_input) {
      cursor.copy_next({buffer, piece_size});
    }
    const long result = run_with_buffer(call, signature, {buffer, piece_size});
    if (result < 0) {
      return done_size > 0 ? done_size : result;
    }
    if (signature.is_input) {
      cursor.copy_next({buffer, std::min<size_t>(result, piece_size)});  // With MSG_TRUNC, `result` can be larger.
    }
    done_size += result;
    if (std::cmp_not_equal(result, piece_size) || std::cmp_equal(done_size, total_size)) {
      return done_size;
    }
    if (has_file_offset(call)) {
      call.arguments[3] += result;
    }
  }
}

/// Runs recvmmsg or sendmmsg one message at a time. With a timeout, recvmmsg waits only for the first.
long transfer_messages(const SystemCall& call, bool is_input) {
  std::span messages(call.get_pointer<mmsghdr>(1), std::min<unsigned>(call.arguments[2], IOV_MAX));
  while (!is_readable(messages.data(), messages.size_bytes())) {
    messages = messages.first(messages.size() - 1);
  }
  if (std::ranges::none_of(messages, [](const mmsghdr& message) {
        return has_metadata_in_space(message.msg_hdr) || is_in_space(message.msg_hdr.msg_iov) ||
               has_segment_in_space(make_segments(message.msg_hdr.msg_iov, message.msg_hdr.msg_iovlen));
      })) {
    return enter_kernel(call);
  }
  if (is_in_read_only_region(messages.data())) {
    return -EFAULT;
  }
  const bool waits_for_one = is_input && ((call.arguments[3] & MSG_WAITFORONE) != 0 || call.arguments[4] != 0);
  long flags = call.arguments[3] & ~long{MSG_WAITFORONE};
  long message_count = 0;
  for (mmsghdr& message : messages) {
    const long result = run_synchronous_call({is_input ? SYS_recvmsg : SYS_sendmsg,
                                              {call.arguments[0], reinterpret_cast<long>(&message.msg_hdr), flags},
                                              call.is_cancellation_point});
    if (result < 0) {
      return message_count > 0 ? message_count : result;
    }
    message.msg_len = static_cast<unsigned>(result);
    ++message_count;
    size_t message_size = 0;
    for (const iovec& segment : make_segments(message.msg_hdr.msg_iov, message.msg_hdr.msg_iovlen)) {
      message_size += segment.iov_len;
    }
    if (!is_input && message.msg_len < message_size) {
      break;
    }
    flags |= waits_for_one ? MSG_DONTWAIT : 0;
  }
  return message_count;
}

long transfer_data(const SystemCall& call) {
  const auto* const signature = std::ranges::find(kIoSignatures, call.number, &IoSignature::number);
  if (signature == kIoSignatures.end() || call.arguments[signature->pointer_index] == 0) {
    return enter_kernel(call);
  }
  const size_t index = signature->pointer_index;
  switch (signature->layout) {
    case BufferLayout::kContiguous: {
      const iovec segment{call.get_pointer<void>(index), static_cast<size_t>(call.arguments[index + 1])};
      return transfer_segments(call, *signature, {&segment, 1});
    }
    case BufferLayout::kVector: {
      const auto segment_count = static_cast<unsigned>(call.arguments[index + 1]);
      return transfer_segments(call, *signature, make_segments(call.get_pointer<iovec>(index), segment_count));
    }
    case BufferLayout::kMessage: {
      const msghdr& message = *call.get_pointer<msghdr>(index);  // `run_with_private_metadata` has checked it.
      return transfer_segments(call, *signature, make_segments(message.msg_iov, message.msg_iovlen));
    }
    case BufferLayout::kMessageArray:
      break;
  }
  return transfer_messages(call, signature->is_input);
}

}  // namespace

long run_synchronous_call(const SystemCall& call) { return run_with_private_metadata(call, transfer_data); }

}  // namespace floe
