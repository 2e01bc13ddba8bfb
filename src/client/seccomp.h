#pragma once

#include <linux/filter.h>

#include <span>

#include "base/result.h"

namespace floe {

/// Adds `instructions` to the seccomp filters of every thread. A filter cannot be removed, and child processes inherit
/// it. Without CAP_SYS_ADMIN this also sets no_new_privs, as the kernel requires.
Result<> install_seccomp_filter(std::span<const sock_filter> instructions);

}  // namespace floe
