// The quotas that statvfs does not show: those of users, of groups and of Btrfs subvolumes. It does show project
// quotas.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/file_descriptor.h"
#include "linux/disk/backing_store.h"

namespace floe {

/// Each value is the lowest of any quota, or UINT64_MAX without one. A soft limit counts as a hard one.
struct DiskQuota {
  uint64_t limit_bytes = UINT64_MAX;
  uint64_t free_bytes = UINT64_MAX;
  uint64_t free_inode_count = UINT64_MAX;
  /// Btrfs counts a deletion only at its next commit, in up to 30 s.
  bool needs_commit_to_free = false;

  bool operator==(const DiskQuota&) const = default;
};

/// Returns the quota for the files that this process creates in `directory`. It may wait for the disk.
/// The sparse images and the thin pool of `store`, which holds `directory`, also count.
DiskQuota read_disk_quota(const FileDescriptor& directory, const BackingStore& store = {});

/// Returns the bytes that both the file system and the quota leave in `directory`, or UINT64_MAX if that is unknown.
uint64_t measure_free_bytes(const std::filesystem::path& directory);

}  // namespace floe
