// Systematic Reed-Solomon coding with ISA-L's Cauchy matrix. A fragment's row depends only on the data count and on
// its index, so adding a parity fragment changes no other fragment.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "store/fragment.h"

namespace floe::store {

/// The same range of blocks from one fragment. Blocks past the end of `bytes` are zeros.
struct CodedBytes {
  uint32_t fragment_index = 0;
  Buffer bytes;
};

/// Returns the data fragments of `pages`, which are slices of it.
std::vector<CodedBytes> split_stripe(const StripeShape& shape, const Buffer& pages);

/// Computes fragments from others, which both encodes and decodes. It takes one block at a time, so that the caller
/// can checksum or copy those blocks while they are in the processor's cache.
class BlockCoder {
 public:
  /// `inputs` are as many distinct fragments as the stripe has data fragments, and outlive the coder.
  BlockCoder(std::span<const CodedBytes> inputs, std::span<const uint32_t> output_indexes);

  /// `block_index` counts from the start of the inputs. `outputs` has a block for each of `output_indexes`.
  void compute_blocks(size_t block_index, std::span<std::byte* const> outputs);

 private:
  static constexpr size_t kTableSizePerCoefficient = 32;

  std::span<const CodedBytes> inputs_;
  std::array<uint8_t, kTableSizePerCoefficient * kMaxDataCount * kMaxParityCount> tables_{};
};

/// Returns all fragments of `stripe`, which has `shape` and the blocks `pages`. The data fragments are slices of those.
std::vector<Blocks> encode_stripe(const wire::Location& stripe, const StripeShape& shape, const Buffer& pages);

/// Returns `size` bytes of each fragment in `output_indexes`. See BlockCoder.
std::vector<Buffer> compute_fragments(std::span<const CodedBytes> inputs, std::span<const uint32_t> output_indexes,
                                      size_t size);

/// These two return their argument without a copy where they can.
Buffer extend_with_zeros(const Buffer& bytes, size_t size);
Buffer concatenate_buffers(std::span<const Buffer> parts);

}  // namespace floe::store
