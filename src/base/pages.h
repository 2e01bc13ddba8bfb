#pragma once

#include <cstddef>
#include <cstdint>
#include <ranges>

namespace floe {

/// The index of a page in the space.
using PageIndex = uint64_t;

inline constexpr size_t kPageSize = 4096;
/// A chunk is the unit of directory sharding, and the alignment of a region.
inline constexpr uint32_t kChunkPageCount = 512;

/// Every client maps the space here: clear of the heap, of shared libraries and of AddressSanitizer's shadow.
inline constexpr uintptr_t kSpaceAddress = 0x2000'0000'0000;
inline constexpr uint64_t kSpaceSize = uint64_t{32} << 40;
inline constexpr uint64_t kSpacePageCount = kSpaceSize / kPageSize;

constexpr uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return dividend / divisor + (dividend % divisor != 0 ? 1 : 0);
}
constexpr uint64_t count_pages(uint64_t byte_count) { return divide_rounding_up(byte_count, kPageSize); }
constexpr uint64_t get_chunk(PageIndex page) { return page / kChunkPageCount; }
constexpr PageIndex get_chunk_end(PageIndex page) { return (get_chunk(page) + 1) * kChunkPageCount; }

/// Consecutive pages.
struct PageRun {
  PageIndex first = 0;
  uint64_t count = 0;

  constexpr PageIndex end() const { return first + count; }
  constexpr bool contains(PageIndex page) const { return page >= first && page < end(); }
  constexpr size_t get_byte_count() const { return count * kPageSize; }
  constexpr auto get_pages() const { return std::views::iota(first, end()); }
  bool operator==(const PageRun&) const = default;
};

enum class Access : uint8_t { kRead, kWrite };

}  // namespace floe
