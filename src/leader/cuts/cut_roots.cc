#include "leader/cuts/cut_roots.h"

#include <set>

#include "control/cut_format.h"
#include "control/file_sync_agent.h"
#include "store/placement.h"

namespace floe {
namespace {

/// A node forgets its failed syncs when it restarts.
std::set<std::string> list_inherited_failed_files(const ClusterRecord& record, const std::string& group) {
  const wire::StoredCutT* cut = find_base_cut(record, group);
  if (cut == nullptr || get_group(record, group).requested_cut == cut->id) {
    return {};
  }
  return {cut->failed_files.begin(), cut->failed_files.end()};
}

/// Adds what `replies`, those of `nodes`, say of the files and the disks to `part`.
void add_node_reports(const ClusterRecord& record, const std::vector<NodeId>& nodes,
                      const std::vector<wire::FlushReplyT>& replies, wire::StoredCutT& part) {
  std::set<std::string> unsynced_files;
  std::set<std::string> failed_files = list_inherited_failed_files(record, part.group);
  for (size_t index = 0; index < nodes.size(); ++index) {
    const wire::FlushReplyT& reply = replies[index];
    if (reply.has_nonlocal_disk && depends_on_node(*record.placement, nodes[index])) {
      ++part.nonlocal_disk_count;
    }
    if (!reply.unsynced_files.empty()) {
      part.unsynced_file_nodes.push_back(nodes[index]);
      unsynced_files.insert(reply.unsynced_files.begin(), reply.unsynced_files.end());
    }
    failed_files.insert(reply.failed_files.begin(), reply.failed_files.end());
  }
  std::copy_n(failed_files.begin(), std::min(failed_files.size(), kMaxUnsyncedFileCount),
              std::back_inserter(part.failed_files));
  unsynced_files.merge(failed_files);
  std::copy_n(unsynced_files.begin(), std::min(unsynced_files.size(), kMaxUnsyncedFileCount),
              std::back_inserter(part.unsynced_files));
}

void add_flushed_group(NodeId node, wire::FlushedGroupT flushed, SavedGroup& saved, wire::CutRootT& root) {
  if (!flushed.keeps_changing) {
    saved.saved_nodes.push_back(node);
  }
  saved.part.stored_bytes += flushed.stored_bytes;
  std::ranges::move(flushed.jobs, std::back_inserter(saved.part.jobs));
  root.page_count += flushed.page_count;
  if (flushed.manifest) {
    wire::ManifestReferenceT& reference = *root.manifests.emplace_back(std::make_unique<wire::ManifestReferenceT>());
    reference.node = node;
    reference.blob = std::move(flushed.manifest);
  }
}

}  // namespace

CutRoots make_roots(const ClusterRecord& record, const GroupScope& groups, std::optional<PageRun> image_range) {
  CutRoots roots;
  for (const std::string& group : image_range ? std::vector{kDefaultGroup} : list_groups(record, groups)) {
    wire::CutRootT& root = roots[group];
    root.format_version = kCutFormatVersion;
    for (const auto& region : record.regions) {
      if (image_range ? image_range->contains(region->first_page) : region->group == group) {
        root.regions.push_back(std::make_unique<wire::RegionT>(*region));
      }
    }
  }
  return roots;
}

Future<SavedCut> write_roots(const AsyncScope& /*scope*/, const LeaderContext& context, Store& store, Epoch epoch,
                             CutRoots roots, std::vector<NodeId> nodes, std::vector<wire::FlushReplyT> replies) {
  SavedCut cut;
  cut.stopped_nodes = nodes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (replies[index].groups.size() != roots.size()) {
      co_return make_error(ErrorCode::kInvalidArgument, "node {} has flushed {} of {} groups", nodes[index],
                           replies[index].groups.size(), roots.size());
    }
    if (replies[index].has_damaged_fragments) {
      cut.damaged_nodes.push_back(nodes[index]);
    }
  }
  std::vector<Future<wire::BlobT>> root_writes;
  for (auto& [group, root] : roots) {
    SavedGroup& saved = cut.groups.emplace_back();
    saved.part.generation = context.get_record().generation;
    saved.part.epoch = epoch;
    saved.part.group = group;
    add_node_reports(context.get_record(), nodes, replies, saved.part);
    for (size_t index = 0; index < nodes.size(); ++index) {
      add_flushed_group(nodes[index], std::move(*replies[index].groups[root_writes.size()]), saved, root);
    }
    std::ranges::transform(root.regions, std::back_inserter(saved.region_pages), &wire::RegionT::first_page);
    std::ranges::sort(saved.region_pages);
    root_writes.push_back(store.write_blob(wire::serialize(root)));
  }
  for (size_t index = 0; index < root_writes.size(); ++index) {
    wire::BlobT blob = co_await std::move(root_writes[index]);
    cut.groups[index].part.root = std::make_unique<wire::BlobT>(std::move(blob));
  }
  co_return std::move(cut);
}

}  // namespace floe
