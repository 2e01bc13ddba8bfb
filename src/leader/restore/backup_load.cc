#include "leader/restore/backup_load.h"

#include <ranges>

#include "backup/backup_directory.h"
#include "backup/job_conversion.h"
#include "base/probe.h"
#include "base/units.h"
#include "coherence/pages/extents.h"
#include "coherence/region_map.h"
#include "control/cut_format.h"
#include "control/timing.h"
#include "jobs/record/job_record.h"
#include "leader/capacity/capacity.h"
#include "leader/cuts/retention.h"
#include "leader/restore/cut_reader.h"

namespace floe {
namespace {

constexpr Duration kLoadCheckInterval = 100ms;
constexpr Duration kCallerCheckInterval = 500ms;

Result<> check_cluster_empty(const ClusterRecord& record, const std::set<uint64_t>& removed_job_ids) {
  constexpr std::string_view kRule = "a backup is restored only into a cluster that has no region or job";
  if (!record.regions.empty()) {
    return make_error(ErrorCode::kConflict, "{}, and this one has region \"{}\"", kRule, record.regions.front()->name);
  }
  for (const auto& location : record.job_locations) {
    if (!removed_job_ids.contains(location->job_id)) {
      return make_error(ErrorCode::kConflict, "{}, and this one has job '{}'", kRule, location->name);
    }
  }
  return Ok{};
}

Error make_frozen_cluster_error() {
  return make_error(ErrorCode::kConflict, "the cluster is frozen or freezing: run `floe thaw` first");
}

wire::CutRootT make_empty_root() {
  wire::CutRootT root;
  root.format_version = kCutFormatVersion;
  return root;
}

wire::StoredCutT make_empty_part(const std::string& group) {
  const Buffer root = wire::serialize(make_empty_root());
  wire::StoredCutT part;
  part.group = group;
  part.root = std::make_unique<wire::BlobT>();
  part.root->size = root.size();
  part.root->inline_bytes.assign(root.as_text().begin(), root.as_text().end());
  return part;
}

/// Fails unless `runs` are disjoint and inside `regions`.
Result<> check_loaded_runs(std::vector<PageRun> runs, const RegionMap& regions) {
  std::ranges::sort(runs, {}, &PageRun::first);
  PageIndex end_page = 0;
  for (const PageRun run : runs) {
    if (run.first < std::exchange(end_page, run.end()) ||
        get_bytes_to_region_end(regions, run.first * kPageSize) < run.get_byte_count()) {
      return make_error(ErrorCode::kDataLoss, "page {} is in two files, or in no region", run.first);
    }
  }
  return Ok{};
}

uint64_t sum_region_sizes(const wire::BackupCatalogT& catalog) {
  uint64_t size = 0;
  for (const auto& part : catalog.parts) {
    for (const auto& region : part->regions) {
      size += region->size;
    }
  }
  return size;
}

/// Erases the finished jobs whose names the jobs of other groups have taken, and returns their ids. The ids of the cuts
/// show which job is the later one, and the loaded cut has only one id.
std::set<uint64_t> erase_replaced_jobs(wire::BackupCatalogT& catalog) {
  const auto get_rank = [](const wire::BackupPartT& part, const wire::JobSummaryT& job) {
    return std::pair(job.state < wire::JobState::kDone, part.cut);
  };
  std::map<std::string, std::pair<bool, CutId>> max_rank_by_name;
  for (const auto& part : catalog.parts) {
    for (const auto& job : part->jobs) {
      max_rank_by_name[job->name] = std::max(max_rank_by_name[job->name], get_rank(*part, *job));
    }
  }
  std::set<uint64_t> job_ids;
  for (const auto& part : catalog.parts) {
    for (const auto& job : part->jobs) {
      if (get_rank(*part, *job) < max_rank_by_name.at(job->name)) {
        job_ids.insert(job->id);
      }
    }
    std::erase_if(part->jobs, [&](const auto& job) { return job_ids.contains(job->id); });
  }
  return job_ids;
}

/// A manifest would wait for space without end, and no sweep runs during the load.
Result<> check_jobs_fit(const LeaderContext& context, uint64_t job_bytes) {
  const DiskSpace space = measure_disk_space(context);
  const auto disk_bytes = static_cast<uint64_t>(static_cast<double>(job_bytes) * get_amplification(context));
  const uint64_t room_bytes =
      space.free_bytes - std::min(space.free_bytes, space.get_reserved_bytes() + space.get_exhaustion_margin());
  if (disk_bytes > room_bytes) {
    return make_error(
        ErrorCode::kNoSpace,
        "the disks are too small for the jobs of the backup: their records and output need {} with parity, "
        "and {} are free beside the regions",
        format_size(disk_bytes), format_size(room_bytes));
  }
  return Ok{};
}

}  // namespace

Result<> add_loaded_cut(ClusterRecord& record, const LoadedCut& cut) {
  if (record.generation != cut.generation) {
    return make_overtaken_error("another restore began");
  }
  if (record.mode != wire::Mode::kRunning || record.is_alarmed) {
    return make_frozen_cluster_error();
  }
  if (const std::vector<std::string> groups = list_rolling_back_groups(record); !groups.empty()) {
    return make_overtaken_error(fmt::format("the rollback of {} began", describe_groups(groups)));
  }
  FLOE_RETURN_IF_ERROR(check_cluster_empty(record, cut.removed_job_ids));
  for (const wire::StoredCutT& part : cut.parts) {
    FLOE_RETURN_IF_ERROR(check_group_fits(record, part.group));
    find_or_add_group(record, part.group);
  }
  // Every group gets a part, since the last cut of another could bring deleted regions back.
  std::vector<wire::StoredCutT> parts;
  ++record.last_cut_id;
  for (const std::string& group : list_groups(record)) {
    const auto loaded = std::ranges::find(cut.parts, group, &wire::StoredCutT::group);
    wire::StoredCutT& part = parts.emplace_back(loaded != cut.parts.end() ? *loaded : make_empty_part(group));
    part.id = record.last_cut_id;
    part.generation = record.generation;
    part.epoch = record.epoch;
    part.cause = wire::CutCause::kRequest;
    part.unix_seconds = std::ranges::max(cut.parts, {}, &wire::StoredCutT::unix_seconds).unix_seconds;
  }
  add_cut(record, std::move(parts));
  record.next_region_page = std::max(record.next_region_page, cut.end_page);
  return Ok{};
}

BackupLoad::BackupLoad(const LeaderContext& context, Store& store, SharedFiles& files, const StopController& stops,
                       CutScheduler& cuts, Reclaimer& reclaimer, RegionRegistry& regions,
                       wire::RestoreBackupRequestT request)
    : context_(context),
      store_(store),
      files_(files),
      stops_(stops),
      cuts_(cuts),
      reclaimer_(reclaimer),
      regions_(regions),
      request_(std::move(request)),
      messenger_(context.router, context.get_record().generation),
      cut_{.generation = context.get_record().generation} {
  messenger_.serve<wire::GetBackupProgressRequestT>(
      [this](NodeId /*sender*/, auto /*request*/) -> Future<wire::BackupProgressT> { return progress_; });
}

Future<std::shared_ptr<const LoadedCut>> BackupLoad::run() {
  if (!request_.directory.starts_with('/') || request_.ticket.id() == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "the restore of a backup needs an absolute path and a ticket");
  }
  co_await find_removed_jobs();
  auto loading = supervise_future(*this, load_cut(), [this] { return check_cluster(); });
  loading = supervise_future(*this, std::move(loading), [this] { return check_caller(); });
  co_return co_await std::move(loading);
}

Future<> BackupLoad::check_cluster() {
  if (stops_.get_freeze_state() != FreezeState::kRunning) {
    return make_frozen_cluster_error();
  }
  FLOE_RETURN_IF_ERROR(check_cluster_empty(context_.get_record(), cut_.removed_job_ids));
  FLOE_RETURN_IF_ERROR(check_disk_space());
  return sleep_for(context_.clock, kLoadCheckInterval);
}

Future<> BackupLoad::check_caller() {
  const Result<Duration> age = co_await messenger_.get_requests().confirm_ticket(request_.ticket).as_result();
  if (!age.has_error(ErrorCode::kUnavailable) ||
      !contains_node(list_participants(context_.get_record()), request_.ticket.sender())) {
    co_await age;
  }
  co_return co_await sleep_for(context_.clock, kCallerCheckInterval);
}

Future<> BackupLoad::find_removed_jobs() {
  if (context_.get_record().job_locations.empty()) {
    co_return Ok{};
  }
  const Monitor::Jobs jobs = co_await context_.monitor.poll(kAnswerTimeout, true);
  for (const auto& job : jobs) {
    if (job->is_removed) {
      cut_.removed_job_ids.insert(job->id);
    }
  }
  co_return Ok{};
}

Future<std::shared_ptr<const LoadedCut>> BackupLoad::load_cut() {
  catalog_ = co_await backup::read_catalog(*this, files_, request_.directory);
  std::vector<std::string> names = co_await files_.list_names(request_.directory);
  co_await backup::check_files_listed(catalog_, request_.directory, std::move(names));
  replaced_job_ids_ = erase_replaced_jobs(catalog_);
  co_await check_backup_fits();
  co_await free_disk_space();
  cut_.sweep_suspension = co_await reclaimer_.suspend_sweeps();
  progress_time_ = context_.clock.now();
  co_await load_files();
  uint64_t job_bytes = 0;
  for (const auto& contents : std::views::values(contents_by_group_)) {
    for (const NodeContents& node_contents : std::views::values(contents)) {
      for (const wire::JobRecordT& job : node_contents.jobs) {
        job_bytes += wire::serialize(job).size();
      }
    }
  }
  co_await context_.monitor.poll(kAnswerTimeout);
  co_await check_jobs_fit(context_, job_bytes);
  for (const auto& part : catalog_.parts) {
    wire::StoredCutT stored = co_await write_part(*part);
    // Disks may have been lost since the first stripes were written.
    const wire::VerifyReplyT verdict = co_await verify_root(*this, context_, store_, stored, VerifyDepth::kIndexes);
    if (!verdict.is_restorable) {
      co_return make_error(ErrorCode::kUnavailable, "the loaded pages are unreadable: {}", verdict.problems.front());
    }
    cut_.parts.push_back(std::move(stored));
  }
  count_probe<"backup.loaded">();
  co_return std::make_shared<const LoadedCut>(cut_);
}

Future<> BackupLoad::check_backup_fits() {
  const Result<> room = co_await regions_.check_room(sum_region_sizes(catalog_), "of the backup").as_result();
  if (!room) {
    co_return make_error(room.error().code, "the disks are too small for the regions of {}, taken as one: {}",
                         request_.directory, room.error().message);
  }
  co_return Ok{};
}

Future<> BackupLoad::free_disk_space() {
  const DiskSpace space = measure_disk_space(context_);
  const double needed_bytes = static_cast<double>(sum_region_sizes(catalog_)) * get_amplification(context_) +
                              static_cast<double>(space.get_exhaustion_margin());
  if (needed_bytes <= static_cast<double>(space.writable_bytes)) {
    co_return Ok{};
  }
  const wire::CutRequestT checkpoint{.kind = wire::CutKind::kCheckpoint};
  co_await cuts_.save_cut(checkpoint);
  co_return co_await reclaimer_.free_optional_space();
}

Result<> BackupLoad::check_disk_space() const {
  if (!cut_.sweep_suspension || context_.clock.now() - progress_time_ < context_.options.node_timeout) {
    return Ok{};
  }
  if (const DiskSpace space = measure_disk_space(context_); space.free_bytes < space.get_exhaustion_margin()) {
    return make_error(ErrorCode::kNoSpace, "the disks are full after {} of the {} in {}; see `floe status`",
                      format_size(progress_.copied_bytes), format_size(progress_.total_bytes), request_.directory);
  }
  return Ok{};
}

Future<> BackupLoad::load_files() {
  const std::vector<NodeId> workers = backup::list_workers(context_.get_record());
  for (const auto& part : catalog_.parts) {
    for (const auto& file : part->files) {
      // On a cluster of the same size, the pages then return to the nodes of their tasks.
      const NodeId owner = workers[to_index(file->node) % workers.size()];
      NodeContents& destination = contents_by_group_[part->group][owner];
      if (file->page_count == 0) {
        co_await load_jobs(*part, *file, destination);
      } else {
        page_files_.push_back({file.get(), &destination});
        progress_.total_bytes += file->page_count * kPageSize;
      }
    }
  }
  scheduler_.emplace(
      context_.clock, [this]() -> const ClusterRecord& { return context_.get_record(); }, page_files_.size(),
      [this](size_t file_index, NodeId node) { return start_copy(file_index, node); });
  co_return co_await scheduler_->run();
}

Future<> BackupLoad::load_jobs(const wire::BackupPartT& part, wire::BackupFileT entry, NodeContents& destination) {
  const backup::DataFile file = co_await backup::read_data_file(*this, files_, store_.get_compute(), request_.directory,
                                                                catalog_.backup_id, entry);
  auto jobs = deserialize_snapshot(Buffer::copy_from(std::as_bytes(std::span(file.metadata.jobs))));
  const auto is_in_part = [&](const wire::JobRecordT& job) { return job.request->group == part.group; };
  if (!jobs || !std::ranges::all_of(*jobs, is_in_part)) {
    co_return make_error(ErrorCode::kDataLoss, "{}: {}", backup::join_path(request_.directory, entry.name),
                         jobs ? "it has a job of another group" : jobs.error().message);
  }
  std::erase_if(*jobs, [this](const wire::JobRecordT& job) { return replaced_job_ids_.contains(job.id); });
  for (wire::JobRecordT& job : *jobs) {
    backup::convert_job(job, cut_.generation, request_.ticket.id(), catalog_.undo_directory);
    destination.jobs.push_back(std::move(job));
  }
  co_return Ok{};
}

Future<Callback> BackupLoad::start_copy(size_t file_index, NodeId node) {
  const PageFile file = page_files_[file_index];
  wire::LoadBackupFileRequestT request;
  request.backup_id = catalog_.backup_id;
  request.directory = request_.directory;
  request.file = std::make_unique<wire::BackupFileT>(*file.entry);
  auto reply = co_await messenger_.call<wire::LoadBackupFileReplyT>(node, request, backup::kCopyTimeout);
  co_return Callback([this, file, extents = std::move(reply.extents)]() mutable {
    file.destination->extent_lists.push_back(std::move(extents));
    progress_.copied_bytes += file.entry->page_count * kPageSize;
    progress_time_ = context_.clock.now();
  });
}

// A restore sends each directory entry to its home, whichever manifest lists it.
Future<wire::StoredCutT> BackupLoad::write_part(const wire::BackupPartT& part) {
  wire::CutRootT root = make_empty_root();
  RegionMap regions;
  for (const auto& region : part.regions) {
    root.regions.push_back(std::make_unique<wire::RegionT>(*region));
    regions[region->first_page] = get_region_chunks(region->first_page, region->size).get_byte_count();
    cut_.end_page = std::max(cut_.end_page, get_region_chunks(region->first_page, region->size).end());
  }
  const auto runs = std::make_shared<std::vector<PageRun>>();
  for (auto& entry : contents_by_group_[part.group]) {
    const NodeId owner = entry.first;
    auto build_manifest = [owner, runs](OwnedExtents extents) -> Result<wire::ManifestT> {
      std::ranges::sort(extents, {}, &wire::OwnedExtent::first_page);
      wire::ManifestT manifest{.owned = std::move(extents)};
      for (const wire::OwnedExtent& extent : manifest.owned) {
        manifest.directory.emplace_back(extent.first_page(), static_cast<uint32_t>(extent.page_count()), owner);
        runs->push_back(get_run(extent));
      }
      return manifest;
    };
    wire::ManifestT manifest = co_await process_extents<wire::ManifestT>(
        store_.get_compute(), std::move(entry.second.extent_lists), build_manifest);
    const Buffer snapshot = serialize_snapshot(std::exchange(entry.second.jobs, {}));
    manifest.jobs.assign(snapshot.as_text().begin(), snapshot.as_text().end());
    wire::BlobT blob = co_await write_manifest(store_, std::move(manifest));
    wire::ManifestReferenceT& reference = *root.manifests.emplace_back(std::make_unique<wire::ManifestReferenceT>());
    reference.node = owner;
    reference.blob = std::make_unique<wire::BlobT>(std::move(blob));
  }
  Function<Result<uint64_t>()> count_run_pages = [runs, regions, directory = request_.directory]() -> Result<uint64_t> {
    uint64_t page_count = 0;
    for (const PageRun run : *runs) {
      page_count += run.count;
    }
    if (const Result<> check = check_loaded_runs(std::move(*runs), regions); !check) {
      return make_error(ErrorCode::kDataLoss, "the backup in {} is damaged: {}", directory, check.error().message);
    }
    return page_count;
  };
  root.page_count = co_await store_.get_compute().run<uint64_t>(std::move(count_run_pages));

  wire::StoredCutT stored;
  stored.group = part.group;
  stored.stored_bytes = root.page_count * kPageSize;
  stored.unix_seconds = part.unix_seconds;
  stored.nonlocal_disk_count = count_volatile_disks(context_, stored);
  for (const auto& job : part.jobs) {
    backup::convert_job_summary(*stored.jobs.emplace_back(std::make_unique<wire::JobSummaryT>(*job)), cut_.generation);
  }
  wire::BlobT blob = co_await store_.write_blob(wire::serialize(root));
  stored.root = std::make_unique<wire::BlobT>(std::move(blob));
  co_return std::move(stored);
}

}  // namespace floe
