#pragma once

#include "base/result.h"

namespace floe {

/// Makes the system calls fail that would bypass the node: those that free frames, that map frames without the
/// userfaultfd or at other addresses, that put other memory into the space, or that prevent its revocation. The kernel
/// has no flag of a mapping that refuses them, so this installs a seccomp filter, once for each process.
Result<> install_memory_call_filter();

}  // namespace floe
