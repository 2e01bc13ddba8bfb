#pragma once

#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/future.h"

namespace floe {

/// The file system that holds a backup. Paths are absolute, and each error names its path.
///
/// An operation may never complete, as on a hung file server, and continues even if its caller is destroyed.
/// Errors are kNotFound for a missing file, kNoSpace for a full file system, and otherwise kSystem.
class SharedFiles {
 public:
  virtual ~SharedFiles() = default;

  /// Durably creates the directory and its parents, unless it exists. A new one is private to this account.
  virtual Future<> create_directory(std::string path) = 0;
  virtual Future<std::vector<std::string>> list_names(std::string directory) = 0;

  /// Creates a file that is private to this account, and syncs its contents. Fails if `path` exists.
  virtual Future<> create_file(std::string path, std::vector<Buffer> parts) = 0;
  /// Fills the empty file `path` and atomically renames it to `new_path` in the same directory. All earlier entries of
  /// that directory are durable before the new name is. Fails with kNotFound if `path` is removed first.
  virtual Future<> publish_file(std::string path, std::vector<Buffer> parts, std::string new_path) = 0;

  virtual Future<> check_file_exists(std::string path) = 0;
  /// The result is aligned to 8 bytes. Fails if the file has over `max_size` bytes.
  virtual Future<Buffer> read_file(std::string path, uint64_t max_size) = 0;
  /// A path need not exist.
  virtual Future<> remove_files(std::vector<std::string> paths) = 0;
};

}  // namespace floe
