// The restore of a backup. Its pages and jobs first become a cut of this cluster that no record names. One commit then
// adds that cut and begins its restore, which any later leader finishes. Until that commit, all is garbage.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "backup/file_scheduler.h"
#include "control/extent_lists.h"
#include "env/shared_files.h"
#include "leader/cuts/cut_scheduler.h"
#include "leader/disks/reclaimer.h"
#include "leader/registry/region_registry.h"
#include "wire/backup.fbs.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

struct LoadedCut {
  /// Those of the backup's groups, with no id and no epoch.
  std::vector<wire::StoredCutT> parts;
  Generation generation = kAnyGeneration;
  /// The end of the last region of `parts`.
  PageIndex end_page = 0;
  /// The jobs that still have a location, but that an operator has removed.
  std::set<uint64_t> removed_job_ids;
  /// No sweep frees the stripes of `parts` while this exists.
  std::shared_ptr<void> sweep_suspension;
};

/// Makes `cut` the last cut of every group. Fails with kConflict unless the cluster is still empty.
Result<> add_loaded_cut(ClusterRecord& record, const LoadedCut& cut);

/// One attempt to copy a backup into the store. Destroying it abandons the attempt.
class BackupLoad : public AsyncScope {
 public:
  BackupLoad(const LeaderContext& context, Store& store, SharedFiles& files, const StopController& stops,
             CutScheduler& cuts, Reclaimer& reclaimer, RegionRegistry& regions, wire::RestoreBackupRequestT request);

  /// Fails as soon as the cluster has a region or a job, a freeze is requested, or the caller has gone.
  Future<std::shared_ptr<const LoadedCut>> run();

 private:
  /// The contents of one manifest.
  struct NodeContents {
    std::vector<OwnedExtents> extent_lists;
    std::vector<wire::JobRecordT> jobs;
  };
  struct PageFile {
    const wire::BackupFileT* entry = nullptr;
    NodeContents* destination = nullptr;
  };

  Future<std::shared_ptr<const LoadedCut>> load_cut();
  Future<> check_cluster();
  Future<> check_caller();
  Future<> find_removed_jobs();
  Future<> check_backup_fits();
  /// Expires the cuts that hold deleted regions, if the backup does not fit beside them.
  Future<> free_disk_space();
  /// Fails with kNoSpace if the copies wait for disk space, since no sweep can free any.
  Result<> check_disk_space() const;
  Future<> load_files();
  Future<> load_jobs(const wire::BackupPartT& part, wire::BackupFileT entry, NodeContents& destination);
  Future<Callback> start_copy(size_t file_index, NodeId node);
  Future<wire::StoredCutT> write_part(const wire::BackupPartT& part);

  const LeaderContext& context_;
  Store& store_;
  SharedFiles& files_;
  const StopController& stops_;
  CutScheduler& cuts_;
  Reclaimer& reclaimer_;
  RegionRegistry& regions_;
  const wire::RestoreBackupRequestT request_;
  wire::Messenger messenger_;
  LoadedCut cut_;
  wire::BackupCatalogT catalog_;
  std::set<uint64_t> replaced_job_ids_;
  std::map<std::string, std::map<NodeId, NodeContents>> contents_by_group_;
  std::vector<PageFile> page_files_;
  wire::BackupProgressT progress_;
  TimePoint progress_time_;
  std::optional<backup::FileScheduler> scheduler_;
};

}  // namespace floe
