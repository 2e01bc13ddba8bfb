#include "coherence/pages/extents.h"

#include <gtest/gtest.h>

#include "base/ids.h"

namespace floe {
namespace {

uint64_t compute_sum(std::initializer_list<std::pair<PageRun, int>> owned_runs) {
  OwnershipChecksum checksum;
  for (const auto& [run, owner] : owned_runs) {
    checksum.add(run, to_node_id(owner));
  }
  return checksum.sum;
}

TEST(OwnershipChecksumTest, IgnoresHowRunsAreSplitAndOrdered) {
  EXPECT_EQ(compute_sum({{{10, 20}, 1}, {{30, 5}, 2}}), compute_sum({{{30, 5}, 2}, {{17, 13}, 1}, {{10, 7}, 1}}));
}

TEST(OwnershipChecksumTest, DetectsAMovedOrSwappedPage) {
  const uint64_t expected = compute_sum({{{10, 1}, 1}, {{11, 1}, 2}});
  EXPECT_NE(compute_sum({{{10, 2}, 1}}), expected);
  EXPECT_NE(compute_sum({{{10, 1}, 2}, {{11, 1}, 1}}), expected);
  EXPECT_NE(compute_sum({{{10, 1}, 1}, {{10, 1}, 2}}), expected);
}

TEST(ExtentsTest, EndsAnExtentAtAGapAChunkOrAnotherLocation) {
  const auto get_location = [](uint64_t stripe, uint16_t offset) { return wire::Location(stripe, 0, 64, offset); };
  std::vector<wire::OwnedExtent> extents;
  append_page(extents, 510, get_location(7, 0));
  append_page(extents, 511, get_location(7, 1));
  append_page(extents, 512, get_location(7, 2));
  append_page(extents, 513, get_location(7, 4));
  append_page(extents, 514, {});
  append_page(extents, 515, {});
  append_page(extents, 517, {});
  const std::vector<wire::OwnedExtent> expected = {{510, 2, get_location(7, 0)},
                                                   {512, 1, get_location(7, 2)},
                                                   {513, 1, get_location(7, 4)},
                                                   {514, 2, {}},
                                                   {517, 1, {}}};
  EXPECT_EQ(extents, expected);
  EXPECT_EQ(list_stripes(extents), std::vector{get_location(7, 0)});
}

}  // namespace
}  // namespace floe
