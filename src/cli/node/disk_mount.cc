#include "cli/node/disk_mount.h"

#include <spdlog/spdlog.h>

#include "control/cut_format.h"
#include "linux/disk/mount_table.h"

namespace floe::cli {

Result<> check_disk_mount(const Path& disk_directory, const Path& configuration_directory) {
  std::error_code error;
  // This also triggers an automount.
  const bool has_seal = std::filesystem::exists(disk_directory / kSealFileName, error);
  const Result<std::vector<Mount>> mounts = read_mount_table();
  FLOE_RETURN_IF_ERROR(mounts);
  const Path record_path = configuration_directory / "disk_mount";
  const Result<std::string> recorded = read_text_file(record_path);
  const Path canonical_directory = std::filesystem::weakly_canonical(disk_directory, error);
  // A seal under the mount point is that of an old copy. One elsewhere shows that the operator has moved the disk.
  const bool has_moved = has_seal && recorded && !(canonical_directory / "").native().starts_with(*recorded + "/");
  if (!has_moved && recorded && !recorded->empty() &&
      std::ranges::count(*mounts, Path(*recorded), &Mount::directory) == 0) {
    return make_error(
        ErrorCode::kUnavailable,
        "{} is not mounted, and held the disk directory {}: mount it, or delete {} to start without that disk",
        *recorded, disk_directory.native(), record_path.native());
  }
  const Mount* mount = find_mount(*mounts, canonical_directory);
  // The file system of the configuration is mounted at every start.
  if (mount == nullptr || mount == find_mount(*mounts, std::filesystem::weakly_canonical(record_path, error))) {
    std::filesystem::remove(record_path, error);
    return Ok{};
  }
  Result<> result = Ok{};
  if (!recorded || *recorded != mount->directory.native()) {
    result = write_text_file(record_path, mount->directory.native());
  }
  if (result) {
    result = sync_file(record_path);
  }
  if (!result) {  // A node may run from a read-only configuration directory.
    spdlog::warn("cannot record the mount point of the disk directory: {}", result.error().message);
  }
  return Ok{};
}

}  // namespace floe::cli
