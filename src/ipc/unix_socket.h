// Unix stream sockets, close-on-exec. The directory of a `path` may be longer than sockaddr_un allows.
#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace floe::ipc {

/// Returns a blocking socket.
Result<FileDescriptor> connect_unix_socket(const std::string& path);

/// Returns a non-blocking listener whose file has mode 0600. Replaces a socket file on which no process listens, and
/// fails with kConflict if one does.
Result<FileDescriptor> listen_on_unix_socket(const std::string& path);

}  // namespace floe::ipc
