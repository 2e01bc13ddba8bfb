#include "ipc/unix_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <filesystem>

#include "base/system_error.h"

namespace floe::ipc {
namespace {

struct SocketAddress {
  sockaddr_un address{.sun_family = AF_UNIX};
  FileDescriptor directory;  ///< Open if `address` refers to it through /proc.

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address); }
};

Result<SocketAddress> resolve_address(const std::filesystem::path& path) {
  SocketAddress result;
  std::string short_path = path;
  if (short_path.size() >= sizeof(result.address.sun_path) && path.has_parent_path()) {
    const std::string directory = path.parent_path();
    result.directory.reset(::open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!result.directory) {
      return make_system_error("cannot open the directory of socket {}", path.native());
    }
    short_path = fmt::format("/proc/self/fd/{}/{}", result.directory.get(), path.filename().native());
  }
  if (short_path.empty() || short_path.size() >= sizeof(result.address.sun_path)) {
    return make_error(ErrorCode::kInvalidArgument, "the file name of socket '{}' is empty or too long", path.native());
  }
  short_path.copy(result.address.sun_path, short_path.size());
  return result;
}

Result<FileDescriptor> create_socket(int flags) {
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | flags, 0));
  if (!socket) {
    return make_system_error("cannot create a Unix socket");
  }
  return socket;
}

Result<> remove_stale_socket(const std::string& path, const SocketAddress& address) {
  std::error_code ignored;
  if (!std::filesystem::is_socket(path, ignored)) {
    return Ok{};
  }
  const Result<FileDescriptor> probe = create_socket(SOCK_NONBLOCK);
  FLOE_RETURN_IF_ERROR(probe);
  if (::connect(probe->get(), address.get(), sizeof(sockaddr_un)) == 0 || errno == EAGAIN) {
    return make_error(ErrorCode::kConflict, "another process already listens on {}", path);
  }
  if (errno != ECONNREFUSED || ::unlink(path.c_str()) != 0) {
    return make_system_error("cannot replace socket {}", path);
  }
  return Ok{};
}

}  // namespace

Result<FileDescriptor> connect_unix_socket(const std::string& path) {
  const Result<SocketAddress> address = resolve_address(path);
  FLOE_RETURN_IF_ERROR(address);
  Result<FileDescriptor> socket = create_socket(0);
  FLOE_RETURN_IF_ERROR(socket);
  if (TEMP_FAILURE_RETRY(::connect(socket->get(), address->get(), sizeof(sockaddr_un))) != 0) {
    return make_system_error("cannot connect to the node at {}", path);
  }
  return socket;
}

std::optional<pid_t> find_socket_listener(const std::string& path) {
  const Result<SocketAddress> address = resolve_address(path);
  const Result<FileDescriptor> socket = create_socket(SOCK_NONBLOCK);
  if (!address || !socket || (::connect(socket->get(), address->get(), sizeof(sockaddr_un)) != 0 && errno != EAGAIN)) {
    return std::nullopt;
  }
  ucred peer{};
  socklen_t size = sizeof(peer);
  ::getsockopt(socket->get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer.pid;
}

Result<FileDescriptor> listen_on_unix_socket(const std::string& path) {
  const Result<SocketAddress> address = resolve_address(path);
  FLOE_RETURN_IF_ERROR(address);
  FLOE_RETURN_IF_ERROR(remove_stale_socket(path, *address));
  Result<FileDescriptor> socket = create_socket(SOCK_NONBLOCK);
  FLOE_RETURN_IF_ERROR(socket);
  // No connection succeeds before `listen`, so the mode is never too wide while it matters.
  if (::bind(socket->get(), address->get(), sizeof(sockaddr_un)) != 0 || ::chmod(path.c_str(), 0600) != 0 ||
      ::listen(socket->get(), SOMAXCONN) != 0) {
    return make_system_error("cannot listen on {}", path);
  }
  return socket;
}

}  // namespace floe::ipc
