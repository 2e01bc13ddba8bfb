#pragma once

#include <map>
#include <optional>

#include "backup/backup_worker.h"
#include "backup/backup_writer.h"
#include "node/leader_client.h"

namespace floe {

/// This node's part in backups for one generation: it coordinates those of its clients, and copies files for any.
///
/// Export leases retain the cut, so a backup outlasts a change of leader and the expiry of its cut. It ends with the
/// generation and with this process, and the command then starts it again.
class BackupService : public AsyncScope {
 public:
  BackupService(const NodeOptions& options, wire::Router& router, wire::ClientDispatcher& clients, Random& random,
                const Replica& replica, Participant& participant, LeaderClient& leader, SharedFiles& files);

  void handle_client_closed(ClientId client);

 private:
  struct Backup {
    Backup(SharedFiles& files, std::string path, uint64_t attempt_id)
        : lease_id(attempt_id), directory(files, std::move(path), attempt_id) {}

    const uint64_t lease_id;
    backup::BackupDirectory directory;
    /// While the files are copied.
    std::optional<backup::BackupWriter> writer;
    Promise<wire::BackupCatalogT> cancellation;
  };

  Future<wire::BackupReplyT> run_backup(ClientId client, wire::BackupRequestT request);
  Future<wire::BackupCatalogT> write_backup(Backup& attempt, wire::BackupRequestT request);
  Future<wire::BackupProgressT> get_progress(ClientId client);

  const NodeOptions& options_;
  wire::Router& router_;
  wire::ClientHandlers handlers_;
  Random& random_;
  const Replica& replica_;
  Participant& participant_;
  LeaderClient& leader_;
  SharedFiles& files_;
  backup::BackupWorker worker_;
  /// Only `run_backup` removes an entry.
  std::map<ClientId, Backup> backups_;
};

}  // namespace floe
