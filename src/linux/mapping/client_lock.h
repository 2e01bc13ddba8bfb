#pragma once

#include <string>

#include "ipc/frame.h"

namespace floe {

/// A shared lock on the directory of the node's socket, which each client keeps while it maps the node's frames.
///
/// It belongs to an open file description, so it outlasts the node's process for as long as a client has not noticed
/// the end of that process. The node's next process thereby knows whether the old lease still matters.
class ClientLock {
 public:
  Result<> acquire_lock(const std::string& socket_path);
  /// Returns a descriptor for a client.
  Result<ipc::Descriptors> share_lock() const;
  /// Whether the lock of another node process is still held. Also true if that cannot be determined.
  bool has_other_holder() const;

 private:
  FileDescriptor directory_;
};

}  // namespace floe
