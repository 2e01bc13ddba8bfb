#pragma once

#include "backup/backup_format.h"
#include "control/participant.h"
#include "env/shared_files.h"
#include "wire/backup.fbs.h"

namespace floe::backup {

/// Whether a freeze has been requested, and its cut is not yet saved.
bool is_freeze_running(const Participant& participant, const ClusterRecord& record);

/// Copies single data files from the store, and into it, for any node. It keeps no state between requests.
/// While a freeze is running, it starts no read and no write.
class BackupWorker : public AsyncScope {
 public:
  BackupWorker(wire::Router& router, const Replica& replica, Participant& participant, SharedFiles& files);

 private:
  Future<wire::BackupFileT> write_file(wire::WriteBackupFileRequestT request);
  Future<wire::LoadBackupFileReplyT> load_file(wire::LoadBackupFileRequestT request);
  Future<> yield_to_freeze();

  wire::Messenger messenger_;
  Clock& clock_;
  const Replica& replica_;
  Participant& participant_;
  Store& store_;
  SharedFiles& files_;
};

}  // namespace floe::backup
