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
