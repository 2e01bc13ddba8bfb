#include "coherence/protocol/home_map.h"

#include <gtest/gtest.h>

#include <array>

namespace floe {
namespace {

TEST(HomeMapTest, SpreadsChunksAndMovesOnlyThoseOfADepartedHome) {
  constexpr uint64_t kChunkCount = 8000;
  HomeMap before;
  before.set_homes({NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}});
  HomeMap after;
  after.set_homes({NodeId{0}, NodeId{1}, NodeId{3}});
  std::array<int, 4> chunk_counts{};
  for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
    const NodeId home = before.get_home(chunk);
    ++chunk_counts.at(to_index(home));
    ASSERT_EQ(after.get_home(chunk) == home, home != NodeId{2}) << chunk;
  }
  for (const int chunk_count : chunk_counts) {
    EXPECT_NEAR(chunk_count, 2000, 200);
  }
}

}  // namespace
}  // namespace floe
