// A checksum of a file that is a sum over its bytes. Each change adds a term that depends only on the bytes that it
// replaces and writes, so the terms of all of a job's processes add up, in any order, to the change of the whole file.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace floe {

/// A zero byte adds nothing, so holes need not be read.
struct ContentDigest {
  /// Does not depend on the bytes' offsets, which are unknown for concurrent appends.
  uint64_t value_sum = 0;
  uint64_t weighted_sum = 0;

  ContentDigest operator+(ContentDigest other) const {
    return {value_sum + other.value_sum, weighted_sum + other.weighted_sum};
  }
  ContentDigest operator-(ContentDigest other) const {
    return {value_sum - other.value_sum, weighted_sum - other.weighted_sum};
  }
  ContentDigest& operator+=(ContentDigest other) { return *this = *this + other; }
  ContentDigest& operator-=(ContentDigest other) { return *this = *this - other; }
  bool operator==(const ContentDigest&) const = default;
};

/// Returns the `size` bytes at `position` of the data of a write, or nothing if they cannot be read.
using ByteReader = std::function<std::optional<std::string>(uint64_t position, uint64_t size)>;

/// `bytes` are at `offset` of their file.
ContentDigest digest_bytes(uint64_t offset, std::string_view bytes);

/// Digests the bytes from `offset` to `end_offset`, as far as the file has them. Returns nothing if a read fails.
std::optional<ContentDigest> digest_file_range(int descriptor, uint64_t offset, uint64_t end_offset);

}  // namespace floe
