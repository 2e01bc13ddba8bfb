#include "backup/backup_writer.h"

#include "coherence/pages/extents.h"
#include "coherence/region_map.h"
#include "control/cut_format.h"

namespace floe::backup {
namespace {

/// The last files of the workers end at different times, which costs about one file of each.
constexpr uint64_t kFilesPerWorker = 32;
constexpr uint64_t kMinFileSize = 1 << 20;
constexpr uint64_t kMaxPlannedFileSize = 32 << 20;
static_assert(kMaxPlannedFileSize / kPageSize + store::kMaxStripePageCount <= kMaxFilePageCount);
constexpr size_t kMaxOpenManifestCount = 8;
constexpr Duration kReadRetryDelay = 1s;
constexpr Duration kReadRetryTimeout = 60s;

/// Divides `extents` between stripes, into lists of at least `file_page_count` pages and a rest.
std::vector<OwnedExtents> divide_extents(OwnedExtents extents, uint64_t file_page_count) {
  std::ranges::sort(extents, {}, [](const wire::OwnedExtent& extent) {
    return std::pair(extent.location().stripe(), extent.location().page_offset());
  });
  std::vector<OwnedExtents> lists;
  uint64_t page_count = 0;
  for (const wire::OwnedExtent& extent : extents) {
    if (lists.empty() ||
        (page_count >= file_page_count && lists.back().back().location().stripe() != extent.location().stripe())) {
      lists.emplace_back();
      page_count = 0;
    }
    lists.back().push_back(extent);
    page_count += extent.page_count();
  }
  return lists;
}

}  // namespace

BackupWriter::BackupWriter(wire::Router& router, const Replica& replica, Store& store, SharedFiles& files,
                           BackupDirectory& directory, uint64_t backup_id, uint64_t max_file_size)
    : messenger_(router, replica.get_record().generation),
      clock_(router.get_clock()),
      replica_(replica),
      store_(store),
      files_(files),
      directory_(directory),
      max_file_size_(std::clamp(max_file_size, kMinFileSize, kMaxPlannedFileSize)) {
  catalog_.backup_id = backup_id;
}

Future<wire::BackupCatalogT> BackupWriter::write_parts(std::vector<wire::StoredCutT> parts) {
  std::ranges::sort(parts, {}, &wire::StoredCutT::group);
  uint64_t stored_bytes = 0;
  for (const wire::StoredCutT& part : parts) {
    stored_bytes += part.stored_bytes;
  }
  const size_t worker_count = std::max<size_t>(list_workers(replica_.get_record()).size(), 1);
  const uint64_t file_size = std::clamp(stored_bytes / worker_count / kFilesPerWorker, kMinFileSize, max_file_size_);
  for (const wire::StoredCutT& part : parts) {
    co_await plan_part(part, file_size / kPageSize);
  }
  // The stripes of one manifest are mostly on one holder set, so all manifests advance together.
  std::ranges::stable_sort(planned_files_, {}, &PlannedFile::position);
  for (const PlannedFile& file : planned_files_) {
    for (const wire::OwnedExtent& extent : file.extents) {
      progress_.total_bytes += get_run(extent).get_byte_count();
    }
  }
  scheduler_.emplace(
      clock_, [this]() -> const ClusterRecord& { return replica_.get_record(); }, planned_files_.size(),
      [this](size_t file_index, NodeId node) { return start_copy(file_index, node); });
  co_await scheduler_->run();
  co_return std::move(catalog_);
}

template <typename T>
Future<T> BackupWriter::retry_read(Function<Future<T>()> read) {
  const TimePoint deadline =
      clock_.now() + kReadRetryTimeout + from_seconds(replica_.get_record().node_timeout_seconds);
  while (true) {
    Result<T> result = co_await read().as_result();
    if (!result.has_error(ErrorCode::kUnavailable)) {
      co_return std::move(result);
    }
    if (clock_.now() >= deadline) {
      co_return Error{ErrorCode::kConflict, result.error().message};
    }
    co_await sleep_for(clock_, kReadRetryDelay);
  }
}

Future<> BackupWriter::plan_part(wire::StoredCutT cut, uint64_t file_page_count) {
  Function<Future<wire::CutRootT>()> read_root = [this, blob = *cut.root] { return read_cut_root(store_, blob); };
  wire::CutRootT root = co_await retry_read(std::move(read_root));
  wire::BackupPartT& part = *catalog_.parts.emplace_back(std::make_unique<wire::BackupPartT>());
  part.group = cut.group;
  part.cut = cut.id;
  part.unix_seconds = cut.unix_seconds;
  part.regions = std::move(root.regions);
  part.jobs = std::move(cut.jobs);
  std::deque<Future<>> plans;
  for (auto reference = root.manifests.begin(); reference != root.manifests.end() || !plans.empty();) {
    if (reference != root.manifests.end() && plans.size() < kMaxOpenManifestCount) {
      plans.push_back(plan_manifest(part, **reference++, file_page_count));
    } else {
      co_await std::move(plans.front());
      plans.pop_front();
    }
  }
  co_return Ok{};
}

Future<> BackupWriter::plan_manifest(wire::BackupPartT& part, wire::ManifestReferenceT reference,
                                     uint64_t file_page_count) {
  RegionMap regions;
  for (const auto& region : part.regions) {
    regions[region->first_page] = get_region_chunks(region->first_page, region->size).get_byte_count();
  }
  Function<Future<wire::ManifestT>()> read = [this, reference, regions] {
    return read_manifest(store_, reference, [regions](const wire::OwnedExtent& extent) {
      return extent.location().stripe() != 0 && get_bytes_to_region_end(regions, extent.first_page() * kPageSize) > 0;
    });
  };
  wire::ManifestT manifest = co_await retry_read(std::move(read));
  auto divide = [file_page_count](OwnedExtents extents) -> Result<std::vector<OwnedExtents>> {
    return divide_extents(std::move(extents), file_page_count);
  };
  std::vector<OwnedExtents> lists =
      co_await process_extents<std::vector<OwnedExtents>>(store_.get_compute(), std::move(manifest.owned), divide);
  for (size_t index = 0; index < lists.size(); ++index) {
    const double position = static_cast<double>(index) / static_cast<double>(lists.size());
    planned_files_.push_back({&part, reference.node, std::move(lists[index]), position});
  }
  if (!manifest.jobs.empty()) {
    const EncodedFile file = encode_data_file({.backup_id = catalog_.backup_id, .jobs = std::move(manifest.jobs)}, {});
    const wire::BackupFileT entry{
        .name = directory_.make_data_name(), .size = file.size, .checksum = file.checksum, .node = reference.node};
    co_await create_data_file(*this, files_, directory_.get_path(), directory_.get_marker_name(), entry.name,
                              file.parts);
    part.files.push_back(std::make_unique<wire::BackupFileT>(entry));
  }
  co_return Ok{};
}

Future<Callback> BackupWriter::start_copy(size_t file_index, NodeId node) {
  const wire::WriteBackupFileRequestT request{.backup_id = catalog_.backup_id,
                                              .directory = directory_.get_path(),
                                              .name = directory_.make_data_name(),
                                              .marker_name = directory_.get_marker_name(),
                                              .extents = planned_files_[file_index].extents};
  wire::BackupFileT entry = co_await messenger_.call<wire::BackupFileT>(node, request, kCopyTimeout);
  co_return Callback([this, file_index, entry]() mutable {
    PlannedFile& file = planned_files_[file_index];
    file.extents = OwnedExtents();
    entry.node = file.owner;
    progress_.copied_bytes += entry.page_count * kPageSize;
    file.part->files.push_back(std::make_unique<wire::BackupFileT>(std::move(entry)));
  });
}

}  // namespace floe::backup
