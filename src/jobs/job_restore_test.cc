#include <gtest/gtest.h>

#include "jobs/record/job_record.h"
#include "jobs/test_cluster.h"

namespace floe {
namespace {

/// Returns a running job as an earlier release stored it.
wire::JobRecordT make_record_with_stop_size(uint64_t job_id, const std::string& path, uint64_t size) {
  wire::RunJobRequestT request = TestCluster::make_run_request(1);
  request.name = fmt::format("job{}", job_id);
  request.append_files = {path};
  request.append_file_sizes = {0};
  wire::JobRecordT record = create_record(job_id, job_id, request);
  record.append_files.clear();
  record.file_sizes.push_back(std::make_unique<wire::FileSizeRecordT>(wire::FileSizeRecordT{.sizes = {size}}));
  record.file_size_state = wire::FileSizeState::kCurrent;
  return record;
}

TEST(JobRestoreTest, SharedFileOfAnEarlierReleaseKeepsItsGreatestSize) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.restore_jobs(
      serialize_snapshot({make_record_with_stop_size(1, "/shared", 10), make_record_with_stop_size(2, "/./shared", 30),
                          make_record_with_stop_size(3, "/shared", 20), make_record_with_stop_size(4, "/own", 5)}),
      true));
  const auto records = deserialize_snapshot(cluster.get_home_service().capture_jobs().snapshot);
  std::vector<uint64_t> sizes;
  for (const wire::JobRecordT& record : *records) {
    sizes.push_back(record.append_files.at(0)->size);
  }
  EXPECT_EQ(sizes, (std::vector<uint64_t>{30, 30, 30, 5}));
}

}  // namespace
}  // namespace floe
