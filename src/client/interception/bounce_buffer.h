#pragma once

#include <cstddef>

namespace floe {

/// Private memory for one system call, aligned for O_DIRECT. Async-signal-safe.
class BounceBuffer {
 public:
  /// A buffer of at most this size comes from a pool, which spares each call the page faults of a new mapping.
  static constexpr size_t kPooledSize = size_t{1} << 20;

  /// `is_reusable` is false if the kernel may still read the pages after the call.
  BounceBuffer(size_t size, bool is_reusable);
  BounceBuffer(const BounceBuffer&) = delete;
  BounceBuffer& operator=(const BounceBuffer&) = delete;
  ~BounceBuffer();

  /// Returns null if the allocation failed.
  std::byte* get_data() const { return data_; }

 private:
  bool is_pooled_;
  size_t size_;
  std::byte* data_ = nullptr;
};

}  // namespace floe
