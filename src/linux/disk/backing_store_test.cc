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

TEST(BackingStoreTest, PartitionsNamespacesAndVolumesLeadToTheirDisk) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = std::filesystem::canonical(directory.get_path());
  for (const std::string name : {"nvme0n1", "nvme0n2"}) {
    std::filesystem::create_directories(root / "nvme0" / name / "p1");
    std::filesystem::create_symlink(root / "nvme0", root / "nvme0" / name / "device");
    std::ofstream(root / "nvme0" / name / "p1/partition") << "1\n";
  }
  std::filesystem::create_directories(root / "dm-0/slaves");
  std::filesystem::create_symlink(root / "nvme0/nvme0n2/p1", root / "dm-0/slaves/p1");

  EXPECT_EQ(find_device_backing_store(root / "nvme0/nvme0n1/p1", {}).disks, std::set{root / "nvme0"});
  EXPECT_EQ(find_device_backing_store(root / "dm-0", {}).disks, std::set{root / "nvme0"});
  EXPECT_FALSE(find_device_backing_store(root / "dm-0", {}).hidden_pool_bytes);
}

TEST(BackingStoreTest, ThinVolumeHasTheSizeOfItsPool) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  std::filesystem::create_directories(root / "dm-1/dm");
  std::ofstream(root / "dm-1/dm/name") << "group-pool_tdata\n";
  std::ofstream(root / "dm-1/size") << "2048\n";
  std::filesystem::create_directories(root / "dm-2/slaves");
  std::filesystem::create_symlink(root / "dm-1", root / "dm-2/slaves/dm-1");

  EXPECT_EQ(find_device_backing_store(root / "dm-2", {}).hidden_pool_bytes, 1 << 20);
}

TEST(BackingStoreTest, ZfsPoolIsInMemoryIfItsDataOrItsLogIs) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "zpool") << R"(#!/bin/sh
printf 'config:\n\n\tNAME STATE\n\t%s ONLINE\n\t  /dev/absent ONLINE\n' "$3"
printf '\t%s\n\t  /memory/image ONLINE\n' "${3#with-}"
)";
  std::filesystem::permissions(directory.get_path() / "zpool", std::filesystem::perms::owner_all);
  const std::string search_path = std::getenv("PATH");
  ::setenv("PATH", directory.get_path().c_str(), 1);
  const std::vector<Mount> mounts{{"udev", "/dev", "devtmpfs", FileSystemKind::kMemory},
                                  {"none", "/memory", "tmpfs", FileSystemKind::kMemory},
                                  {"with-logs/home", "/first", "zfs"},
                                  {"with-cache", "/second", "zfs"}};

  EXPECT_EQ(find_path_backing_store("/first/disk", mounts).name, "tmpfs");
  EXPECT_EQ(find_path_backing_store("/second/disk", mounts).kind, FileSystemKind::kLocalDisk);
  ::setenv("PATH", search_path.c_str(), 1);
}

}  // namespace
}  // namespace floe
