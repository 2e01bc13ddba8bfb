#include "leader/handover_image.h"

#include "control/cut_format.h"
#include "control/timing.h"

namespace floe {
namespace {

/// Bounds the record, and the reads of a drop.
constexpr size_t kMaxHandoverImageCount = 64;

}  // namespace

bool hands_over_changes(const ClusterRecord& record) {
  return std::ranges::any_of(record.departing_nodes,
                             [&](NodeId node) { return has_changed_since_base_cut(record, node); });
}

Future<std::optional<wire::BlobT>> save_handover_image(const AsyncScope& /*scope*/, const LeaderContext& context,
                                                       Store& store, Epoch epoch) {
  const std::vector<NodeId> nodes = context.get_record().departing_nodes;
  wire::CutRootT root;
  root.format_version = kCutFormatVersion;
  root.regions = ClusterRecord(context.get_record()).regions;
  const wire::SaveHandoverRequestT request{.epoch = epoch};
  auto replies = co_await context.broadcaster.gather<wire::SaveHandoverReplyT>(nodes, request, kAnswerTimeout);
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (replies[index].manifest) {
      root.manifests.push_back(std::make_unique<wire::ManifestReferenceT>());
      root.manifests.back()->node = nodes[index];
      root.manifests.back()->blob = std::move(replies[index].manifest);
    }
  }
  if (root.manifests.empty()) {
    co_return std::optional<wire::BlobT>();
  }
  wire::BlobT blob = co_await store.write_blob(wire::serialize(root));
  co_return std::optional(std::move(blob));
}

void record_handover(ClusterRecord& record, const Result<std::optional<wire::BlobT>>& root) {
  if (!root) {
    record.lacks_handover_image = true;
  } else if (const std::optional<wire::BlobT>& blob = *root) {
    record.lacks_handover_image |= !append_handover_image(record, *blob, list_handover_images(record).size());
  }
}

Result<> append_handover_image(ClusterRecord& record, const wire::BlobT& root, size_t image_count) {
  if (image_count >= kMaxHandoverImageCount || image_count != list_handover_images(record).size()) {
    return make_error(ErrorCode::kConflict, "no hand-over image can follow the first {}", image_count);
  }
  wire::ExportLeaseT& lease = *record.exports.emplace_back(std::make_unique<wire::ExportLeaseT>());
  lease.node = NodeId::kNone;
  lease.root = std::make_unique<wire::BlobT>(root);
  return Ok{};
}

std::vector<wire::BlobT> list_handover_images(const ClusterRecord& record) {
  std::vector<wire::BlobT> roots;
  for (const auto& lease : record.exports) {
    if (is_handover_image(*lease)) {
      roots.push_back(*lease->root);
    }
  }
  std::ranges::reverse(roots);
  return roots;
}

void erase_handover_images(ClusterRecord& record) {
  std::erase_if(record.exports, [](const auto& lease) { return is_handover_image(*lease); });
  record.lacks_handover_image = false;
}

void expire_handover_images(ClusterRecord& record) {
  erase_handover_images(record);
  record.lacks_handover_image = true;
}

}  // namespace floe
