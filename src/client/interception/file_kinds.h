#pragma once

#include <cstdint>

namespace floe {

/// Whether the kernel is known to serve a read of `descriptor` by copying to the buffer's address. Otherwise it may pin
/// the buffer's frames and fill them later. O_DIRECT is only one cause: FUSE, 9p, SMB and Ceph do so at the server's or
/// the mount's choice, which no flag of the descriptor shows.
bool is_read_by_copying(int descriptor);

enum class OutputKind : uint8_t { kRegularFile, kStandardStream, kOther };

/// kStandardStream: a pipe or a device that is also this process's stdout or stderr, as /dev/stdout is.
OutputKind classify_output(int descriptor);

}  // namespace floe
