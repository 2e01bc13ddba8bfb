#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace floe {

/// Whether the kernel is known to serve a read of `descriptor` by copying to the buffer's address. Otherwise it may pin
/// the buffer's frames and fill them later. O_DIRECT is only one cause: FUSE, 9p, SMB and Ceph do so at the server's or
/// the mount's choice, which no flag of the descriptor shows.
bool is_read_by_copying(int descriptor);

enum class OutputKind : uint8_t { kRegularFile, kStandardStream, kOther };

/// kStandardStream: a pipe or a device that is also this process's stdout or stderr, as /dev/stdout is.
OutputKind classify_output(int descriptor);

struct OpenDescriptor {
  int number = -1;
  std::string path;  ///< The link in /proc.
  OutputKind kind = OutputKind::kOther;
  bool is_writable = false;
  /// Whether its file is a pipe that this process has open only for reading, or also for both directions.
  bool is_input_pipe = false;
  bool has_other_descriptors = false;  ///< Of the same file.
};

Result<std::vector<OpenDescriptor>> list_open_descriptors();
/// Returns those of regular files that are open for writing.
Result<std::vector<OpenDescriptor>> list_writable_descriptors();

}  // namespace floe
