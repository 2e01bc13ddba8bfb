#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace floe {

/// Like `memcpy`, for memory that another core uses too. Above 2 KiB, glibc 2.36 copies with `rep movsb`, which on
/// AMD's processors then has half the rate of its vector loop, or less (journal/costs-beside-peers.md).
inline void copy_bytes(void* destination, const void* source, size_t size) {
#if defined(__x86_64__)
  static const size_t max_part_size = __builtin_cpu_is("amd") ? 1024 : SIZE_MAX;
#else
  constexpr size_t max_part_size = SIZE_MAX;
#endif
  for (size_t offset = 0, part_size = 0; offset < size; offset += part_size) {
    part_size = std::min(size - offset, max_part_size);
    std::memcpy(static_cast<std::byte*>(destination) + offset, static_cast<const std::byte*>(source) + offset,
                part_size);
  }
}

}  // namespace floe
