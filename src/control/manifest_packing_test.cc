#include "control/manifest_packing.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/hash.h"
#include "base/pages.h"
#include "wire/codec.h"

namespace floe {
namespace {

constexpr uint64_t kExtentCount = 10'000;

/// Every second page, each at a random offset of a random stripe. Stripe 0 stands for zero pages.
wire::ManifestT make_scattered_manifest() {
  wire::ManifestT manifest;
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    const PageIndex page = kSpacePageCount - 2 * (kExtentCount - index);
    const uint64_t stripe = mix_bits(index) % 200;
    const wire::Location location(stripe << 40, 0x3ff, 128, mix_bits(page) % 128);
    manifest.owned.emplace_back(page, 1, stripe == 0 ? wire::Location() : location);
    manifest.directory.emplace_back(page, 1, to_node_id(index % 1000));
  }
  return manifest;
}

TEST(ManifestPackingTest, ScatteredPagesRoundTripInUnderTenBytesEach) {
  const wire::ManifestT expected = make_scattered_manifest();
  wire::ManifestT manifest = expected;
  std::ranges::reverse(manifest.owned);
  ASSERT_TRUE(is_fragmented(manifest));
  pack_extents(manifest);
  EXPECT_LT(wire::serialize(manifest).size(), 10 * kExtentCount);
  ASSERT_TRUE(unpack_extents(manifest));
  EXPECT_EQ(manifest, expected);
}

TEST(ManifestPackingTest, LongExtentsAreNotFragmented) {
  wire::ManifestT manifest;
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    manifest.owned.emplace_back(index * 128, 128, wire::Location(index + 1, 0x3ff, 128, 0));
  }
  EXPECT_FALSE(is_fragmented(manifest));
}

TEST(ManifestPackingTest, MalformedBytesAreRefused) {
  const std::vector<wire::ManifestT> manifests = {
      {.packed_stripes = {{}}, .packed_owned = {0, 1, 0}},
      {.packed_stripes = {{}}, .packed_owned = {0, 1, 1, 0}},
      {.packed_stripes = {{}}, .packed_owned = {0, 1, 0, 0xff, 0xff, 0x04}},
      {.packed_directory = std::vector<uint8_t>(32, 0xff)},
      {.packed_directory = {0, 0xff, 0x7f, 0}},
      {.packed_directory = {0, 1, 0xff, 0xff, 0x7f}},
  };
  for (wire::ManifestT manifest : manifests) {
    EXPECT_TRUE(unpack_extents(manifest).has_error(ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace floe
