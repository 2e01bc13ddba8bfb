#pragma once

#include <memory>

#include "base/file_descriptor.h"
#include "sync/channel_memory.h"
#include "sync/channel_socket.h"
#include "tls/record_cipher.h"

namespace floe {

/// A ChannelSocket on a TCP connection whose TLS handshake the two nodes have made. A record is one TLS record with its
/// header, followed by those of its payload.
class RecordSocket final : public ChannelSocket {
 public:
  /// `socket` is non-blocking. The two ends have the same `secret`, and differ in `is_first_end`.
  RecordSocket(FileDescriptor socket, const ChannelMemory::Secret& secret, bool is_first_end);

  State get_state() const override { return state_; }
  int get_descriptor() const override { return socket_.get(); }
  bool flush() override;
  void send_record(const RecordHeader& header, std::span<const std::byte> payload) override;
  bool receive_bytes() override;
  std::optional<RecordHeader> open_record(std::span<std::byte> ring) override;

 private:
  /// Makes the system call `sendmsg` or `recvmsg`, and returns the part of `bytes` that it has transferred.
  std::span<std::byte> transfer_bytes(long call_number, std::span<std::byte> bytes);
  /// Decrypts the next `plaintext.size()` bytes, which have arrived.
  bool decrypt(std::span<std::byte> plaintext);
  void encrypt(std::span<const std::byte> plaintext);

  FileDescriptor socket_;
  State state_ = State::kOpen;
  tls::RecordCipher output_cipher_;
  tls::RecordCipher input_cipher_;
  /// The ciphertext that has not been sent, and that which has not been decrypted, with the buffers that hold them.
  std::unique_ptr<std::byte[]> output_buffer_;
  std::span<std::byte> output_;
  std::unique_ptr<std::byte[]> input_buffer_;
  std::span<std::byte> input_;
  /// Of the record whose payload has not arrived completely.
  std::optional<RecordHeader> input_header_;
};

}  // namespace floe
