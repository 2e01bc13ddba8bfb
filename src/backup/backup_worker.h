#pragma once

#include "backup/backup_format.h"
#include "base/async_mutex.h"
#include "control/participant.h"
#include "env/shared_files.h"
#include "wire/backup.fbs.h"

namespace floe::backup {

/// Whether a freeze has been requested, and its cut is not yet saved.
bool is_freeze_running(const Participant& participant, const ClusterRecord& record);

/// Copies single data files from the store, and into it, for any node. It keeps no state of a backup.
/// While a freeze is running, it starts no read and no write.
class BackupWorker : public AsyncScope {
 public:
  BackupWorker(wire::Router& router, const Replica& replica, Participant& participant, SharedFiles& files);

 private:
  Future<wire::BackupFileT> write_file(wire::WriteBackupFileRequestT request);
  Future<wire::LoadBackupFileReplyT> load_file(wire::LoadBackupFileRequestT request);
  /// Reads within `read_limit_`, and adjusts that to the latency.
  Future<Buffer> read_span(StoredRun span);
  Future<> yield_to_freeze();

  wire::Messenger messenger_;
  Clock& clock_;
  const Replica& replica_;
  Participant& participant_;
  Store& store_;
  SharedFiles& files_;
  /// Orders the reads that wait for `read_limit_`.
  AsyncMutex read_mutex_;
  Condition read_finished_;
  size_t open_read_count_ = 0;
  size_t read_limit_ = 1;
  TimePoint last_read_time_;
};

}  // namespace floe::backup
