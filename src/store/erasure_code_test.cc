#include "store/erasure_code.h"

#include <gtest/gtest.h>

#include "store/simulated_cluster.h"
#include "store/stripe_parts.h"

namespace floe::store {
namespace {

TEST(ErasureCodeTest, AnyTwoFragmentsAreRecoveredInEveryShape) {
  for (uint32_t width = 3; width <= kMaxStripeWidth; ++width) {
    const StripeShape shape = StripeShape::fit(23, width);
    const size_t size = shape.get_full_block_count() * kPageSize;
    std::vector<CodedBytes> fragments = split_stripe(shape, make_random_bytes(23 * kPageSize, width));
    const std::array parity_indexes{shape.data_count, shape.data_count + 1};
    for (const Buffer& parity : compute_fragments(fragments, parity_indexes, size)) {
      fragments.push_back({static_cast<uint32_t>(fragments.size()), parity});
    }
    for (uint32_t first = 0; first < fragments.size(); ++first) {
      for (uint32_t second = first + 1; second < fragments.size(); ++second) {
        std::vector<CodedBytes> inputs = fragments;
        inputs.erase(inputs.begin() + second);
        inputs.erase(inputs.begin() + first);
        const std::vector<Buffer> outputs = compute_fragments(inputs, std::array{first, second}, size);
        EXPECT_TRUE(outputs[0].as_text() == extend_with_zeros(fragments[first].bytes, size).as_text());
        EXPECT_TRUE(outputs[1].as_text() == extend_with_zeros(fragments[second].bytes, size).as_text());
      }
    }
  }
}

TEST(ErasureCodeTest, OnePassYieldsTheParityAndTheChecksumsOfEveryFragment) {
  const wire::Location stripe(7, 0x3ff, 23, 0);
  const Buffer pages = make_random_bytes(23 * kPageSize, 1);
  for (uint32_t width = 1; width <= kMaxStripeWidth; ++width) {
    const StripeShape shape = StripeShape::fit(23, width);
    const std::vector<Blocks> fragments = encode_stripe(stripe, shape, pages);
    ASSERT_EQ(fragments.size(), shape.get_width());
    for (uint32_t index = 0; index < fragments.size(); ++index) {
      const wire::FragmentId id = make_fragment_id(stripe, shape.data_count, index);
      EXPECT_TRUE(verify_blocks(id, get_all_blocks(id), fragments[index]));
      EXPECT_TRUE(fragments[index].bytes.as_text() ==
                  compute_fragments(split_stripe(shape, pages), std::array{index}, fragments[index].bytes.size())
                      .front()
                      .as_text());
    }
  }
}

TEST(ErasureCodeTest, PartsWithDifferentRangesAreDecodedAndConcatenated) {
  const StripeShape shape = StripeShape::fit(23, 6);  // The data fragments have 6, 6, 6 and 5 blocks.
  const Buffer pages = make_random_bytes(23 * kPageSize, 1);
  const std::vector<Blocks> fragments = encode_stripe({7, 0x3f, 23, 0}, shape, pages);
  std::vector<CodedBytes> inputs;
  for (const uint32_t index : {5, 0, 4, 2}) {
    inputs.push_back({index, fragments[index].bytes.slice(kPageSize, 5 * kPageSize)});
  }
  const StripeParts parts({{1, {4, 2}}, {2, {0, 6}, fragments[2].bytes}, {3, {1, 2}}}, inputs, {1, 5});
  const Buffer expected = concatenate_buffers(
      std::array{pages.slice(10 * kPageSize, 8 * kPageSize), pages.slice(19 * kPageSize, 2 * kPageSize)});
  const Buffer blocks = Buffer::allocate(parts.get_size());
  std::vector<uint32_t> checksums(10);
  parts.copy_blocks(blocks.data(), checksums);
  EXPECT_TRUE(blocks.as_text() == expected.as_text());
  for (size_t block = 0; block < checksums.size(); ++block) {
    EXPECT_EQ(checksums[block], compute_crc32c(expected.span().subspan(block * kPageSize, kPageSize), UINT32_MAX));
  }
}

TEST(ErasureCodeTest, PageChecksumsOfAPacketDetectCorruptAndMisplacedBlocks) {
  const wire::FragmentId id = make_fragment_id({7, 0x3ff, 16, 0}, 8, 0);
  const Blocks blocks = add_checksums(id, make_random_bytes(2 * kPageSize, 1));
  const auto list_page_checksums = [&blocks] {
    return std::array{compute_crc32c(blocks.bytes.span().first(kPageSize), 0),
                      compute_crc32c(blocks.bytes.span().last(kPageSize), 0)};
  };
  EXPECT_TRUE(verify_blocks(id, {0, 2}, blocks, list_page_checksums()));
  EXPECT_FALSE(verify_blocks(id, {1, 2}, blocks, list_page_checksums()));
  blocks.bytes.span().back() ^= std::byte{1};
  EXPECT_FALSE(verify_blocks(id, {0, 2}, blocks, list_page_checksums()));
}

TEST(ErasureCodeTest, ChecksumsAreBoundToTheStripeAndThePosition) {
  const wire::Location stripe(7, 0x3ff, 16, 0);
  const wire::FragmentId id = make_fragment_id(stripe, 8, 0);
  const Blocks blocks = add_checksums(id, make_random_bytes(kPageSize, 1));
  EXPECT_TRUE(verify_blocks(id, {0, 1}, blocks));
  EXPECT_FALSE(verify_blocks(id, {1, 1}, blocks));
  EXPECT_FALSE(verify_blocks(make_fragment_id(stripe, 8, 1), {0, 1}, blocks));
  EXPECT_FALSE(verify_blocks(make_fragment_id({8, 0x3ff, 16, 0}, 8, 0), {0, 1}, blocks));
}

}  // namespace
}  // namespace floe::store
