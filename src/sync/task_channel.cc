#include "sync/task_channel.h"

#include <cstring>

namespace floe {

TaskChannel::TaskChannel(const TaskSegment& segment, std::shared_ptr<SharedMemory> memory,
                         const wire::OpenChannelReplyT& reply, uint32_t task_index, uint32_t peer_index)
    : segment_(segment),
      memory_(std::move(memory), reply.ring_size, task_index, peer_index),
      peer_index_(peer_index),
      is_remote_(reply.is_remote),
      socket_id_(reply.socket_id) {}

PeerProgress TaskChannel::load_peer_progress() const {
  const ChannelMemory::Header& header = memory_.get_header();
  return is_remote_
             ? PeerProgress{header.peer_step_index, header.peer_collective_count, header.peer_neighbor_barrier_count,
                            header.peer_wait_label, header.peer_awaited_tasks}
             : segment_.load_progress(peer_index_);
}

std::span<std::byte> TaskChannel::get_write_span() {
  const auto get_free_size = [this] { return get_ring_size() - (written_offset_ - output_consumed_offset_); };
  if (get_free_size() < get_ring_size() / 2) {
    output_consumed_offset_ = memory_.get_output().consumed_offset;
    if (get_free_size() == 0) {
      poll_socket();
      output_consumed_offset_ = memory_.get_output().consumed_offset;
    }
  }
  return ChannelMemory::get_part(memory_.get_output_bytes(), written_offset_, get_free_size());
}

size_t TaskChannel::write(std::span<const std::byte> bytes) {
  size_t size = 0;
  while (size < bytes.size()) {
    const std::span<std::byte> space = get_write_span();
    const size_t part_size = std::min(space.size(), bytes.size() - size);
    if (part_size == 0) {
      break;
    }
    std::memcpy(space.data(), bytes.data() + size, part_size);
    commit_write(part_size);
    size += part_size;
  }
  return size;
}

bool TaskChannel::flush() {
  const bool has_new_bytes = std::exchange(published_offset_, written_offset_) != written_offset_;
  if (has_new_bytes) {
    memory_.get_output().written_offset = written_offset_;
  }
  if (!is_remote_) {
    if (has_new_bytes) {
      segment_.wake_tasks(TaskSegment::get_wake_mask(peer_index_));
    }
    return true;
  }
  while (socket_ && !(is_socket_blocked_ = !socket_->flush())) {
    has_socket_stalled_ = false;
    sent_offset_ = std::max<uint64_t>(sent_offset_, memory_.get_output().consumed_offset);
    if (sent_offset_ >= written_offset_) {
      break;
    }
    send_record(ChannelMemory::get_part(memory_.get_output_bytes(), sent_offset_,
                                        std::min(written_offset_ - sent_offset_, ChannelSocket::kMaxPayloadSize)));
  }
  close_failed_socket();
  const bool is_forwarded = memory_.get_header().is_forwarded;
  if (is_forwarded && has_new_bytes) {
    segment_.notify_of_channels();
  }
  return is_forwarded || !is_socket_blocked_ || has_socket_stalled_;
}

void TaskChannel::send_record(std::span<const std::byte> payload, uint64_t position) {
  socket_->send_record({sent_offset_, payload.size(), consumed_offset_, position}, payload);
  sent_offset_ += payload.size();
  acknowledged_offset_ = consumed_offset_;
}

std::span<const std::byte> TaskChannel::get_read_span() {
  if (received_offset_ <= consumed_offset_ && input_written_offset_ <= consumed_offset_) {
    poll_socket();
    input_written_offset_ = memory_.get_input().written_offset;
  }
  if (received_offset_ > consumed_offset_) {
    return ChannelMemory::get_part({received_bytes_.get(), get_ring_size()}, consumed_offset_,
                                   received_offset_ - consumed_offset_);
  }
  return ChannelMemory::get_part(memory_.get_input_bytes(), consumed_offset_,
                                 std::max(input_written_offset_, consumed_offset_) - consumed_offset_);
}

size_t TaskChannel::read(std::span<std::byte> bytes) {
  size_t size = 0;
  while (size < bytes.size()) {
    const std::span<const std::byte> input = get_read_span();
    const size_t part_size = std::min(input.size(), bytes.size() - size);
    if (part_size == 0) {
      break;
    }
    std::memcpy(bytes.data() + size, input.data(), part_size);
    commit_read(part_size);
    size += part_size;
  }
  return size;
}

void TaskChannel::acknowledge() {
  const size_t threshold = get_ring_size() / kAcknowledgementDivisor;
  if (!is_remote_) {
    if (consumed_offset_ - published_consumed_offset_ >= threshold) {
      memory_.get_input().consumed_offset = published_consumed_offset_ = consumed_offset_;
      segment_.wake_tasks(TaskSegment::get_wake_mask(peer_index_));
    }
    return;
  }
  memory_.get_input().consumed_offset.store(consumed_offset_, std::memory_order_release);
  if (socket_ && consumed_offset_ - acknowledged_offset_ >= threshold && socket_->flush()) {
    send_record({});
  }
  if (memory_.get_header().needs_forwarding && consumed_offset_ - notified_offset_ >= threshold) {
    notified_offset_ = consumed_offset_;
    segment_.notify_of_channels();
  }
}

void TaskChannel::set_socket(std::unique_ptr<ChannelSocket> socket) {
  memory_.get_header().socket_state = ChannelMemory::SocketState::kTaken;
  socket_ = std::move(socket);
  if (socket_) {
    if (!received_bytes_) {
      received_bytes_ = std::make_unique_for_overwrite<std::byte[]>(get_ring_size());
    }
    sent_offset_ = memory_.get_output().consumed_offset;
    send_record({});  // It ends the forwarding of a stream that has no bytes.
    flush();
  }
}

const ChannelSocket* TaskChannel::find_awaited_socket() const {
  return memory_.get_header().needs_forwarding ? nullptr : socket_.get();
}

void TaskChannel::poll_socket() {
  if (!socket_) {
    return;
  }
  if (socket_->receive_bytes()) {
    bool is_faster_than_node = false;
    while (const auto record = socket_->open_record({received_bytes_.get(), get_ring_size()})) {
      const uint64_t end_offset = record->offset + record->size;
      received_offset_ = record->size > 0 ? std::max(received_offset_, end_offset) : received_offset_;
      ChannelMemory::raise_offset(memory_.get_output().consumed_offset,
                                  std::min(record->acknowledged_offset, written_offset_));
      segment_.raise_remote_position(TaskSegment::unpack_position(peer_index_, record->position), false);
      is_faster_than_node = end_offset >= consumed_offset_;
    }
    if (is_faster_than_node && memory_.get_header().needs_forwarding) {
      memory_.get_header().needs_forwarding = false;
      segment_.notify_of_channels();
    }
  }
  close_failed_socket();
}

void TaskChannel::close_failed_socket() {
  if (!socket_ || socket_->get_state() == ChannelSocket::State::kOpen) {
    return;
  }
  if (socket_->get_state() == ChannelSocket::State::kCorrupt) {
    received_offset_ = 0;
  }
  socket_.reset();
  is_socket_blocked_ = false;
  memory_.get_header().socket_state = ChannelMemory::SocketState::kAbsent;
  report_stall();
}

bool TaskChannel::send_position(wire::TaskPosition position) {
  if (!socket_ || !socket_->flush()) {
    return false;
  }
  send_record({}, TaskSegment::pack_position(position));
  return socket_->flush() && !memory_.get_header().is_forwarded;
}

void TaskChannel::report_stall() {
  if (is_remote_) {
    has_socket_stalled_ = is_socket_blocked_;
    memory_.get_input().consumed_offset = consumed_offset_;
    memory_.get_header().needs_forwarding = true;
    ++memory_.get_header().stall_count;
    segment_.notify_of_channels();
  }
}

}  // namespace floe
