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

  const Records& get_records(uint64_t job_id) { return files_[job_id]; }

  void append_records(uint64_t job_id, uint64_t log_id, FileVersion version, const Records& records) {
    Records& file = files_[job_id];
    logs_[log_id].job_id = job_id;
    logs_[log_id].origins.try_emplace(version, file);
    file.insert(file.end(), records.begin(), records.end());
  }

  /// Whether no log that `rollback` needs can have expired.
  bool has_complete_logs(const FileRollback& rollback) {
    const auto& origins = logs_[rollback.location.job_id].origins;
    return rollback.source_write_version == 0 ||
           (!origins.empty() && origins.begin()->first <= rollback.source_write_version);
  }

  /// Returns whether the file is restored.
  bool roll_back_file(const FileRollback& rollback) {
    Log& log = logs_[rollback.location.job_id];
    if (rollback.omits_shared_files) {
      return true;
    }
    const auto origin = log.origins.lower_bound(rollback.target_version);
    if (origin == log.origins.end()) {
      return true;
    }
    if (!rollback.is_listing_only) {
      log.origins.try_emplace(rollback.own_version, files_[log.job_id]);
      files_[log.job_id] = origin->second;
    }
    return !rollback.is_listing_only;
  }

  void expire_origins(uint64_t log_id, FileVersion first_version) {
    std::map<FileVersion, Records>& origins = logs_[log_id].origins;
    origins.erase(origins.begin(), origins.lower_bound(first_version));
  }

 private:
  struct Log {
    uint64_t job_id = 0;
    /// The records before the first change in each version.
    std::map<FileVersion, Records> origins;
  };

  /// By job id.
  std::map<uint64_t, Records> files_;
  /// By the id in their UndoLogLocation.
  std::map<uint64_t, Log> logs_;
};

}  // namespace floe::sim
