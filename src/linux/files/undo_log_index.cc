#include "linux/files/undo_log_index.h"

#include <fcntl.h>

#include <algorithm>
#include <ranges>

#include "base/system_error.h"
#include "linux/files/undo_log.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kInexactEntrySuffix = ".inexact";

/// Opens the directories of one kind. Several paths of a job may lead to one directory.
class OwnedDirectoryList {
 public:
  /// Omits a directory that another account has created or can write, and sets `distrust_reason`.
  Result<> add_directory(const fs::path& path) {
    Result<PinnedDirectory> directory = PinnedDirectory::open_owned(path, CreationMode::kOpenExisting);
    const Result<> check = directory ? check_private_file(directory->get_descriptor(), path) : directory.error();
    if (check.has_error(ErrorCode::kConflict)) {
      distrust_reason = check.error().message;
      has_writable_directory |= static_cast<bool>(directory);
    } else if (!check.has_error(ErrorCode::kNotFound)) {
      FLOE_RETURN_IF_ERROR(check);
      struct stat status {};
      if (::fstat(directory->get_descriptor(), &status) != 0 || inodes_.emplace(status.st_dev, status.st_ino).second) {
        directories.push_back(*std::move(directory));
      }
    }
    return Ok{};
  }

  std::vector<PinnedDirectory> directories;
  std::string distrust_reason;
  /// One of this account has been omitted.
  bool has_writable_directory = false;

 private:
  std::set<std::pair<dev_t, ino_t>> inodes_;
};

}  // namespace

Result<> add_index_entry(const fs::path& log_directory, const std::string& log_name) {
  const Result<PinnedDirectory> index = PinnedDirectory::open_owned(
      get_sibling_directory(log_directory, kIndexDirectoryPrefix), CreationMode::kCreateMissing);
  FLOE_RETURN_IF_ERROR(index);
  const FileDescriptor entry(
      ::openat(index->get_descriptor(), log_name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!entry || !sync_directory(index->get_entry_path())) {
    Error error = make_system_error("cannot create a file in {}", index->get_path().native());
    ::unlinkat(index->get_descriptor(), log_name.c_str(), 0);
    return error;
  }
  return Ok{};
}

Result<> add_inexact_entry(const fs::path& log_directory, FileVersion version) {
  return add_index_entry(log_directory, fmt::format("{}{}", make_undo_file_name(version), kInexactEntrySuffix));
}

Result<IndexedLogs> open_indexed_logs(const std::vector<fs::path>& log_directories, FileVersion first_version) {
  OwnedDirectoryList logs;
  OwnedDirectoryList indexes;
  for (const fs::path& directory : log_directories) {
    revalidate_directory(directory.parent_path());
    FLOE_RETURN_IF_ERROR(logs.add_directory(directory));
    FLOE_RETURN_IF_ERROR(indexes.add_directory(get_sibling_directory(directory, kIndexDirectoryPrefix)));
  }
  IndexedLogs result{.directories = std::move(logs.directories)};
  std::set<std::string> present_names;
  for (const PinnedDirectory& directory : result.directories) {
    const auto paths = list_undo_logs(directory);
    FLOE_RETURN_IF_ERROR(paths);
    for (const fs::path& path : std::views::values(*paths)) {
      present_names.insert(path.filename());
    }
  }
  for (const PinnedDirectory& index : indexes.directories) {
    const auto entries = list_undo_logs(index);
    FLOE_RETURN_IF_ERROR(entries);
    for (const auto& [version, path] : *entries) {
      result.first_entry_version = std::min(result.first_entry_version, version);
      if (const std::string name = path.filename(); version >= first_version && name.ends_with(kInexactEntrySuffix)) {
        result.has_inexact_version = true;
      } else if (version >= first_version && result.log_names.insert(name).second && !present_names.contains(name)) {
        result.missing_log_reason =
            fmt::format("the undo log {}, which {} lists, is absent", name, index.get_path().native());
      }
    }
  }
  // An intact index shows whether another account's directory has taken the place of any log.
  if (!indexes.distrust_reason.empty()) {
    result.missing_log_reason = indexes.distrust_reason;
  } else if (!logs.distrust_reason.empty() &&
             (logs.has_writable_directory || indexes.directories.empty() || !result.missing_log_reason.empty())) {
    result.missing_log_reason = logs.distrust_reason;
  }
  return result;
}

void expire_index_entries(const fs::path& log_directory, FileVersion first_version, bool keeps_last_entry) {
  const Result<PinnedDirectory> index = PinnedDirectory::open_owned(
      get_sibling_directory(log_directory, kIndexDirectoryPrefix), CreationMode::kOpenExisting);
  const auto entries = index ? list_undo_logs(*index) : index.error();
  if (!entries) {
    return;
  }
  // Several hosts expire at once, so each must choose the same entry.
  std::set<std::pair<FileVersion, fs::path>> expired(entries->begin(), entries->lower_bound(first_version));
  if (keeps_last_entry && !expired.empty()) {
    expired.erase(std::prev(expired.end()));
  }
  for (const fs::path& path : std::views::values(expired)) {
    ::unlink(path.c_str());
  }
  if (!keeps_last_entry) {
    ::rmdir(index->get_path().c_str());
  }
}

}  // namespace floe
