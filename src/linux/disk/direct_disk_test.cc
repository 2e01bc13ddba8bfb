#include "linux/disk/direct_disk.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/pages.h"
#include "linux/temporary_directory.h"

namespace floe {
namespace {

Buffer make_bytes(size_t size, char value) { return Buffer::copy_from(std::string(size, value)); }

/// The parameter is the parent of the data directory.
class DirectDiskTest : public testing::TestWithParam<std::filesystem::path> {
 protected:
  template <typename T>
  Result<T> wait_for(Future<T> future) {
    return loop.run_until_ready(std::move(future));
  }
  Future<> write_page(const std::string& name, size_t page_index, char value) {
    return disk->write(name, page_index * kPageSize, {make_bytes(kPageSize, value)});
  }
  void evict_cached_descriptors() {
    for (size_t index = 0; index < 2 * DiskDirectory::kMaxCachedFileCount; ++index) {
      ASSERT_TRUE(wait_for(disk->write(fmt::format("filler{}", index), 0, {})));
    }
  }

  TemporaryDirectory parent{GetParam()};
  std::filesystem::path directory = parent.get_path() / "node/disk";
  EventLoop loop;
  std::unique_ptr<DirectDisk> disk = *DirectDisk::open(loop, directory, 0);
};

INSTANTIATE_TEST_SUITE_P(, DirectDiskTest, testing::Values(testing::TempDir(), "/dev/shm"),
                         [](const auto& parameter) { return parameter.index == 0 ? "Default" : "Tmpfs"; });

TEST_P(DirectDiskTest, ConcatenatesUnalignedPartsAndStopsAtEndOfFile) {
  ASSERT_TRUE(wait_for(disk->write("file", kPageSize, {make_bytes(3, 'a'), {}, make_bytes(kPageSize - 3, 'b')})));
  ASSERT_TRUE(wait_for(disk->sync("file")));
  disk.reset();
  disk = *DirectDisk::open(loop, directory, 0);
  EXPECT_EQ(wait_for(disk->read("file", 0, 8 * kPageSize))->as_text(),
            std::string(kPageSize, '\0') + "aaa" + std::string(kPageSize - 3, 'b'));
  EXPECT_TRUE(wait_for(disk->read("file", 8 * kPageSize, kPageSize))->empty());
  EXPECT_GT(disk->get_free_bytes(), 0);
}

TEST_P(DirectDiskTest, OverlappingCallsHaveSequentialResults) {
  disk->set_rate(1'000'000);
  write_page("file", 0, 'a').detach();
  Future<Buffer> written = disk->read("file", 0, kPageSize);
  disk->punch_hole("file", 0, kPageSize).detach();
  Future<Buffer> punched = disk->read("file", 0, kPageSize);
  write_page("file", 5, 'b').detach();
  Future<> synced = disk->sync("file");
  disk->remove_file("file").detach();
  Future<Buffer> removed = disk->read("file", 0, kPageSize);
  write_page("file", 0, 'c').detach();
  const std::vector<FileInfo> files = *wait_for(disk->list_files());
  EXPECT_THAT(files, testing::ElementsAre(testing::FieldsAre("file", kPageSize)));
  EXPECT_EQ(written.take_result()->as_text(), std::string(kPageSize, 'a'));
  EXPECT_EQ(punched.take_result()->as_text(), std::string(kPageSize, '\0'));
  EXPECT_TRUE(synced.take_result());
  EXPECT_TRUE(removed.take_result().has_error(ErrorCode::kNotFound));
}

TEST_P(DirectDiskTest, SmallFilesAndReadsOvertakeQueuedWrites) {
  ASSERT_TRUE(wait_for(write_page("log", 0, 'a')));
  disk->set_rate(100'000);
  const Future<> long_write = disk->write("log", kPageSize, {make_bytes(4096 * kPageSize, 'b')});
  Future<> sync = disk->sync("log");
  disk->replace_file("seal", Buffer::copy_from("previous")).detach();
  ASSERT_TRUE(wait_for(disk->replace_file("seal", Buffer::copy_from("next"))));
  EXPECT_EQ(wait_for(disk->read_file("seal"))->as_text(), "next");
  EXPECT_EQ(wait_for(disk->read("seal", 0, kPageSize))->as_text(), "next");
  EXPECT_EQ(wait_for(disk->read("log", 0, kPageSize))->size(), kPageSize);
  EXPECT_FALSE(long_write.is_ready() || sync.is_ready());
  disk.reset();
  EXPECT_TRUE(wait_for(std::move(sync)).has_error(ErrorCode::kDisconnected));
}

TEST_P(DirectDiskTest, RefusesBadInputAndSecondUser) {
  for (const char* name : {"", ".hidden", "..", "a/b"}) {
    EXPECT_TRUE(wait_for(write_page(name, 0, 'a')).has_error(ErrorCode::kInvalidArgument)) << name;
  }
  EXPECT_TRUE(wait_for(disk->read("file", 1, kPageSize)).has_error(ErrorCode::kInvalidArgument));
  EXPECT_TRUE(wait_for(disk->sync("absent")).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(wait_for(disk->read_file("absent")).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(wait_for(disk->remove_file("absent")).has_error(ErrorCode::kNotFound));
  EXPECT_THAT(DirectDisk::open(loop, directory, 0).error().message,
              testing::HasSubstr(directory.native() + " is in use"));
}

TEST_P(DirectDiskTest, FailedSyncPersistsUntilRemoval) {
  ASSERT_EQ(::mkfifo((directory / "file").c_str(), 0600), 0);  // fdatasync fails on a FIFO.
  EXPECT_FALSE(wait_for(disk->sync("file")));
  std::filesystem::remove(directory / "file");
  evict_cached_descriptors();
  ASSERT_TRUE(wait_for(write_page("file", 0, 'a')));
  EXPECT_FALSE(wait_for(disk->sync("file")));
  ASSERT_TRUE(wait_for(disk->remove_file("file")));
  ASSERT_TRUE(wait_for(write_page("file", 0, 'a')));
  EXPECT_TRUE(wait_for(disk->sync("file")));
}

TEST_P(DirectDiskTest, BoundsItsDescriptors) {
  const auto count_descriptors = [] { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); };
  const auto initial_count = count_descriptors();
  evict_cached_descriptors();
  EXPECT_LE(count_descriptors() - initial_count, DiskDirectory::kMaxCachedFileCount);
}

}  // namespace
}  // namespace floe
