#pragma once

#include <map>
#include <vector>

#include "env/task_file_log.h"

namespace floe::sim {

/// One file for each job, on a file server that never fails, with the undo logs of the job's hosts.
class SimulatedTaskFiles {
 public:
  /// A task's index and a step's index.
  using Record = std::pair<uint32_t, uint64_t>;
  using Records = std::vector<Record>;

  const Records& get_records(uint64_t job_id) { return files_[job_id].records; }

  void append_records(uint64_t job_id, FileVersion version, const Records& records) {
    File& file = files_[job_id];
    file.origins.try_emplace(version, file.records);
    file.records.insert(file.records.end(), records.begin(), records.end());
  }

  /// Returns whether the file is restored.
  bool roll_back_file(const FileRollback& rollback) {
    File& file = files_[rollback.location.job_id];
    const auto origin = file.origins.lower_bound(rollback.target_version);
    if (origin == file.origins.end() || rollback.omits_shared_files) {
      return true;
    }
    if (!rollback.is_listing_only) {
      file.origins.try_emplace(rollback.own_version, file.records);
      file.records = origin->second;
    }
    return !rollback.is_listing_only;
  }

  void expire_origins(uint64_t job_id, FileVersion first_version) {
    std::map<FileVersion, Records>& origins = files_[job_id].origins;
    origins.erase(origins.begin(), origins.lower_bound(first_version));
  }

 private:
  struct File {
    Records records;
    /// The records before the first change in each version.
    std::map<FileVersion, Records> origins;
  };

  std::map<uint64_t, File> files_;
};

}  // namespace floe::sim
