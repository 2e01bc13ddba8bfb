#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace floe {

/// Whether the kernel is known to serve a read of `descriptor` by copying to the buffer's address. Otherwise it may pin
/// the buffer's frames and fill them later. O_DIRECT is only one cause: FUSE, 9p, SMB and Ceph do so at the server's or
/// the mount's choice, which no flag of the descriptor shows.
bool is_read_by_copying(int descriptor);

/// Returns the links in /proc of the regular files that are open for writing.
Result<std::vector<std::string>> list_writable_descriptors();

}  // namespace floe
