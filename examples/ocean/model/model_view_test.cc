#include "ocean/model/model_view.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/pages.h"

namespace floe::ocean {
namespace {

TEST(ModelViewTest, NoPageHoldsTwoRowsOrTwoTimeLevels) {
  for (const int column_count : {2, 168, 169, 360, 510, 1080}) {
    const Grid grid{.column_count = column_count, .row_count = 5};
    std::vector<std::byte> memory(ModelView::get_byte_count(grid));
    const ModelView model(grid, memory.data());
    std::map<size_t, int> owner_by_page;
    int owner = 0;
    const auto claim_pages = [&](const void* begin, const void* end) {
      const size_t end_offset = static_cast<const std::byte*>(end) - memory.data();
      ASSERT_LE(end_offset, memory.size());
      const size_t begin_offset = static_cast<const std::byte*>(begin) - memory.data();
      for (size_t page = begin_offset / kPageSize; page < count_pages(end_offset); ++page) {
        EXPECT_EQ(owner_by_page.try_emplace(page, owner).first->second, owner);
      }
      ++owner;
    };
    for (int row = -1; row <= grid.row_count; ++row) {
      for (const StateRow& state : {model.get_state_row(0, row), model.get_state_row(1, row)}) {
        claim_pages(state.elevation - 1, state.v + column_count + 1);
      }
      claim_pages(model.get_coefficient_row(row).metrics, model.get_coefficient_row(row).depth + column_count + 1);
    }
    EXPECT_EQ(owner_by_page.size() * kPageSize, memory.size());
  }
}

}  // namespace
}  // namespace floe::ocean
