#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace floe {

/// A connection between two tasks that carries authenticated records in order. No call blocks.
class ChannelSocket {
 public:
  static constexpr size_t kMaxPayloadSize = size_t{64} << 10;

  struct RecordHeader {
    /// The payload's range of the sender's stream. It skips only bytes that the receiver has acknowledged.
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t acknowledged_offset = 0;
    /// If not 0, the packed position of a sender that has just ended a step.
    uint64_t position = 0;
  };
  enum class State : uint8_t {
    kOpen,
    kClosed,
    kCorrupt,  ///< A record was not authentic, and may have overwritten any part of the ring.
  };

  virtual ~ChannelSocket() = default;

  virtual State get_state() const = 0;
  virtual int get_descriptor() const = 0;
  /// Continues to send the last record. Returns whether it has left.
  virtual bool flush() = 0;
  /// Requires that `flush` has returned true.
  virtual void send_record(const RecordHeader& header, std::span<const std::byte> payload) = 0;
  /// Takes what has arrived, for `open_record`. Returns whether there was anything.
  virtual bool receive_bytes() = 0;
  /// Returns the next complete record, whose payload it has stored at its offset in `ring`.
  virtual std::optional<RecordHeader> open_record(std::span<std::byte> ring) = 0;
};

}  // namespace floe
