#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace floe::fuzz {

/// Reads the decisions of a fuzz target from its input. Past the end every value is 0.
class InputReader {
 public:
  explicit InputReader(std::span<const std::byte> bytes) : bytes_(bytes) {}

  size_t get_size() const { return bytes_.size(); }
  bool is_empty() const { return bytes_.empty(); }

  template <typename Integer>
  Integer read_integer() {
    Integer value = 0;
    const size_t size = std::min(sizeof(value), bytes_.size());
    std::ranges::copy(bytes_.first(size), reinterpret_cast<std::byte*>(&value));
    bytes_ = bytes_.subspan(size);
    return value;
  }

  /// Reads one byte, and returns a number below `count`, which is 1 to 256.
  size_t read_choice(size_t count) { return read_integer<uint8_t>() % count; }

 private:
  std::span<const std::byte> bytes_;
};

}  // namespace floe::fuzz
