#include "linux/process/append_files.h"

#include <gtest/gtest.h>

#include <fstream>

#include "linux/temporary_directory.h"

namespace floe {
namespace {

TEST(AppendFilesTest, FileIsNotRebuiltIfDifferentTailsHaveItsFingerprint) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "history";
  const auto append_record = [&](char value) {
    std::ofstream(path, std::ios::app) << value << std::string(1000, ' ');
    return *measure_append_file(path);
  };
  const auto restore_file = [&](const AppendFileStatus& status) {
    const AppendFileTruncation truncation{.size = status.size,
                                          .fingerprints = {status.fingerprint},
                                          .versions = {measure_append_file(path)->version},
                                          .must_save_tail = true,
                                          .location = {7, directory.get_path()}};
    return measure_append_files({path}, {truncation}, {}, permit_any_change)->front().size;
  };
  const AppendFileStatus earlier = append_record('a');
  const AppendFileStatus later = append_record('b');
  ASSERT_EQ(restore_file(earlier), earlier.size);
  ASSERT_EQ(restore_file(later), later.size);
  ASSERT_EQ(restore_file(earlier), earlier.size);
  append_record('c');
  append_record('d');
  ASSERT_EQ(restore_file(earlier), earlier.size);
  EXPECT_EQ(restore_file(later), earlier.size);
}

}  // namespace
}  // namespace floe
