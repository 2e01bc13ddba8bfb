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

}  // namespace
}  // namespace floe
