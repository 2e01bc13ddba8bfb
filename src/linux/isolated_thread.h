// A thread that waits for a file server, or for a client's mmap_lock, survives SIGKILL and keeps its process alive.
#pragma once

#include <pthread.h>
#include <unistd.h>

#include "base/system_error.h"

namespace floe {

// A killed node of which only these threads remain holds no socket and no lock, and changes no file.
inline constexpr const char* kPageTableThreadName = "floe-page-table";
inline constexpr const char* kFileSyncThreadName = "floe-file-sync";
inline constexpr const char* kFileObserverThreadName = "floe-observer";
/// It can change only the files of an attempt to write a backup.
inline constexpr const char* kBackupThreadName = "floe-backup";

/// Names the calling thread, and gives it a descriptor table of its own, with only `descriptor` unless that is -1.
inline Result<> isolate_thread(const char* name, int descriptor) {
  if (::close_range(descriptor + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0 ||
      (descriptor > 0 && ::close_range(0, descriptor - 1, 0) != 0)) {
    return make_system_error("unsharing the descriptor table");
  }
  ::pthread_setname_np(::pthread_self(), name);
  return Ok{};
}

}  // namespace floe
