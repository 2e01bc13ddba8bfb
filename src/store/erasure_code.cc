#include "store/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <numeric>

namespace floe::store {
namespace {

/// Row-major, with one column for each data fragment.
using Matrix = std::array<uint8_t, kMaxStripeWidth * kMaxDataCount>;

/// Returns the matrix that maps `inputs` to the fragments in `output_indexes`.
Matrix make_transform(std::span<const CodedBytes> inputs, std::span<const uint32_t> output_indexes) {
  const size_t count = inputs.size();
  Matrix generator{};
  gf_gen_cauchy1_matrix(generator.data(), static_cast<int>(count + kMaxParityCount), static_cast<int>(count));
  Matrix input_rows{};
  for (size_t row = 0; row < count; ++row) {
    std::copy_n(&generator[inputs[row].fragment_index * count], count, &input_rows[row * count]);
  }
  Matrix inverse{};
  FLOE_CHECK(gf_invert_matrix(input_rows.data(), inverse.data(), static_cast<int>(count)) == 0);
  Matrix transform{};
  for (size_t row = 0; row < output_indexes.size(); ++row) {
    for (size_t column = 0; column < count; ++column) {
      for (size_t term = 0; term < count; ++term) {
        transform[row * count + column] ^=
            gf_mul(generator[output_indexes[row] * count + term], inverse[term * count + column]);
      }
    }
  }
  return transform;
}

}  // namespace

std::vector<CodedBytes> split_stripe(const StripeShape& shape, const Buffer& pages) {
  std::vector<CodedBytes> fragments;
  fragments.reserve(shape.data_count);
  for (uint32_t index = 0; index < shape.data_count; ++index) {
    fragments.push_back({index, pages.slice(index * kPageSize * shape.get_full_block_count(),
                                            shape.get_block_count(index) * kPageSize)});
  }
  return fragments;
}

BlockCoder::BlockCoder(std::span<const CodedBytes> inputs, std::span<const uint32_t> output_indexes) : inputs_(inputs) {
  if (!output_indexes.empty()) {
    FLOE_CHECK(!inputs.empty() && inputs.size() <= kMaxDataCount && output_indexes.size() <= kMaxParityCount);
    ec_init_tables(static_cast<int>(inputs.size()), static_cast<int>(output_indexes.size()),
                   make_transform(inputs, output_indexes).data(), tables_.data());
  }
}

void BlockCoder::compute_blocks(size_t block_index, std::span<std::byte* const> outputs) {
  if (outputs.empty()) {
    return;
  }
  static std::array<std::byte, kPageSize>
      zero_block{};  // ISA-L declares its inputs mutable but does not write to them.
  const size_t offset = block_index * kPageSize;
  std::array<uint8_t*, kMaxDataCount> input_pointers{};
  std::ranges::transform(inputs_, input_pointers.begin(), [offset](const CodedBytes& input) {
    return reinterpret_cast<uint8_t*>(offset < input.bytes.size() ? input.bytes.data() + offset : zero_block.data());
  });
  std::array<uint8_t*, kMaxParityCount> output_pointers{};
  std::ranges::transform(outputs, output_pointers.begin(),
                         [](std::byte* output) { return reinterpret_cast<uint8_t*>(output); });
  ec_encode_data(kPageSize, static_cast<int>(inputs_.size()), static_cast<int>(outputs.size()), tables_.data(),
                 input_pointers.data(), output_pointers.data());
}

std::vector<Blocks> encode_stripe(const wire::Location& stripe, const StripeShape& shape, const Buffer& pages) {
  const std::vector<CodedBytes> data = split_stripe(shape, pages);
  const uint32_t block_count = shape.get_full_block_count();
  std::vector<Blocks> fragments(shape.get_width());
  for (uint32_t index = 0; index < fragments.size(); ++index) {
    fragments[index].bytes =
        index < data.size() ? data[index].bytes : Buffer::allocate_aligned(block_count * kPageSize);
    fragments[index].checksums.resize(shape.get_block_count(index));
  }
  std::vector<uint32_t> parity_indexes(shape.parity_count);
  std::iota(parity_indexes.begin(), parity_indexes.end(), shape.data_count);
  BlockCoder coder(data, parity_indexes);
  std::vector<std::byte*> parity_blocks(shape.parity_count);
  for (uint32_t block = 0; block < block_count; ++block) {
    const auto get_block = [&](uint32_t index) { return fragments[index].bytes.data() + block * kPageSize; };
    std::ranges::transform(parity_indexes, parity_blocks.begin(), get_block);
    coder.compute_blocks(block, parity_blocks);
    for (uint32_t index = 0; index < fragments.size(); ++index) {
      if (std::vector<uint32_t>& checksums = fragments[index].checksums; block < checksums.size()) {
        checksums[block] =
            compute_block_checksum(make_fragment_id(stripe, shape.data_count, index), block, get_block(index));
      }
    }
  }
  return fragments;
}

std::vector<Buffer> compute_fragments(std::span<const CodedBytes> inputs, std::span<const uint32_t> output_indexes,
                                      size_t size) {
  std::vector<Buffer> outputs(output_indexes.size());
  std::ranges::generate(outputs, [size] { return Buffer::allocate_aligned(size); });
  BlockCoder coder(inputs, output_indexes);
  std::vector<std::byte*> blocks(outputs.size());
  for (size_t block = 0; block < size / kPageSize; ++block) {
    std::ranges::transform(outputs, blocks.begin(),
                           [block](const Buffer& output) { return output.data() + block * kPageSize; });
    coder.compute_blocks(block, blocks);
  }
  return outputs;
}

Buffer extend_with_zeros(const Buffer& bytes, size_t size) {
  if (bytes.size() >= size) {
    return bytes;
  }
  Buffer extended = Buffer::allocate_aligned(size);
  std::fill(std::ranges::copy(bytes.span(), extended.data()).out, extended.data() + size, std::byte{0});
  return extended;
}

Buffer concatenate_buffers(std::span<const Buffer> parts) {
  if (parts.size() == 1) {
    return parts.front();
  }
  size_t size = 0;
  for (const Buffer& part : parts) {
    size += part.size();
  }
  Buffer whole = Buffer::allocate_aligned(size);
  std::byte* end = whole.data();
  for (const Buffer& part : parts) {
    end = std::ranges::copy(part.span(), end).out;
  }
  return whole;
}

}  // namespace floe::store
