// The two ends of the stream that link_protocol.h describes. They do no I/O and are not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "linux/network/link_protocol.h"

namespace floe {

/// Turns packets into a stream, and keeps each until the peer acknowledges its last byte.
/// Invariant: acknowledged_offset_ <= next_offset_ <= sent_offset_ <= end_offset_.
class OutgoingStream {
 public:
  using ByteSink = absl::FunctionRef<void(std::span<const std::byte>)>;

  void push(Packet packet, TimePoint expiry);

  bool has_packets() const { return !queued_.empty() || !in_transit_.empty(); }
  bool has_unacknowledged_bytes() const { return acknowledged_offset_ < sent_offset_; }
  uint64_t get_acknowledged_offset() const { return acknowledged_offset_; }
  size_t get_unsent_size() const { return end_offset_ - next_offset_ + queued_size_; }

  /// Completes the offset and size of `header`, and passes it and up to `max_size` unsent bytes to `sink`.
  void write_segment(SegmentHeader header, size_t max_size, TimePoint now, ByteSink sink);

  /// Releases the packets that end by `offset`. Returns false if no connection has carried the bytes up to `offset`.
  [[nodiscard]] bool acknowledge(uint64_t offset);
  /// Sends the unacknowledged bytes again. The peer may still acknowledge them first: the acknowledgement that caused
  /// the rewind may be that of a connection which the peer has replaced.
  void rewind() { next_offset_ = acknowledged_offset_; }

  /// Discards the packets whose transmission has not begun and whose expiry is before `now`.
  void discard_expired(TimePoint now);
  void discard_in_transit();

 private:
  struct QueuedPacket {
    Packet packet;
    TimePoint expiry;
  };
  struct NumberedPacket {
    Packet packet;
    uint64_t end_offset;
  };

  void number_packets(uint64_t target_offset, TimePoint now);

  std::deque<QueuedPacket> queued_;
  size_t queued_size_ = 0;
  std::deque<NumberedPacket> in_transit_;
  uint64_t acknowledged_offset_ = 0;
  uint64_t next_offset_ = 0;
  uint64_t sent_offset_ = 0;  ///< The highest value that `next_offset_` has had.
  uint64_t end_offset_ = 0;   ///< The end of the last numbered packet.
};

/// Reassembles packets. The caller decrypts straight into `get_destination()`, so no byte is copied here.
class IncomingStream {
 public:
  uint64_t get_offset() const { return offset_; }

  /// Continues at `offset`, dropping a partial packet if that skips bytes. Returns false if it would repeat bytes.
  [[nodiscard]] bool seek(uint64_t offset);

  /// Returns where the next bytes belong. Empty if the stream is stuck at a packet that exceeds kMaxPacketPartSize.
  std::span<std::byte> get_destination();
  /// Records that `byte_count` bytes of the destination are filled, and appends to `packets` if that completes one.
  /// On the bulk lane, a payload of whole pages gets its `page_checksums`.
  void advance(size_t byte_count, Lane lane, std::vector<Packet>& packets);

 private:
  bool is_oversized() const;
  void checksum_filled_pages();

  uint64_t offset_ = 0;
  size_t filled_size_ = 0;  ///< Counts the prefix, header and payload of the current packet.
  PacketPrefix prefix_;
  Packet packet_;
};

}  // namespace floe
