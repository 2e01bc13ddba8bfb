#include "sim/backup_driver.h"

#include <spdlog/spdlog.h>

#include "backup/backup_format.h"
#include "leader/cuts/export_leases.h"
#include "sim/env/sampling.h"
#include "store/erasure_code.h"

namespace floe::sim {
namespace {

constexpr size_t kMaxBackupDirectoryCount = 24;
constexpr Duration kBackupTimeout = 3min;

Buffer get_server_file(const SimulatedFileServer& server, const std::string& path) {
  FLOE_CHECK(server.files.contains(path), "{} is missing", path);
  return server.files.at(path);
}

wire::BackupCatalogT get_server_catalog(const SimulatedFileServer& server, const std::string& directory) {
  const std::string path = backup::join_path(directory, backup::kCatalogName);
  return *backup::decode_catalog(path, get_server_file(server, path));
}

}  // namespace

Buffer read_backup_region(const SimulatedFileServer& server, const std::string& directory,
                          const wire::RegionT& region) {
  const wire::BackupCatalogT catalog = get_server_catalog(server, directory);
  const PageRun pages{region.first_page, count_pages(region.size)};
  const Buffer image = store::extend_with_zeros({}, pages.get_byte_count());
  for (const auto& part : catalog.parts) {
    for (const auto& entry : part->files) {
      const std::string path = backup::join_path(directory, entry->name);
      const backup::DataFile file =
          *backup::decode_data_file(path, get_server_file(server, path), catalog.backup_id, *entry);
      const Buffer contents = file.blocks.empty() ? Buffer() : store::concatenate_buffers(file.blocks);
      for (size_t offset = 0; const wire::BackupRun& run : file.metadata.runs) {
        for (PageIndex page = run.first_page(); page < run.first_page() + run.page_count(); ++page) {
          const Buffer source = contents.slice(std::exchange(offset, offset + kPageSize), kPageSize);
          if (pages.contains(page)) {
            std::ranges::copy(source.span(), image.data() + (page - pages.first) * kPageSize);
          }
        }
      }
    }
  }
  return image.slice(0, region.size);
}

BackupDriver::BackupDriver(CheckedCluster& cluster, Operator& cluster_operator, wire::RegionT region, CutId first_cut)
    : cluster_(cluster),
      operator_(cluster_operator),
      server_(cluster.get_file_server()),
      random_(cluster.get_world().random()),
      region_(std::move(region)),
      first_cut_(first_cut) {
  server_.random.seed(random_());
  for (size_t count = 1 + draw_below(random_, 2); count > 0; --count) {
    loops_.push_back(run_backups());
  }
}

Future<> BackupDriver::run_backups() {
  while (!is_finishing_ && directory_count_ < kMaxBackupDirectoryCount) {
    // With a slow server, checkpoints, sweeps and faults fall into the backup.
    server_.max_latency = draw_one_of<Duration>(random_, {1ms, 100ms, 1s});
    server_.error_probability = draw_one_of(random_, {0.0, 0.0, 0.0, 0.05});
    server_.hung_nodes.clear();
    if (draw_chance(random_, 0.2)) {
      server_.hung_nodes.insert(to_index(draw_element(random_, operator_.list_installed_nodes())));
      cluster_.get_scheduler().schedule(draw_duration(random_, 20s), guard([this] { server_.hung_nodes.clear(); }));
    }
    directory_count_ += draw_chance(random_, 0.7) ? 1 : 0;
    const bool is_cancelled = draw_chance(random_, 0.15);
    const CutId cut = draw_retained_cut();
    co_await write_backup(fmt::format("/backups/{}", directory_count_), cut, is_cancelled).as_result();
    co_await sleep_for(cluster_.get_scheduler(), draw_duration(random_, 3s));
  }
  co_return Ok{};
}

CutId BackupDriver::draw_retained_cut() {
  const auto& cuts = cluster_.get_record().cuts;
  const CutId cut = cuts.empty() || draw_chance(random_, 0.6) ? kNoCut : cuts[draw_below(random_, cuts.size())]->id;
  return cut >= first_cut_ ? cut : kNoCut;
}

Future<> BackupDriver::write_backup(std::string directory, CutId cut, bool is_cancelled) {
  const Connection connection = cluster_.connect(draw_element(random_, operator_.list_installed_nodes()));
  const Generation generation = cluster_.get_record().generation;
  const wire::BackupRequestT request{.backup_id = random_() | 1, .directory = directory, .cut = cut};
  spdlog::info("sim: backing cut {} up into {} through node {}", cut, directory, connection.node);
  Future<wire::BackupReplyT> call = cluster_.call<wire::BackupReplyT>(connection, request);
  if (is_cancelled) {
    cluster_.get_scheduler().schedule(draw_duration(random_, 10 * server_.max_latency),
                                      guard([this, connection] { cluster_.close(connection); }));
  }
  const Result<wire::BackupReplyT> reply = co_await call.as_result();
  cluster_.close(connection);
  spdlog::info("sim: the backup into {} has ended: {}", directory, reply ? "completed" : reply.error().message);
  FLOE_CHECK(!reply.has_error(ErrorCode::kDataLoss) || cluster_.get_cut_oracle().has_lost_node() ||
                 generation != cluster_.get_record().generation,
             "the cut of a backup is unreadable: {}", reply.error().message);
  check_directory(directory);
  co_await reply;
  const wire::BackupCatalogT catalog = get_server_catalog(server_, directory);
  FLOE_CHECK(catalog.backup_id == request.backup_id && backup::get_newest_cut(catalog) == reply->cut &&
                 (cut == kNoCut || cut == reply->cut),
             "{} does not hold the backup of cut {} that was reported", directory, reply->cut);
  co_return Ok{};
}

void BackupDriver::check_directory(const std::string& directory) {
  if (!server_.files.contains(backup::join_path(directory, backup::kCatalogName))) {
    return;
  }
  const Buffer image = read_backup_region(server_, directory, region_);
  if (complete_directories_.insert(directory).second) {
    const CutId cut = backup::get_newest_cut(get_server_catalog(server_, directory));
    const Instant instant = cluster_.get_cut_oracle().get_cut_instant(cut);
    FLOE_CHECK(cluster_.get_memory_oracle().matches_one_instant(region_.first_page * kPageSize, image.span(), instant,
                                                                instant.version),
               "{} does not hold the memory of cut {}", directory, cut);
    count_probe<"sim.backup_verified">();
  }
}

void BackupDriver::finish() {
  is_finishing_ = true;
  server_.error_probability = 0;
  server_.max_latency = 1ms;
  server_.hung_nodes.clear();
  Scheduler& scheduler = cluster_.get_scheduler();
  FLOE_CHECK(scheduler.run_until([this] { return std::ranges::all_of(loops_, &Future<>::is_ready); }, kBackupTimeout),
             "a backup has no reply");
  const Result<> result = cluster_.run(write_backup("/backups/last", kNoCut, false), kBackupTimeout);
  FLOE_CHECK(result, "the last backup has failed: {}", result.error().message);
  const auto has_only_orphaned_leases = [this] {
    return std::ranges::all_of(cluster_.get_record().exports,
                               [](const auto& lease) { return lease->node == kOrphanedLeaseNode; });
  };
  FLOE_CHECK(scheduler.run_until(has_only_orphaned_leases, kBackupTimeout), "a backup has not released its cut");
  for (const std::string& directory : server_.directories) {
    check_directory(directory);
  }
}

SurvivingFiles BackupDriver::draw_surviving_files() {
  const std::vector<std::string> directories(complete_directories_.begin(), complete_directories_.end());
  return {server_, cluster_.get_task_files(), draw_element(random_, directories), region_};
}

}  // namespace floe::sim
