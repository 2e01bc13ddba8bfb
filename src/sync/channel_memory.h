#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <memory>
#include <span>

#include "base/check.h"
#include "env/shared_memory.h"

namespace floe {

/// The shared memory of a *channel*: two byte streams, one in each direction, between two tasks for one assignment.
///
/// Two tasks of one node map the same memory. A task whose peer is on another node shares it with its own node, which
/// *forwards* the streams on request. A byte stays in the sender's ring until the receiver has acknowledged it. So the
/// tasks may also send it over a socket of their own, and lose nothing if that fails.
class ChannelMemory {
 public:
  enum class SocketState : uint8_t { kAbsent, kOffered, kTaken };
  using Secret = std::array<std::byte, 64>;

  /// The byte at an offset of the stream is at that offset modulo the ring's size.
  struct Ring {
    alignas(SharedMemory::kAlignment) std::atomic<uint64_t> written_offset;
    alignas(SharedMemory::kAlignment) std::atomic<uint64_t> consumed_offset;
  };

  struct Header {
    /// The first is written by the task with the lower index.
    std::array<Ring, 2> rings;

    // The rest is for a remote peer.

    /// Written by the task: whether the incoming stream needs forwarding, and its waits that have lasted long.
    alignas(SharedMemory::kAlignment) std::atomic<bool> needs_forwarding;
    std::atomic<uint64_t> stall_count;
    /// The peer's `needs_forwarding`. The task then notifies the node of what it writes.
    std::atomic<bool> is_forwarded;
    /// The node offers a socket, with its `secret`. The task takes it, and marks it as absent once it has failed.
    std::atomic<SocketState> socket_state;
    Secret secret;
    /// The peer's PeerProgress. The node stores it after all that the peer had written by then.
    std::atomic<uint64_t> peer_step_index;
    std::atomic<uint64_t> peer_collective_count;
    std::atomic<uint64_t> peer_neighbor_barrier_count;
    std::atomic<uint64_t> peer_wait_label;
    std::atomic<uint64_t> peer_awaited_tasks;
  };

  static size_t compute_size(size_t ring_size) { return sizeof(Header) + 2 * ring_size; }
  /// Raises `offset` to at least `value`.
  static void raise_offset(std::atomic<uint64_t>& offset, uint64_t value) {
    for (uint64_t present = offset; present < value && !offset.compare_exchange_weak(present, value);) {
    }
  }
  /// Returns the first contiguous part of the `size` bytes at `offset` in `ring`, whose size is a power of two.
  static std::span<std::byte> get_part(std::span<std::byte> ring, uint64_t offset, uint64_t size) {
    const size_t index = offset & (ring.size() - 1);
    return ring.subspan(index, std::min<uint64_t>(size, ring.size() - index));
  }

  /// The view of `task_index`. `memory` has `compute_size(ring_size)` bytes.
  ChannelMemory(std::shared_ptr<SharedMemory> memory, size_t ring_size, uint32_t task_index, uint32_t peer_index)
      : memory_(std::move(memory)),
        bytes_(memory_->get_bytes()),
        ring_size_(ring_size),
        output_index_(task_index < peer_index ? 0 : 1) {
    FLOE_CHECK(bytes_.size() >= compute_size(ring_size));
  }

  uint64_t get_id() const { return memory_->get_id(); }
  size_t get_ring_size() const { return ring_size_; }
  Header& get_header() const { return *reinterpret_cast<Header*>(bytes_.data()); }
  Ring& get_output() const { return get_header().rings[output_index_]; }
  Ring& get_input() const { return get_header().rings[1 - output_index_]; }
  std::span<std::byte> get_output_bytes() const { return get_bytes(output_index_); }
  std::span<std::byte> get_input_bytes() const { return get_bytes(1 - output_index_); }

 private:
  std::span<std::byte> get_bytes(size_t index) const {
    return bytes_.subspan(sizeof(Header) + index * ring_size_, ring_size_);
  }

  std::shared_ptr<SharedMemory> memory_;
  std::span<std::byte> bytes_;
  size_t ring_size_;
  size_t output_index_;
};

}  // namespace floe
