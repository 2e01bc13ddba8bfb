#pragma once

#include <cstddef>
#include <span>

namespace floe {

/// Anonymous memory that the kernel may take back instead of swapping or killing a process. Thread-safe.
class DiscardableMemory {
 public:
  /// `size` is a multiple of the page size. The bytes are empty if the kernel refuses the mapping.
  explicit DiscardableMemory(size_t size);
  DiscardableMemory(const DiscardableMemory&) = delete;
  DiscardableMemory& operator=(const DiscardableMemory&) = delete;
  ~DiscardableMemory();

  std::span<std::byte> get_bytes() const { return bytes_; }
  /// From now on each page may turn into zeros at any time, until it is written again.
  void allow_discard() const;

 private:
  std::span<std::byte> bytes_;
};

}  // namespace floe
