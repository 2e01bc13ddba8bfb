#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

namespace floe {

/// Reference-counted bytes. Copies and slices share the storage, so a buffer must not change once it is shared.
/// Copies may be used and destroyed on different threads.
class Buffer {
 public:
  Buffer() = default;
  /// Views `bytes`, which `owner` keeps alive.
  Buffer(const std::shared_ptr<void>& owner, std::span<std::byte> bytes)
      : data_(owner, bytes.data()), size_(bytes.size()) {}

  /// Returns uninitialized bytes, aligned to 16 bytes.
  static Buffer allocate(size_t size);
  /// Returns uninitialized bytes, aligned to a page for direct I/O. Large ones come from the BlockCache.
  static Buffer allocate_aligned(size_t size);
  static Buffer copy_from(std::span<const std::byte> bytes);
  static Buffer copy_from(std::string_view text) { return copy_from(std::as_bytes(std::span(text))); }

  std::byte* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::span<std::byte> span() const { return {data(), size_}; }
  std::string_view as_text() const { return {reinterpret_cast<const char*>(data()), size_}; }

  /// The range must lie inside the buffer.
  Buffer slice(size_t offset, size_t size) const;

 private:
  std::shared_ptr<std::byte> data_;
  size_t size_ = 0;
};

}  // namespace floe
