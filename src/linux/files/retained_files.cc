#include "linux/files/retained_files.h"

#include <unistd.h>

#include <cstdio>
#include <ranges>

#include "base/system_error.h"
#include "linux/files/undo_log.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRetainedDirectoryName = "retained";

void remove_empty_directories(const fs::path& retained_path) {
  ::rmdir(retained_path.parent_path().c_str());
  ::rmdir(retained_path.parent_path().parent_path().c_str());
}

/// Calls `create_name` once the two directories above `retained_path` exist, and syncs them.
template <typename Function>
bool create_retained_name(const fs::path& retained_path, Function create_name) {
  const fs::path directory = retained_path.parent_path();
  // An expiry may remove the empty directories meanwhile.
  for (int attempt = 0; attempt < 2; ++attempt) {
    ::mkdir(directory.parent_path().c_str(), S_IRWXU);
    ::mkdir(directory.c_str(), S_IRWXU);
    if (create_name(retained_path.c_str()) == 0) {
      sync_directory(directory);
      sync_directory(directory.parent_path());
      return true;
    }
  }
  return false;
}

RetainedFile resolve_entry(const fs::path& entry_path) {
  std::error_code error;
  const fs::path target = fs::read_symlink(entry_path, error);
  return {entry_path, error ? entry_path : target};
}

}  // namespace

Result<RetainedFile> retain_file(const fs::path& log_directory, FileVersion version, const fs::path& path,
                                 RetentionMode mode) {
  const auto add_name = [&](const char* name) {
    return mode == RetentionMode::kLink ? ::link(path.c_str(), name) : ::rename(path.c_str(), name);
  };
  const fs::path suffix = fs::path(kRetainedDirectoryName) / make_undo_file_name(version);
  const fs::path entry_path = log_directory / suffix;
  if (create_retained_name(entry_path, add_name)) {
    return RetainedFile{entry_path, entry_path};
  }
  if (errno != EXDEV) {
    return make_system_error("cannot retain {} in {}", path.native(), log_directory.native());
  }
  // Bind mounts and project quotas also divide one device.
  const uint64_t device = find_device(path.parent_path());
  fs::path ancestor;
  for (const fs::path& component : path.parent_path()) {
    ancestor /= component;
    RetainedFile file{entry_path, ancestor / log_directory.filename() / suffix};
    if (find_device(ancestor) == device && ::access(ancestor.c_str(), W_OK) == 0) {
      if (create_retained_name(entry_path, [&](const char* name) { return ::symlink(file.path.c_str(), name); }) &&
          create_retained_name(file.path, add_name)) {
        return file;
      }
      ::unlink(entry_path.c_str());
      remove_empty_directories(file.path);
    }
  }
  return make_error(ErrorCode::kSystem, "cannot retain {} in any directory above it", path.native());
}

Result<> release_retained_file(const RetainedFile& file, const fs::path& path) {
  if (::rename(file.path.c_str(), path.c_str()) != 0) {
    return make_system_error("cannot rename {} to {}", file.path.native(), path.native());
  }
  sync_directory(path.parent_path());
  ::unlink(file.entry_path.c_str());
  remove_empty_directories(file.path);
  return Ok{};
}

Result<std::vector<RetainedFile>> list_retained_files(const fs::path& log_directory) {
  const auto entries = list_undo_logs(log_directory / kRetainedDirectoryName);
  FLOE_RETURN_IF_ERROR(entries);
  std::vector<RetainedFile> files;
  for (const fs::path& entry_path : std::views::values(*entries)) {
    files.push_back(resolve_entry(entry_path));
  }
  return files;
}

void expire_retained_files(const fs::path& log_directory, FileVersion first_version) {
  if (const auto entries = list_undo_logs(log_directory / kRetainedDirectoryName)) {
    for (const auto& [version, path] : std::ranges::subrange(entries->begin(), entries->lower_bound(first_version))) {
      // An entry that leads to no file may be for another machine's own disk.
      if (const RetainedFile file = resolve_entry(path); ::unlink(file.path.c_str()) == 0) {
        ::unlink(file.entry_path.c_str());
        remove_empty_directories(file.path);
      }
    }
  }
  ::rmdir((log_directory / kRetainedDirectoryName).c_str());
}

}  // namespace floe
