#include "base/page_set.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

using Runs = std::vector<PageRun>;

TEST(PageSetTest, RunsMergeAndSplitAcrossWords) {
  PageSet set;
  set.insert({60, 140});
  set.insert({200, 56});
  set.insert({300, 0});
  EXPECT_EQ(set.find_runs({0, kSpacePageCount}), (Runs{{60, 196}}));
  EXPECT_EQ(set.erase({63, 66}), (Runs{{63, 66}}));
  EXPECT_EQ(set.find_runs({61, 100}), (Runs{{61, 2}, {129, 32}}));
  EXPECT_EQ(set.find_gaps({0, 400}), (Runs{{0, 60}, {63, 66}, {256, 144}}));
  EXPECT_TRUE(set.contains(62));
  EXPECT_FALSE(set.contains(63));
}

TEST(PageSetTest, ClearsAnyRange) {
  for (PageIndex first = 0; first < 400; first += 31) {
    for (uint64_t count = 0; count < 400; count += 32) {
      PageSet pages;
      pages.insert({10, 380});
      const uint64_t expected_count =
          std::clamp<uint64_t>(first + count, 10, 390) - std::clamp<uint64_t>(first, 10, 390);
      EXPECT_EQ(pages.contains_any({first, count}), expected_count > 0);
      EXPECT_EQ(pages.clear({first, count}), expected_count);
      EXPECT_FALSE(pages.contains_any({first, count}));
      EXPECT_EQ(pages.clear({0, 400}), 380 - expected_count);
      EXPECT_EQ(pages.find_slice({0, 1000}, 0), (PageRun{0, 1000}));  // No empty word remains.
    }
  }
}

TEST(PageSetTest, ErasesItsLowestMembers) {
  PageSet pages;
  pages.insert({10, 100});
  pages.insert({100, 20});
  pages.insert({300, 5});
  EXPECT_EQ(pages.size(), 115U);
  EXPECT_EQ(pages.erase_first(72, 50), (std::vector<PageRun>{{50, 70}, {300, 2}}));
  EXPECT_EQ(pages.erase_first(1000), (std::vector<PageRun>{{10, 40}, {302, 3}}));
  EXPECT_EQ(pages.size(), 0U);
}

}  // namespace
}  // namespace floe
