#include "client/tasks/record_socket.h"

#include <sys/socket.h>
#include <sys/syscall.h>

#include <cerrno>
#include <cstring>

#include "client/interception/machine_code.h"

namespace floe {
namespace {

constexpr size_t get_ciphertext_size(size_t plaintext_size) {
  return plaintext_size + (plaintext_size + tls::kMaxPlaintextSize - 1) / tls::kMaxPlaintextSize * tls::kRecordOverhead;
}

constexpr size_t kMaxChannelRecordSize =
    get_ciphertext_size(sizeof(ChannelSocket::RecordHeader)) + get_ciphertext_size(ChannelSocket::kMaxPayloadSize);
constexpr size_t kSocketInputSize = 2 * kMaxChannelRecordSize;

tls::TrafficSecret select_secret(const ChannelMemory::Secret& secret, bool is_first_half) {
  tls::TrafficSecret half;
  static_assert(sizeof(secret) == 2 * sizeof(half));
  std::memcpy(half.data(), secret.data() + (is_first_half ? 0 : sizeof(half)), sizeof(half));
  return half;
}

}  // namespace

RecordSocket::RecordSocket(FileDescriptor socket, const ChannelMemory::Secret& secret, bool is_first_end)
    : socket_(std::move(socket)),
      output_cipher_(select_secret(secret, is_first_end)),
      input_cipher_(select_secret(secret, !is_first_end)),
      output_buffer_(std::make_unique_for_overwrite<std::byte[]>(kMaxChannelRecordSize)),
      input_buffer_(std::make_unique_for_overwrite<std::byte[]>(kSocketInputSize)),
      input_(input_buffer_.get(), 0) {}

// The C library's functions are cancellation points, and libfloe has redirected them. Its seccomp filters inspect the
// arguments of `sendto` and `recvfrom`, whereas the kernel has cached their verdict for `sendmsg` and `recvmsg`.
std::span<std::byte> RecordSocket::transfer_bytes(long call_number, std::span<std::byte> bytes) {
  iovec segment{bytes.data(), bytes.size()};
  msghdr message{.msg_iov = &segment, .msg_iovlen = 1};
  const long size =
      enter_kernel({call_number, {socket_.get(), reinterpret_cast<long>(&message), MSG_DONTWAIT | MSG_NOSIGNAL}});
  if (size <= 0 && size != -EAGAIN && size != -EINTR) {
    state_ = State::kClosed;
  }
  return bytes.first(std::max(size, 0L));
}

bool RecordSocket::flush() {
  if (!output_.empty() && state_ == State::kOpen) {
    output_ = output_.subspan(transfer_bytes(SYS_sendmsg, output_).size());
  }
  return output_.empty() && state_ == State::kOpen;
}

void RecordSocket::encrypt(std::span<const std::byte> plaintext) {
  while (!plaintext.empty()) {
    const size_t size = std::min(plaintext.size(), tls::kMaxPlaintextSize);
    output_cipher_.encrypt_record(plaintext.first(size), output_.data() + output_.size());
    output_ = {output_.data(), output_.size() + get_ciphertext_size(size)};
    plaintext = plaintext.subspan(size);
  }
}

void RecordSocket::send_record(const RecordHeader& header, std::span<const std::byte> payload) {
  output_ = {output_buffer_.get(), 0};
  encrypt(std::as_bytes(std::span(&header, 1)));
  encrypt(payload);
  flush();
}

bool RecordSocket::receive_bytes() {
  if (state_ != State::kOpen) {
    return false;
  }
  if (input_.empty() || input_.data() > input_buffer_.get() + kMaxChannelRecordSize) {
    std::memmove(input_buffer_.get(), input_.data(), input_.size());
    input_ = {input_buffer_.get(), input_.size()};
  }
  const size_t size =
      transfer_bytes(SYS_recvmsg, {input_.data() + input_.size(), input_buffer_.get() + kSocketInputSize}).size();
  input_ = {input_.data(), input_.size() + size};
  return size > 0;
}

bool RecordSocket::decrypt(std::span<std::byte> plaintext) {
  while (!plaintext.empty()) {
    const size_t size = std::min(plaintext.size(), tls::kMaxPlaintextSize);
    const std::span<const std::byte> record = input_.first(get_ciphertext_size(size));
    const Result<size_t> record_size = tls::parse_record_size(record.first<tls::kRecordHeaderSize>());
    if (!record_size || *record_size != record.size() || !input_cipher_.decrypt_record(record, plaintext.data())) {
      state_ = State::kCorrupt;
      return false;
    }
    input_ = input_.subspan(record.size());
    plaintext = plaintext.subspan(size);
  }
  return true;
}

std::optional<ChannelSocket::RecordHeader> RecordSocket::open_record(std::span<std::byte> ring) {
  if (!input_header_ && (input_.size() < get_ciphertext_size(sizeof(RecordHeader)) ||
                         !decrypt(std::as_writable_bytes(std::span(&input_header_.emplace(), 1))))) {
    return std::nullopt;
  }
  const std::span<std::byte> payload = ChannelMemory::get_part(ring, input_header_->offset, input_header_->size);
  if (payload.size() != input_header_->size || payload.size() > kMaxPayloadSize) {
    state_ = State::kCorrupt;
    return std::nullopt;
  }
  if (input_.size() < get_ciphertext_size(payload.size()) || !decrypt(payload)) {
    return std::nullopt;
  }
  return std::exchange(input_header_, std::nullopt);
}

}  // namespace floe
