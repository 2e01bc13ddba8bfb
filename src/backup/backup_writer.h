#pragma once

#include "backup/backup_directory.h"
#include "backup/file_scheduler.h"
#include "control/extent_lists.h"
#include "control/replica.h"
#include "store/store.h"
#include "wire/backup.fbs.h"

namespace floe::backup {

/// Coordinates the copy of a cut into a claimed directory. It divides the stored pages of the manifests into files,
/// which the workers write, and writes the jobs itself. Destroying it starts no further file.
class BackupWriter : public AsyncScope {
 public:
  /// `max_file_size` bounds the memory that a worker needs for one file.
  BackupWriter(wire::Router& router, const Replica& replica, Store& store, SharedFiles& files,
               BackupDirectory& directory, uint64_t backup_id, uint64_t max_file_size);

  /// Returns the catalog of the files that it has written. The caller retains `parts` meanwhile. Call it once.
  Future<wire::BackupCatalogT> write_parts(std::vector<wire::StoredCutT> parts);
  const wire::BackupProgressT& get_progress() const { return progress_; }

 private:
  struct PlannedFile {
    wire::BackupPartT* part = nullptr;
    NodeId owner = NodeId::kNone;
    /// In order of location.
    OwnedExtents extents;
    /// The fraction of its manifest's files that precede it.
    double position = 0;
  };

  /// Repeats `read` while too many holders are silent.
  template <typename T>
  Future<T> retry_read(Function<Future<T>()> read);
  Future<> plan_part(wire::StoredCutT cut, uint64_t file_page_count);
  Future<> plan_manifest(wire::BackupPartT& part, wire::ManifestReferenceT reference, uint64_t file_page_count);
  Future<Callback> start_copy(size_t file_index, NodeId node);

  wire::Messenger messenger_;
  Clock& clock_;
  const Replica& replica_;
  Store& store_;
  SharedFiles& files_;
  BackupDirectory& directory_;
  const uint64_t max_file_size_;
  wire::BackupCatalogT catalog_;
  std::vector<PlannedFile> planned_files_;
  wire::BackupProgressT progress_;
  std::optional<FileScheduler> scheduler_;
};

}  // namespace floe::backup
