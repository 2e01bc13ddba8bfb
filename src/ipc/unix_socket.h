// Unix stream sockets, close-on-exec. The directory of a `path` may be longer than sockaddr_un allows.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace floe::ipc {

/// Returns a blocking socket.
Result<FileDescriptor> connect_unix_socket(const std::string& path);

/// Returns a non-blocking listener whose file has mode 0600. Replaces a socket file on which no process listens, and
/// fails with kConflict if one does.
Result<FileDescriptor> listen_on_unix_socket(const std::string& path);

/// Returns the process that listens on `path`, if any, without blocking. It is 0 if the process is in another PID
/// namespace, or its backlog is full.
std::optional<pid_t> find_socket_listener(const std::string& path);

}  // namespace floe::ipc
