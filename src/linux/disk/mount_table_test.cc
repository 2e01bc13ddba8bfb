#include "linux/disk/mount_table.h"

#include <gtest/gtest.h>

#include <fstream>

#include "linux/temporary_directory.h"

namespace floe {
namespace {

TEST(MountTableTest, ClassifiesTheMountThatHoldsAPath) {
  const TemporaryDirectory directory;
  const std::filesystem::path table_path = directory.get_path() / "mounts";
  std::ofstream(table_path) << R"(/dev/sda1 / ext4 rw,errors=remount-ro 0 0
tmpfs /run tmpfs rw 0 0
systemd-1 /home autofs rw 0 0
server:/home /home nfs4 rw,hard 0 0
pool/data /home/my\040disk zfs rw 0 0
user@server: /mnt/ssh fuse.sshfs rw 0 0
/dev/zram0 /mnt/zram ext4 rw 0 0
/dev/rbd0 /mnt/rbd xfs ro 0 0
overlay /mnt/live overlay rw,lowerdir=/image,upperdir=/run/upper,workdir=/run/work 0 0
overlay /mnt/container overlay rw,lowerdir=/image,upperdir=/var/upper,workdir=/var/work 0 0
overlay /mnt/volatile overlay rw,lowerdir=/image,upperdir=/var/upper,workdir=/var/work,volatile 0 0
)";
  const Result<std::vector<Mount>> mounts = read_mount_table(table_path);
  ASSERT_TRUE(mounts);
  for (const char* path : {"/", "/runs", "/home/my disk/floe", "/mnt/container"}) {
    EXPECT_EQ(find_mount(*mounts, path)->kind, FileSystemKind::kLocalDisk) << path;
  }
  for (const char* path : {"/run", "/run/floe", "/mnt/zram/floe", "/mnt/live/floe", "/mnt/volatile"}) {
    EXPECT_EQ(find_mount(*mounts, path)->kind, FileSystemKind::kMemory) << path;
  }
  for (const char* path : {"/home/floe", "/mnt/ssh/floe", "/mnt/rbd"}) {
    EXPECT_EQ(find_mount(*mounts, path)->kind, FileSystemKind::kRemote) << path;
  }
  EXPECT_FALSE(find_mount(*mounts, "/")->is_read_only);
  EXPECT_TRUE(find_mount(*mounts, "/mnt/rbd")->is_read_only);
}

TEST(MountTableTest, NamesThePoolThatMountsShare) {
  const auto get_name = [](const char* type, const char* source, const char* directory) {
    return get_pool_name({.source = source, .directory = directory, .type = type});
  };
  EXPECT_EQ(get_name("zfs", "tank", "/tank"), "tank");
  EXPECT_EQ(get_name("zfs", "tank/floe/node1", "/srv/node1"), "tank");
  EXPECT_EQ(get_name("btrfs", "/dev/sdb", "/srv/node0"), get_name("btrfs", "/dev/sdb", "/srv/node1"));
  EXPECT_NE(get_name("btrfs", "/dev/sdb", "/srv/node0"), get_name("btrfs", "/dev/sdc", "/srv/node1"));
  EXPECT_EQ(get_name("tmpfs", "none", "/run"), "");
}

}  // namespace
}  // namespace floe
