#include "linux/disk/backing_store.h"

#include <gtest/gtest.h>

#include <fstream>

#include "linux/temporary_directory.h"

namespace floe {
namespace {

TEST(BackingStoreTest, StackedDeviceIsAsDurableAsItsLeastDurableLayer) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  const auto add_device = [&](const std::string& name, const std::vector<std::string>& lower_devices) {
    std::filesystem::create_directories(root / name / "slaves");
    for (const std::filesystem::path lower_device : lower_devices) {
      std::filesystem::create_directories(root / lower_device);
      std::filesystem::create_symlink(root / lower_device, root / name / "slaves" / lower_device.filename());
    }
  };
  add_device("md0", {"sda", "zram0"});
  add_device("dm-0", {"md0"});
  add_device("dm-1", {"sda", "sdb"});
  add_device("dm-2", {"nbd0"});
  add_device("dm-3", {"loop0/loop0p1"});
  add_device("dm-4", {"ram0"});
  std::filesystem::create_directories(root / "loop0/loop");
  std::ofstream(root / "loop0/loop0p1/partition") << "1\n";
  std::ofstream(root / "loop0/loop/backing_file") << "/memfd:image (deleted)\n";

  EXPECT_EQ(find_device_backing_store(root / "dm-0", {}).name, "zram0");
  EXPECT_EQ(find_device_backing_store(root / "dm-1", {}).kind, FileSystemKind::kLocalDisk);
  EXPECT_EQ(find_device_backing_store(root / "dm-2", {}).kind, FileSystemKind::kRemote);
  EXPECT_EQ(find_device_backing_store(root / "dm-3", {}).kind, FileSystemKind::kMemory);
  EXPECT_EQ(find_device_backing_store(root / "dm-4", {}).kind, FileSystemKind::kMemory);
}

}  // namespace
}  // namespace floe
