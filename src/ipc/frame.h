// Packets on a client socket. A frame is a FramePrefix, the packet's header and its payload, and may carry file
// descriptors. After any error of `send` or `receive` the stream is unusable.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "env/network.h"

namespace floe::ipc {

/// The limit on the header and the payload together.
inline constexpr size_t kMaxFrameSize = size_t{32} << 20;
inline constexpr size_t kMaxDescriptorCount = 3;

using Descriptors = std::vector<FileDescriptor>;

struct FramePrefix {
  uint32_t header_size = 0;
  uint32_t payload_size = 0;
};

inline size_t get_frame_size(const Packet& packet) { return packet.header.size() + packet.payload.size(); }
/// Fails with kInvalidArgument above kMaxFrameSize.
Result<> check_frame_size(size_t size);

/// One frame and the progress of its transmission.
class OutgoingFrame {
 public:
  /// `packet` has passed check_frame_size.
  explicit OutgoingFrame(Packet packet, Descriptors descriptors = {});

  size_t get_size() const { return get_frame_size(packet_); }
  bool is_started() const { return sent_size_ > 0; }

  /// Sends as much as `socket` accepts without blocking, and returns whether the frame is complete. Raises no SIGPIPE.
  Result<bool> send(int socket);

 private:
  Packet packet_;
  Descriptors descriptors_;
  size_t sent_size_ = 0;
};

/// Reassembles the frames of one socket. A small frame costs one system call. Not thread-safe.
class FrameReader {
 public:
  /// Returns the next packet, or nothing if `socket` would block. `flags` are those of recvmsg.
  Result<std::optional<Packet>> receive(int socket, int flags);

  /// Returns the descriptors received so far, which are close-on-exec.
  Descriptors take_descriptors() { return std::exchange(descriptors_, {}); }

 private:
  Result<std::optional<Packet>> parse_buffered_bytes();
  /// Returns 0 if `socket` would block.
  Result<size_t> receive_bytes(int socket, int flags, std::span<std::byte> destination);

  std::array<std::byte, 8192> buffer_{};
  std::span<std::byte> unparsed_;  ///< Inside `buffer_`.
  std::optional<Packet> partial_packet_;
  std::span<std::byte> missing_;  ///< The end of `partial_packet_`.
  Descriptors descriptors_;
};

}  // namespace floe::ipc
