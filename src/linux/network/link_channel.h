#pragma once

#include <asio/steady_timer.hpp>
#include <atomic>
#include <memory>
#include <vector>

#include "linux/network/link_context.h"
#include "linux/network/link_stream.h"

namespace floe {

/// Moves the packets of one link over a succession of connections, in order and exactly once.
///
/// It runs on one thread: the event loop for the control lane, a worker for the others. It must be owned by a
/// shared_ptr, and is constructed on the event loop. Call `close` on its thread, or after that thread has ended,
/// before destroying it. An idle channel has no timer.
class LinkChannel : public std::enable_shared_from_this<LinkChannel> {
 public:
  /// Called on the event loop, in the order of the events.
  class Observer {
   public:
    virtual void handle_packet(Packet packet) = 0;
    /// Reports whether the channel has packets to send and no connection, or a stalled one.
    virtual void handle_demand(bool needs_connection) = 0;
    virtual void handle_connection_loss(uint64_t connection_number, Error error) = 0;
    /// The connection has been silent for seconds. It stays open while the observer looks for another, because a short
    /// break or a long queue then costs no handshake. It sends no new data unless it recovers.
    virtual void handle_connection_stall(uint64_t connection_number, Error error) = 0;
    virtual void handle_connection_recovery(uint64_t connection_number) = 0;

   protected:
    ~Observer() = default;
  };

  LinkChannel(LinkContext& context, asio::io_context& thread, Lane lane, Observer& observer);

  /// Replaces the current connection. `connection_number` increases with each call.
  void attach(std::unique_ptr<TlsConnection> connection, uint64_t connection_number, uint64_t peer_incarnation);
  void send(Packet packet, TimePoint expiry);
  /// Closes the connection, and keeps the outgoing packets for the next.
  void detach();
  /// Discards all outgoing packets, and closes the connection.
  void discard_packets();
  void close();

 private:
  /// The state of reading or of writing.
  struct Direction {
    LinkThrottle& throttle;
    void (LinkChannel::*transfer)();
    asio::steady_timer throttle_timer;
    LinkThrottle::Client client;
    bool is_posted = false;
    bool is_waiting_for_socket = false;
  };

  void post_transfer(Direction& direction);
  void wait_for_socket(Direction& direction, TcpSocket::wait_type event);
  bool acquire_bandwidth(Direction& direction, size_t byte_count);

  void write();
  void write_segment(size_t max_size, StreamFault fault);
  void write_probe_if_due();
  void read();
  Result<> read_segments(std::vector<Packet>& packets);
  Result<> handle_segment_header();
  Error report_fault(StreamFault fault);
  void deliver(std::vector<Packet> packets);

  bool is_read_deferred() const;
  void start_ticking();
  void handle_tick();
  void set_stalled(bool is_stalled);
  size_t get_sendable_size() const { return is_resuming_ || is_stalled_ ? 0 : outgoing_.get_unsent_size(); }
  void fail(Error error);
  void report_demand();

  LinkContext& context_;
  asio::io_context& thread_;
  const Lane lane_;
  Observer& observer_;
  Direction reading_;
  Direction writing_;
  asio::steady_timer tick_timer_;
  bool is_ticking_ = false;
  bool has_reported_demand_ = false;
  std::atomic<size_t> undelivered_size_ = 0;  ///< Of the packets that are posted to the event loop.

  // State that lasts as long as the peer's process.
  uint64_t peer_incarnation_ = 0;
  OutgoingStream outgoing_;
  IncomingStream incoming_;

  // State of the current connection.
  std::unique_ptr<TlsConnection> connection_;
  uint64_t connection_number_ = 0;
  bool is_resuming_ = false;  ///< Sends no data until the peer's first acknowledgement says where to resume.
  bool is_acknowledgement_due_ = false;
  uint64_t reported_offset_ = 0;  ///< The last acknowledgement sent.
  int silent_tick_count_ = 0;
  bool is_stalled_ = false;
  int stalled_tick_count_ = 0;
  SegmentHeader segment_;  ///< Once it is complete, its `size` counts the bytes that remain.
  size_t segment_header_size_ = 0;
  size_t unread_padding_size_ = 0;
  bool is_probe_reply_due_ = false;
};

}  // namespace floe
