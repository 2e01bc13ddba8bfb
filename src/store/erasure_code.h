// Systematic Reed-Solomon coding with ISA-L's Cauchy matrix. A fragment's row depends only on the data count and on
// its index, so adding a parity fragment changes no other fragment.
#pragma once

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

/// Returns `size` bytes of each fragment in `output_indexes`, given as many distinct `inputs` as the stripe has data
/// fragments. This both encodes and decodes.
std::vector<Buffer> compute_fragments(std::span<const CodedBytes> inputs, std::span<const uint32_t> output_indexes,
                                      size_t size);

/// These two return their argument without a copy where they can.
Buffer extend_with_zeros(const Buffer& bytes, size_t size);
Buffer concatenate_buffers(std::span<const Buffer> parts);

}  // namespace floe::store
