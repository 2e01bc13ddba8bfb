#include "linux/files/preserved_bytes.h"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "linux/temporary_directory.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

class PreservedBytesTest : public testing::Test {
 protected:
  PreservedBytesTest() { std::ofstream(path) << "0123456789"; }

  static std::string read_result(const Result<std::string>& result) {
    if (!result) {
      return result.error().message;
    }
    std::ostringstream bytes;
    bytes << std::ifstream(*result).rdbuf();
    return bytes.str();
  }

  const TemporaryDirectory temporary_directory;
  const fs::path directory = fs::canonical(temporary_directory.get_path());
  const std::string path = directory / "data";
};

TEST_F(PreservedBytesTest, EachCopyGetsANewNameAndOutlastsATruncation) {
  const Result<std::string> first = preserve_bytes(path);
  std::ofstream(path) << "later";
  const Result<std::string> second = preserve_bytes(path);
  fs::resize_file(path, 0);
  EXPECT_EQ(read_result(first), "0123456789");
  EXPECT_EQ(read_result(second), "later");
  EXPECT_TRUE(second && *second == path + ".floe-2");
}

TEST_F(PreservedBytesTest, RangesKeepTheirOffsetsBelowAnotherDirectory) {
  const Result<std::string> copy = preserve_bytes(path, {.directory = directory / "kept", .ranges = {{2, 4}, {8}}});
  EXPECT_EQ(read_result(copy), std::string("\0\0"
                                           "23\0\0\0\0"
                                           "89",
                                           10));
  EXPECT_TRUE(copy && *copy == (directory / "kept").native() + path + ".floe-1");
}

TEST_F(PreservedBytesTest, FileThatIsAboutToBeDeletedIsLinked) {
  EXPECT_EQ(read_result(preserve_bytes(path, {.may_link = true})), "0123456789");
  EXPECT_EQ(fs::hard_link_count(path), 2);
}

TEST_F(PreservedBytesTest, NoSymbolicLinkIsFollowed) {
  fs::create_directory_symlink(directory, directory / "link");
  fs::create_symlink(path, directory / "alias");
  EXPECT_FALSE(preserve_bytes(directory / "link/data"));
  EXPECT_FALSE(preserve_bytes(directory / "alias"));
  EXPECT_FALSE(preserve_bytes(path, {.directory = directory / "link"}));
}

}  // namespace
}  // namespace floe
