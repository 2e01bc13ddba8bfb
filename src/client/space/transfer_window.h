#pragma once

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "base/duration.h"
#include "wire/transfer_limit.h"

namespace floe {

/// Limits the bytes of a client's reads, or of its writes, that are in progress at the node. Thread-safe.
///
/// The node starts a request's timeout when it reads the request, and reads none while the connection is at its limits.
/// A request therefore waits here, where it can time out with no effect.
class TransferWindow {
 public:
  /// Neither is a multiple of kMaxTransferSize, so small requests pass large ones that wait.
  static constexpr size_t kReadCapacity = size_t{26} << 20;
  static constexpr size_t kWriteCapacity = size_t{36} << 20;
  static_assert(kReadCapacity + kWriteCapacity < wire::kMaxReservedSize);

  explicit TransferWindow(size_t capacity) : available_size_(capacity) {}

  /// Returns false if there is no room for a request of `size` bytes by `deadline`.
  bool acquire(size_t size, TimePoint deadline) {
    std::unique_lock lock(mutex_);
    const bool has_room = released_.wait_until(lock, deadline, [&] { return available_size_ >= get_cost(size); });
    available_size_ -= has_room ? get_cost(size) : 0;
    return has_room;
  }

  void release(size_t size) {
    const std::scoped_lock lock(mutex_);
    available_size_ += get_cost(size);
    released_.notify_all();
  }

 private:
  /// The minimum leaves half of kMaxCallCount to other calls.
  static size_t get_cost(size_t size) { return std::max(size, 2 * wire::kMaxReservedSize / wire::kMaxCallCount); }

  std::mutex mutex_;
  std::condition_variable released_;
  size_t available_size_;
};

}  // namespace floe
