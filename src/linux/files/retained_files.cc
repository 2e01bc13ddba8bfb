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
/// Of an entry that does not expire.
constexpr const char* kSoleNameExtension = ".moved";

/// Opens `log_directory`/retained, if no other account can write either.
Result<PinnedDirectory> open_retained_directory(const fs::path& log_directory, CreationMode mode) {
  const Result<PinnedDirectory> parent = PinnedDirectory::open_owned(log_directory, mode);
  FLOE_RETURN_IF_ERROR(parent);
  FLOE_RETURN_IF_ERROR(check_private_file(parent->get_descriptor(), log_directory));
  Result<PinnedDirectory> directory = PinnedDirectory::open_owned(parent->get_entry_path(kRetainedDirectoryName), mode);
  FLOE_RETURN_IF_ERROR(directory);
  FLOE_RETURN_IF_ERROR(check_private_file(directory->get_descriptor(), log_directory / kRetainedDirectoryName));
  return directory;
}

/// Calls `function` with a path for `retained_path` that no other account can redirect. Returns whether the result is
/// 0.
template <typename Function>
bool apply_to_retained_name(const fs::path& retained_path, Function function) {
  const Result<PinnedDirectory> directory =
      open_retained_directory(retained_path.parent_path().parent_path(), CreationMode::kOpenExisting);
  errno = ENOENT;
  return directory && function(directory->get_entry_path(retained_path.filename()).c_str()) == 0;
}

void remove_empty_directories(const fs::path& retained_path) {
  const fs::path log_directory = retained_path.parent_path().parent_path();
  if (const auto directory = PinnedDirectory::open_owned(log_directory, CreationMode::kOpenExisting)) {
    ::rmdir(directory->get_entry_path(kRetainedDirectoryName).c_str());
    ::rmdir(log_directory.c_str());
  }
}

/// Calls `create_name` once the two directories above `retained_path` exist, and syncs them.
template <typename Function>
bool create_retained_name(const fs::path& retained_path, Function create_name) {
  // An expiry may remove the empty directories meanwhile.
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Result<PinnedDirectory> directory =
        open_retained_directory(retained_path.parent_path().parent_path(), CreationMode::kCreateMissing);
    if (directory && create_name(directory->get_entry_path(retained_path.filename()).c_str()) == 0) {
      sync_directory(directory->get_entry_path());
      return true;
    }
    errno = directory ? errno : EACCES;
  }
  return false;
}

fs::path resolve_parent_directory(const fs::path& log_directory) {
  std::error_code error;
  return fs::weakly_canonical(log_directory.parent_path(), error) / log_directory.filename();
}

Result<std::multimap<FileVersion, RetainedFile>> read_retained_entries(const fs::path& log_directory) {
  std::multimap<FileVersion, RetainedFile> files;
  const Result<PinnedDirectory> directory = open_retained_directory(log_directory, CreationMode::kOpenExisting);
  if (directory.has_error(ErrorCode::kNotFound) || directory.has_error(ErrorCode::kConflict)) {
    return files;
  }
  const auto entries = directory ? list_undo_logs(*directory) : directory.error();
  FLOE_RETURN_IF_ERROR(entries);
  const fs::path directory_path = resolve_parent_directory(log_directory) / kRetainedDirectoryName;
  for (const auto& [version, pinned_path] : *entries) {
    std::error_code error;
    const fs::path entry_path = directory_path / pinned_path.filename();
    const fs::path target = fs::read_symlink(pinned_path, error);
    if (error || target.parent_path().parent_path().filename() == log_directory.filename()) {
      files.emplace(version, RetainedFile{entry_path, error ? entry_path : target});
    }
  }
  return files;
}

}  // namespace

Result<RetainedFile> retain_file(const fs::path& log_directory, FileVersion version, const fs::path& path,
                                 RetentionMode mode) {
  const Result<PinnedPath> source = PinnedPath::open_canonical(path, CreationMode::kOpenExisting);
  FLOE_RETURN_IF_ERROR(source);
  const auto add_name = [&](const char* name) {
    return mode == RetentionMode::kLink ? ::link(source->c_str(), name) : ::rename(source->c_str(), name);
  };
  const fs::path suffix = fs::path(kRetainedDirectoryName) /
                          (make_undo_file_name(version) + (mode == RetentionMode::kRename ? kSoleNameExtension : ""));
  const fs::path entry_path = resolve_parent_directory(log_directory) / suffix;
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
      apply_to_retained_name(entry_path, ::unlink);
      remove_empty_directories(file.path);
    }
  }
  return make_error(ErrorCode::kSystem, "cannot retain {} in any directory above it", path.native());
}

Result<> release_retained_file(const RetainedFile& file, const fs::path& path) {
  const Result<PinnedPath> target = PinnedPath::open_canonical(path, CreationMode::kCreateMissing);
  FLOE_RETURN_IF_ERROR(target);
  if (!apply_to_retained_name(file.path, [&](const char* name) { return ::rename(name, target->c_str()); })) {
    return make_system_error("cannot rename {} to {}", file.path.native(), path.native());
  }
  target->sync_parent();
  apply_to_retained_name(file.entry_path, ::unlink);
  remove_empty_directories(file.path);
  return Ok{};
}

void allow_retained_file_expiry(const RetainedFile& file) {
  apply_to_retained_name(file.entry_path,
                         [](const char* name) { return ::rename(name, fs::path(name).replace_extension().c_str()); });
}

Result<std::vector<RetainedFile>> list_retained_files(const fs::path& log_directory) {
  const auto entries = read_retained_entries(log_directory);
  FLOE_RETURN_IF_ERROR(entries);
  const auto files = std::views::values(*entries);
  return std::vector(files.begin(), files.end());
}

void expire_retained_files(const fs::path& log_directory, FileVersion first_version) {
  if (const auto entries = read_retained_entries(log_directory)) {
    for (const auto& [version, file] : std::ranges::subrange(entries->begin(), entries->lower_bound(first_version))) {
      // An entry that leads to no file may be for another machine's own disk.
      if (file.entry_path.extension() != kSoleNameExtension && apply_to_retained_name(file.path, ::unlink)) {
        apply_to_retained_name(file.entry_path, ::unlink);
        remove_empty_directories(file.path);
      }
    }
  }
  if (const auto directory = PinnedDirectory::open_owned(log_directory, CreationMode::kOpenExisting)) {
    ::rmdir(directory->get_entry_path(kRetainedDirectoryName).c_str());
  }
}

}  // namespace floe
