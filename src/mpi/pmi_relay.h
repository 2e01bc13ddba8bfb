#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace floe::mpi {

/// Forwards the bytes between a rank of MPICH and its launcher, on a thread.
///
/// MPI_Abort only sends a command there and returns, and the launcher's reaction comes too late to stop a save. The
/// relay also hides the rank's exit until it is destroyed, so the launcher outlives ranks that omit MPI_Finalize.
class PmiRelay {
 public:
  /// `rank_socket` and `launcher_socket` are connected stream sockets.
  PmiRelay(FileDescriptor rank_socket, FileDescriptor launcher_socket);
  PmiRelay(const PmiRelay&) = delete;
  PmiRelay& operator=(const PmiRelay&) = delete;
  ~PmiRelay();

  /// Whether the rank has sent the command of MPI_Abort before this call.
  bool has_rank_aborted();

 private:
  void run_relay();
  /// Returns false once the rank has closed its socket.
  bool forward_commands();

  FileDescriptor rank_socket_;
  FileDescriptor launcher_socket_;
  /// Guards reads of `rank_socket_`, and the next two members.
  std::mutex mutex_;
  /// The last bytes from the rank, in which a command may begin.
  std::string tail_;
  bool has_aborted_ = false;
  std::thread thread_;
};

}  // namespace floe::mpi
