#include "store/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

namespace floe::store {
namespace {

/// Row-major, with one column for each data fragment.
using Matrix = std::array<uint8_t, kMaxStripeWidth * kMaxDataCount>;

constexpr size_t kTableSizePerCoefficient = 32;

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

std::vector<Buffer> compute_fragments(std::span<const CodedBytes> inputs, std::span<const uint32_t> output_indexes,
                                      size_t size) {
  if (output_indexes.empty()) {
    return {};
  }
  FLOE_CHECK(!inputs.empty() && inputs.size() <= kMaxDataCount && output_indexes.size() <= kMaxParityCount);
  std::array<Buffer, kMaxDataCount> sources;
  std::array<uint8_t*, kMaxDataCount> source_pointers{};
  for (size_t index = 0; index < inputs.size(); ++index) {
    sources[index] = extend_with_zeros(inputs[index].bytes, size);
    source_pointers[index] = reinterpret_cast<uint8_t*>(sources[index].data());
  }
  std::vector<Buffer> outputs(output_indexes.size());
  std::array<uint8_t*, kMaxParityCount> output_pointers{};
  for (size_t index = 0; index < outputs.size(); ++index) {
    outputs[index] = Buffer::allocate_aligned(size);
    output_pointers[index] = reinterpret_cast<uint8_t*>(outputs[index].data());
  }
  const auto input_count = static_cast<int>(inputs.size());
  const auto output_count = static_cast<int>(outputs.size());
  std::array<uint8_t, kTableSizePerCoefficient * kMaxDataCount * kMaxParityCount> tables{};
  ec_init_tables(input_count, output_count, make_transform(inputs, output_indexes).data(), tables.data());
  ec_encode_data(static_cast<int>(size), input_count, output_count, tables.data(), source_pointers.data(),
                 output_pointers.data());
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
