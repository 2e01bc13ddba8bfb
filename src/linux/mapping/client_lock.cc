#include "linux/mapping/client_lock.h"

#include <fcntl.h>

#include <filesystem>

#include "base/system_error.h"

namespace floe {

Result<> ClientLock::acquire_lock(const std::string& socket_path) {
  const std::filesystem::path path = std::filesystem::path(socket_path).replace_filename(".");
  directory_.reset(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const struct flock lock = {.l_type = F_RDLCK};
  if (!directory_ || ::fcntl(directory_.get(), F_OFD_SETLK, &lock) != 0) {
    return make_system_error("cannot lock the directory of {}", socket_path);
  }
  return Ok{};
}

Result<ipc::Descriptors> ClientLock::share_lock() const {
  ipc::Descriptors descriptors;
  if (!descriptors.emplace_back(::fcntl(directory_.get(), F_DUPFD_CLOEXEC, 0))) {
    return make_system_error("the node cannot duplicate the lock of its clients");
  }
  return descriptors;
}

bool ClientLock::has_other_holder() const {
  struct flock lock = {.l_type = F_WRLCK};
  return ::fcntl(directory_.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

}  // namespace floe
