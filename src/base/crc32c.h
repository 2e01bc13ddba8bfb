// A target that includes this file links ISA-L.
#pragma once

#include <isa-l/crc.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace floe {

/// Inverts neither `seed` nor the result, so the result is linear in `seed` and `bytes`.
inline uint32_t compute_crc32c(std::span<const std::byte> bytes, uint32_t seed) {
  // ISA-L declares its input mutable but does not write to it.
  return crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data())),
                     static_cast<int>(bytes.size()), seed);
}

}  // namespace floe
