#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "base/pages.h"

namespace floe {

/// The byte size of each region, by its first page.
using RegionMap = absl::btree_map<PageIndex, uint64_t>;

/// Returns the bytes from `offset` of the space to the end of its region, or 0 if it is in no region.
inline uint64_t get_bytes_to_region_end(const RegionMap& regions, uint64_t offset) {
  auto region = regions.upper_bound(offset / kPageSize);
  if (region == regions.begin()) {
    return 0;
  }
  --region;
  const uint64_t end = region->first * kPageSize + region->second;
  return offset < end ? end - offset : 0;
}

/// Returns the pages of the region of `page`, which is in one.
inline PageRun get_region_pages(const RegionMap& regions, PageIndex page) {
  const auto [first_page, size] = *std::prev(regions.upper_bound(page));
  return {first_page, count_pages(size)};
}

/// Returns the whole chunks that a region occupies.
inline PageRun get_region_chunks(PageIndex first_page, uint64_t size) {
  return {first_page, divide_rounding_up(count_pages(size), kChunkPageCount) * kChunkPageCount};
}

}  // namespace floe
