#include "linux/network/link_stream.h"

#include <algorithm>

#include "base/crc32c.h"
#include "base/pages.h"

namespace floe {
namespace {

/// Passes the bytes from `begin` to `end` of the encoding of `packet` to `sink`.
void write_packet_range(const Packet& packet, size_t begin, size_t end, OutgoingStream::ByteSink sink) {
  PacketPrefix prefix{static_cast<uint32_t>(packet.header.size()), static_cast<uint32_t>(packet.payload.size())};
  for (const std::span<std::byte> part : {view_bytes(prefix), packet.header.span(), packet.payload.span()}) {
    const size_t part_begin = std::min(begin, part.size());
    const size_t part_end = std::min(end, part.size());
    if (part_begin < part_end) {
      sink(part.subspan(part_begin, part_end - part_begin));
    }
    begin -= part_begin;
    end -= part_end;
  }
}

/// A large part may be a fragment, which the disk then takes without a copy.
Buffer allocate_part(size_t size) {
  constexpr size_t kMinAlignedSize = 64 << 10;
  return size == 0 ? Buffer() : size < kMinAlignedSize ? Buffer::allocate(size) : Buffer::allocate_aligned(size);
}

}  // namespace

void OutgoingStream::push(Packet packet, TimePoint expiry) {
  queued_size_ += get_stream_size(packet);
  queued_.push_back({std::move(packet), expiry});
}

void OutgoingStream::number_packets(uint64_t target_offset, TimePoint now) {
  for (; end_offset_ < target_offset && !queued_.empty(); queued_.pop_front()) {
    auto& [packet, expiry] = queued_.front();
    const size_t size = get_stream_size(packet);
    queued_size_ -= size;
    if (expiry >= now) {
      end_offset_ += size;
      in_transit_.push_back({std::move(packet), end_offset_});
    }
  }
}

void OutgoingStream::write_segment(SegmentHeader header, size_t max_size, TimePoint now, ByteSink sink) {
  number_packets(next_offset_ + max_size, now);
  const uint64_t segment_end = std::min(next_offset_ + max_size, end_offset_);
  header.offset = next_offset_;
  header.size = static_cast<uint32_t>(segment_end - next_offset_);
  sink(view_bytes(header));
  for (auto entry = std::ranges::upper_bound(in_transit_, next_offset_, {}, &NumberedPacket::end_offset);
       next_offset_ < segment_end; ++entry) {
    const uint64_t packet_offset = entry->end_offset - get_stream_size(entry->packet);
    const uint64_t range_end = std::min(segment_end, entry->end_offset);
    write_packet_range(entry->packet, next_offset_ - packet_offset, range_end - packet_offset, sink);
    next_offset_ = range_end;
  }
  sent_offset_ = std::max(sent_offset_, next_offset_);
}

bool OutgoingStream::acknowledge(uint64_t offset) {
  if (offset > sent_offset_) {
    return false;
  }
  acknowledged_offset_ = std::max(acknowledged_offset_, offset);
  next_offset_ = std::max(next_offset_, offset);
  while (!in_transit_.empty() && in_transit_.front().end_offset <= offset) {
    in_transit_.pop_front();
  }
  return true;
}

void OutgoingStream::discard_expired(TimePoint now) {
  std::erase_if(queued_, [&](const QueuedPacket& entry) {
    const bool is_expired = entry.expiry < now;
    queued_size_ -= is_expired ? get_stream_size(entry.packet) : 0;
    return is_expired;
  });
}

void OutgoingStream::discard_in_transit() {
  in_transit_.clear();
  acknowledged_offset_ = next_offset_ = sent_offset_ = end_offset_;
}

bool IncomingStream::seek(uint64_t offset) {
  if (offset > offset_) {
    *this = {};
    offset_ = offset;
  }
  return offset == offset_;
}

bool IncomingStream::is_oversized() const {
  return std::max(prefix_.header_size, prefix_.payload_size) > kMaxPacketPartSize;
}

std::span<std::byte> IncomingStream::get_destination() {
  size_t position = filled_size_;
  for (const std::span<std::byte> part : {view_bytes(prefix_), packet_.header.span(), packet_.payload.span()}) {
    if (position < part.size()) {
      return part.subspan(position);
    }
    position -= part.size();
  }
  return {};
}

void IncomingStream::checksum_filled_pages() {
  const size_t payload_offset = sizeof(PacketPrefix) + packet_.header.size();
  std::vector<uint32_t>& checksums = packet_.page_checksums;
  checksums.reserve(packet_.payload.size() / kPageSize);
  for (size_t offset = checksums.size() * kPageSize; payload_offset + offset + kPageSize <= filled_size_;
       offset += kPageSize) {
    checksums.push_back(compute_crc32c(packet_.payload.span().subspan(offset, kPageSize), 0));
  }
}

void IncomingStream::advance(size_t byte_count, Lane lane, std::vector<Packet>& packets) {
  offset_ += byte_count;
  filled_size_ += byte_count;
  if (filled_size_ == sizeof(PacketPrefix)) {
    if (is_oversized()) {
      return;
    }
    packet_ = {allocate_part(prefix_.header_size), allocate_part(prefix_.payload_size)};
  }
  if (lane == Lane::kBulk && packet_.payload.size() % kPageSize == 0) {
    checksum_filled_pages();
  }
  if (filled_size_ == get_stream_size(packet_)) {
    packets.push_back(std::exchange(packet_, {}));
    filled_size_ = 0;
  }
}

}  // namespace floe
