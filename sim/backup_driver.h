#pragma once

#include "sim/operator.h"
#include "wire/backup.fbs.h"

namespace floe::sim {

/// Returns the contents of `region` in the backup in `directory`. Aborts unless every file of the backup is intact.
Buffer read_backup_region(const SimulatedFileServer& server, const std::string& directory, const wire::RegionT& region);

/// What a fire leaves of a cluster.
struct SurvivingFiles {
  SimulatedFileServer server;
  SimulatedTaskFiles task_files;
  std::string directory;  ///< Of a complete backup.
  wire::RegionT region;
};

/// Writes backups through random nodes, two at a time and sometimes into one directory, whatever faults are running.
/// It cancels some, and makes the file server slow, hung or faulty. It aborts unless each directory that has a catalog
/// holds exactly the memory of its cut.
class BackupDriver : public AsyncScope {
 public:
  /// Every cut from `first_cut` on holds `region`.
  BackupDriver(CheckedCluster& cluster, Operator& cluster_operator, wire::RegionT region, CutId first_cut);

  /// In a cluster that has recovered, requires that the open backups end, that another completes, and that no running
  /// node keeps a lease.
  void finish();
  /// Returns one of the complete backups, with the files as they are now. Call it after `finish`.
  SurvivingFiles draw_surviving_files();

 private:
  Future<> run_backups();
  Future<> write_backup(std::string directory, CutId cut, bool is_cancelled);
  void check_directory(const std::string& directory);
  CutId draw_retained_cut();

  CheckedCluster& cluster_;
  Operator& operator_;
  SimulatedFileServer& server_;
  Random random_;
  const wire::RegionT region_;
  const CutId first_cut_;
  size_t directory_count_ = 0;
  std::set<std::string> complete_directories_;
  bool is_finishing_ = false;
  std::vector<Future<>> loops_;
};

}  // namespace floe::sim
