#include "store/erasure_code.h"

#include <gtest/gtest.h>

#include "store/simulated_cluster.h"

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
