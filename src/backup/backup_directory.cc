#include "backup/backup_directory.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace floe::backup {
namespace {

constexpr const char* kMarkerPrefix = "floe-incomplete-";
constexpr const char* kDataPrefix = "floe-data-";

bool has_catalog(const std::vector<std::string>& names) { return std::ranges::count(names, kCatalogName) > 0; }

Error make_lost_marker_error(const std::string& directory, const std::string& marker_name) {
  return make_error(ErrorCode::kNotFound,
                    "{} is missing: the nodes do not share {}, or another backup has taken that directory over",
                    join_path(directory, marker_name), directory);
}

Future<Buffer> read_backup_file(const AsyncScope& /*scope*/, SharedFiles& files, std::string directory,
                                std::string name) {
  Result<Buffer> bytes = co_await files.read_file(join_path(directory, name), kMaxFileSize).as_result();
  if (bytes.has_error(ErrorCode::kNotFound)) {
    co_return make_missing_file_error(directory, name);
  }
  co_return std::move(bytes);
}

}  // namespace

Future<wire::BackupCatalogT> read_catalog(const AsyncScope& scope, SharedFiles& files, std::string directory) {
  const Buffer bytes = co_await read_backup_file(scope, files, directory, kCatalogName);
  co_return decode_catalog(join_path(directory, kCatalogName), bytes);
}

Result<> check_files_listed(const wire::BackupCatalogT& catalog, const std::string& directory,
                            std::vector<std::string> names) {
  std::ranges::sort(names);
  for (const auto& part : catalog.parts) {
    for (const auto& file : part->files) {
      if (!std::ranges::binary_search(names, file->name)) {
        return make_missing_file_error(directory, file->name);
      }
    }
  }
  return Ok{};
}

Future<DataFile> read_data_file(const AsyncScope& scope, SharedFiles& files, ComputePool& compute,
                                std::string directory, uint64_t backup_id, wire::BackupFileT entry) {
  Buffer bytes = co_await read_backup_file(scope, files, directory, entry.name);
  Function<Result<DataFile>()> decode = [path = join_path(directory, entry.name), bytes = std::move(bytes), backup_id,
                                         entry] { return decode_data_file(path, bytes, backup_id, entry); };
  co_return co_await compute.run<DataFile>(std::move(decode));
}

BackupDirectory::BackupDirectory(SharedFiles& files, std::string path, uint64_t attempt_id)
    : files_(files),
      path_(std::move(path)),
      marker_name_(fmt::format("{}{:016x}", kMarkerPrefix, attempt_id)),
      data_prefix_(fmt::format("{}{:016x}-", kDataPrefix, attempt_id)) {}

Future<std::optional<wire::BackupCatalogT>> BackupDirectory::claim() {
  co_await files_.create_directory(path_);
  std::vector<std::string> names = co_await files_.list_names(path_);
  if (!has_catalog(names)) {
    for (const std::string& name : names) {
      if (!name.starts_with(kMarkerPrefix) && !name.starts_with(kDataPrefix) && name != "lost+found") {
        co_return make_error(ErrorCode::kInvalidArgument, "{} is not empty: it has {}", path_, name);
      }
    }
    has_marker_ = true;
    co_await files_.create_file(join_path(path_, marker_name_), std::vector<Buffer>());
    // Of two attempts that start together, at least one lists the other's marker here.
    std::vector<std::string> markers = co_await files_.list_names(path_);
    std::erase(markers, marker_name_);
    co_await remove_files(markers, kMarkerPrefix);
    const std::vector<std::string> remaining_names = co_await files_.list_names(path_);
    if (!has_catalog(remaining_names)) {
      co_await remove_files(names, kDataPrefix);
      co_return std::optional<wire::BackupCatalogT>();
    }
    co_await abandon();
  }
  wire::BackupCatalogT catalog = co_await read_catalog(*this, files_, path_);
  co_return std::optional(std::move(catalog));
}

Future<> BackupDirectory::commit(wire::BackupCatalogT catalog) {
  std::vector<std::string> names = co_await files_.list_names(path_);
  const absl::flat_hash_set<std::string> present_names(names.begin(), names.end());
  absl::flat_hash_set<std::string> listed_names;
  for (const auto& part : catalog.parts) {
    for (const auto& file : part->files) {
      listed_names.insert(file->name);
      if (!present_names.contains(file->name)) {  // The listing of a file server may be outdated.
        co_await files_.check_file_exists(join_path(path_, file->name));
      }
    }
  }
  std::erase_if(names, [&](const std::string& name) { return listed_names.contains(name); });
  const Result<> result =
      co_await files_
          .publish_file(join_path(path_, marker_name_), encode_catalog(catalog).parts, join_path(path_, kCatalogName))
          .as_result();
  if (result.has_error(ErrorCode::kNotFound)) {
    co_return make_lost_marker_error(path_, marker_name_);
  }
  co_await result;
  has_marker_ = false;
  co_await remove_files(names, data_prefix_).as_result();  // They only take space.
  co_return Ok{};
}

Future<> BackupDirectory::abandon() {
  if (!std::exchange(has_marker_, false)) {
    co_return Ok{};
  }
  const std::vector<std::string> markers = {marker_name_};
  co_await remove_files(markers, marker_name_);
  const std::vector<std::string> names = co_await files_.list_names(path_);
  if (!has_catalog(names)) {  // Otherwise a commit that was still running may have completed.
    co_await remove_files(names, data_prefix_);
  }
  co_return Ok{};
}

Future<> BackupDirectory::remove_files(const std::vector<std::string>& names, const std::string& prefix) {
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    if (name.starts_with(prefix)) {
      paths.push_back(join_path(path_, name));
    }
  }
  return paths.empty() ? Ok{} : files_.remove_files(std::move(paths));
}

// A catalog lists a file only after this has returned, so the file of a missing marker is in none.
Future<> create_data_file(const AsyncScope& /*scope*/, SharedFiles& files, std::string directory,
                          std::string marker_name, std::string name, std::vector<Buffer> parts) {
  const std::vector<std::string> paths = {join_path(directory, name)};
  Result<> result = co_await files.create_file(paths.front(), std::move(parts)).as_result();
  if (result) {
    result = co_await files.check_file_exists(join_path(directory, marker_name)).as_result();
  }
  if (!result) {
    co_await files.remove_files(paths).as_result();
  }
  co_return result.has_error(ErrorCode::kNotFound) ? make_lost_marker_error(directory, marker_name) : result;
}

}  // namespace floe::backup
