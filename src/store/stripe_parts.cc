#include "store/stripe_parts.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace floe::store {
namespace {

bool contains_block(BlockRange range, uint32_t block) { return block - range.first < range.count; }

}  // namespace

StripeParts::StripeParts(Buffer blocks) {
  const BlockRange range{0, static_cast<uint32_t>(blocks.size() / kPageSize)};
  parts_.push_back({0, range, std::move(blocks)});
}

size_t StripeParts::get_size() const {
  size_t size = 0;
  for (const Part& part : parts_) {
    size += part.range.count * kPageSize;
  }
  return size;
}

// It takes the same block of every fragment in turn, so that the decoder's inputs are read from memory only once.
void StripeParts::copy_blocks(std::byte* destination, std::span<uint32_t> checksums) const {
  std::vector<uint32_t> missing_indexes;
  uint32_t first_block = UINT32_MAX;
  uint32_t end_block = 0;
  for (const Part& part : parts_) {
    if (!part.bytes) {
      missing_indexes.push_back(part.index);
    }
    first_block = std::min(first_block, part.range.first);
    end_block = std::max(end_block, part.range.first + part.range.count);
  }
  BlockCoder coder(inputs_, missing_indexes);
  std::array<std::byte, kMaxParityCount * kPageSize> decoded;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const std::array<std::byte*, kMaxParityCount> decoded_blocks{decoded.data(), decoded.data() + kPageSize};
  for (uint32_t block = first_block; block < end_block; ++block) {
    if (contains_block(input_range_, block)) {
      coder.compute_blocks(block - input_range_.first, std::span(decoded_blocks).first(missing_indexes.size()));
    }
    size_t part_start = 0;  // In blocks of `destination`.
    size_t missing_count = 0;
    for (const Part& part : parts_) {
      if (contains_block(part.range, block)) {
        const size_t offset = block - part.range.first;
        const std::span output(destination + (part_start + offset) * kPageSize, kPageSize);
        std::memcpy(output.data(), part.bytes ? part.bytes->data() + offset * kPageSize : decoded_blocks[missing_count],
                    kPageSize);
        if (!checksums.empty()) {
          checksums[part_start + offset] = compute_crc32c(output, UINT32_MAX);
        }
      }
      part_start += part.range.count;
      missing_count += part.bytes ? 0 : 1;
    }
  }
}

Future<Buffer> StripeParts::concatenate(ComputePool& compute) && {
  if (parts_.size() == 1 && parts_.front().bytes) {
    return *parts_.front().bytes;
  }
  const size_t size = get_size();
  return compute.run_if_large<Buffer>(size, [size, parts = std::move(*this)]() -> Result<Buffer> {
    Buffer blocks = Buffer::allocate_aligned(size);
    parts.copy_blocks(blocks.data(), {});
    return blocks;
  });
}

}  // namespace floe::store
