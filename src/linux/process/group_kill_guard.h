#pragma once

#include <sys/types.h>

#include <array>
#include <memory>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace floe {

/// Has the kernel send SIGKILL to a process group if this process dies while this object exists. A parent-death
/// signal reaches only direct children.
///
/// It holds both ends of a socket pair, with SIGKILL as their I/O signal (F_SETSIG in fcntl(2)). Whichever end the
/// kernel closes first raises that signal at the other.
class GroupKillGuard {
 public:
  /// Fails if the process has no free descriptor.
  static Result<std::unique_ptr<GroupKillGuard>> create(pid_t group_id);
  ~GroupKillGuard();

 private:
  GroupKillGuard() = default;

  std::array<FileDescriptor, 2> sockets_;
};

}  // namespace floe
