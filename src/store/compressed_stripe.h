// The contents of a compressed stripe: a table of units, and then the units. docs/internals/formats.md specifies
// the format. The functions are for any thread.
#pragma once

#include <optional>
#include <vector>

#include "base/range_reader.h"
#include "store/fragment.h"
#include "store/unit_codec.h"

namespace floe::store {

/// Returns the blocks that store `pages`, or no block if all are zero. Returns nothing if compression saves less than
/// 1/kDensityScale of them. The result occupies at most about twice its size.
///
/// `expected_fraction` is the stored size of recent stripes over their raw size. If it is about right, the result needs
/// no copy, or incompressible pages need fewer attempts.
std::optional<Buffer> compress_stripe(const Buffer& pages, CompressionEffort effort,
                                      std::optional<double> expected_fraction = std::nullopt);

/// The same for the `size` bytes of `read_pages`. It copies only as many at a time as stay in the processor's cache.
std::optional<Buffer> compress_stripe(size_t size, RangeReader read_pages, CompressionEffort effort,
                                      std::optional<double> expected_fraction);

/// The table in the first block of a compressed stripe.
class UnitTable {
 public:
  /// Part of the on-disk format.
  struct Entry {
    uint32_t checksum = 0;  ///< Of the nonzero pages before encoding.
    uint16_t size = 0;
    uint8_t nonzero_pages = 0;  ///< A mask. Only these pages are encoded.
    UnitEncoding encoding = UnitEncoding::kRaw;
  };

  /// `first_block` may be any bytes. Fails with kDataLoss unless it describes a stripe of `block_count` blocks.
  static Result<UnitTable> parse(std::span<const std::byte> first_block, uint32_t block_count);

  uint32_t get_page_count() const { return page_count_; }
  /// Returns the blocks that `decode_pages` needs for `run`, which is not empty and lies in the stripe.
  BlockRange find_blocks(PageRun run) const;
  /// `blocks` are those of `find_blocks`. Fails with kDataLoss if a unit does not decode to its checksum.
  Result<Buffer> decode_pages(PageRun run, const Buffer& blocks) const;

 private:
  uint32_t page_count_ = 0;
  std::vector<Entry> entries_;
  /// In bytes from the start of the stripe: of each unit, and of the end of the last.
  std::vector<uint32_t> offsets_;
};

}  // namespace floe::store
