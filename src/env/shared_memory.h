#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

namespace floe {

/// Memory that a node shares with the processes of its tasks, and the means to wake either side.
class SharedMemory {
 public:
  static constexpr size_t kAlignment = 128;

  virtual ~SharedMemory() = default;

  /// The name by which a process of this machine maps it.
  virtual uint64_t get_id() const = 0;
  /// Initially zero, and aligned to kAlignment.
  virtual std::span<std::byte> get_bytes() = 0;
  /// Wakes the tasks that sleep on `word` with a bit of `mask`, as FUTEX_WAKE_BITSET does.
  virtual void wake_tasks(std::atomic<uint32_t>& word, uint32_t mask) = 0;
  /// Makes the node run its notification handler. Several calls may run it once.
  virtual void notify_node() = 0;
};

}  // namespace floe
