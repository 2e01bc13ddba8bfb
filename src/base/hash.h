#pragma once

#include <cstdint>
#include <string_view>

namespace floe {

/// The SplitMix64 finalizer. Unlike absl::Hash it is equal in every process, so placement and formats may use it.
constexpr uint64_t mix_bits(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

constexpr uint64_t hash_bytes(std::string_view bytes) {
  uint64_t hash = 0;
  for (const char byte : bytes) {
    hash = mix_bits(hash ^ static_cast<uint8_t>(byte));
  }
  return hash;
}

}  // namespace floe
