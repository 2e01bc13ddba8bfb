#include "jobs/record/directory_check.h"

#include <gtest/gtest.h>

#include "jobs/record/job_record.h"

namespace floe {
namespace {

TEST(DirectoryCheckTest, OnlyTheFileServerMayLackAMountWhoseDirectoryHasFiles) {
  constexpr uint64_t kRootInode = 2;
  wire::JobRecordT record = create_record(1, 0, {.name = "job", .program = "/model", .working_directory = "/run"});
  record_directories(
      record,
      {{.node = NodeId{0}, .used_mount_points = {"/", "/output"}, .used_mount_inodes = {kRootInode, kRootInode}}});
  wire::InspectFilesReplyT files;
  files.directory =
      std::make_unique<wire::DirectoryRecordT>(wire::DirectoryRecordT{.node = NodeId{1}, .used_mount_points = {"/"}});
  files.path_inodes = {kRootInode, kRootInode};
  EXPECT_TRUE(check_new_node_mounts(record, files));
  files.path_inodes = {kRootInode, 100};
  EXPECT_FALSE(check_new_node_mounts(record, files));
}

}  // namespace
}  // namespace floe
