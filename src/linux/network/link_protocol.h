// What two nodes exchange inside TLS. A connection carries one lane, in both directions:
//
//   connection = Hello, kHelloConfirmation (only from the dialer), then any number of (SegmentHeader, `size` bytes of
//   the stream) stream     = any number of (PacketPrefix, header, payload)
//
// The segments are in the records of tls/record_cipher.h, under keys from the exporter of the TLS session.
//
// The stream outlives connections, and its sequence numbers count bytes. Segments cut it anywhere, so an
// acknowledgement never waits for the end of a large packet, and a new connection resumes in the middle of one.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "env/network.h"

namespace floe {

static_assert(std::endian::native == std::endian::little, "the structures below are sent as they are in memory");

/// Fills a jumbo frame.
inline constexpr size_t kPaddingSize = 9216;
inline constexpr uint32_t kLinkMagic = 0x454f4c46;  // "FLOE"
inline constexpr uint32_t kLinkProtocolVersion = 9;

/// The dialer sends its hello first, and the acceptor answers even if it then refuses the connection.
/// A hello ends its TLS record.
struct Hello {
  uint32_t magic = kLinkMagic;
  uint32_t version = kLinkProtocolVersion;  ///< Every version begins with `magic` and `version`.
  uint64_t incarnation = 0;                 ///< Random for each process.
  /// If not 0, the TLS session ends after the hellos, and the connection becomes this TaskSocket.
  uint64_t task_socket_id = 0;
  NodeId destination = NodeId::kNone;  ///< The source is named by its certificate.
  /// If set, `destination` is a relay. After the hellos it forwards the TCP stream, outside this TLS session, to this
  /// node, with which the dialer then runs a second handshake. If it is `destination`, the connection ends
  /// after the hellos.
  NodeId relay_target = NodeId::kNone;
  Lane lane = Lane::kControl;
  std::array<char, 259> address{};  ///< The source's listening HOST:PORT, padded with zeros.
  /// No connection is established on a path that drops large packets.
  std::array<char, kPaddingSize> padding{};
};
static_assert(sizeof(Hello) == 9504);

/// Tells the acceptor that its hello has arrived. It ends its TLS record.
inline constexpr std::array kHelloConfirmation{std::byte{1}};

/// Why the sender of a segment closes the connection.
enum class StreamFault : uint16_t { kNone, kMalformedSegment, kOversizedPacket };

/// Unless it is kNone, kPaddingSize bytes follow the segment's header, and are no part of the stream. They block a
/// connection whose path has begun to drop large packets, so that fault shows before a flush depends on the path.
enum class PathProbe : uint16_t { kNone, kRequest, kReply };

inline constexpr size_t kMaxSegmentSize = size_t{256} << 10;

struct SegmentHeader {
  /// The stream offset of the first byte, if `size` is not 0. It skips ahead, to the start of a packet, if the sender
  /// has discarded packets in transit.
  uint64_t offset = 0;
  uint64_t acknowledged_offset = 0;  ///< The sender has received the opposite stream up to this offset.
  uint32_t size = 0;
  StreamFault fault = StreamFault::kNone;
  PathProbe probe = PathProbe::kNone;
};

struct PacketPrefix {
  uint32_t header_size = 0;
  uint32_t payload_size = 0;
};

template <typename Structure>
std::span<std::byte> view_bytes(Structure& structure) {
  static_assert(std::has_unique_object_representations_v<Structure>, "padding would leak memory contents");
  return std::as_writable_bytes(std::span(&structure, 1));
}

inline size_t get_stream_size(const Packet& packet) {
  return sizeof(PacketPrefix) + packet.header.size() + packet.payload.size();
}

}  // namespace floe
