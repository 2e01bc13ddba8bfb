#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <utility>

namespace floe {

/// The files that a machine's tasks have written since its last sync, and may have closed since. Thread-safe.
class WrittenFiles {
 public:
  /// `is_kept_open`: a task has had the file open between two steps.
  void add_path(const std::string& path, bool is_kept_open) {
    const std::scoped_lock lock(mutex_);
    const auto [entry, is_new] = is_kept_open_by_path_.try_emplace(path, false);
    entry->second |= is_kept_open;
    if (is_new) {
      new_directories_.insert(path.substr(0, path.rfind('/') + 1));
    }
  }

  /// Returns the directories of the paths that have been added since the last call.
  std::set<std::string> take_new_directories() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(new_directories_, {});
  }

  std::map<std::string, bool> take_paths() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(is_kept_open_by_path_, {});
  }

 private:
  std::mutex mutex_;
  std::map<std::string, bool> is_kept_open_by_path_;
  std::set<std::string> new_directories_;
};

}  // namespace floe
