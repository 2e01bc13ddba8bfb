#include "control/disk_identity.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "control/cut_format.h"
#include "control/lineage.h"
#include "store/segment_file.h"

namespace floe {
namespace {

constexpr std::string_view kLineagePrefix = "lineage-";
constexpr std::string_view kSupersededPrefix = "superseded-by-";

std::string get_marker_name(std::string_view prefix, uint64_t lineage_id) {
  return fmt::format("{}{:016x}", prefix, lineage_id);
}

std::vector<uint64_t> list_marker_ids(const std::vector<FileInfo>& files, std::string_view prefix) {
  std::vector<uint64_t> ids;
  for (const FileInfo& file : files) {
    if (uint64_t id = 0; file.name.starts_with(prefix) && absl::SimpleHexAtoi(file.name.substr(prefix.size()), &id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

Future<DiskIdentity> read_seal(const AsyncScope& /*scope*/, Disk& disk, const NodeOptions& options) {
  DiskIdentity identity;
  const Result<Buffer> bytes = co_await disk.read_file(kSealFileName).as_result();
  identity.is_seal_unreadable = !bytes && !bytes.has_error(ErrorCode::kNotFound);
  Result<wire::SealT> seal = bytes ? decode_seal(*bytes) : bytes.error();
  if (seal.has_error(ErrorCode::kInvalidArgument)) {
    co_return seal.error();
  }
  if (!seal) {
    spdlog::log(seal.has_error(ErrorCode::kNotFound) ? spdlog::level::info : spdlog::level::warn,
                "starting without a cluster record: {}", seal.error().message);
  } else if (seal->cluster_id != options.cluster_id || seal->node != options.id) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the disk belongs to node {} of cluster {}, but this is node {} of cluster {}", seal->node,
                         seal->cluster_id, options.id, options.cluster_id);
  } else {
    identity.seal = *std::move(seal);
  }
  co_return std::move(identity);
}

}  // namespace

Future<DiskIdentity> load_disk_identity(const AsyncScope& scope, Disk& disk, const NodeOptions& options) {
  DiskIdentity identity = co_await read_seal(scope, disk, options);
  const std::vector<FileInfo> files = co_await disk.list_files();
  identity.has_fragments = std::ranges::any_of(
      files, [](const FileInfo& file) { return store::parse_segment_number(file.name).has_value(); });
  const ClusterRecord* record = identity.seal ? identity.seal->record.get() : nullptr;

  const std::vector<uint64_t> superseding_ids = list_marker_ids(files, kSupersededPrefix);
  if (!superseding_ids.empty()) {
    const std::string marker_name = get_marker_name(kSupersededPrefix, superseding_ids.front());
    if (identity.has_fragments || (record != nullptr && !record->cuts.empty())) {
      co_return make_error(ErrorCode::kConflict,
                           "the cluster was created twice, and lineage {:016x} supersedes the one whose data this disk "
                           "holds; nothing was deleted: move the disk's files away to join that lineage, or stop its "
                           "nodes and remove the disk's file {} to continue this one",
                           superseding_ids.front(), marker_name);
    }
    for (const FileInfo& file : files) {
      if (file.name == kSealFileName || file.name.starts_with(kLineagePrefix)) {
        co_await disk.remove_file(file.name);
      }
    }
    co_await write_lineage_marker(disk, superseding_ids.front());
    co_await disk.remove_file(marker_name);  // Last, so that the next start repeats an interrupted reset.
    identity = {.lineage_id = superseding_ids.front()};
    co_return std::move(identity);
  }

  const std::vector<uint64_t> lineage_ids = list_marker_ids(files, kLineagePrefix);
  if (!lineage_ids.empty()) {
    if (lineage_ids.size() > 1 ||
        (record != nullptr && is_created(*record) && record->lineage_id != lineage_ids.front())) {
      co_return make_error(ErrorCode::kConflict, "the disk mixes files of lineage {:016x} with those of another",
                           lineage_ids.front());
    }
    identity.lineage_id = lineage_ids.front();
  }
  co_return std::move(identity);
}

Future<> write_lineage_marker(Disk& disk, uint64_t lineage_id) {
  return disk.replace_file(get_marker_name(kLineagePrefix, lineage_id), Buffer());
}

Future<> write_superseded_marker(Disk& disk, uint64_t superseding_lineage_id) {
  return disk.replace_file(get_marker_name(kSupersededPrefix, superseding_lineage_id), Buffer());
}

}  // namespace floe
