#pragma once

#include <array>

#include "base/file_descriptor.h"

namespace floe {

/// Has the kernel send SIGKILL to this process's group if the process dies while this object exists. A parent-death
/// signal reaches only direct children.
///
/// It holds both ends of a socket pair, with SIGKILL as their I/O signal (F_SETSIG in fcntl(2)). Whichever end the
/// kernel closes first raises that signal at the other.
class GroupKillGuard {
 public:
  GroupKillGuard();
  ~GroupKillGuard();

 private:
  std::array<FileDescriptor, 2> sockets_;
};

}  // namespace floe
