#include "linux/process/group_kill_guard.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <csignal>

#include "base/system_error.h"

namespace floe {

Result<std::unique_ptr<GroupKillGuard>> GroupKillGuard::create(pid_t group_id) {
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_system_error("creating the sockets that guard process group {}", group_id);
  }
  std::unique_ptr<GroupKillGuard> guard(new GroupKillGuard());
  guard->sockets_ = {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
  for (const int descriptor : descriptors) {
    ::fcntl(descriptor, F_SETOWN, -group_id);
    ::fcntl(descriptor, F_SETSIG, SIGKILL);
    ::fcntl(descriptor, F_SETFL, O_ASYNC);
  }
  return guard;
}

GroupKillGuard::~GroupKillGuard() {
  for (const FileDescriptor& socket : sockets_) {
    ::fcntl(socket.get(), F_SETFL, 0);
  }
}

}  // namespace floe
