#include "store/fragment.h"

#include <algorithm>
#include <array>

#include "base/hash.h"

namespace floe::store {
namespace {

uint32_t make_block_seed(const wire::FragmentId& id, uint32_t block_index) {
  const uint64_t position = (uint64_t{id.data_count()} << 40) | (uint64_t{id.index()} << 32) | block_index;
  return static_cast<uint32_t>(mix_bits(mix_bits(id.stripe().stripe()) ^ position));
}

/// Returns the CRC32C with `seed` of the page whose CRC32C with seed 0 is `checksum`.
uint32_t apply_checksum_seed(uint32_t checksum, uint32_t seed) {
  static const auto terms_by_byte_index = [] {
    constexpr std::array<std::byte, kPageSize> kZeroPage{};
    std::array<std::array<uint32_t, 256>, sizeof(seed)> terms{};
    for (size_t index = 0; index < terms.size(); ++index) {
      for (uint32_t value = 0; value < terms[index].size(); ++value) {
        terms[index][value] = compute_crc32c(kZeroPage, value << 8 * index);
      }
    }
    return terms;
  }();
  for (size_t index = 0; index < sizeof(seed); ++index) {
    checksum ^= terms_by_byte_index[index][seed >> 8 * index & 0xff];
  }
  return checksum;
}

}  // namespace

StripeShape StripeShape::fit(uint32_t page_count, uint32_t width) {
  const uint32_t parity_count = std::min(kMaxParityCount, width - 1);
  const uint64_t block_count = divide_rounding_up(page_count, std::min(kMaxDataCount, width - parity_count));
  return {page_count, static_cast<uint32_t>(divide_rounding_up(page_count, block_count)), parity_count};
}

uint32_t StripeShape::get_block_count(uint32_t fragment_index) const {
  const uint32_t full_count = get_full_block_count();
  return fragment_index + 1 == data_count ? page_count - fragment_index * full_count : full_count;
}

wire::Location get_stripe_start(const wire::Location& location) {
  return {location.stripe(), location.group(), location.stripe_page_count(), 0};
}

wire::FragmentId make_fragment_id(const wire::Location& stripe, uint32_t data_count, uint32_t index) {
  return {get_stripe_start(stripe), static_cast<uint8_t>(data_count), static_cast<uint8_t>(index)};
}

FragmentKey get_key(const wire::FragmentId& id) { return {id.stripe().stripe(), id.data_count(), id.index()}; }

std::string describe_fragment(const wire::FragmentId& id) {
  return fmt::format("fragment {} of stripe {:#x}", id.index(), id.stripe().stripe());
}

Result<> validate_fragment_id(const wire::FragmentId& id) {
  const uint32_t page_count = id.stripe().stripe_page_count();
  const uint32_t width = id.data_count() + kMaxParityCount;
  if (page_count == 0 || page_count > kMaxStripePageCount || id.index() >= width ||
      StripeShape::fit(page_count, width).data_count != id.data_count()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is invalid for {} pages in {} data fragments",
                      describe_fragment(id), page_count, id.data_count());
  }
  return Ok{};
}

BlockRange get_all_blocks(const wire::FragmentId& id) {
  return {0, StripeShape{id.stripe().stripe_page_count(), id.data_count()}.get_block_count(id.index())};
}

uint32_t compute_block_checksum(const wire::FragmentId& id, uint32_t block_index, const std::byte* block) {
  return compute_crc32c({block, kPageSize}, make_block_seed(id, block_index));
}

Blocks add_checksums(const wire::FragmentId& id, Buffer bytes) {
  std::vector<uint32_t> checksums(bytes.size() / kPageSize);
  for (uint32_t block = 0; block < checksums.size(); ++block) {
    checksums[block] = compute_block_checksum(id, block, bytes.data() + block * kPageSize);
  }
  return {std::move(bytes), std::move(checksums)};
}

Result<> verify_blocks(const wire::FragmentId& id, BlockRange range, const Blocks& blocks,
                       std::span<const uint32_t> page_checksums) {
  if (blocks.bytes.size() != range.count * kPageSize || blocks.checksums.size() != range.count) {
    return make_error(ErrorCode::kDataLoss, "{} is truncated: {} bytes and {} checksums for {} blocks",
                      describe_fragment(id), blocks.bytes.size(), blocks.checksums.size(), range.count);
  }
  for (uint32_t block = 0; block < range.count; ++block) {
    const uint32_t seed = make_block_seed(id, range.first + block);
    const uint32_t checksum = page_checksums.size() == range.count
                                  ? apply_checksum_seed(page_checksums[block], seed)
                                  : compute_crc32c(blocks.bytes.span().subspan(block * kPageSize, kPageSize), seed);
    if (checksum != blocks.checksums[block]) {
      return make_error(ErrorCode::kDataLoss, "{} is corrupt: block {} does not match its checksum",
                        describe_fragment(id), range.first + block);
    }
  }
  return Ok{};
}

}  // namespace floe::store
