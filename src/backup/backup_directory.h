// The protocol on a backup's directory.
//
// Each attempt to write a backup first creates an empty *marker* file, and commits by renaming it to the catalog. An
// attempt takes a directory over by removing the other markers, so at most one commits, and no data file is removed
// while its attempt can still commit. Each data file has a name of its own, so a late writer overwrites nothing.
#pragma once

#include <optional>

#include "backup/backup_format.h"
#include "env/compute_pool.h"
#include "env/shared_files.h"

namespace floe::backup {

/// Fails, naming the file, unless `directory` has an intact catalog.
Future<wire::BackupCatalogT> read_catalog(const AsyncScope& scope, SharedFiles& files, std::string directory);
/// Fails, naming the first, if a file of `catalog` is not among `names`.
Result<> check_files_listed(const wire::BackupCatalogT& catalog, const std::string& directory,
                            std::vector<std::string> names);
Future<DataFile> read_data_file(const AsyncScope& scope, SharedFiles& files, ComputePool& compute,
                                std::string directory, uint64_t backup_id, wire::BackupFileT entry);

/// One attempt's use of a directory.
class BackupDirectory : public AsyncScope {
 public:
  /// `attempt_id` is random.
  BackupDirectory(SharedFiles& files, std::string path, uint64_t attempt_id);

  const std::string& get_path() const { return path_; }
  const std::string& get_marker_name() const { return marker_name_; }
  /// Returns a name that no earlier call has returned.
  std::string make_data_name() { return fmt::format("{}{}", data_prefix_, data_name_count_++); }

  /// Creates the directory, or takes over one that holds only incomplete backups. If it holds a complete backup, this
  /// returns its catalog and changes nothing.
  Future<std::optional<wire::BackupCatalogT>> claim();
  /// Completes the backup, and removes this attempt's data files that `catalog` does not list.
  Future<> commit(wire::BackupCatalogT catalog);
  /// Removes this attempt's files, unless it has committed.
  Future<> abandon();

 private:
  /// Removes those of `names` that start with `prefix`.
  Future<> remove_files(const std::vector<std::string>& names, const std::string& prefix);

  SharedFiles& files_;
  const std::string path_;
  const std::string marker_name_;
  const std::string data_prefix_;
  uint64_t data_name_count_ = 0;
  bool has_marker_ = false;
};

/// Creates a data file of the attempt that has `marker_name`. It fails, and leaves no file, if that marker is absent.
Future<> create_data_file(const AsyncScope& scope, SharedFiles& files, std::string directory, std::string marker_name,
                          std::string name, std::vector<Buffer> parts);

}  // namespace floe::backup
