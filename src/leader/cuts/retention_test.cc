#include "leader/cuts/retention.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "env/metadata_store.h"
#include "leader/cuts/export_leases.h"
#include "wire/codec.h"

namespace floe {
namespace {

class RetentionTest : public testing::Test {
 protected:
  /// Returns the next cut, which lists `jobs`.
  wire::StoredCutT make_cut() {
    wire::StoredCutT cut;
    cut.id = ++record.last_cut_id;
    cut.root = std::make_unique<wire::BlobT>();
    for (const wire::JobSummaryT& job : jobs) {
      cut.jobs.push_back(std::make_unique<wire::JobSummaryT>(job));
    }
    return cut;
  }
  CutId save_cut() {
    add_cut(record, {make_cut()});
    return record.base_cut;
  }
  void start_job(uint64_t step_index) {
    jobs.push_back({.id = jobs.size() + 1, .name = fmt::format("job{}", jobs.size()), .step_index = step_index});
  }
  void fail_last_job(size_t reason_size = 60) {
    jobs.back().state = wire::JobState::kFailed;
    jobs.back().reason.assign(reason_size, 'x');
  }
  size_t get_record_size() const { return wire::serialize(record).size(); }

  ClusterRecord record;
  std::vector<wire::JobSummaryT> jobs;
};

TEST_F(RetentionTest, DescriptionOfAnOrphanedExportNamesNoNode) {
  record.exports.resize(1);
  record.exports[0] = std::make_unique<wire::ExportLeaseT>();
  record.exports[0]->node = NodeId{3};
  EXPECT_THAT(describe_extra_cuts(record), testing::ElementsAre("an export on node 3"));
  orphan_export_leases(record, NodeId{3});
  EXPECT_THAT(describe_extra_cuts(record), testing::ElementsAre("an export whose node has left"));
}

TEST_F(RetentionTest, RestartCutIsInTheRestoredHistory) {
  start_job(10);
  const CutId restored_cut = save_cut();
  jobs.back().step_index = 200;
  const CutId abandoned_cut = save_cut();
  record.base_cut = restored_cut;
  fail_last_job();
  for (int count = 0; count < 4; ++count) {
    save_cut();
  }
  EXPECT_THAT(list_cut_history(record, record.base_cut), testing::ElementsAre(restored_cut, 5, 6));
  EXPECT_EQ(find_cut(record, abandoned_cut), nullptr);
}

TEST_F(RetentionTest, FailedJobsKeepTheRecordSmallAndTheirWork) {
  std::vector<CutId> cuts_with_work;
  for (uint64_t index = 0; index < 450; ++index) {
    start_job(index % 2);
    if (const CutId cut = save_cut(); index % 2 == 1) {
      cuts_with_work.push_back(cut);
    }
    fail_last_job();
  }
  EXPECT_LT(get_record_size(), kMaxMetadataValueSize / 8);
  for (const CutId cut : cuts_with_work) {
    EXPECT_NE(find_cut(record, cut), nullptr) << "cut " << cut;
  }
}

TEST_F(RetentionTest, OneCutWithTooManyFinishedJobsFits) {
  start_job(1);
  const CutId restart_cut = save_cut();
  for (int count = 0; count < 40'000; ++count) {
    fail_last_job(200);
    start_job(0);
  }
  for (int count = 0; count < 3; ++count) {
    save_cut();
    EXPECT_LT(get_record_size(), kMaxMetadataValueSize / 2);
  }
  EXPECT_NE(find_cut(record, restart_cut), nullptr);
}

TEST_F(RetentionTest, FullRecordOfAnEarlierReleaseShrinksAndKeepsItsPins) {
  while (get_record_size() < kMaxMetadataValueSize) {
    start_job(0);
    record.cuts.push_back(std::make_unique<wire::StoredCutT>(make_cut()));
    record.cuts.back()->is_pinned = true;
    fail_last_job(4000);
  }
  record.base_cut = record.last_cut_id;
  save_cut();
  EXPECT_LT(get_record_size(), kMaxMetadataValueSize / 8);
  EXPECT_EQ(list_cut_history(record, record.base_cut).size(), record.last_cut_id);
}

TEST_F(RetentionTest, PinIsRefusedBeforeTheRecordIsFull) {
  for (int count = 0; count < 2000; ++count) {
    start_job(1);
  }
  while (check_pin_fits(record, *find_cut(record, save_cut()))) {
    record.cuts.back()->is_pinned = true;
    ASSERT_LT(get_record_size(), kMaxMetadataValueSize / 2);
  }
  EXPECT_GT(record.cuts.size(), 10);
}

}  // namespace
}  // namespace floe
