#pragma once

#include <memory>

#include "sync/channel_memory.h"
#include "sync/channel_socket.h"
#include "sync/task_segment.h"

namespace floe {

/// One task's end of a channel. No call blocks. It reads each byte from whichever path delivers it first.
class TaskChannel {
 public:
  /// `segment` outlives this object.
  TaskChannel(const TaskSegment& segment, std::shared_ptr<SharedMemory> memory, const wire::OpenChannelReplyT& reply,
              uint32_t task_index, uint32_t peer_index);

  uint32_t get_peer_index() const { return peer_index_; }
  bool is_remote() const { return is_remote_; }
  size_t get_ring_size() const { return memory_.get_ring_size(); }
  /// The bytes that fit in the ring once the peer has read all earlier ones, whether or not it has acknowledged them.
  size_t get_guaranteed_capacity() const { return get_ring_size() - get_ring_size() / kAcknowledgementDivisor; }
  /// The input holds all that the peer had sent by the time of the result.
  PeerProgress load_peer_progress() const;

  /// Returns contiguous free space, which is empty if the ring is full.
  std::span<std::byte> get_write_span();
  void commit_write(size_t size) { written_offset_ += size; }
  /// Returns the number of bytes that fitted.
  size_t write(std::span<const std::byte> bytes);
  /// Passes on what has been written. Returns false if it must be called again.
  bool flush();

  /// Returns the next contiguous bytes, or none.
  std::span<const std::byte> get_read_span();
  void commit_read(size_t size) { consumed_offset_ += size; }
  size_t read(std::span<std::byte> bytes);
  /// Lets the peer reuse the space of what has been read.
  void acknowledge();

  // The rest is for a remote peer.

  bool is_socket_offered() const { return memory_.get_header().socket_state == ChannelMemory::SocketState::kOffered; }
  uint64_t get_socket_id() const { return socket_id_; }
  const ChannelMemory::Secret& get_secret() const { return memory_.get_header().secret; }
  /// Takes the offered socket, or declines it for good if `socket` is null.
  void set_socket(std::unique_ptr<ChannelSocket> socket);
  /// Returns null unless the socket is the path by which the peer's next message is expected.
  const ChannelSocket* find_awaited_socket() const;
  bool has_socket() const { return socket_ != nullptr; }
  bool is_socket_blocked() const { return is_socket_blocked_; }
  void poll_socket();
  /// Sends the position of this task, which has ended a step. Returns false if the node must send it too.
  bool send_position(wire::TaskPosition position);
  /// Has the peer's node forward the stream and report the peer's progress.
  void report_stall();

 private:
  /// A receiver acknowledges by itself once it has read this fraction of the ring.
  static constexpr size_t kAcknowledgementDivisor = 4;

  void send_record(std::span<const std::byte> payload, uint64_t position = 0);
  void close_failed_socket();

  const TaskSegment& segment_;
  ChannelMemory memory_;
  uint32_t peer_index_;
  bool is_remote_;
  uint64_t socket_id_;

  uint64_t written_offset_ = 0;
  uint64_t published_offset_ = 0;
  /// Copies of the counters that the other side writes.
  uint64_t output_consumed_offset_ = 0;
  uint64_t input_written_offset_ = 0;
  uint64_t consumed_offset_ = 0;
  uint64_t published_consumed_offset_ = 0;
  /// The values of `consumed_offset_` at the last record, and at the last notification of the node.
  uint64_t acknowledged_offset_ = 0;
  uint64_t notified_offset_ = 0;

  std::unique_ptr<ChannelSocket> socket_;
  bool is_socket_blocked_ = false;
  /// The socket has been blocked since a stall. A peer that needs no more bytes from it may never drain it, so `flush`
  /// leaves the rest to the node, which forwards it once the peer stalls.
  bool has_socket_stalled_ = false;
  uint64_t sent_offset_ = 0;
  /// A private ring for what the socket delivers, which ends at `received_offset_`.
  std::unique_ptr<std::byte[]> received_bytes_;
  uint64_t received_offset_ = 0;
};

}  // namespace floe
