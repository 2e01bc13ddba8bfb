#include "linux/network/link_channel.h"

#include <asio/post.hpp>

#include "linux/network/bind_weak.h"

namespace floe {
namespace {

/// The delay of an acknowledgement that finds no segment to travel with.
constexpr Duration kTickInterval = 200ms;
/// A connection is stalled if sent bytes are unacknowledged and nothing arrives for this many ticks. Counting ticks
/// rather than time keeps a process that was itself paused from blaming its peers.
constexpr int kMaxSilentTickCount = 20;
/// It is closed after this many more. By then the kernel retransmits only at intervals of over 12 s.
constexpr int kMaxStalledTickCount = 60;
/// This many received bytes are acknowledged at once, so that the sender can free them.
constexpr size_t kImmediateAcknowledgementSize = size_t{256} << 10;
/// Reading pauses while this many bytes wait for the event loop.
constexpr size_t kMaxUndeliveredSize = size_t{8} << 20;
/// Lets the peer decrypt one segment while this node encrypts the next.
constexpr size_t kMaxControlSegmentSize = size_t{64} << 10;
/// Bounds one turn of the event loop to about 1 ms. A halo thus leaves whole before the next neighbour's is prepared.
constexpr int kMaxControlSegmentsPerTurn = 32;

const char* describe_fault(StreamFault fault) {
  return fault == StreamFault::kOversizedPacket ? "an oversized packet" : "a malformed segment";
}

Error make_silence_error(int tick_count) {
  return make_error(ErrorCode::kTimeout, "no acknowledgement within {:.0f} s", to_seconds(kTickInterval * tick_count));
}

}  // namespace

LinkChannel::LinkChannel(LinkContext& context, asio::io_context& thread, Lane lane, Observer& observer)
    : context_(context),
      thread_(thread),
      lane_(lane),
      observer_(observer),
      reading_{context.receive_throttle, &LinkChannel::read, asio::steady_timer(thread)},
      writing_{context.send_throttle, &LinkChannel::write, asio::steady_timer(thread)},
      tick_timer_(thread) {
  for (Direction* direction : {&reading_, &writing_}) {
    direction->client = {lane, [this, direction] {
                           asio::post(thread_, bind_weak(this, [this, direction] { (this->*direction->transfer)(); }));
                         }};
  }
}

void LinkChannel::attach(std::unique_ptr<TlsConnection> connection, uint64_t connection_number,
                         uint64_t peer_incarnation) {
  close();
  if (std::exchange(peer_incarnation_, peer_incarnation) != peer_incarnation) {
    outgoing_.discard_in_transit();
    incoming_ = {};
  }
  connection_ = std::move(connection);
  connection_number_ = connection_number;
  is_resuming_ = outgoing_.has_unacknowledged_bytes();
  is_acknowledgement_due_ = true;
  silent_tick_count_ = 0;
  segment_header_size_ = unread_padding_size_ = 0;
  report_demand();
  wait_for_socket(reading_, TcpSocket::wait_read);
  write();
}

void LinkChannel::send(Packet packet, TimePoint expiry) {
  outgoing_.push(std::move(packet), expiry);
  if (!writing_.client.is_queued) {
    post_transfer(writing_);
  }
  report_demand();
  start_ticking();
}

void LinkChannel::discard_packets() {
  outgoing_.discard_expired(TimePoint::max());
  outgoing_.discard_in_transit();
  detach();
}

void LinkChannel::detach() {
  close();
  report_demand();
}

void LinkChannel::close() {
  connection_.reset();
  is_stalled_ = false;
  for (Direction* direction : {&reading_, &writing_}) {
    direction->throttle.release(direction->client);
    direction->is_waiting_for_socket = false;
  }
}

void LinkChannel::post_transfer(Direction& direction) {
  if (!std::exchange(direction.is_posted, true)) {
    asio::post(thread_, bind_weak(this, [this, &direction] {
                 direction.is_posted = false;
                 (this->*direction.transfer)();
               }));
  }
}

void LinkChannel::wait_for_socket(Direction& direction, TcpSocket::wait_type event) {
  direction.throttle.release(direction.client);
  direction.is_waiting_for_socket = true;
  connection_->get_socket().async_wait(
      event, bind_weak(this, [this, &direction, number = connection_number_](std::error_code) {
        if (number == connection_number_) {
          direction.is_waiting_for_socket = false;
          (this->*direction.transfer)();
        }
      }));
}

bool LinkChannel::acquire_bandwidth(Direction& direction, size_t byte_count) {
  const TimePoint now = context_.loop.now();
  const TimePoint start_time = direction.throttle.acquire(direction.client, now, byte_count);
  if (start_time > now && start_time != TimePoint::max()) {
    direction.throttle_timer.expires_at(start_time);
    direction.throttle_timer.async_wait(bind_weak(this, [this, &direction](std::error_code error) {
      if (!error) {
        (this->*direction.transfer)();
      }
    }));
  }
  return start_time <= now;
}

void LinkChannel::write() {
  if (!connection_ || writing_.is_waiting_for_socket) {
    return;
  }
  Result<bool> is_flushed = connection_->flush();
  const int max_count = lane_ == Lane::kControl && !writing_.throttle.is_limited() ? kMaxControlSegmentsPerTurn : 1;
  for (int count = 0; is_flushed && *is_flushed && count < max_count; ++count) {
    size_t size = std::min({get_sendable_size(), writing_.throttle.get_quantum(),
                            lane_ == Lane::kControl ? kMaxControlSegmentSize : kMaxSegmentSize});
    if (size > 0 && acquire_bandwidth(writing_, tls::get_wire_size(sizeof(SegmentHeader) + size))) {
      write_segment(size, StreamFault::kNone);
      write_probe_if_due();
    } else if (is_acknowledgement_due_) {
      writing_.throttle.charge(context_.loop.now(), tls::get_wire_size(sizeof(SegmentHeader)));
      write_segment(0, StreamFault::kNone);
    } else {
      break;
    }
    is_flushed = connection_->flush();
  }
  if (!is_flushed) {
    fail(is_flushed.error());
  } else if (!*is_flushed) {
    wait_for_socket(writing_, TcpSocket::wait_write);
  } else if (get_sendable_size() == 0) {
    writing_.throttle.release(writing_.client);
  } else if (!writing_.client.is_queued) {
    post_transfer(writing_);  // Other links get a turn.
  }
}

void LinkChannel::write_segment(size_t max_size, StreamFault fault) {
  reported_offset_ = incoming_.get_offset();
  is_acknowledgement_due_ = false;
  outgoing_.write_segment({.acknowledged_offset = reported_offset_, .fault = fault}, max_size, context_.loop.now(),
                          [this](std::span<const std::byte> bytes) { connection_->write(bytes); });
}

// A node's heartbeats are among its most frequent segments, so a fault of its port soon makes it unreachable.
void LinkChannel::write_probe_if_due() {
  if (lane_ != Lane::kControl || (!is_probe_reply_due_ && context_.loop.now() < context_.next_probe_time)) {
    return;
  }
  static constexpr std::array<std::byte, kPaddingSize> kPadding{};
  SegmentHeader header{.acknowledged_offset = reported_offset_, .probe = PathProbe::kReply};
  if (!std::exchange(is_probe_reply_due_, false)) {
    header.probe = PathProbe::kRequest;
    context_.next_probe_time = context_.loop.now() + kPathProbeInterval;
  }
  connection_->write(view_bytes(header));
  connection_->write(kPadding);
}

void LinkChannel::read() {
  if (!connection_ || reading_.is_waiting_for_socket) {
    return;
  }
  if (undelivered_size_ >= kMaxUndeliveredSize) {
    reading_.throttle.release(reading_.client);
    return start_ticking();
  }
  const size_t quantum = std::min(reading_.throttle.get_quantum(), TlsConnection::kMaxReceiveSize);
  // A read of one byte detects the end of the connection.
  const size_t max_size =
      reading_.throttle.is_limited() ? std::clamp<size_t>(connection_->get_available_size(), 1, quantum) : quantum;
  if (!acquire_bandwidth(reading_, max_size)) {
    return start_ticking();
  }
  const auto size = connection_->receive(max_size);
  if (!size) {
    return fail(size.error());
  }
  std::vector<Packet> packets;
  if (const auto result = read_segments(packets); !result) {
    fail(result.error());
  } else {
    silent_tick_count_ = *size > 0 ? 0 : silent_tick_count_;
    *size == quantum ? post_transfer(reading_) : wait_for_socket(reading_, TcpSocket::wait_read);
  }
  const bool should_acknowledge = incoming_.get_offset() - reported_offset_ >= kImmediateAcknowledgementSize;
  const bool has_complete_packet = !packets.empty();
  if (incoming_.get_offset() != reported_offset_) {
    start_ticking();
  }
  deliver(std::move(packets));
  // Posted after the delivery, so that the acknowledgement can travel with a reply.
  if (should_acknowledge && has_complete_packet) {
    is_acknowledgement_due_ = true;
    post_transfer(writing_);
  }
}

Result<> LinkChannel::read_segments(std::vector<Packet>& packets) {
  while (true) {
    if (unread_padding_size_ > 0) {
      std::array<std::byte, kPaddingSize> padding{};
      const auto size = connection_->read(std::span(padding).first(unread_padding_size_));
      FLOE_RETURN_IF_ERROR(size);
      if (*size == 0) {
        return Ok{};
      }
      unread_padding_size_ -= *size;
      continue;
    }
    const bool is_in_header = segment_header_size_ < sizeof(SegmentHeader);
    std::span<std::byte> destination = view_bytes(segment_).subspan(segment_header_size_);
    if (!is_in_header) {
      destination = incoming_.get_destination();
      if (destination.empty()) {
        return report_fault(StreamFault::kOversizedPacket);
      }
      if (segment_.size == 0) {
        segment_header_size_ = 0;
        continue;
      }
      destination = destination.first(std::min<size_t>(destination.size(), segment_.size));
    }
    const auto size = connection_->read(destination);
    FLOE_RETURN_IF_ERROR(size);
    if (*size == 0) {
      return Ok{};
    }
    if (is_in_header) {
      segment_header_size_ += *size;
      if (segment_header_size_ == sizeof(SegmentHeader)) {
        FLOE_RETURN_IF_ERROR(handle_segment_header());
      }
    } else {
      segment_.size -= static_cast<uint32_t>(*size);
      incoming_.advance(*size, lane_, packets);
    }
  }
}

Result<> LinkChannel::handle_segment_header() {
  if (segment_.fault != StreamFault::kNone && segment_.size == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the peer received {}", describe_fault(segment_.fault));
  }
  const bool has_progressed = is_resuming_ || segment_.acknowledged_offset > outgoing_.get_acknowledged_offset();
  if (segment_.fault != StreamFault::kNone || segment_.size > kMaxSegmentSize || segment_.probe > PathProbe::kReply ||
      !outgoing_.acknowledge(segment_.acknowledged_offset)) {
    return report_fault(StreamFault::kMalformedSegment);
  }
  // On the connection that both ends use, the sender resumes exactly at `incoming_`'s offset.
  if (segment_.size > 0 && !incoming_.seek(segment_.offset)) {
    return make_error(ErrorCode::kDisconnected, "the peer has replaced this connection");
  }
  unread_padding_size_ = segment_.probe == PathProbe::kNone ? 0 : kPaddingSize;
  is_probe_reply_due_ = is_probe_reply_due_ || segment_.probe == PathProbe::kRequest;
  if (std::exchange(is_resuming_, false)) {
    outgoing_.rewind();
    post_transfer(writing_);
  }
  if (is_stalled_ && has_progressed) {
    set_stalled(false);
    post_transfer(writing_);
  }
  return Ok{};
}

Error LinkChannel::report_fault(StreamFault fault) {
  write_segment(0, fault);
  std::ignore = connection_->flush();  // The connection is closed whether or not the peer learns the cause.
  return make_error(ErrorCode::kInvalidArgument, "the peer sent {}", describe_fault(fault));
}

void LinkChannel::deliver(std::vector<Packet> packets) {
  if (lane_ == Lane::kControl) {
    for (Packet& packet : packets) {
      observer_.handle_packet(std::move(packet));
    }
    return;
  }
  // One callback for each packet lets the control lane run between two of them.
  for (Packet& packet : packets) {
    const size_t size = sizeof(Packet) + get_stream_size(packet);
    undelivered_size_ += size;
    context_.loop.post(bind_weak(this, [this, size, packet = std::move(packet)]() mutable {
      observer_.handle_packet(std::move(packet));
      if (undelivered_size_.fetch_sub(size) >= kMaxUndeliveredSize) {
        asio::post(thread_, bind_weak(this, [this] { post_transfer(reading_); }));
      }
    }));
  }
}

bool LinkChannel::is_read_deferred() const {
  return reading_.client.is_queued || undelivered_size_ >= kMaxUndeliveredSize;
}

void LinkChannel::start_ticking() {
  if (!std::exchange(is_ticking_, true)) {
    tick_timer_.expires_after(kTickInterval);
    tick_timer_.async_wait(bind_weak(this, [this](std::error_code) { handle_tick(); }));
  }
}

void LinkChannel::handle_tick() {
  is_ticking_ = false;
  outgoing_.discard_expired(context_.loop.now());
  report_demand();
  if (outgoing_.has_packets() || is_read_deferred()) {
    start_ticking();
  }
  if (!connection_) {
    return;
  }
  silent_tick_count_ = outgoing_.has_unacknowledged_bytes() && !is_read_deferred() ? silent_tick_count_ + 1 : 0;
  if (is_stalled_ && ++stalled_tick_count_ >= kMaxStalledTickCount) {
    return fail(make_silence_error(kMaxSilentTickCount + kMaxStalledTickCount));
  }
  if (!is_stalled_ && silent_tick_count_ >= kMaxSilentTickCount) {
    set_stalled(true);
  }
  // While this node defers reading, a repeated acknowledgement tells the peer that the path works.
  if (incoming_.get_offset() != reported_offset_ || is_read_deferred()) {
    is_acknowledgement_due_ = true;
    write();
  }
}

void LinkChannel::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  silent_tick_count_ = stalled_tick_count_ = 0;
  report_demand();
  context_.loop.post(bind_weak(this, [this, number = connection_number_, is_stalled] {
    is_stalled ? observer_.handle_connection_stall(number, make_silence_error(kMaxSilentTickCount))
               : observer_.handle_connection_recovery(number);
  }));
}

void LinkChannel::fail(Error error) {
  close();
  report_demand();
  context_.loop.post(bind_weak(this, [this, number = connection_number_, error = std::move(error)] {
    observer_.handle_connection_loss(number, error);
  }));
}

void LinkChannel::report_demand() {
  const bool needs_connection = (!connection_ || is_stalled_) && outgoing_.has_packets();
  if (std::exchange(has_reported_demand_, needs_connection) != needs_connection) {
    context_.loop.post(bind_weak(this, [this, needs_connection] { observer_.handle_demand(needs_connection); }));
  }
}

}  // namespace floe
