#include "leader/registry/unrecorded_jobs.h"

#include <gmock/gmock.h>

namespace floe {
namespace {

TEST(UnrecordedJobsTest, OnlyAnUnfinishedJobThatNoRegionNamesUsesEveryRegion) {
  ClusterRecord record;
  record.base_cut = 1;
  wire::StoredCutT& cut = *record.cuts.emplace_back(std::make_unique<wire::StoredCutT>());
  cut.id = 1;
  const auto add_job = [&](uint64_t id, wire::JobState state, uint64_t step_index) {
    wire::JobSummaryT& job = *cut.jobs.emplace_back(std::make_unique<wire::JobSummaryT>());
    job.id = id;
    job.state = state;
    job.step_index = step_index;
  };
  add_job(1, wire::JobState::kPaused, 5);
  add_job(2, wire::JobState::kPaused, 5);
  add_job(3, wire::JobState::kFailed, 5);
  add_job(4, wire::JobState::kRunning, 0);
  record.regions.push_back(std::make_unique<wire::RegionT>(wire::RegionT{.job_ids = {1}}));
  record.regions.push_back(std::make_unique<wire::RegionT>());

  add_unrecorded_jobs(record, 3);
  EXPECT_THAT(record.regions[1]->job_ids, testing::ElementsAre(2));
  add_unrecorded_jobs(record, 2);
  EXPECT_THAT(record.regions[0]->job_ids, testing::ElementsAre(1, 2, 4));
}

}  // namespace
}  // namespace floe
