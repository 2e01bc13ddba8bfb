#pragma once

#include <map>

#include "leader/leader_context.h"
#include "store/store.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Returns the number of owned pages, or an error unless each has exactly the one owner that its home names.
Result<uint64_t> check_single_ownership(const std::vector<wire::OwnershipSummaryT>& summaries);

/// Returns the node that wrote `manifest`, or another of `nodes` if it is gone.
inline NodeId select_manifest_reader(const wire::ManifestReferenceT& manifest, const std::vector<NodeId>& nodes) {
  return std::ranges::binary_search(nodes, manifest.node) ? manifest.node
                                                          : nodes[to_index(manifest.node) % nodes.size()];
}

/// Adds each manifest of `root` to the request of its reader.
template <typename Request>
void assign_manifests(const wire::CutRootT& root, const std::vector<NodeId>& nodes,
                      std::map<NodeId, Request>& requests) {
  for (const auto& manifest : root.manifests) {
    requests[select_manifest_reader(*manifest, nodes)].manifests.push_back(
        std::make_unique<wire::ManifestReferenceT>(*manifest));
  }
}

/// Returns how many disks of `cut` an outage may erase, as known at its flush or now.
uint32_t count_volatile_disks(const LeaderContext& context, const wire::StoredCutT& cut);

enum class VerifyDepth : uint8_t {
  kIndexes,              ///< Reads the manifests, and looks every fragment up in its holder's index.
  kChecksums,            ///< Reads every fragment.
  kBackgroundChecksums,  ///< The same, but pauses while a freeze waits for the jobs, whose steps may read the disks.
};

/// Like `verify_cut`, for a cut that the record need not have, and whose stripes the caller retains.
Future<wire::VerifyReplyT> verify_root(AsyncScope& scope, const LeaderContext& context, Store& store,
                                       wire::StoredCutT cut, VerifyDepth depth, std::vector<NodeId> absent_nodes = {},
                                       std::vector<NodeId> former_holders = {});

/// Checks `cut` on all reachable nodes, as if `absent_nodes`, which is sorted, and their disks were gone. It also
/// reads the disks of the dropped `former_holders`.
/// `scope` must not outlive `context` or `store`.
Future<wire::VerifyReplyT> verify_cut(AsyncScope& scope, const LeaderContext& context, Store& store,
                                      wire::StoredCutT cut, VerifyDepth depth = VerifyDepth::kChecksums,
                                      std::vector<NodeId> absent_nodes = {}, std::vector<NodeId> former_holders = {});

}  // namespace floe
