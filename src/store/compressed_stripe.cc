#include "store/compressed_stripe.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "store/location.h"

namespace floe::store {
namespace {

using Entry = UnitTable::Entry;

constexpr uint32_t kMagic = 0x315a'4c46;  // "FLZ1"
constexpr size_t kUnitSize = kUnitPageCount * kPageSize;
/// Fits a level 2 cache beside the output, and repays the system call that reads it.
constexpr size_t kReadWindowSize = 8 * kUnitSize;
/// From the fastest. Each must be smaller than those before it by 1/kDensityScale, to repay its time. The others take 5
/// to 10 times as long as the first, so with CompressionEffort::kFast they must be smaller by 1/kFastSavingDivisor.
constexpr std::array kEncodings{UnitEncoding::kPacked, UnitEncoding::kZstd, UnitEncoding::kFiltered};
constexpr size_t kFastSavingDivisor = 6;
/// All encodings are tried on one unit in this many. The others try the fastest, and the one that the trial chose.
constexpr size_t kThoroughTrialPeriod = 32;
constexpr size_t kFastTrialPeriod = 128;
/// After each incompressible unit in a row, twice as many are stored raw without an attempt, up to this many.
constexpr size_t kMaxSkippedUnitCount = 15;
/// If recent stripes were stored at this fraction of their size, an incompressible first unit skips half of the stripe.
constexpr double kMinIncompressibleFraction = 0.995;
/// The first output buffer has this many times the expected size.
constexpr double kOutputMargin = 1.4;

struct TablePrefix {
  uint32_t magic = kMagic;
  uint32_t page_count = 0;
};

constexpr size_t get_table_size(size_t unit_count) { return sizeof(TablePrefix) + unit_count * sizeof(Entry); }
static_assert(sizeof(Entry) == 8 && get_table_size(kMaxStripePageCount / kUnitPageCount) <= kPageSize);

bool has_page(uint8_t mask, size_t page_index) { return (mask >> page_index & 1) != 0; }

uint8_t find_nonzero_pages(std::span<const std::byte> unit) {
  static constexpr std::array<std::byte, kPageSize> kZeroPage{};
  unsigned mask = 0;
  for (size_t index = 0; index < unit.size() / kPageSize; ++index) {
    mask |= std::memcmp(&unit[index * kPageSize], kZeroPage.data(), kPageSize) != 0 ? 1U << index : 0;
  }
  return static_cast<uint8_t>(mask);
}

void gather_pages(const std::byte* unit, uint8_t mask, std::byte* output) {
  for (size_t index = 0; index < kUnitPageCount; ++index) {
    if (has_page(mask, index)) {
      output = std::copy_n(unit + index * kPageSize, kPageSize, output);
    }
  }
}

/// Encodes the successive units of one stripe at their final offsets. It leaves a gap for a raw unit, which it neither
/// copies nor checksums, so that an incompressible stripe costs only a few attempts.
class UnitEncoder {
 public:
  UnitEncoder(CompressionEffort effort, size_t stripe_size, std::optional<double> expected_fraction)
      : effort_(effort),
        output_size_(get_table_size(divide_rounding_up(stripe_size, kUnitSize))),
        max_output_size_(stripe_size + kPageSize),
        expected_output_size_(static_cast<size_t>(expected_fraction.value_or(1) * static_cast<double>(stripe_size))),
        is_incompressible_(expected_fraction >= kMinIncompressibleFraction) {}

  /// Includes the table.
  size_t get_output_size() const { return output_size_; }

  /// Returns the blocks of the output, in which the table, the gaps and the padding are uninitialized.
  Buffer take_blocks() {
    const size_t size = count_pages(output_size_) * kPageSize;
    if (size > output_.size() || 2 * size < output_.size()) {
      reallocate_output(size);
    }
    return output_.slice(0, size);
  }

  Entry add_unit(std::span<const std::byte> unit) {
    const Entry entry = encode_next_unit(unit);
    output_size_ += entry.size;
    return entry;
  }

 private:
  void reallocate_output(size_t size) {
    const Buffer previous = std::exchange(output_, Buffer::allocate_aligned(size));
    std::copy_n(previous.data(), std::min(output_size_, previous.size()), output_.data());
  }

  Entry encode_next_unit(std::span<const std::byte> unit) {
    Entry entry{.nonzero_pages = find_nonzero_pages(unit)};
    entry.size = static_cast<uint16_t>(std::popcount(entry.nonzero_pages) * kPageSize);
    if (entry.size == 0 || effort_ == CompressionEffort::kZeroPagesOnly) {
      return entry;
    }
    if (remaining_skip_count_ > 0) {
      --remaining_skip_count_;
      return entry;
    }
    if (entry.size < unit.size()) {
      gather_pages(unit.data(), entry.nonzero_pages, gathered_.data());
      unit = gathered_.span().first(entry.size);
    }
    if (const size_t size = output_size_ + entry.size; size > output_.size()) {
      const auto expected_size = static_cast<size_t>(kOutputMargin * static_cast<double>(expected_output_size_));
      reallocate_output(output_.empty() ? std::min(size + expected_size, max_output_size_) : max_output_size_);
    }
    bool is_trial =
        attempt_count_++ % (effort_ == CompressionEffort::kThorough ? kThoroughTrialPeriod : kFastTrialPeriod) == 0;
    for (const UnitEncoding encoding : kEncodings) {
      if (is_trial || encoding == kEncodings.front() || encoding == preferred_encoding_) {
        try_encoding(encoding, unit, entry);
      }
      // Pages that are no numbers get a trial, unless the last trial has found the same.
      is_trial = is_trial || (entry.encoding == UnitEncoding::kRaw && preferred_encoding_ != UnitEncoding::kZstd);
    }
    if (entry.encoding == UnitEncoding::kRaw) {
      remaining_skip_count_ = std::exchange(next_skip_count_, std::min(2 * next_skip_count_ + 1, kMaxSkippedUnitCount));
      remaining_skip_count_ = is_incompressible_ ? max_output_size_ / kUnitSize / 2 : remaining_skip_count_;
      return entry;
    }
    preferred_encoding_ = is_trial ? entry.encoding : preferred_encoding_;
    next_skip_count_ = 0;
    is_incompressible_ = false;
    entry.checksum = compute_crc32c(unit, 0);
    return entry;
  }

  /// Replaces the encoding of `entry` if `encoding` is smaller by enough to repay the decoding.
  void try_encoding(UnitEncoding encoding, std::span<const std::byte> pages, Entry& entry) {
    const std::span destination = output_.span().subspan(output_size_, pages.size());
    const bool is_first = entry.encoding == UnitEncoding::kRaw;
    const std::optional<size_t> size =
        encode_unit(encoding, effort_, pages, is_first ? destination : candidate_.span());
    const size_t divisor = is_first || effort_ == CompressionEffort::kThorough ? kDensityScale : kFastSavingDivisor;
    if (size && *size < entry.size - entry.size / divisor) {
      if (!is_first) {
        std::memcpy(destination.data(), candidate_.data(), *size);
      }
      entry.size = static_cast<uint16_t>(*size);
      entry.encoding = encoding;
    }
  }

  const CompressionEffort effort_;
  size_t output_size_;
  const size_t max_output_size_;
  const size_t expected_output_size_;
  /// Whether recent stripes were, and all units so far.
  bool is_incompressible_;
  Buffer output_;
  const Buffer gathered_ = Buffer::allocate(kUnitSize);
  const Buffer candidate_ = Buffer::allocate(kUnitSize);
  UnitEncoding preferred_encoding_ = kEncodings.front();
  size_t attempt_count_ = 0;
  size_t remaining_skip_count_ = 0;
  size_t next_skip_count_ = 0;
};

/// `get_bytes` returns the `size` bytes at `offset` of the stripe, which stay valid until its next call.
std::optional<Buffer> encode_stripe(size_t stripe_size,
                                    absl::FunctionRef<std::span<const std::byte>(size_t offset, size_t size)> get_bytes,
                                    CompressionEffort effort, std::optional<double> expected_fraction) {
  const auto get_unit = [&](size_t index) {
    return get_bytes(index * kUnitSize, std::min(kUnitSize, stripe_size - index * kUnitSize));
  };
  const TablePrefix prefix{.page_count = static_cast<uint32_t>(stripe_size / kPageSize)};
  UnitEncoder encoder(effort, stripe_size, expected_fraction);
  std::vector<Entry> entries;
  while (entries.size() * kUnitSize < stripe_size) {
    entries.push_back(encoder.add_unit(get_unit(entries.size())));
  }
  if (encoder.get_output_size() == get_table_size(entries.size())) {
    return Buffer();
  }
  if (compute_density(count_pages(encoder.get_output_size()), prefix.page_count) >= kDensityScale) {
    return std::nullopt;
  }
  Buffer blocks = encoder.take_blocks();
  std::byte* output = blocks.data() + get_table_size(entries.size());
  for (size_t index = 0; index < entries.size(); output += entries[index++].size) {
    if (Entry& entry = entries[index]; entry.encoding == UnitEncoding::kRaw && entry.size > 0) {
      gather_pages(get_unit(index).data(), entry.nonzero_pages, output);
      entry.checksum = compute_crc32c({output, entry.size}, 0);
    }
  }
  std::fill(output, blocks.data() + blocks.size(), std::byte{0});
  std::memcpy(blocks.data(), &prefix, sizeof(prefix));
  std::memcpy(blocks.data() + sizeof(prefix), entries.data(), entries.size() * sizeof(Entry));
  return blocks;
}

}  // namespace

std::optional<Buffer> compress_stripe(const Buffer& pages, CompressionEffort effort,
                                      std::optional<double> expected_fraction) {
  const auto get_bytes = [&pages](size_t offset, size_t size) { return pages.span().subspan(offset, size); };
  return encode_stripe(pages.size(), get_bytes, effort, expected_fraction);
}

std::optional<Buffer> compress_stripe(size_t size, RangeReader read_pages, CompressionEffort effort,
                                      std::optional<double> expected_fraction) {
  const Buffer window = Buffer::allocate_aligned(kReadWindowSize);
  std::optional<size_t> window_offset;
  const auto get_bytes = [&](size_t offset, size_t byte_count) {
    if (const size_t start = offset - offset % kReadWindowSize; std::exchange(window_offset, start) != start) {
      read_pages(start, window.span().first(std::min(kReadWindowSize, size - start)));
    }
    return window.span().subspan(offset % kReadWindowSize, byte_count);
  };
  return encode_stripe(size, get_bytes, effort, expected_fraction);
}

Result<UnitTable> UnitTable::parse(std::span<const std::byte> first_block, uint32_t block_count) {
  FLOE_CHECK(first_block.size() >= kPageSize);
  TablePrefix prefix;
  std::memcpy(&prefix, first_block.data(), sizeof(prefix));
  if (prefix.magic != kMagic || prefix.page_count == 0 || prefix.page_count > kMaxStripePageCount) {
    return make_error(ErrorCode::kDataLoss, "the unit table has magic number {:#x} and {} pages", prefix.magic,
                      prefix.page_count);
  }
  UnitTable table;
  table.page_count_ = prefix.page_count;
  table.entries_.resize(divide_rounding_up(prefix.page_count, kUnitPageCount));
  std::memcpy(table.entries_.data(), &first_block[sizeof(prefix)], table.entries_.size() * sizeof(Entry));
  table.offsets_.reserve(table.entries_.size() + 1);
  table.offsets_.push_back(static_cast<uint32_t>(get_table_size(table.entries_.size())));
  for (const Entry& entry : table.entries_) {
    table.offsets_.push_back(table.offsets_.back() + entry.size);
  }
  if (count_pages(table.offsets_.back()) != block_count) {
    return make_error(ErrorCode::kDataLoss, "the unit table lists {} bytes for {} blocks", table.offsets_.back(),
                      block_count);
  }
  return table;
}

BlockRange UnitTable::find_blocks(PageRun run) const {
  const uint32_t begin = offsets_[run.first / kUnitPageCount];
  const uint32_t end = offsets_[divide_rounding_up(run.end(), kUnitPageCount)];
  const auto first = static_cast<uint32_t>(begin / kPageSize);
  return {first, begin == end ? 0 : static_cast<uint32_t>(count_pages(end)) - first};
}

Result<Buffer> UnitTable::decode_pages(PageRun run, const Buffer& blocks) const {
  const size_t first_unit = run.first / kUnitPageCount;
  const size_t end_unit = divide_rounding_up(run.end(), kUnitPageCount);
  const size_t base_offset = find_blocks(run).first * kPageSize;
  const Buffer pages = Buffer::allocate_aligned((end_unit - first_unit) * kUnitSize);
  for (size_t index = first_unit; index < end_unit; ++index) {
    const Entry& entry = entries_[index];
    std::byte* const unit = pages.data() + (index - first_unit) * kUnitSize;
    size_t nonzero_count = std::popcount(entry.nonzero_pages);
    if (const std::span output(unit, nonzero_count * kPageSize);
        nonzero_count > 0 &&
        (entry.size == 0 ||
         !decode_unit(entry.encoding, blocks.slice(offsets_[index] - base_offset, entry.size).span(), output) ||
         compute_crc32c(output, 0) != entry.checksum)) {
      return make_error(ErrorCode::kDataLoss, "unit {} does not decode to its checksum", index);
    }
    // Moves the nonzero pages to their positions, from the last.
    for (size_t page_index = kUnitPageCount; page_index-- > nonzero_count;) {
      if (has_page(entry.nonzero_pages, page_index)) {
        std::memcpy(unit + page_index * kPageSize, unit + --nonzero_count * kPageSize, kPageSize);
      } else {
        std::memset(unit + page_index * kPageSize, 0, kPageSize);
      }
    }
  }
  return pages.slice(run.first % kUnitPageCount * kPageSize, run.get_byte_count());
}

}  // namespace floe::store
