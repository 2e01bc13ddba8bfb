#include "node/backup_service.h"

#include <spdlog/spdlog.h>

#include "base/async_select.h"
#include "base/probe.h"
#include "control/timing.h"
#include "node/region_service.h"

namespace floe {
namespace {

/// The slots of a worker hold at most about a quarter of its memory limit.
constexpr uint64_t kMemoryToFileSizeRatio = 32;

}  // namespace

BackupService::BackupService(const NodeOptions& options, wire::Router& router, wire::ClientDispatcher& clients,
                             Random& random, const Replica& replica, Participant& participant, LeaderClient& leader,
                             SharedFiles& files)
    : options_(options),
      router_(router),
      handlers_(clients, participant.get_generation()),
      random_(random),
      replica_(replica),
      participant_(participant),
      leader_(leader),
      files_(files),
      worker_(router, replica, participant, files) {
  handlers_.serve<wire::BackupRequestT>(
      [this](ClientId client, auto request) { return run_backup(client, std::move(request)); });
  handlers_.serve<wire::GetBackupProgressRequestT>(
      [this](ClientId client, auto /*request*/) { return get_progress(client); });
}

void BackupService::handle_client_closed(ClientId client) {
  if (const auto found = backups_.find(client); found != backups_.end()) {
    found->second.cancellation.set(make_error(ErrorCode::kConflict, "the command has ended"));
  }
}

Future<wire::BackupReplyT> BackupService::run_backup(ClientId client, wire::BackupRequestT request) {
  if (request.backup_id == 0 || !request.directory.starts_with('/') || backups_.contains(client)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a backup needs an id, an absolute path and a connection of its own");
  }
  Backup& attempt = backups_.try_emplace(client, files_, request.directory, random_()).first->second;
  const Result<wire::BackupCatalogT> catalog = co_await write_backup(attempt, request).as_result();
  if (!catalog) {
    spdlog::warn("the backup in {} has failed: {}", request.directory, catalog.error().message);
    co_await attempt.directory.abandon().as_result();
  }
  backups_.erase(client);
  co_await catalog;
  wire::BackupReplyT reply{.cut = backup::get_newest_cut(*catalog), .byte_count = backup::sum_file_sizes(*catalog)};
  std::ranges::transform(catalog->parts, std::back_inserter(reply.groups), &wire::BackupPartT::group);
  std::ranges::copy_if(
      list_groups(replica_.get_record()), std::back_inserter(reply.omitted_groups), [&](const std::string& group) {
        return std::ranges::count(reply.groups, group) == 0 && has_region_or_job(replica_.get_record(), group);
      });
  co_return std::move(reply);
}

// The cut is retained only between operations on the directory that have completed, since one may hang for ever.
Future<wire::BackupCatalogT> BackupService::write_backup(Backup& attempt, wire::BackupRequestT request) {
  std::optional<wire::BackupCatalogT> existing = co_await attempt.directory.claim();
  if (existing && existing->backup_id == request.backup_id) {
    co_return *std::move(existing);
  }
  if (existing) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} already holds a backup", request.directory);
  }
  const Generation generation = participant_.get_generation();
  const wire::LeaseCutRequestT lease_request{
      .lease_id = attempt.lease_id, .cut = request.cut, .groups = request.groups};
  const auto lease = co_await leader_.call<wire::LeaseCutReplyT>(lease_request, generation, kForever).as_result();
  Result<wire::BackupCatalogT> catalog = wire::BackupCatalogT();
  if (lease) {
    std::vector<wire::StoredCutT> parts;
    std::ranges::transform(lease->parts, std::back_inserter(parts), [](const auto& part) { return *part; });
    const uint64_t max_file_size =
        options_.memory_limit == 0 ? UINT64_MAX : options_.memory_limit / kMemoryToFileSizeRatio;
    attempt.writer.emplace(router_, replica_, participant_.get_store(), files_, attempt.directory, request.backup_id,
                           max_file_size);
    Future<wire::BackupCatalogT> writing = attempt.writer->write_parts(std::move(parts));
    catalog = co_await when_any(attempt.cancellation.get_future(), std::move(writing)).as_result();
    attempt.writer.reset();
  }
  release_export_lease(*this, router_.get_clock(), leader_, generation, attempt.lease_id).detach();
  co_await lease;
  if (catalog) {
    catalog->cluster_id = options_.cluster_id;
    catalog->undo_directory = request.undo_directory;
    co_await attempt.directory.commit(*catalog);
    count_probe<"backup.completed">();
  }
  co_return std::move(catalog);
}

Future<wire::BackupProgressT> BackupService::get_progress(ClientId client) {
  const auto found = backups_.find(client);
  if (found == backups_.end()) {
    return leader_.call<wire::BackupProgressT>(wire::GetBackupProgressRequestT(), kAnyGeneration, kAnswerTimeout);
  }
  wire::BackupProgressT progress =
      found->second.writer ? found->second.writer->get_progress() : wire::BackupProgressT();
  progress.is_waiting_for_freeze = backup::is_freeze_running(participant_, replica_.get_record());
  return progress;
}

}  // namespace floe
