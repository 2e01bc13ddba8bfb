#include "linux/files/retained_files.h"

#include <gtest/gtest.h>

#include <fstream>

#include "linux/files/undo_log.h"
#include "linux/temporary_directory.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

TEST(RetainedFilesTest, FileOnAnotherFileSystemOutlastsItsDirectoryUntilItExpires) {
  const TemporaryDirectory log_directory;
  const TemporaryDirectory output_directory("/dev/shm");
  if (find_device(log_directory.get_path()) == find_device(output_directory.get_path())) {
    GTEST_SKIP() << "needs a temporary directory outside /dev/shm";
  }
  const fs::path directory = output_directory.get_path() / "run";
  fs::create_directory(directory);
  std::vector<RetainedFile> files;
  for (const FileVersion version : {1, 3}) {
    std::ofstream(directory / "restart") << std::string(version, 'x');
    Result<RetainedFile> file =
        retain_file(log_directory.get_path(), version, directory / "restart", RetentionMode::kLink);
    ASSERT_TRUE(file) << file.error().message;
    files.push_back(*std::move(file));
    fs::remove(directory / "restart");
  }
  EXPECT_TRUE(fs::remove(directory));
  EXPECT_TRUE(fs::is_empty(output_directory.get_path()));

  expire_retained_files(log_directory.get_path(), 2);
  EXPECT_FALSE(fs::exists(files[0].path));
  const Result<std::vector<RetainedFile>> remaining_files = list_retained_files(log_directory.get_path());
  ASSERT_TRUE(remaining_files && remaining_files->size() == 1);
  ASSERT_TRUE(release_retained_file(remaining_files->front(), output_directory.get_path() / "restart"));
  EXPECT_EQ(fs::file_size(output_directory.get_path() / "restart"), 3);
  EXPECT_FALSE(fs::exists(files[1].path.parent_path().parent_path()) || fs::is_symlink(files[1].entry_path));
}

}  // namespace
}  // namespace floe
