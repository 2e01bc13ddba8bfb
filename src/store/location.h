// Arithmetic on the locations of stored pages.
//
// The `stripe_page_count` of a location counts the stored blocks of its stripe. Its `page_offset` is the stripe's
// density times kMaxStripePageCount, plus the index of the page. The density of a raw stripe is 0. That of a compressed
// one is the number of blocks that kDensityScale pages take, rounded up. Stripe 0 stands for zero pages.
#pragma once

#include <cstdint>

#include "base/pages.h"
#include "wire/store_format.fbs.h"

namespace floe {
namespace store {

/// The limit on the pages of a stripe, and on its blocks.
inline constexpr uint32_t kMaxStripePageCount = 2048;
/// Every density is below this.
inline constexpr uint32_t kDensityScale = 32;

inline uint64_t compute_density(uint64_t block_count, uint64_t page_count) {
  return divide_rounding_up(block_count * kDensityScale, page_count);
}
inline uint32_t get_density(const wire::Location& location) { return location.page_offset() / kMaxStripePageCount; }
inline uint32_t get_page_index(const wire::Location& location) { return location.page_offset() % kMaxStripePageCount; }

}  // namespace store

inline bool is_compressed(const wire::Location& location) { return store::get_density(location) != 0; }

/// Returns the location `page_count` pages after `location` in the same stripe.
inline wire::Location advance_location(const wire::Location& location, uint64_t page_count) {
  return {location.stripe(), location.group(), location.stripe_page_count(),
          static_cast<uint16_t>(location.page_offset() + (location.stripe() == 0 ? 0 : page_count))};
}

/// Returns the blocks that `page_count` average pages of the stripe of `location` take. For all the pages of a stripe,
/// that is at least its `stripe_page_count`.
inline double estimate_stored_page_count(const wire::Location& location, uint64_t page_count) {
  const uint32_t density = is_compressed(location) ? store::get_density(location) : store::kDensityScale;
  return static_cast<double>(page_count * density) / store::kDensityScale;
}

}  // namespace floe
