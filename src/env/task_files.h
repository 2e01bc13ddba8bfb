#pragma once

#include <string>
#include <vector>

#include "base/future.h"

namespace floe {

/// The ordinary files that this machine's tasks and their descendants write.
class TaskFiles {
 public:
  virtual ~TaskFiles() = default;

  /// Starts to make every write so far durable, also to closed files and by processes that have exited. Completes once
  /// that has ended, or once all that remains waits for a file server that makes no progress. The sync then continues.
  virtual Future<> sync_files() = 0;
  /// The paths that the last `sync_files` has not made durable so far, because it has not ended or has failed. A path
  /// that ends in a slash is a mount point, and stands for the closed files of its file system.
  virtual std::vector<std::string> list_unsynced_files() const = 0;
  /// Those of them whose sync has failed, and that no later sync makes durable.
  virtual std::vector<std::string> list_failed_files() const { return {}; }
};

}  // namespace floe
