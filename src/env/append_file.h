// What a machine can observe of an append-only file. The hashes are stored in cuts.
#pragma once

#include <cstdint>
#include <vector>

#include "env/task_file_log.h"

namespace floe {

struct AppendFileStatus {
  /// If false, the file could not be examined, and the other fields are 0.
  bool is_known = false;
  bool exists = false;
  uint64_t size = 0;
  /// A hash of the file's last bytes. If it has none, a hash of the mount that holds its path, which distinguishes a
  /// file that has not been written from one whose file system is not mounted.
  uint64_t fingerprint = 0;
  /// A hash of the size and the modification time.
  uint64_t version = 0;
  /// A hash of the path without symbolic links.
  uint64_t path_hash = 0;
  /// If the file is absent, the time of the measurement in nanoseconds since 1970. Otherwise 0.
  int64_t absence_time = 0;
};

/// Truncates a file to `size`, but only if it has one of `versions`, and would then have one of `fingerprints`.
struct AppendFileTruncation {
  uint64_t size = 0;
  /// Empty: any fingerprint.
  std::vector<uint64_t> fingerprints;
  std::vector<uint64_t> versions;
  /// If not 0, the file must be known to have been created since. An older one only had another path at the cut.
  int64_t absence_time = 0;
  /// A retained cut of another history may need the removed bytes, so they are saved beside the file.
  bool must_save_tail = false;
  /// The file is changed only if it lacks bytes of the cut that an earlier truncation has saved.
  bool is_rebuild_only = false;
  /// The removed bytes are preserved beside the job's undo logs.
  UndoLogLocation location;
};

}  // namespace floe
