#include "linux/disk/backing_store.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "base/file_descriptor.h"
#include "base/pages.h"
#include "linux/disk/pool_devices.h"

namespace floe {
namespace {

using Path = std::filesystem::path;

Path get_device_directory(dev_t device) { return fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)); }

uint64_t read_device_size(const Path& device) {
  constexpr uint64_t kSectorSize = 512;
  uint64_t sector_count = 0;
  std::ifstream(device / "size") >> sector_count;
  return sector_count * kSectorSize;
}

/// Whether `device` holds the data of a thin or a deduplicating pool of LVM or Stratis. Only root can read its tables.
bool is_thin_pool_data(const Path& device) {
  std::string name;
  std::ifstream(device / "dm/name") >> name;
  return name.ends_with("_tdata") || name.ends_with("_vdata") || name.ends_with("-flex-thindata");
}

/// Whether the page cache is the only copy of the files in `directory`, so that it cannot drop a synced page. An
/// overlay passes these calls to its upper file system, which the mount table need not list.
bool is_stored_in_page_cache(const Path& directory) {
  std::string path = directory / ".probe-XXXXXX";
  const FileDescriptor file(::mkostemp(path.data(), O_CLOEXEC));
  const std::string page(kPageSize, 'x');
  if (!file || ::unlink(path.c_str()) != 0 || ::write(file.get(), page.data(), page.size()) < 0 ||
      ::fdatasync(file.get()) != 0 || ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED) != 0) {
    return false;
  }
  void* const address = ::mmap(nullptr, kPageSize, PROT_READ, MAP_SHARED, file.get(), 0);
  unsigned char residency = 0;
  if (address != MAP_FAILED) {
    ::mincore(address, kPageSize, &residency);
    ::munmap(address, kPageSize);
  }
  return (residency & 1U) != 0;
}

/// Returns the block devices that hold a mounted ext4, XFS or F2FS, in any mount namespace, which may have `size`
/// bytes.
std::vector<Path> list_mounted_devices(uint64_t size) {
  std::vector<Path> devices;
  std::error_code ignored;
  for (const char* type : {"ext4", "xfs", "f2fs"}) {
    for (const auto& entry : std::filesystem::directory_iterator(Path("/sys/fs") / type, ignored)) {
      const Path device = "/sys/class/block" / entry.path().filename();
      if (const uint64_t device_size = read_device_size(device); device_size >= size && device_size / 4 * 3 <= size) {
        devices.push_back(device);
      }
    }
  }
  return devices;
}

class LayerWalker {
 public:
  explicit LayerWalker(const std::vector<Mount>& mounts) : mounts_(mounts) {}

  BackingStore take_store() { return std::move(store_); }

  /// `path` is canonical.
  void visit_path(const Path& path) {
    const Mount* mount = find_mount(mounts_, path);
    if (mount == nullptr) {
      return;
    }
    if (mount->kind != FileSystemKind::kLocalDisk) {
      return add_layer(mount->kind, mount->type);
    }
    if (mount->type == "overlay") {
      return visit_overlay(*mount, ::access((path / ".").c_str(), F_OK) == 0 ? path : path.parent_path());
    }
    if (mount->type == "zfs") {
      return visit_zfs_pool(get_pool_name(*mount));
    }
    if (std::error_code ignored; mount->type == "btrfs") {
      for (const Path& device :
           list_btrfs_devices(std::filesystem::is_directory(path, ignored) ? path : path.parent_path())) {
        visit_device(device);
      }
    } else if (struct stat status{}; ::stat(mount->directory.c_str(), &status) == 0 && major(status.st_dev) != 0) {
      visit_device(get_device_directory(status.st_dev));  // The source of a root file system may not exist.
    }
    visit_device_file(mount->source);
  }

  void visit_device(const Path& link) {
    std::error_code ignored;
    const Path device = std::filesystem::canonical(link, ignored);
    const std::string name = device.filename();
    if (name.empty() || !visited_names_.insert(device).second) {
      return;
    }
    if (std::filesystem::exists(device / "partition", ignored)) {
      visit_device(device.parent_path());
    } else if (const FileSystemKind kind = classify_device(name); kind != FileSystemKind::kLocalDisk) {
      add_layer(kind, name);
    } else if (std::string image; std::getline(std::ifstream(device / "loop/backing_file"), image)) {
      visit_loop_device(name, image);
    } else if (is_thin_pool_data(device)) {
      add_hidden_pool(read_device_size(device));
    } else if (const Path disk = std::filesystem::canonical(device / "device", ignored); !disk.empty()) {
      store_.disks.insert(disk);
    }
    for (const auto& entry : std::filesystem::directory_iterator(device / "slaves", ignored)) {
      visit_device(entry.path());
    }
  }

 private:
  /// Returns false if `path` is no block device.
  bool visit_device_file(const Path& path) {
    struct stat status {};
    if (::stat(path.c_str(), &status) != 0 || !S_ISBLK(status.st_mode)) {
      return false;
    }
    visit_device(get_device_directory(status.st_rdev));
    return true;
  }

  void visit_zfs_pool(const std::string& pool_name) {
    if (!visited_names_.insert(pool_name).second) {
      return;
    }
    for (const Path& path : list_zfs_devices(pool_name)) {
      // A device that is missing from /dev is no file in that devtmpfs.
      if (!visit_device_file(path) && (!path.native().starts_with("/dev/") || path.native().starts_with("/dev/shm/"))) {
        visit_path(path);
      }
    }
  }

  void visit_overlay(const Mount& mount, const Path& directory) {
    if (is_stored_in_page_cache(directory)) {
      return add_layer(FileSystemKind::kMemory, "an overlay on tmpfs");
    }
    // An overlay reports the size of its upper file system, whose path may be that of an initramfs or of a host.
    std::error_code ignored;
    const uint64_t size = std::filesystem::space(directory, ignored).capacity;
    if (const Mount* upper = find_mount(mounts_, mount.upper_directory);
        upper != nullptr && upper->type != "overlay" &&
        std::filesystem::space(mount.upper_directory, ignored).capacity == size) {
      return visit_path(mount.upper_directory);
    }
    // It is then on one of the devices of about that size, and each of them may be that one.
    for (const Path& device : list_mounted_devices(size)) {
      visit_device(device);
    }
  }

  void visit_loop_device(const std::string& name, const Path& image) {
    if (const bool is_accessible = ::access(image.c_str(), F_OK) == 0; is_accessible || errno != ENOENT) {
      if (!is_accessible) {
        add_hidden_pool(UINT64_MAX);
      }
      store_.image_paths.push_back(image);
      return visit_path(image);
    }
    // The image is in another mount namespace, on an unmounted file system, deleted or a memfd.
    const FileDescriptor loop(::open(("/dev/" + name).c_str(), O_RDONLY | O_CLOEXEC));
    if (loop_info64 status{}; !image.native().ends_with(" (deleted)") &&
                              ::ioctl(loop.get(), LOOP_GET_STATUS64, &status) == 0 && major(status.lo_device) != 0) {
      add_hidden_pool(read_device_size(get_device_directory(status.lo_device)));
      return visit_device(get_device_directory(status.lo_device));
    }
    add_layer(FileSystemKind::kMemory, fmt::format("{}, whose image {} is on no visible disk", name, image.native()));
  }

  void add_hidden_pool(uint64_t size) {
    store_.hidden_pool_bytes = std::min(store_.hidden_pool_bytes.value_or(UINT64_MAX), size == 0 ? UINT64_MAX : size);
  }

  void add_layer(FileSystemKind kind, std::string name) {
    if (store_.kind != FileSystemKind::kMemory) {
      store_.kind = kind;
      store_.name = std::move(name);
    }
  }

  const std::vector<Mount>& mounts_;
  /// Of devices and pools. A loop device's image may be hidden by the mount of that very device.
  std::set<std::string> visited_names_;
  BackingStore store_;
};

}  // namespace

Result<BackingStore> find_backing_store(const Path& directory) {
  std::error_code error;
  const Path path = std::filesystem::canonical(directory, error);
  if (error) {
    return make_error(ErrorCode::kSystem, "resolving {}: {}", directory.native(), error.message());
  }
  const Result<std::vector<Mount>> mounts = read_mount_table();
  FLOE_RETURN_IF_ERROR(mounts);
  return find_path_backing_store(path, *mounts);
}

BackingStore find_path_backing_store(const Path& path, const std::vector<Mount>& mounts) {
  LayerWalker walker(mounts);
  walker.visit_path(path);
  return walker.take_store();
}

BackingStore find_device_backing_store(const Path& device, const std::vector<Mount>& mounts) {
  LayerWalker walker(mounts);
  walker.visit_device(device);
  return walker.take_store();
}

std::string describe_nonlocal_store(const Path& directory, const BackingStore& store) {
  if (store.kind == FileSystemKind::kLocalDisk) {
    return "";
  }
  std::error_code ignored;
  const std::string path = std::filesystem::weakly_canonical(directory, ignored);
  return store.kind == FileSystemKind::kMemory
             ? fmt::format("{} is in memory ({}), and an outage erases it", path, store.name)
             : fmt::format("{} is on a network or FUSE file system ({}), whose server an outage may stop first", path,
                           store.name);
}

Result<std::string> describe_nonlocal_directory(const Path& directory) {
  const Result<BackingStore> store = find_backing_store(directory);
  FLOE_RETURN_IF_ERROR(store);
  return describe_nonlocal_store(directory, *store);
}

}  // namespace floe
