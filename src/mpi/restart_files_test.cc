#include "mpi/restart_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <random>
#include <sstream>

#include "base/file_descriptor.h"
#include "ipc/rank_directory.h"

namespace floe::mpi {
namespace {

namespace fs = std::filesystem;
using Part = std::vector<std::byte>;

std::string read_text(const fs::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

/// Returns the mode, time, contents and first name of each entry. It shares no code with `list_restart_files`.
std::map<std::string, std::string> describe_tree(const fs::path& directory) {
  std::map<std::string, std::string> entries;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    entries[entry.path().lexically_relative(directory)] = "";
  }
  std::map<ino_t, std::string> first_names;
  for (auto& [name, description] : entries) {
    struct stat status {};
    EXPECT_EQ(::lstat((directory / name).c_str(), &status), 0);
    description = fmt::format("{:o} {}.{} {} ", status.st_mode, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                              first_names.try_emplace(status.st_ino, name).first->second);
    if (!S_ISDIR(status.st_mode)) {
      description +=
          S_ISLNK(status.st_mode) ? fs::read_symlink(directory / name).native() : read_text(directory / name);
    }
  }
  return entries;
}

void create_random_tree(const fs::path& root, std::mt19937& random) {
  fs::create_directories(root);
  std::vector<fs::path> directories{root};
  std::vector<fs::path> files;
  std::vector<fs::path> paths;
  for (uint64_t count = random() % 20; count > 0; --count) {
    constexpr auto kNames = std::to_array({"a", "a.b", "a b", ".c", "line\nbreak", "floe-shared.old"});
    const fs::path path = directories[random() % directories.size()] / kNames[random() % kNames.size()];
    if (fs::exists(fs::symlink_status(path))) {
      continue;
    }
    paths.push_back(path);
    if (const uint64_t kind = random() % 6; kind < 2) {
      fs::create_directory(directories.emplace_back(path));
    } else if (kind == 2) {
      fs::create_symlink(random() % 2 == 0 ? "../a" : "/absent", path);
    } else if (kind == 3 && !files.empty()) {
      fs::create_hard_link(files[random() % files.size()], path);
    } else {
      std::string text(random() % 3 == 0 ? 0 : random() % 9000, '\0');
      std::ranges::generate(text, [&] { return static_cast<char>(random()); });
      std::ofstream(files.emplace_back(path)) << text;
    }
  }
  for (const fs::path& path : paths) {
    if (!fs::is_symlink(path)) {
      ::chmod(path.c_str(), (random() & ALLPERMS) | S_IRUSR | (fs::is_directory(path) ? S_IXUSR : 0));
    }
    const timespec time{static_cast<int32_t>(random()), static_cast<int64_t>(random() % 1'000'000'000)};
    ::utimensat(AT_FDCWD, path.c_str(), std::array{time, time}.data(), AT_SYMLINK_NOFOLLOW);
  }
}

class RestartFilesTest : public testing::Test {
 protected:
  RestartFilesTest() { fs::create_directories(directory_); }
  ~RestartFilesTest() override { ipc::remove_tree(root_); }

  /// Saves `directory_` as an agent does, which leaves it empty.
  Part pack_directory() const {
    const Result<std::vector<RestartFile>> files = list_restart_files(directory_, shared_copy_);
    EXPECT_TRUE(move_restart_files(directory_, root_ / "saved"));
    Part part(get_packed_size(*files));
    EXPECT_TRUE(pack_files(root_ / "saved", *files, part));
    ipc::remove_tree(root_ / "saved");
    ipc::remove_tree(shared_copy_);
    return part;
  }

  void unpack_directory(const std::vector<std::span<const std::byte>>& parts) const {
    EXPECT_TRUE(unpack_files(*list_packed_files(parts, FileSelection::kOwn), directory_));
    EXPECT_TRUE(unpack_files(*list_packed_files(parts, FileSelection::kShared), root_));
    fs::create_symlink(shared_copy_, directory_ / kSharedDirectoryName);
  }

  const fs::path root_ = fmt::format("/dev/shm/floe-restart-files-test-{}", ::getpid());
  const fs::path directory_ = root_ / "restart";
  const fs::path shared_copy_ = root_ / kSharedDirectoryName;
};

TEST_F(RestartFilesTest, TwoRoundsPreserveARandomTree) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    create_random_tree(directory_, random);
    const auto expected_own_files = describe_tree(directory_);
    create_random_tree(directory_ / kSharedDirectoryName, random);
    const auto expected_shared_files = describe_tree(directory_ / kSharedDirectoryName);
    for (int round = 0; round < 2; ++round) {
      const Part part = pack_directory();
      unpack_directory({part});
      auto own_files = describe_tree(directory_);
      own_files.erase(kSharedDirectoryName);
      ASSERT_EQ(own_files, expected_own_files);
      ASSERT_EQ(describe_tree(shared_copy_), expected_shared_files);
    }
    ipc::remove_tree(root_);
  }
}

TEST_F(RestartFilesTest, PackingKeepsTheBytesOfFilesThatAProcessCanRead) {
  const std::string text(1 << 16, 'x');
  for (const char* name : {"open", "mapped", "linked"}) {
    std::ofstream(directory_ / name) << text;
  }
  const FileDescriptor file(::open((directory_ / "open").c_str(), O_RDONLY | O_CLOEXEC));
  void* mapping = ::mmap(nullptr, text.size(), PROT_READ, MAP_SHARED,
                         FileDescriptor(::open((directory_ / "mapped").c_str(), O_RDONLY | O_CLOEXEC)).get(), 0);
  fs::create_hard_link(directory_ / "linked", root_ / "archive");
  pack_directory();
  EXPECT_TRUE(read_text(fmt::format("/proc/self/fd/{}", file.get())) == text);
  EXPECT_TRUE(std::string_view(static_cast<char*>(mapping), text.size()) == text);
  EXPECT_TRUE(read_text(root_ / "archive") == text);
  ::munmap(mapping, text.size());
}

TEST_F(RestartFilesTest, HardLinksCountOnce) {
  std::ofstream(directory_ / "state") << "12345";
  fs::create_hard_link(directory_ / "state", directory_ / "latest");
  EXPECT_EQ(sum_file_sizes(*list_restart_files(directory_)), 5);
}

TEST_F(RestartFilesTest, FirstPartWinsForEachSharedPath) {
  const fs::path shared = directory_ / kSharedDirectoryName;
  fs::create_directory(shared);
  std::ofstream(shared / "a") << "first";
  std::ofstream(shared / "c") << "first";
  const Part first = pack_directory();
  fs::create_directories(shared / "c" / "d");
  std::ofstream(shared / "a") << "second";
  fs::create_hard_link(shared / "a", shared / "b");
  const Part second = pack_directory();
  unpack_directory({first, second});
  EXPECT_EQ(read_text(shared / "a") + read_text(shared / "b") + read_text(shared / "c"), "firstsecondfirst");
}

}  // namespace
}  // namespace floe::mpi
