// Access to paths in directories that another account may be able to write. Such an account can replace any component
// by a symbolic link or by a directory of its own, also between two system calls.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace floe {

enum class CreationMode : uint8_t { kOpenExisting, kCreateMissing };

/// An open directory. No later rename changes what the paths from `get_entry_path` refer to. For one thread.
class PinnedDirectory {
 public:
  /// Follows no symbolic link in the absolute `path`. Fails with kNotFound if a component is absent, and with kConflict
  /// if one is no directory. The directories that it creates are durable.
  static Result<PinnedDirectory> open_canonical(const std::filesystem::path& path, CreationMode mode);
  /// Opens one of Floe's own directories. Fails with kNotFound if it is absent, and with kConflict if the last
  /// component of `path` is no directory of this account. It creates only that component, durably and with mode 0700.
  static Result<PinnedDirectory> open_owned(const std::filesystem::path& path, CreationMode mode);

  /// As `open_canonical`, for a `relative_path` below this directory.
  Result<PinnedDirectory> open_below(const std::filesystem::path& relative_path, CreationMode mode) const;

  /// The path by which it was opened, for messages.
  const std::filesystem::path& get_path() const { return path_; }
  int get_descriptor() const { return descriptor_.get(); }
  /// Returns a path in /proc for system calls of this thread. It is valid as long as this object.
  std::string get_entry_path(const std::filesystem::path& name = ".") const;

 private:
  PinnedDirectory(std::filesystem::path path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  std::filesystem::path path_;
  FileDescriptor descriptor_;
};

/// A name in a PinnedDirectory.
class PinnedPath {
 public:
  /// As PinnedDirectory::open_canonical for the parent of `path`, to which `mode` applies.
  static Result<PinnedPath> open_canonical(const std::filesystem::path& path, CreationMode mode);

  /// For system calls that do not follow a symbolic link in the last component.
  const char* c_str() const { return entry_path_.c_str(); }
  bool sync_parent() const;

 private:
  PinnedPath(PinnedDirectory parent, const std::filesystem::path& name)
      : parent_(std::move(parent)), entry_path_(parent_.get_entry_path(name)) {}

  PinnedDirectory parent_;
  std::string entry_path_;
};

/// Fails with kConflict unless the file `descriptor` at `path` belongs to this account, and no other can write it.
Result<> check_private_file(int descriptor, const std::filesystem::path& path);

/// Makes an NFS client discard its cached lookups in the directory `path`, also those of absent names, if another
/// client has changed it. nfs(5): an open revalidates the attributes, unless it has O_PATH.
void revalidate_directory(const std::filesystem::path& path);

}  // namespace floe
