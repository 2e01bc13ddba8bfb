#include "coherence/traffic/working_sets.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

class WorkingSetsTest : public testing::Test {
 protected:
  using Runs = std::vector<PageRun>;
  static constexpr uint64_t kJobId = 7;

  WorkingSetsTest() {
    for (const uint32_t task_index : {0, 1}) {
      sets.add_task_client(ClientId{task_index}, kJobId, task_index);
    }
  }

  void write_range(uint32_t task_index, PageRun range, uint64_t pages_per_fault) {
    for (PageIndex page = range.first; page < range.end(); page += pages_per_fault) {
      sets.record_fault(ClientId{task_index}, {page, pages_per_fault}, Access::kWrite);
    }
  }
  Runs list_written_runs(uint32_t task_index) const {
    return sets.get_jobs().at(kJobId).attribute_written_pages()[task_index];
  }

  WorkingSets sets;
};

TEST_F(WorkingSetsTest, PagesMappedBeyondABandStayWithTheirWriter) {
  write_range(1, {200, 200}, 8);
  write_range(0, {0, 200}, 128);
  EXPECT_EQ(list_written_runs(0), (Runs{{0, 200}}));
  EXPECT_EQ(list_written_runs(1), (Runs{{200, 200}}));
}

TEST_F(WorkingSetsTest, LaterWriterTakesPagesFromTheTaskThatInitializedThem) {
  write_range(0, {0, 1024}, 128);
  write_range(1, {500, 600}, 100);
  EXPECT_EQ(list_written_runs(0), (Runs{{0, 500}}));
  EXPECT_EQ(list_written_runs(1), (Runs{{500, 600}}));
}

TEST_F(WorkingSetsTest, CountsDistinctPagesUntilTheLastClientCloses) {
  write_range(0, {0, 16}, 8);
  sets.record_fault(ClientId{0}, {12, 8}, Access::kRead);
  EXPECT_EQ(sets.get_jobs().at(kJobId).tasks.at(0).touched_count, 20);
  EXPECT_EQ(sets.get_jobs().at(kJobId).tasks.at(0).written_count, 16);
  sets.remove_client(ClientId{0});
  sets.remove_client(ClientId{1});
  EXPECT_TRUE(sets.get_jobs().empty());
}

}  // namespace
}  // namespace floe
