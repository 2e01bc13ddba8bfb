#include "linux/process/group_kill_guard.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <csignal>

#include "base/check.h"

namespace floe {

GroupKillGuard::GroupKillGuard() {
  std::array<int, 2> descriptors{};
  FLOE_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) == 0);
  sockets_ = {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
  for (const int descriptor : descriptors) {
    ::fcntl(descriptor, F_SETOWN, -::getpgrp());
    ::fcntl(descriptor, F_SETSIG, SIGKILL);
    ::fcntl(descriptor, F_SETFL, O_ASYNC);
  }
}

GroupKillGuard::~GroupKillGuard() {
  for (const FileDescriptor& socket : sockets_) {
    ::fcntl(socket.get(), F_SETFL, 0);
  }
}

}  // namespace floe
