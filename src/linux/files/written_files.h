#pragma once

#include <map>
#include <mutex>
#include <string>
#include <utility>

namespace floe {

/// The files that a machine's tasks have written since its last sync, and may have closed since. Thread-safe.
class WrittenFiles {
 public:
  /// `is_kept_open`: a task has had the file open between two steps.
  void add_path(const std::string& path, bool is_kept_open) {
    const std::scoped_lock lock(mutex_);
    is_kept_open_by_path_[path] |= is_kept_open;
  }

  std::map<std::string, bool> take_paths() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(is_kept_open_by_path_, {});
  }

 private:
  std::mutex mutex_;
  std::map<std::string, bool> is_kept_open_by_path_;
};

}  // namespace floe
