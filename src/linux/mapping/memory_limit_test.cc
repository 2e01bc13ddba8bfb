#include "linux/mapping/memory_limit.h"

#include <gtest/gtest.h>

#include <fstream>

#include "linux/temporary_directory.h"

namespace floe {
namespace {

TEST(MemoryLimitTest, UsesTheLowestLimitOfTheCgroupAndItsAncestors) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  std::filesystem::create_directories(root / "parent/child");
  std::ofstream(root / "cgroup") << "1:name=systemd:/other\n0::/parent/child\n";
  std::ofstream(root / "parent/child/memory.max") << "max\n";
  std::ofstream(root / "parent/memory.max") << "1048576\n";
  std::ofstream(root / "memory.max") << "2097152\n";
  EXPECT_EQ(get_usable_memory(root / "cgroup", root), 1048576U);
  EXPECT_GT(get_usable_memory(root / "missing", root), 2097152U);
  std::ofstream(root / "parent/child/memory.high") << "524288\n";
  EXPECT_EQ(get_usable_memory(root / "cgroup", root), 524288U);
}

TEST(MemoryLimitTest, LocalNodesShareThreeQuarters) {
  EXPECT_EQ(get_default_memory_limit(6400, 0), 4800U);
  EXPECT_EQ(get_default_memory_limit(6400, 4), 1200U);
  EXPECT_EQ(get_default_memory_limit(6400, 256), 300U);
}

}  // namespace
}  // namespace floe
