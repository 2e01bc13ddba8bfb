// Fragments: their sizes, names and checksums.
#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/crc32c.h"
#include "base/pages.h"
#include "base/result.h"
#include "store/location.h"
#include "store/stripe_id.h"
#include "wire/store_format.fbs.h"

namespace floe::store {

inline constexpr uint32_t kMaxDataCount = 8;
inline constexpr uint32_t kMaxParityCount = 2;
inline constexpr uint32_t kMaxStripeWidth = kMaxDataCount + kMaxParityCount;

/// How the pages of a stripe are divided. Data fragments hold consecutive pages, and the last may be short: it is
/// extended with zeros for coding but not on the disk. A block is one page of a fragment.
struct StripeShape {
  uint32_t page_count = 0;
  uint32_t data_count = 0;
  uint32_t parity_count = 0;

  bool operator==(const StripeShape&) const = default;

  /// The widest shape of at most `width` fragments in which no fragment is empty. Both arguments are positive.
  static StripeShape fit(uint32_t page_count, uint32_t width);

  uint32_t get_width() const { return data_count + parity_count; }
  uint32_t get_full_block_count() const { return static_cast<uint32_t>(divide_rounding_up(page_count, data_count)); }
  uint32_t get_block_count(uint32_t fragment_index) const;
};

struct BlockRange {
  uint32_t first = 0;
  uint32_t count = 0;
};

/// An ordered form of wire::FragmentId.
struct FragmentKey {
  StripeId stripe_id = 0;
  uint8_t data_count = 0;
  uint8_t index = 0;

  auto operator<=>(const FragmentKey&) const = default;
};

/// Consecutive blocks of a fragment, with one checksum for each.
struct Blocks {
  Buffer bytes;
  std::vector<uint32_t> checksums;
};

/// Returns the location of the first page of the stripe.
wire::Location get_stripe_start(const wire::Location& location);
wire::FragmentId make_fragment_id(const wire::Location& stripe, uint32_t data_count, uint32_t index);
FragmentKey get_key(const wire::FragmentId& id);
std::string describe_fragment(const wire::FragmentId& id);

/// Fails with kInvalidArgument unless `id` names a fragment of a possible shape.
Result<> validate_fragment_id(const wire::FragmentId& id);
/// `id` is valid.
BlockRange get_all_blocks(const wire::FragmentId& id);

/// Each checksum is seeded with `id` and the block's index, so that a misplaced block fails its check.
uint32_t compute_block_checksum(const wire::FragmentId& id, uint32_t block_index, const std::byte* block);
/// Adds the checksums to the whole fragment `bytes`.
Blocks add_checksums(const wire::FragmentId& id, Buffer bytes);
/// Fails with kDataLoss unless `blocks` is exactly `range` of the fragment. If `page_checksums` is not empty, it is
/// that of the Packet with the bytes, which are then not read.
Result<> verify_blocks(const wire::FragmentId& id, BlockRange range, const Blocks& blocks,
                       std::span<const uint32_t> page_checksums = {});

}  // namespace floe::store
